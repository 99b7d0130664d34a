// Code outside tasks acts on files once, and a repeat reads what the run first read. tests/promises has random cases.
#include <fstream>

#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t large_file_bytes = std::uintmax_t{40} << 20;

TEST_F(FilesTest, ClearingTheOutputDirectoryIsNotRepeated) {
  for (const char* location : {"--output-location=auto", "--output-location=coordinator"}) {
    run_shell("mkdir -p out; echo old > out/old");
    Arguments actions{"sh:rm -rf out", "output:out/a", "output:out/b", "save:out/c.zarr", "checkpoint:", crash};
    get_output(actions, {location, "--overwrite"});
    run_shell("rm out/a; echo plot > out/plot");
    actions.emplace_back("output:out/d");
    get_output(actions, {location, "--resume"});
    EXPECT_EQ(run_shell("ls -A . out"), ".:\nout\n\nout:\nb\nc.zarr\nd\nplot\n");
  }
}

TEST_F(FilesTest, ALookupKeepsItsAnswerAfterTheRunCreatesTheFile) {
  const Arguments actions{"sh:test -e restart", "sh:test -e state.zarr", "sh:echo 1 > restart",
                          "save:state.zarr",    "checkpoint:",           crash,
                          "sh:cat restart"};
  EXPECT_EQ(get_output(actions), "status 1\nstatus 1\n1\n");
}

TEST_F(FilesTest, ARestartWithoutACheckpointSeesTheOriginals) {
  write_file(directory / "counter", "5\n");
  get_output({"sh:echo $(($(cat counter) + 1)) > next; mv next counter; echo row >> rows", crash});
  EXPECT_EQ(run_shell("cat counter rows; ls -A"), "6\nrow\ncounter\nrows\n");
}

TEST_F(FilesTest, OutputsCanBeReadRenamedAndRemoved) {
  const Arguments actions{"output:a",
                          "sh:gzip a",
                          "output:b",
                          "sh:mv b latest",
                          "save:new.zarr",
                          "sh:mv new.zarr kept.zarr",
                          "skipped:c",
                          "sh:test -e c",
                          "checkpoint:",
                          "output:b",
                          "sh:mv b latest",
                          crash,
                          "sh:zcat a.gz; cat latest",
                          "load:kept.zarr"};
  EXPECT_EQ(get_output(actions), "status 1\n0\n9\nloaded 1\n");
  EXPECT_EQ(run_shell("ls -A"), "a.gz\nkept.zarr\nlatest\n");
}

TEST_F(FilesTest, ARecoveryKeepsAnOutputThatHasReplacedAnExclusivelyCreatedFile) {
  get_output({"sh:set -C; echo reserved > a", "output:a", "checkpoint:", crash});
  EXPECT_EQ(run_shell("cat a"), "1\n");
}

TEST_F(FilesTest, ARepeatDoesNotSeeTheLaterChangesOfTheFailedEpoch) {
  run_shell("mkdir directory; echo 1 > directory/table");
  EXPECT_EQ(get_output({"sh:set -C; echo > lock && rm lock && touch locked", "output:lock", "output:a",
                        "sh:stat -c %a a > mode; chmod 606 a",
                        "sh:echo 2 >> directory/table && mv directory old && echo > directory", "task:true", crash,
                        "checkpoint:"}),
            "");
  EXPECT_EQ(run_shell("cat mode old/table; ls locked"), run_shell("stat -c %a mode") + "1\n2\nlocked\n");
}

TEST_F(FilesTest, ARepeatDoesNotListOrMoveTheLaterOutputsOfTheFailedEpoch) {
  run_shell("mkdir out results; echo 1 > out/a");
  get_output({"sh:mv out old; ls results > names", "output:out/b", "output:results/day/c", "sh:cat out/b results/day/c",
              crash});
  EXPECT_EQ(run_shell("cat names; ls old out"), "old:\na\n\nout:\nb\n");
}

