// A change of an existing file reaches everything that refers to its inode. Each `sh:` action must have the same exit
// status on all nodes and in a recovery, so a comparison in it checks all their views.
#include <sys/xattr.h>

#include <fstream>

#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

TEST_F(FilesTest, AWriteToAFileWithAnotherHardLinkStopsTheRun) {
  const std::string memory_directory = "/dev/shm" / directory.get_path().filename();
  run_shell("echo 1 > a; ln a b; cp -a . " + memory_directory);
  const Arguments actions{"sh:echo 2 >> a", "sh:cat a; echo 2 > a", "sh:echo 2 >> " + memory_directory + "/a",
                          "sh:mv a c; echo 2 >> c"};
  for (const std::string& action : actions) {
    expect_refusal({action}, {"--overwrite"}, ", which has another hard link");
    EXPECT_EQ(run_shell("cat * " + memory_directory + "/?; stat -c %i * | uniq | wc -l"), "1\n1\n1\n1\n1\n");
  }
  std::filesystem::remove_all(memory_directory);
}

TEST_F(FilesTest, ACaseThatWasClonedByHardLinksMayReadAndReplaceItsFiles) {
  const std::string source = other_directory / "case";
  run_shell("mkdir " + source + "; (cd " + source + "; echo 1 | tee edited removed > unwritten); cp -al " + source +
            "/* .");
  get_output({"sh:sed -i s/1/2/ edited; rm removed; echo 3 > removed", "open-size:unwritten", "checkpoint:", crash});
  EXPECT_EQ(run_shell("cat edited removed unwritten " + source + "/*"), "2\n3\n1\n1\n1\n1\n");
  EXPECT_TRUE(equivalent(directory / "unwritten", source + "/unwritten"));
}

TEST_F(FilesTest, TheLinksInRunDirectoriesDoNotStopAWrite) {
  // The end of a run separates the links of the 256 smallest renamed files.
  const std::string setup = "echo 1 > input; mkdir empty; cd empty; touch $(seq 256)";
  run_shell(setup);
  Arguments actions{"output:new", "sh:mv new restart; mv input old; cp old copy; mv copy moved; mv empty renamed",
                    "checkpoint:"};
  get_output(actions);
  ASSERT_EQ(run_shell("stat -c %h old"), "2\n");
  const Arguments appends{"sh:for name in restart old moved; do echo 2 >> $name; done", "checkpoint:", crash};
  run_directory = other_directory / "next-run";
  get_output(appends);
  EXPECT_EQ(run_shell("cat old moved; tail -c 2 restart"), "1\n2\n1\n2\n2\n");

  run_shell("rm -r *; " + setup);
  get_output(actions, {"--overwrite"});
  get_output(concatenate(actions, appends), {"--resume"});
  EXPECT_EQ(run_shell("cat old moved; tail -c 2 restart"), "1\n2\n1\n2\n2\n");
}

TEST_F(FilesTest, AListingHasTheInodeNumbersOfALookUp) {
  run_shell("mkdir old; echo 1 | tee input > log; ln -s input link");
  write_file(directory / "check.py", R"(
import os
reader = open("log")
open("log", "a" if "REPRISE_TASK_PROCESS" not in os.environ else "r").close()
for source in (".", os.open(".", os.O_RDONLY | os.O_NONBLOCK)):
    print([entry.name for entry in os.scandir(source) if entry.inode() != os.lstat(entry.name).st_ino])
)");
  EXPECT_EQ(get_output({"output:result", "sh:mkdir new; echo 2 > table; mkfifo rows; mv input moved",
                        "sh:test \"$(python3 check.py | uniq)\" = [] && echo equal", "task:python3 check.py"}),
            "equal\n[]\n[]\n");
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

reader = open("b")
os.system("echo 3 > b")
assert reader.read() == "3\n"

reader, (pipe_input, pipe_output) = open("c"), os.pipe()
if os.fork() == 0:
    os.read(pipe_input, 1)
    os._exit(reader.read() != "4\n")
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

TEST_F(FilesTest, AWriteToAFileThatAnotherProcessHasMappedStopsTheRun) {
  write_file(directory / "check.py", R"(
import mmap, os
mapping = mmap.mmap(os.open("table", os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.system("echo 2 >> table")
)");
  write_file(directory / "table", "1\n");
  expect_refusal({"sh:python3 check.py"}, {}, "writes to table, which another process of the program has mapped");
  EXPECT_EQ(run_shell("cat table"), "1\n");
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
