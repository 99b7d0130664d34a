// A change of an existing file reaches everything that refers to its inode. Each `sh:` action must have the same exit
// status on all nodes and in a recovery, so a comparison in it checks all their views.
#include <sys/xattr.h>

#include <fstream>

#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

TEST_F(FilesTest, AWriteReachesTheOtherHardLinks) {
  run_shell("echo 1 > a; for name in b c d; do ln a $name; done");
  Arguments actions{"sh:test $(wc -l < c) = 1",
                    "sh:echo 2 >> a",
                    "task:cat d",
                    "sh:test $(wc -l < b) = 2",
                    "checkpoint:",
                    "sh:echo 3 >> b; cmp a b",
                    crash,
                    "checkpoint:"};
  EXPECT_EQ(get_output(actions), "1\n2\n");
  EXPECT_EQ(run_shell("cat c; stat -c %i * | uniq | wc -l"), "1\n2\n3\n1\n");
  actions.emplace_back("sh:echo 4 >> a; rm a b; echo 5 >> d; test $(wc -l < d) = 5");
  EXPECT_EQ(get_output(actions, {"--resume"}), "");
  EXPECT_EQ(run_shell("ls -A; cat c; stat -c %i * | uniq | wc -l"), "c\nd\n1\n2\n3\n4\n5\n1\n");
}

TEST_F(FilesTest, ACaseThatWasClonedByHardLinksEndsAsWithoutTheRuntime) {
  const std::string source = other_directory / "case";
  run_shell("mkdir " + source + "; (cd " + source + "; echo 1 | tee edited truncated > unwritten); cp -al " + source +
            "/* .");
  const auto time = last_write_time(directory / "unwritten");
  get_output({"sh:sed -i s/1/2/ edited; echo 3 > truncated", "open:unwritten", "checkpoint:", crash});
  EXPECT_EQ(run_shell("cat * " + source + "/*"), "2\n3\n1\n1\n3\n1\n");
  EXPECT_TRUE(equivalent(directory / "unwritten", source + "/unwritten"));
  EXPECT_TRUE(last_write_time(directory / "unwritten") == time);
}

TEST_F(FilesTest, AWriteThatCannotReachTheOtherHardLinksFailsTheRun) {
  const std::string memory_directory = "/dev/shm" / directory.get_path().filename();
  run_shell("echo 1 > a; ln a b; cp -a . " + memory_directory);
  expect_refusal({"sh:echo 2 >> " + memory_directory + "/a"}, {}, "/a, which has 2 hard links");
  EXPECT_EQ(run_shell("cat " + memory_directory + "/?; rm -r " + memory_directory), "1\n1\n");

  const auto command = run_to_gate({"sh:echo 2 >> a", "checkpoint:", gate}, {"--overwrite"});
  run_shell("for link in " + run_directory.string() + "/file-versions/*/inodes/*; do rm $link; mkdir $link; done");
  open_gate();
  const CommandResult result = command->wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("cannot update the other hard links of a"));
}

TEST_F(FilesTest, TheHardLinksOfTheProgramSurviveARecovery) {
  run_directory = "/dev/shm" / directory.get_path().filename();
  write_file(directory / "a", "1\n");
  EXPECT_EQ(get_output({"sh:ln a b; echo 2 >> b; cmp a b", "sh:echo 4 > c; ln c d", "checkpoint:", crash,
                        "sh:echo 3 >> a; echo 5 >> c; cmp a b && cmp c d"}),
            "");
  EXPECT_EQ(run_shell("cat b d"), "1\n2\n3\n4\n5\n");
  remove_all(run_directory);
}

TEST_F(FilesTest, MappingsAndOtherProcessesSeeAWrite) {
  write_file(directory / "check.py", R"(
import ctypes, mmap, os
def map_file(path):
    with open(path) as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
mapping = map_file("a")
open("a", "r+b", 0).write(b"2")
assert mapping[:1] == b"2"

mapping, reader = map_file("b"), open("b")
os.system("echo 3 > b")
assert mapping[:1] == b"3" and reader.read() == "3\n"

mapping, reader, (pipe_input, pipe_output) = map_file("c"), open("c"), os.pipe()
if os.fork() == 0:
    os.read(pipe_input, 1)
    os._exit(mapping[:1] != b"4" or reader.read() != "4\n")
open("c", "r+b", 0).write(b"4")
os.write(pipe_output, b" ")
assert os.wait()[1] == 0

libc, line = ctypes.CDLL(None), ctypes.create_string_buffer(2)
libc.fdopen.restype = ctypes.c_void_p
streams = [ctypes.c_void_p(libc.fdopen(descriptor, b"r")) for descriptor in (pipe_input, os.open("f", 0))]
if os.fork() == 0:
    for stream in streams:
        libc.fgets(line, 2, stream)
    os._exit(line.value != b"7")
open("f", "r+b", 0).write(b"7")
os.write(pipe_output, b" ")
assert os.wait()[1] == 0
)");
  run_shell("echo 1 | tee a b c d e > f");
  EXPECT_EQ(get_output({"sh:python3 check.py", "sh:exec 7< d; (echo 2 >> d); test $(wc -l <&7) = 2",
                        "sh:exec 7<> e; /bin/echo 5 >&7; /bin/echo 6 >&7", "checkpoint:", crash}),
            "");
  EXPECT_EQ(run_shell("cat ?"), "2\n3\n4\n1\n2\n5\n6\n7\n");
}