TEST_F(FilesTest, AChildReadsAnOutputImmediatelyAfterARecovery) {
  for (int run_index = 0; run_index < 4; ++run_index) {  // Either node may be the first to restore the checkpoint.
    fs::remove(other_directory / "crashed");
    ASSERT_EQ(get_output({"output:a", "checkpoint:", crash, "sh:cat a"}, {"--overwrite"}), "0\n");
  }
}

TEST_F(FilesTest, AnOutputFollowsALinkThatTheProgramHasCreated) {
  get_output({"sh:mkdir scratch; ln -s scratch out", "output:out/a"});
  EXPECT_EQ(read_file(directory / "scratch/a"), "1\n");
}

TEST_F(FilesTest, TasksReadTheProgramsFilesAndKeepTheirOwnScratchFiles) {
  const Arguments actions{"sh:mkdir work; echo table > work/table", "checkpoint:", crash,
                          "task:cp work/table work/copy; cat work/copy"};
  EXPECT_EQ(get_output(actions), "table\n");
  EXPECT_EQ(read_file(directory / "work/copy"), "table\n");
  expect_refusal({"sh:echo 1 > log", "task:echo 2 >> log"}, {"--overwrite"}, "a task changes log");
}

constexpr const char* task_write_message = "a task writes to log, which code outside tasks has opened";

TEST_F(FilesTest, ATaskCannotWriteToAStreamOfTheProgram) {
  write_file(directory / "plugin.c", R"(
#include <stdio.h>
#include <unistd.h>
static FILE* stream;
void open_log(void) { stream = fopen("log", "w"); }
void close_log(void) { fclose(stream); }
void remove_log(void) { remove("log"); }
void call_fprintf(void) { fprintf(stream, "%d\n", 1); }
void call_fwrite(void) { fwrite("2\n", 1, 2, stream); }
void call_putc(void) { putc('3', stream); }
void call_write(void) { if (write(fileno(stream), "4", 1) < 0) perror("write"); }
void call_dprintf(void) { dprintf(dup(fileno(stream)), "%d\n", 1); }
void call_printf(void) { printf("%d\n", 6); fprintf(stderr, "%d\n", 7); }
void write_other_file(void) { FILE* file = fopen("other", "w"); fputs("5\n", file); fflush(NULL); fclose(file); }
)");
  for (const std::string options : {"-O0", "-O2 -D_FORTIFY_SOURCE=2"}) {
    ASSERT_EQ(run_shell("cc -shared -fPIC -o plugin.so plugin.c " + options + "; echo $?"), "0\n");
    for (const std::string function : {"fprintf", "fwrite", "putc", "write", "dprintf"})
      expect_refusal({"call:open_log", "task-call:call_" + function}, {"--overwrite"}, task_write_message);
  }
  const Arguments actions{"call:open_log", "task-call:call_fprintf", "call:call_fwrite", "checkpoint:"};
  node_count = 1;
  expect_refusal(actions, {"--overwrite"}, task_write_message);
  get_output(actions, {"--overwrite", "--sequential"});
  expect_refusal(actions, {"--resume", "--sequential"}, "cannot regenerate log");
  EXPECT_EQ(read_file(directory / "log"), "1\n1\n2\n");
  node_count = 2;
  get_output({"call:open_log", "task-call:call_printf"}, {"--overwrite"});
  get_output({"call:open_log", "call:remove_log", "task-call:call_write"}, {"--overwrite"});
  get_output({"call:open_log", "call:call_fprintf", "task-call:write_other_file", "checkpoint:", crash,
              "call:call_fwrite", "call:close_log", "task-call:write_other_file"},
             {"--overwrite"});
  EXPECT_EQ(run_shell("cat log other"), "1\n2\n5\n");
}

TEST_F(FilesTest, ATaskCannotWriteToAnOfstreamOfTheProgram) {
  write_file(directory / "plugin.cpp", R"(
#include <fstream>
static std::ofstream stream;
extern "C" void open_log() { stream.open("log"); }
extern "C" void write_log() { stream << 1 << '\n'; }
)");
  ASSERT_EQ(run_shell("c++ -shared -fPIC -o plugin.so plugin.cpp; echo $?"), "0\n");
  expect_refusal({"call:open_log", "task-call:write_log"}, {}, task_write_message);
  // Python loads libstdc++ with RTLD_LOCAL.
  write_file(directory / "call.py",
             "import ctypes\nplugin = ctypes.CDLL('./plugin.so')\nplugin.open_log()\nplugin.write_log()");
  EXPECT_EQ(get_output({"sh:python3 call.py; cat log"}, {"--overwrite"}), "1\n");
}

TEST_F(FilesTest, ATaskCannotWriteToAFortranUnitOfTheProgram) {
  if (run_shell("command -v gfortran").empty()) GTEST_SKIP() << "gfortran is not installed";
  // ThreadSanitizer reports the lock order within libgfortran's OPEN statement.
  wrapper = {"sh", "-c", "TSAN_OPTIONS=$TSAN_OPTIONS:detect_deadlocks=0 exec \"$@\"", "sh"};
  write_file(directory / "plugin.f90", R"(
subroutine open_files() bind(c)
  open(10, file='log')
end
subroutine write_log() bind(c)
  write(10, '(a)') 'row'
end
subroutine write_other_units() bind(c)
  character(1) :: text
  write(text, '(i1)') 7
  write(0, *) text
  call flush()
end
)");
  ASSERT_EQ(run_shell("gfortran -shared -fPIC -o plugin.so plugin.f90; echo $?"), "0\n");
  expect_refusal({"call:open_files", "task-call:write_log"}, {}, task_write_message);
  write_file(directory / "log", "old\n");  // An existing file gets a deferred descriptor.
  expect_refusal({"call:open_files", "task-call:write_log"}, {"--overwrite"}, task_write_message);
  get_output({"call:open_files", "call:write_log", "checkpoint:", "task-call:write_other_units"}, {"--overwrite"});
  EXPECT_EQ(run_shell("cat log"), "row\n");
}

TEST_F(FilesTest, AGeneratedScriptRunsInADirectoryThatTheProgramHasCreated) {
  const Arguments actions{
      "sh:mkdir case; cd case; printf '#!/bin/sh\\nbasename $(pwd -P)' > name; chmod +x name; ./name",
      "sh:umask 077; env -i /bin/sh -c 'echo once >> private'", "checkpoint:", crash};
  EXPECT_EQ(get_output(actions), "case\n");
  EXPECT_EQ(run_shell("cat private; stat -c %a private"), "once\n600\n");
}

TEST_F(FilesTest, AScriptIsFoundInThePathAndFindsItsDirectory) {
  write_file(directory / "post", "#! /bin/sh -e \ncat $(dirname $0)/$1\n");
  write_file(directory / "table", "1\n");
  const Arguments actions{"sh:chmod +x post; ./post table && chmod -x post",
                          "sh:mkdir bin; install post bin; echo 2 > bin/table",
                          "sh:bin/post table",
                          "sh:PATH=bin:$PATH env post table",
                          "checkpoint:",
                          crash};
  EXPECT_EQ(get_output(actions), "1\n2\n2\n");
}

TEST_F(FilesTest, AnOpenFileKeepsItsIdentityAndShowsLaterWrites) {
  write_file(directory / "check.py", R"(
import os
reader, writer, second_writer = (open("table", mode, 0) for mode in ("rb", "r+b", "r+b"))
status = os.fstat(writer.fileno())
writer.write(b"23")
second_writer.write(b"4")
print(os.path.samestat(status, os.stat("table")), os.path.samestat(status, os.fstat(reader.fileno())), reader.read())
)");
  write_file(directory / "table", "111");
  EXPECT_EQ(get_output({"sh:python3 check.py", "checkpoint:", crash}), "True True b'431'\n");
}

TEST_F(FilesTest, AnOpenFileKeepsItsIdentityWhenItMovesToAnotherFileSystem) {
  run_directory = "/dev/shm" / directory.get_path().filename();
  EXPECT_EQ(get_output({"open:log", "open:log", "checkpoint:", "task:true", crash, "open:log"}), "new\nsame\nsame\n");
  remove_all(run_directory);
}