TEST_F(FilesTest, AnExistingLogKeepsItsInode) {
  run_shell("echo 1 | tee appended > truncated");
  std::ifstream appended(directory / "appended");
  std::ifstream truncated(directory / "truncated");
  std::ofstream other_writer(directory / "appended", std::ios::app);
  const auto command = run_to_gate({"sh:test $(stat -c %s appended) = 2; echo 2 | tee -a appended > truncated",
                                    "checkpoint:", gate, "sh:echo 4 >> appended"});
  EXPECT_EQ((std::ostringstream() << appended.rdbuf() << truncated.rdbuf()).str(), "1\n2\n2\n");
  other_writer << "3\n" << std::flush;
  open_gate();
  EXPECT_EQ(command->wait().exit_status, 0);
  EXPECT_EQ(read_file(directory / "appended"), "1\n2\n3\n4\n");
}

TEST_F(FilesTest, TheDescriptorOfAnEarlierWriterDoesNotReachTheRegeneratedFile) {
  write_file(directory / "log", "1\n");
  std::ofstream earlier_writer(directory / "log", std::ios::app);
  get_output({"sh:echo 2 >> log", "checkpoint:", "sh:echo 3 >> log", crash});
  earlier_writer << "late\n" << std::flush;
  EXPECT_EQ(read_file(directory / "log"), "1\n2\n3\n");
}

TEST_F(FilesTest, ATaskThatHasAFileOpenDoesNotSeeALaterWrite) {
  worker_count = 2;
  write_file(directory / "table", "1\n");
  EXPECT_EQ(get_output({"launch:exec < table; touch .reprise-open; until [ -e .reprise-done ]; do sleep 0.01; done; "
                        "sleep 0.3; cat > copy",
                        "sh:until [ -e .reprise-open ]; do sleep 0.01; done; echo 2 > table; touch .reprise-done"}),
            "");
  EXPECT_EQ(run_shell("cat copy table"), "1\n2\n");
}

TEST_F(FilesTest, AChangedFileKeepsItsOwnerAndExtendedAttributes) {
  run_shell("echo 1 | tee log > table; chmod 660 *; chown 12:34 *");
  const auto get_attribute_size = [&](const char* name) {
    return getxattr((directory / name).c_str(), "user.origin", nullptr, 0);
  };
  for (const char* name : {"log", "table"}) setxattr((directory / name).c_str(), "user.origin", "gauge", 5, 0);
  const ssize_t expected_size = get_attribute_size("log");
  const std::string expected_rights = run_shell("stat -c '%a %u %g' *");
  get_output({"sh:cat table >> log; echo 2 > table", "checkpoint:", crash});
  EXPECT_EQ(run_shell("cat *; stat -c '%a %u %g' *"), "1\n1\n2\n" + expected_rights);
  for (const char* name : {"log", "table"}) EXPECT_EQ(get_attribute_size(name), expected_size) << name;
}

TEST_F(FilesTest, AModeAndATimeAreReadBack) {
  write_file(directory / "check.py", R"(
import os, sys
path = sys.argv[1]
def get_status():
    statuses = {(status.st_mode & 0o777, status.st_mtime) for status in (os.stat(path), os.fstat(os.open(path, 0)))}
    assert len(statuses) == 1, statuses
    return statuses.pop()
assert get_status()[0] != int(sys.argv[2], 8)
os.chmod(path, int(sys.argv[2], 8))
os.utime(path, (0, int(sys.argv[2])))
assert get_status() == (int(sys.argv[2], 8), int(sys.argv[2]))
)");
  write_file(directory / "a", "1\n");
  const Arguments actions{"output:b",
                          "sh:python3 check.py a 600 && python3 check.py b 600",
                          "sh:mv a c; python3 check.py c 640",
                          "checkpoint:",
                          "sh:test $(stat -c %a c) = 640",
                          "sh:python3 check.py c 700 && python3 check.py b 700",
                          "task:true",
                          crash,
                          "sh:cp -p c d"};
  const CommandResult result = run_program(actions);
  EXPECT_TRUE(result.exit_status == 0 && result.standard_output.empty()) << result;
  EXPECT_EQ(run_shell("stat -c '%n %a %Y' ?"), "b 700 700\nc 700 700\nd 700 700\n");
}

}  // namespace
}  // namespace reprise::testing