TEST_F(FilesTest, NodesDoNotCompeteForTheLockOfAFileThatTheyUpdate) {
  write_file(directory / "table", "1\n");
  EXPECT_EQ(get_output({"checkpoint:", "sh:exec 7<> table; flock --nonblock 7 && sleep 0.5 && echo 2 >&7"}), "");
  EXPECT_EQ(read_file(directory / "table"), "2\n");
}

TEST_F(FilesTest, AListingOmitsTheTemporaryFilesOfRankZero) {
  write_file(directory / "check.py", R"(
import ctypes, os, tempfile
os.mkdir("work")
for _ in range(2000):
    tempfile.NamedTemporaryFile(dir="work").close()
    assert not os.listdir("work")
open("work/a", "w").close()
libc, entry, result = ctypes.CDLL(None), ctypes.create_string_buffer(280), ctypes.c_void_p()
libc.opendir.restype = ctypes.c_void_p
stream, entry_count = ctypes.c_void_p(libc.opendir(b"work")), 0
while libc.readdir_r(stream, entry, ctypes.byref(result)) == 0 and result:
    entry_count += 1
assert entry_count == 3
)");
  EXPECT_EQ(get_output({"checkpoint:", "sh:python3 check.py"}), "");
}

TEST_F(FilesTest, AWriterRemovesTheUnfinishedFileOfAnEarlierOne) {
  Arguments actions{"sh:test -e a || echo 1 > a", "checkpoint:"};
  get_output(actions);
  run_shell("touch $(printf .reprise-new-%x-1 $(readlink " + run_directory.string() + "/file-versions/*/notes/token))");
  actions.emplace_back("sh:echo 2 > b");
  get_output(actions, {"--resume"});
  EXPECT_EQ(run_shell("ls -A"), "a\nb\n");
}

TEST_F(FilesTest, ARedirectionOfAWrapperContinuesAfterARecovery) {
  // With the run directory on another file system, the open copy cannot become the real file.
  const fs::path memory_directory = "/dev/shm" / directory.get_path().filename();
  for (const fs::path& parent : {other_directory.get_path(), memory_directory}) {
    for (const char* script : {"exec \"$@\" > log", "\"$@\" | tee log"}) {
      run_directory = parent / "run";
      wrapper = {"bash", "-o", "pipefail", "-c", script, "sh"};
      fs::remove(other_directory / "crashed");
      get_output({"sh:echo 1", "checkpoint:", "sh:echo 2", crash, "sh:echo 3"}, {"--overwrite"});
      EXPECT_EQ(read_file(directory / "log"), "1\n2\n3\n") << script << " in " << parent;
    }
  }
  // --overwrite has removed the earlier journal, and has recorded that.
  EXPECT_EQ(run_shell("ls -A | grep -v deleted-journals | wc -l"), "2\n") << run_shell("ls -AlR");
  remove_all(memory_directory);
}

TEST_F(FilesTest, ALogGrowsDuringTheRun) {
  const auto command = run_to_gate({"sh:echo 1 >> log", gate, "sh:echo 2 >> log"});
  ASSERT_TRUE(wait_until([&] { return exists(directory / "log") && read_file(directory / "log") == "1\n"; }));
  std::ifstream log(directory / "log");
  open_gate();
  EXPECT_EQ(command->wait().exit_status, 0);
  EXPECT_EQ((std::ostringstream() << log.rdbuf()).str(), "1\n2\n");
}

TEST_F(FilesTest, ALoopIsSkippedOnlyUpToItsFirstWrite) {
  Arguments actions{"loop:8", "sh:[ $STEP -lt 5 ] || echo $STEP >> rows", "checkpoint:"};
  get_output(actions);
  actions[0] = "loop:9";
  const CommandResult result = run_program(actions, {"--resume"});
  EXPECT_THAT(result.standard_error, Not(HasSubstr("iteration 2")));
  EXPECT_EQ(read_file(directory / "rows"), "5\n6\n7\n8\n") << result;
}

TEST_F(FilesTest, AReopenedFileFollowsItsPathAndKeepsALoopFromBeingSkipped) {
  Arguments actions{
      "sh:add() { for row in $*; do echo $row >> a; done; }; mkdir d; add 1 2 3; mv a b; add 4 5 6; cd d; add 7",
      "append:rows",
      "append:rows",
      "loop:3",
      "append:rows",
      "checkpoint:"};
  get_output(actions);
  actions[3] = "loop:4";
  get_output(actions, {"--resume"});
  EXPECT_EQ(run_shell("paste -s -d ' ' b a d/a rows"), "1 2 3\n4 5 6\n7\n0 0 0 1 2 3\n");
}

TEST_F(FilesTest, ALoopIsNotSkippedWhileAFileIsOpenForWriting) {
  wrapper = {"sh", "-c", "exec \"$@\" 7> log", "sh"};
  get_output({"loop:4", "sh:echo $STEP >&7", "checkpoint:"});
  get_output({"loop:5", "sh:echo $STEP >&7", "checkpoint:"}, {"--resume"});
  EXPECT_EQ(read_file(directory / "log"), "0\n1\n2\n3\n4\n");
}

TEST_F(FilesTest, ALoadDoesNotMixTheCopiesOfTwoNodes) {
  get_output({"save:1/state.zarr", "save:other.zarr"});
  run_shell("cp -a 1 2; cp other.zarr/state/? 2/state.zarr/state");
  wrapper = {"sh", "-c", "if mkdir .reprise-first; then cd 1; else cd 2; fi; exec \"$@\"", "sh"};
  EXPECT_THAT(get_output({"sh:basename $PWD", "load:state.zarr"}, {"--overwrite"}),
              ::testing::AnyOf("1\nloaded 1\n", "2\nloaded 2\n"));
}

TEST_F(FilesTest, ASkippedLoopDoesNotSeeTheDirectoriesOfLaterOutputs) {
  const Arguments actions{"loop:4", "checkpoint:", "sh:! test -e out-$STEP", "output:out-$STEP/file"};
  get_output(actions, {"--keep-checkpoints=2"});
  const std::string names = run_shell(get_program_path("reprise") + " checkpoints --run-directory " +
                                      run_directory.string() + " | grep -o 'task-[0-9]*' | tail -n 1");
  EXPECT_EQ(get_output(actions, {"--resume-from", names.substr(0, names.find('\n'))}), "");
  EXPECT_EQ(run_shell("ls"), "out-0\nout-1\nout-2\nout-3\n");
}

TEST_F(FilesTest, ASkippedLoopLoadsItsLatestStore) {
  get_output({"save:state.zarr"});
  Arguments actions{"loop:4", "load:state.zarr", "save:state.zarr", "checkpoint:"};
  get_output(actions, {"--overwrite"});
  actions[0] = "loop:6";
  EXPECT_EQ(get_output(actions, {"--resume"}), "loaded 5\nloaded 6\n");
  actions[0] = "loop:7";
  EXPECT_EQ(get_output(actions, {"--resume"}), "loaded 7\n");
}

TEST_F(FilesTest, ReplacedStoresAreKeptOnlyForKeptCheckpoints) {
  const Arguments actions{"save:state.zarr", "checkpoint:start", "loop:20", "load:state.zarr", "save:state.zarr"};
  const std::string output = get_output(actions);
  EXPECT_LE(std::stoi(run_shell("ls " + run_directory.string() + "/file-versions/*/content | wc -l")), 3 * 7);
  EXPECT_EQ(get_output(actions, {"--resume-from=start"}), output);
}

TEST_F(FilesTest, ResumeAcceptsAnEqualCopyAndAppendedRowsOnly) {
  for (const char* reader : {"sh:head -c 1 input", "task:head -c 1 input"}) {
    for (const std::uintmax_t size : {std::uintmax_t{100}, large_file_bytes}) {
      write_file(directory / "input", "\n");
      resize_file(directory / "input", size);
      const Arguments actions{reader, "checkpoint:"};
      get_output(actions, {"--overwrite"});
      run_shell("cp input copy; mv copy input");
      get_output(actions, {"--resume"});
      run_shell("echo row >> input");
      get_output(actions, {"--resume"});
      std::fstream(directory / "input").seekp(size / 2).put('x');  // It lies between the samples of the large file.
      expect_refusal(actions, {"--resume"}, "the input file input has changed");
      get_output(actions, {"--resume", "--accept-changed-program"});
    }
  }
}

TEST_F(FilesTest, ResumeDoesNotOverwriteAnEditOfAFileThatTheProgramChanges) {
  write_file(directory / "table", "1\n");
  const Arguments actions{"sh:echo 2 >> table", "checkpoint:"};
  get_output(actions);
  run_shell("cp table copy; mv copy table");
  get_output(actions, {"--resume"});
  run_shell("echo 3 >> table");
  for (int attempt = 0; attempt < 2; ++attempt) expect_refusal(actions, {"--resume"}, "table has changed");
  run_shell("mv table edited");
  get_output(actions, {"--resume"});
  EXPECT_EQ(run_shell("cat table edited"), "1\n2\n1\n2\n3\n");
}

TEST_F(FilesTest, ARecoveryOrAResumeKeepsTheEditsOfFilesThatItRegenerates) {
  const Arguments actions{"sh:echo 1 | tee log unedited > replaced; cp log exclusive; cp log removed; rm removed",
                          "checkpoint:",
                          "sh:echo 2 | tee -a unedited > later",
                          "task:true",
                          gate,
                          crash,
                          "sh:echo 3 >> log"};
  for (const bool is_killed : {false, true}) {
    run_shell("rm -rf * " + other_directory.get_path().string() + "/*");
    auto command = run_to_gate(actions);
    ASSERT_TRUE(wait_until([&] { return run_shell("cat later unedited") == "2\n1\n2\n"; }));
    if (is_killed) {
      const std::vector<pid_t> agents = list_children(command->get_pid());
      for (const pid_t agent : agents) kill(agent, SIGSTOP);
      command.reset();
      for (const pid_t agent : agents) kill(agent, SIGKILL);
    }
    run_shell("echo edit | tee -a log exclusive later > removed; sed -i s/1/edit/ replaced");
    open_gate();
    const CommandResult result = is_killed ? run_program(actions, {"--resume"}) : command->wait();
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("the run has regenerated exclusive, later, log, removed, replaced;"));
    EXPECT_EQ(run_shell("cat *"), "1\n2\n1\n3\n1\n1\n2\n");
    EXPECT_EQ(run_shell("head -qn 2 " + run_directory.string() + "/node-*/replaced-files/*/*"),
              "1\nedit\n2\nedit\n1\nedit\nedit\nedit\n");
  }
}

TEST_F(FilesTest, ARecoveryKeepsAnEditOfAnInputThatIsOpenForWriting) {
  write_file(directory / "table", "1\n");
  const auto command = run_to_gate({"sh:cat table", "open:table", "checkpoint:", gate, crash});
  write_file(directory / "table", "2\n");
  open_gate();
  EXPECT_THAT(command->wait().standard_error, HasSubstr("the run has regenerated table; the previous contents are in"));
  EXPECT_EQ(run_shell("cat table " + run_directory.string() + "/node-*/replaced-files/*/table"), "1\n2\n");
}

TEST_F(FilesTest, ATemporaryNameWithAProcessIdGoesAlthoughTheRepeatCreatesResults) {
  node_count = 1;
  const std::string marker = other_directory / "killed";
  get_output({"sh:echo 1 > mean.pid$$.tmp; if env REPRISE_DIRECT_PATHS=/ mkdir " + marker +
              "; then kill -9 $PPID; else mv mean.pid$$.tmp mean; fi"});
  EXPECT_EQ(run_shell("ls"), "mean\n");
}

TEST_F(FilesTest, CallsThatCannotBeInterceptedAreRefused) {
  write_file(directory / "append.c", "#include <stdio.h>\nint main(void) { fputs(\"1\", fopen(\"log\", \"a\")); }");
  write_file(directory / "walk.c",
             "#include <fts.h>\nint main(int count, char** roots) { return !fts_open(roots + 1, FTS_PHYSICAL, 0); }");
  ASSERT_EQ(run_shell("mkdir data; cc -static -o append append.c && cc -o walk walk.c; echo $?"), "0\n");
  expect_refusal({"sh:./append"}, {}, "starts append, which is statically linked");
  EXPECT_FALSE(exists(directory / "log"));
  expect_refusal({"sh:./walk data"}, {"--overwrite"}, "passes data to fts_open");
  EXPECT_EQ(get_output({"sh:./walk /usr/share; find data", "task:./append && ./walk data && cat log"}, {"--overwrite"}),
            "data\n1");
  wrapper = {"env", "REPRISE_FILE_SERVER=0-0"};  // As in a container with its own network.
  expect_refusal({"checkpoint:"}, {"--overwrite"}, "libreprise-files.so is not active");
  wrapper.emplace_back("REPRISE_DIRECT_PATHS=/");
  get_output({"checkpoint:"}, {"--overwrite"});
}

TEST_F(FilesTest, TheRootAsDirectPathLetsEveryNodeWrite) {
  EXPECT_EQ(get_output({"sh:env REPRISE_DIRECT_PATHS=/ sh -c 'echo 1 >> direct'; echo 1 >> log", "checkpoint:"}), "");
  EXPECT_EQ(run_shell("cat direct; echo; cat log"), "1\n1\n\n1\n");
}

TEST_F(FilesTest, WithTheRootAmongTheDirectPathsARecoveryRepeatsWritesAndChecksNoInput) {
  node_count = 1;
  wrapper = {"env", "REPRISE_DIRECT_PATHS=traces:/"};
  write_file(directory / "input", "1\n");
  const auto command = run_to_gate({"sh:cat input >> log", "checkpoint:", gate, crash});
  write_file(directory / "input", "2\n");
  open_gate();
  EXPECT_EQ(command->wait().exit_status, 0);
  EXPECT_EQ(run_shell("cat log"), "1\n2\n");
}

TEST_F(FilesTest, ARecoveryReportsNoChangeOfACopiedExecutableOrOfAnUneditedFile) {
  wrapper = {"env", std::string("LD_LIBRARY_PATH=") + REPRISE_BINARY_DIRECTORY + "/lib", "sh", "-c",
             R"(cp "$0" model && ./model "$@")"};
  const CommandResult result = run_program({"append:log", "checkpoint:", "append:log", crash, "append:log"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(exists(other_directory / "crashed"));
  EXPECT_THAT(result.standard_error, Not(HasSubstr("changed")));
  EXPECT_THAT(result.standard_error, Not(HasSubstr("regenerated")));
}

TEST_F(FilesTest, ResumeNoticesAChangedStore) {
  get_output({"save:initial.zarr", "save:other.zarr"});
  get_output({"load:initial.zarr"}, {"--overwrite"});
  run_shell("rm -r initial.zarr; mv other.zarr initial.zarr");
  expect_refusal({"load:initial.zarr"}, {"--resume"}, "initial.zarr/state/0 has changed");
  run_shell("rm -r initial.zarr");
  get_output({"load:initial.zarr"}, {"--resume"});
}

TEST_F(FilesTest, ABranchMayChangeTheInputsAfterItsCheckpoint) {
  const Arguments actions{"checkpoint:spun-up", "sh:cat scenario"};
  write_file(directory / "scenario", "dry\n");
  get_output(actions);
  write_file(directory / "scenario", "wet\n");
  EXPECT_EQ(get_output(actions, {"--resume-from=spun-up"}), "wet\n");
}

TEST_F(FilesTest, AHugeInputIsNotReadAsAWhole) {
  write_file(directory / "forcing", "1\n");
  resize_file(directory / "forcing", std::uintmax_t{4} << 40);
  EXPECT_EQ(get_output({"sh:head -n 1 <> forcing", "sh:head -n 1 forcing", "checkpoint:", crash}), "1\n1\n");
}

}  // namespace
}  // namespace reprise::testing
