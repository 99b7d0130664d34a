// Code outside tasks on machines that have their own working directories.
#include "cli/port_reservation.hpp"
#include "files/server/writer_notes.hpp"
#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

constexpr int machine_count = 3;

class SeparateDisksTest : public FilesTest {
 protected:
  SeparateDisksTest() { run_shell("mkdir 0 1 2 shared; umask 077; echo a secret for one test > secret"); }

  void start_machine(int index, const Arguments& actions, const Arguments& options = {}) {
    const std::string prefix = get_private_loopback_prefix();
    const Arguments command{get_program_path("reprise"),
                            "node",
                            "--hosts=" + prefix + "1," + prefix + "2," + prefix + "3",
                            "--port=" + std::to_string(port),
                            "--index=" + std::to_string(index),
                            "--secret-file=../secret",
                            "--run-directory=run",
                            "--output-location=" + output_location,
                            "--workers=1",
                            "--checkpoint-interval=1000"};
    machines[index] = std::make_unique<BackgroundCommand>(
        concatenate(concatenate(command, options),
                    concatenate({"--", REPRISE_BINARY_DIRECTORY "/test-bin/action_program"}, actions)),
        directory / std::to_string(index));
  }

  void start_machines(const Arguments& actions, const Arguments& options = {}) {
    for (int index = 0; index < machine_count; ++index) start_machine(index, actions, options);
  }

  /// Returns the highest exit status, and the output of all machines.
  CommandResult wait_for_machines() {
    CommandResult total{};
    total.exit_status = 0;
    for (const auto& [index, command] : std::exchange(machines, {})) {
      const CommandResult result = command->wait();
      total.exit_status = std::max(total.exit_status, result.exit_status);
      total.standard_output += result.standard_output;
      total.standard_error += result.standard_error;
    }
    return total;
  }

  /// Kills the first machine at the gate, once the shell command `condition` succeeds.
  CommandResult run_and_lose_coordinator(const Arguments& actions, const std::string& condition = "true") {
    start_machines(actions);
    wait_for_gate();
    EXPECT_TRUE(wait_until([&] { return run_shell(condition + "; echo $?") == "0\n"; }));
    machines.erase(0);
    open_gate();
    return wait_for_machines();
  }

  static void expect_failure(const CommandResult& result, const std::string& message) {
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

  /// Machine 0 is lost at the first gate, and returns once the new coordinator has reached the second.
  void restart_coordinator_between_gates(const Arguments& actions) {
    start_machines(actions);
    wait_for_gate();
    machines.erase(0);
    open_gate();
    ASSERT_TRUE(wait_until([&] { return exists(other_directory / "gate-2-reached"); }));
    start_machine(0, actions);
  }

  std::string output_location = "coordinator";
  std::vector<Descriptor> reservations;
  std::uint16_t port = cli::reserve_ports(reservations);
  std::map<int, std::unique_ptr<BackgroundCommand>> machines;
};

TEST_F(SeparateDisksTest, AnAppendIsNotRegeneratedWithoutTheEarlierContent) {
  run_shell("head -c 4M /dev/urandom > log; echo old >> log; cp log 0");  // Too large for a checkpoint.
  const Arguments actions{"sh:echo 1 >> log", "checkpoint:", gate, "sh:echo 2 >> log"};
  expect_failure(run_and_lose_coordinator(actions), "the run has appended to log, which had 4194308 bytes");
  EXPECT_EQ(run_shell("ls ?/log; (cat log; echo 1) | cmp - 0/log 2>&1"), "0/log\n");
  run_shell("rm -r 0/run; cat log | tee 0/log 1/log > 2/log");
  start_machines(actions, {"--resume"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat $(ls -S ?/log) | cksum"), run_shell("(cat log; echo 1; echo 2; cat log log) | cksum"));
}

TEST_F(SeparateDisksTest, AFirstAppendAfterATakeoverNeedsTheRowsOfTheLostMachine) {
  run_shell("mkdir 0/logs 1/logs 2/logs; echo old > 0/logs/jobs");
  const Arguments actions{"checkpoint:", gate, "append:logs/jobs"};
  expect_failure(run_and_lose_coordinator(actions), "the program may continue logs/jobs, which had 4 bytes");
  run_shell("rm -r 0/run 0/logs/jobs");
  start_machines(actions, {"--resume"});
  expect_failure(wait_for_machines(), "the program may continue logs/jobs, which had 4 bytes");
  run_shell("echo old | tee 0/logs/jobs 1/logs/jobs > 2/logs/jobs");
  start_machines(actions, {"--resume"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat $(ls -S ?/logs/jobs)"), "old\n0\nold\nold\n");
}

TEST_F(SeparateDisksTest, AFileOfTheLostMachineIsNotNeededIfTheProgramHasRemovedItOrOverwritesIt) {
  run_shell("mkdir 0/out 1/logs 2/logs 0/logs; echo old | tee 0/first 0/second 0/third 0/out/log > 0/logs/log");
  const CommandResult result = run_and_lose_coordinator(
      {"checkpoint:",
       ("sh:rm -rf first out; mkdir out; test ! -e second || rm second; find logs -type f -delete; "
        "for path in first second out/log logs/log; do echo new >> $path; done"),
       "task:true", gate, "sh:: > third; echo new >> third"},
      "grep -q new 0/logs/log");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/first [12]/second [12]/third [12]/*/log"), "new\nnew\nnew\nnew\nnew\n");
}

// An open bug, which the README lists. The run should succeed, with one line in each file.
TEST_F(SeparateDisksTest, OpenBugATakeoverStopsAtAFileOfTheLostMachineThatTheProgramRemovesFirst) {
  run_shell("mkdir 0/out 1/logs 2/logs 0/logs; echo old | tee 0/first 0/second 0/third 0/out/log > 0/logs/log");
  const CommandResult result = run_and_lose_coordinator(
      {"checkpoint:", gate,
       "sh:rm -rf first out; mkdir out; test ! -e second || rm second; : > third; find logs -type f -delete; "
       "for path in first second third out/log logs/log; do echo new >> $path; done"});
  expect_failure(result, "the program may continue first, which had 4 bytes");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesToStartALogOfTheLostMachineAfterALookUp) {
  run_shell("echo old > 0/log");
  expect_failure(
      run_and_lose_coordinator({"checkpoint:", gate, "sh:test -e log || echo header > log; echo new >> log"}),
      "the program may continue log, which had 4 bytes");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesToOpenALogOfTheLostMachineAsFortranDoes) {
  run_shell("echo old > 0/log");
  expect_failure(run_and_lose_coordinator({"checkpoint:", gate, "sh:exec 3<> log"}),
                 "the program may continue log, which had 4 bytes");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesToCreateALogOutsideTheWorkingDirectory) {
  run_shell("for index in 0 1 2; do mkdir disk-$index; ln -s ../disk-$index $index/logs; done; echo old > disk-0/jobs");
  const Arguments actions{"checkpoint:", gate, "sh:echo new >> logs/jobs"};
  expect_failure(run_and_lose_coordinator(actions), "/jobs, which this machine lacks");
  EXPECT_EQ(run_shell("cat disk-?/jobs"), "old\n");
  run_shell("rm -r 0/run; cp disk-0/jobs disk-1; cp disk-0/jobs disk-2");
  start_machines(actions, {"--resume"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat $(ls -S disk-?/jobs)"), "old\nnew\nold\nold\n");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesToCreateALogOnlyInDirectoriesThatWereNotListed) {
  run_shell("mkdir -p 0/many/logs 1/many/logs 2/many/logs; echo old > 0/many/logs/jobs; cd 0/many; touch $(seq 4096)");
  expect_failure(run_and_lose_coordinator({"checkpoint:", gate, "sh:echo new >> log", "sh:echo new >> many/logs/jobs"}),
                 "the program may continue many/logs/jobs, which this machine lacks");
  EXPECT_EQ(run_shell("cat ?/log ?/many/logs/jobs"), "new\nold\n");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesToStartAHiddenLogOfTheLostMachine) {
  run_shell("echo old > 0/.log");
  expect_failure(run_and_lose_coordinator({"checkpoint:", gate, "sh:echo new >> .log"}),
                 "the program may continue .log, which had 4 bytes");
}

TEST_F(SeparateDisksTest, ATakeoverCreatesUnlistedFilesThatCannotContinueOthers) {
  // `shared` stands for a local directory, so the first task keeps slower machines from finding rank 0's log there.
  start_machines(
      {"checkpoint:", "sh:cd ../shared; test ! -e log", "task:true", "sh:cd ../shared; echo 1 > log", "task:true", gate,
       "sh:cd ../shared; echo 2 > summary; scratch=$(mktemp -d -p .); echo 3 >> $scratch/log; rm -r $scratch"});
  wait_for_gate();
  ASSERT_TRUE(wait_until([&] { return run_shell("cat shared/log 2>&1") == "1\n"; }));
  machines.erase(0);
  run_shell("rm shared/log");  // It was on the disk of that machine.
  open_gate();
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat shared/*"), "1\n2\n");
}

TEST_F(SeparateDisksTest, AcceptingAChangedProgramDoesNotCoverALaterTakeover) {
  start_machines({"checkpoint:"});
  ASSERT_EQ(wait_for_machines().exit_status, 0);
  run_shell("truncate -s 4M 0/log; echo old >> 0/log");
  start_machines({"checkpoint:", "append:log", "task:true", "checkpoint:", gate},
                 {"--resume", "--accept-changed-program"});
  wait_for_gate();
  machines.erase(0);
  open_gate();
  expect_failure(wait_for_machines(), "the run has appended to log, which had 4194308 bytes");
}

TEST_F(SeparateDisksTest, LargeInputsAreComparedWhole) {
  // The first copy has no holes.
  run_shell("head -c 20M /dev/zero > 0/input; truncate -s 4T 0/input 1/input 2/input");
  const Arguments actions{"sh:head -c 1 input > /dev/null", "checkpoint:", "task:true"};
  start_machines(actions);
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  run_shell("echo | dd of=2/input conv=notrunc bs=1 seek=1G");
  start_machines(actions, {"--overwrite"});
  expect_failure(wait_for_machines(), "the input file input has changed, or differs between nodes");
}

TEST_F(SeparateDisksTest, ALargeInputIsComparedWithThatOfTheCheckpoint) {
  run_shell("truncate -s 20M 0/input 1/input 2/input");
  const Arguments actions{"task:head -c 1 input", "checkpoint:"};
  start_machines(actions);
  EXPECT_EQ(wait_for_machines().exit_status, 0);
  run_shell("for machine in 0 1 2; do echo | dd of=$machine/input conv=notrunc bs=1 seek=500K; done");
  start_machines(concatenate(actions, {"task:head -c 1 input"}), {"--resume"});
  expect_failure(wait_for_machines(), "the input file input has changed, or differs between nodes");
}

TEST_F(SeparateDisksTest, AnAppendDoesNotContinueTheFileOfAnotherJob) {
  run_shell("echo first > 0/log; echo other | tee 1/log > 2/log");
  const CommandResult result = run_and_lose_coordinator({"sh:echo 1 >> log", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat $(ls -S [12]/log) ?/run/node-?/replaced-files/*/log"), "first\n1\nother\nother\n");
}

TEST_F(SeparateDisksTest, AFileOfAnotherJobWithEqualAttributesGetsABackup) {
  run_shell("echo first > 0/log; echo other | tee 1/log > 2/log; touch -r 0/log 1/log 2/log");
  const CommandResult result = run_and_lose_coordinator({"sh:echo 1 >> log", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat $(ls -S [12]/log) ?/run/node-?/replaced-files/*/log"), "first\n1\nother\nother\n");
}

TEST_F(SeparateDisksTest, AnAppendDoesNotContinueALargeFileOfAnotherJob) {
  run_shell("truncate -s 4M log 0/log; echo first >> 0/log; echo other >> log; cp log 1; cp log 2");
  expect_failure(run_and_lose_coordinator({"sh:echo 1 >> log", "checkpoint:", gate}), "the run has appended to log");
  EXPECT_EQ(run_shell("cmp log 1/log 2>&1; cmp log 2/log 2>&1"), "");
}

TEST_F(SeparateDisksTest, ACheckpointRestoresTheContentAndModeOfContinuedFiles) {
  run_shell("head -c 3M /dev/urandom > data; cp data 0; echo old > 0/log; chmod 640 0/log; echo 1 >> data");
  const CommandResult result = run_and_lose_coordinator(
      {"sh:test -s log || echo header >> log; echo 1 >> log; echo 1 >> data", "checkpoint:", gate, "sh:echo 2 >> log"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/log; stat -c %a [12]/log; cmp data [12]/data 2>&1"), "old\n1\n2\n640\n");
}

TEST_F(SeparateDisksTest, AFileIsRegeneratedIfItsEarlierContentIsEqualOrOverwritten) {
  run_shell("echo old | tee 0/log 0/rows 1/rows > 2/rows");
  const CommandResult result =
      run_and_lose_coordinator({"sh:echo longer | dd of=log conv=notrunc; echo 1 >> rows", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/log $(ls -S [12]/rows)"), "longer\nold\n1\nold\n");
}

TEST_F(SeparateDisksTest, AnAppendBeforeTheFirstCheckpointIsNotRegeneratedWithoutTheEarlierContent) {
  run_shell("echo old > 0/log");
  expect_failure(run_and_lose_coordinator({"append:log", "task:true", gate}),
                 "the run has appended to log, which had 4 bytes");
  EXPECT_EQ(run_shell("cat ?/log"), "old\n0\n");
}

TEST_F(SeparateDisksTest, AnAppendAfterTheLastCheckpointDoesNotContinueTheFileOfAnotherJob) {
  run_shell("echo other | tee 1/log > 2/log");
  expect_failure(run_and_lose_coordinator({"checkpoint:", "append:log", "task:true", gate}),
                 "the run has appended to log, which had 0 bytes");
}

TEST_F(SeparateDisksTest, ANewEqualOrOverwrittenFileIsRegeneratedWithoutACheckpoint) {
  run_shell("echo old | tee 0/log 0/rows 1/rows > 2/rows");
  // Rank 0 looks for overwritten files once a second.
  const CommandResult result = run_and_lose_coordinator(
      {"sh:echo longer | dd of=log conv=notrunc", "append:rows", "append:new", "sh:sleep 3", "task:true", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/log [12]/new $(ls -S [12]/rows)"), "longer\n0\nold\n0\nold\n");
}

TEST_F(SeparateDisksTest, EveryNodeSeesTheSizeOfAnOutput) {
  start_machines({"output:a", "skipped:b", "size:a", "size:b", "sh:mv a c; ls | grep -qx b", "size:c"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "2\n-1\nstatus 1\n2\n");
}

TEST_F(SeparateDisksTest, TheSizeOfAnOutputReachesATaskAfterARecovery) {
  const CommandResult result =
      run_and_lose_coordinator({"output:a", "checkpoint:", "output:b", "sh:test -e b", gate, "size:a", "size:b"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "2\n2\n");
}

TEST_F(SeparateDisksTest, ALookupOfAnOutputThatOnlyAnotherMachineCanSeeFailsTheRun) {
  start_machines({"save:state", "sh:cat state/.zgroup"});
  expect_failure(wait_for_machines(), "code outside tasks reads the output file state/.zgroup");
  output_location = "local";
  start_machines({"skipped:a", "size:a"}, {"--overwrite"});
  expect_failure(wait_for_machines(), "code outside tasks looks up a");
}

TEST_F(SeparateDisksTest, EveryNodeListsMovesAndRemovesAStore) {
  const Arguments actions{"save:a",
                          "sh:find a -type f -printf '%p %s %m' > names",
                          "size:names",
                          "size:a/.zgroup",
                          "size:a/absent",
                          "sh:mv a b; find b > names",
                          "size:names",
                          "size:b/.zgroup",
                          "remove:b",
                          "save:a",
                          "sh:rm -rv a > names",
                          "size:names",
                          "save:a",
                          "sh:rm a/.zgroup; touch a/extra a/state/extra",
                          "remove:a",
                          "save:a",
                          "sh:python3 -c 'import shutil; shutil.rmtree(\"a\")'",
                          "size:a"};
  start_machines(actions);
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_output(actions));
  EXPECT_THAT(result.standard_output, Not(HasSubstr("status")));
  EXPECT_EQ(run_shell("ls -d ?/[ab]"), "");
}

TEST_F(SeparateDisksTest, EveryNodeListsAStoreThatNeedsSeveralNotes) {
  start_machines({"save-many:1100", "sh:ls many | cut -c1 > names", "size:names"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "2200\n");
}

TEST_F(SeparateDisksTest, ARepeatListsMovesAndRemovesAStore) {
  const Arguments actions{"save:a",         "sh:find a -type f -printf '%p %s %m' > names; rm -rv a >> names",
                          "save:b",         "sh:mv b c",
                          "save:d",         "sh:ls -R d >> names",
                          "checkpoint:",    gate,
                          "size:d/.zgroup", "sh:find c d >> names",
                          "size:names",     "load:c"};
  const CommandResult result = run_and_lose_coordinator(actions);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_output(actions));
  EXPECT_EQ(run_shell("cat [12]/names"), read_file(directory / "names"));
  EXPECT_THAT(read_file(directory / "names"), HasSubstr("c/state/.zarray"));
}

TEST_F(SeparateDisksTest, AStoreMemberThatARepeatHasListedKeepsItsSizeInAModeChange) {
  const Arguments actions{"save:d", "sh:ls d > names", "checkpoint:", gate, "sh:chmod 600 d/.zgroup", "size:d/.zgroup"};
  const CommandResult result = run_and_lose_coordinator(actions);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_output(actions));
}

TEST_F(SeparateDisksTest, AStoreMemberThatARepeatHasListedTwiceHasItsSize) {
  const Arguments actions{"save:d", "sh:ls d > names; ls d >> names", "checkpoint:", gate, "size:d/.zgroup"};
  const CommandResult result = run_and_lose_coordinator(actions);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_output(actions));
}

TEST_F(SeparateDisksTest, EveryNodeSeesAnOutputAgainAfterItsNoteHasExpired) {
  start_machines({"output:a", "loop:3", "size:a", "checkpoint:", "task:sleep 0.2"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "2\n2\n2\n");
}

TEST(WriterNotesTest, ManyNotesAreSentInSeveralMessages) {
  bool is_agent_woken = false;
  files::WriterNotes writer([&] { is_agent_woken = true; });
  files::WriterNotes reader([] {});
  for (int index = 0; index < 50; ++index) writer.publish_note(std::to_string(index), 1, std::string(100'000, 'a'));
  while (std::exchange(is_agent_woken, false)) {
    writer.send_notes([&](const std::string& message) {
      EXPECT_LT(message.size(), 1'000'000);
      reader.merge_notes(message);
    });
  }
  for (int index = 0; index < 50; ++index) EXPECT_TRUE(reader.find_note(std::to_string(index)).has_value()) << index;
}

TEST(WriterNotesTest, ANoteIsUnsentFromItsFirstPublicationUntilItIsSent) {
  files::WriterNotes writer([] {});
  writer.publish_note("replaced-log", 1, true);
  EXPECT_TRUE(writer.is_unsent("replaced-log"));
  writer.send_notes([](const std::string&) {});
  writer.publish_note("replaced-log", 1, true);
  EXPECT_FALSE(writer.is_unsent("replaced-log"));
}

TEST(WriterNotesTest, EveryAgentDropsOnlyTheExpiredOutputNotes) {
  files::WriterNotes writer([] {});
  files::WriterNotes reader([] {});
  writer.publish_note("prefix-log", 1, 7);
  writer.publish_note("output-expired", 1, 7, {9, {}});
  writer.publish_note("output-renewed", 1, 7, {9, {}});
  writer.publish_note("output-of-child", 1, 7, {9, std::chrono::steady_clock::time_point::max()});
  EXPECT_TRUE(writer.renew_note("output-renewed", 1, {10, {}}));
  writer.send_notes(std::bind_front(&files::WriterNotes::merge_notes, &reader));
  writer.drop_expired_notes(1, 10);
  writer.send_notes(std::bind_front(&files::WriterNotes::merge_notes, &reader));
  for (files::WriterNotes* notes : {&writer, &reader}) {
    EXPECT_FALSE(notes->find_note("output-expired").has_value());
    for (const char* name : {"prefix-log", "output-renewed", "output-of-child"})
      EXPECT_TRUE(notes->find_note(name).has_value()) << name;
  }
  EXPECT_FALSE(writer.renew_note("output-expired", 1, {11, {}}));
  writer.publish_note("output-expired", 1, 7, {11, {}});
  writer.send_notes(std::bind_front(&files::WriterNotes::merge_notes, &reader));
  EXPECT_TRUE(reader.find_note("output-expired").has_value());
}

TEST_F(SeparateDisksTest, ARepeatSeesTheSizeOfAnOutput) {
  const CommandResult result =
      run_and_lose_coordinator({"output:a", "skipped:b", "sh:stat -c %s a b > sizes; true", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/sizes"), "2\n");
}

TEST_F(SeparateDisksTest, ARepeatSeesTheSizeOfAnOpenOutput) {
  const CommandResult result = run_and_lose_coordinator({"output:a", "open-size:a", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/sizes"), "2\n");
}

TEST_F(SeparateDisksTest, ANewCoordinatorWaitsForARestoredOutputAlthoughItsFastForwardHadAChild) {
  const CommandResult result = run_and_lose_coordinator({"output:a", "sh:true", "checkpoint:", gate, "size:a"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/sizes"), "2\n");
}

TEST_F(SeparateDisksTest, ATakeoverRefusesAFileThatTheRunHasNotFound) {
  run_shell("mkdir 0/data 1/data 2/data; touch 0/data/a 1/data/a 2/data/a 1/data/b 2/data/b");
  const CommandResult result = run_and_lose_coordinator({"sh:test -e data/b; ls data > names", "checkpoint:", gate});
  expect_failure(result, "data/b is on the machine that takes over rank 0");
  EXPECT_EQ(run_shell("ls 1/data 2/data | grep -cx b"), "2\n");
}

TEST_F(SeparateDisksTest, ARepeatFindsAnOutputInADirectoryThatTheRunHadNotFound) {
  run_shell("mkdir 1/out 2/out");
  const CommandResult result =
      run_and_lose_coordinator({"sh:test -e out; true", "output:out/a", "size:out/a", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/sizes"), "2\n");
}

TEST_F(SeparateDisksTest, ARenamedOutputDoesNotGetTheContentOfALaterOne) {
  const CommandResult result =
      run_and_lose_coordinator({"output:new", "sh:mv new a", "output:new", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/a [12]/new"), "0\n2\n");
}

TEST_F(SeparateDisksTest, ANewCoordinatorGetsTheResultOfEveryChangeToOutputs) {
  const CommandResult result = run_and_lose_coordinator(
      {"output:a", "output:b", "output:gone", "output:c", "output:d", "save:store", "save:edited", "checkpoint:",
       "sh:mv a t; mv b a; mv t b; rm gone; ln c link; mv d t; mv t d; mv store moved; rm edited/.zattrs", "output:c",
       "save:store", "checkpoint:", "sh:mv b e", "checkpoint:", gate, "load:moved", "load:store"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "loaded 1\nloaded 3\n");
  EXPECT_EQ(
      run_shell("cd $(dirname [12]/e); cat a e c link d; ls -d b t gone edited/.zattrs edited/.zgroup 2>&-; true"),
      "1\n0\n9\n3\n4\nedited/.zgroup\n");
}

TEST_F(SeparateDisksTest, ANewCoordinatorInstallsTheProgramsFileOnlyIfAllItsTasksWereSkipped) {
  const CommandResult result = run_and_lose_coordinator(
      {"sh:echo x | tee a b >c", "skipped:a", "skipped:b", "output:b", "skipped:b", "output:c", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/a [12]/b [12]/c"), "x\n3\n5\n");
}

TEST_F(SeparateDisksTest, TheCoordinatorFetchesTheLocalOutputsThatTheProgramUses) {
  output_location = "local";
  run_shell("echo an earlier job | tee 0/a 1/a > 2/a");
  start_machines({"output:a", "size:a", "save:store", "load:store", "save:store", "load:store", "output:b", "size:b"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "2\nloaded 1\nloaded 2\n2\n");
}

TEST_F(SeparateDisksTest, ARenamedOutputSurvivesTheLossOfTheCoordinator) {
  const CommandResult result =
      run_and_lose_coordinator({"output:new", "sh:mv new a", "checkpoint:", "task:true", "checkpoint:", "task:true",
                                "checkpoint:", "task:true", "checkpoint:", gate});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat [12]/a [12]/new"), "0\n");
}

TEST_F(SeparateDisksTest, AFormerCoordinatorRepeatsAListingThatItsJournalLacks) {
  run_shell("mkdir 0/data 1/data 2/data; touch 0/data/a 1/data/a 2/data/a");
  const Arguments actions{"sh:ls data", "checkpoint:", gate, "sh:rm data/a; ls data", "checkpoint:"};
  EXPECT_EQ(run_and_lose_coordinator(actions).exit_status, 0);
  start_machines(actions, {"--resume"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(SeparateDisksTest, AFormerCoordinatorKeepsAnInputThatItsJournalHasUnderAnotherLink) {
  run_shell("for index in 0 1 2; do echo old > $index/a; ln $index/a $index/b; done");
  const Arguments actions{"sh:cat b > copy; (cat a; echo 1) > t; mv t a",
                          "checkpoint:",
                          gate,
                          "sh:echo new > c; mv c b",
                          "checkpoint:",
                          gate + "-2"};
  ASSERT_NO_FATAL_FAILURE(restart_coordinator_between_gates(actions));
  ASSERT_TRUE(wait_until([&] { return !run_shell("grep -rx new 0/run/node-0/private-files").empty(); }));
  machines.erase(exists(directory / "1/copy") ? 1 : 2);
  write_file(other_directory / "gate-2", "");
  EXPECT_EQ(wait_for_machines().exit_status, 0);
  start_machines(actions, {"--resume"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cd $(dirname ?/copy) && cat copy a b"), "old\nold\n1\nnew\n");
}

TEST_F(SeparateDisksTest, AFormerCoordinatorKeepsNoIncompleteFile) {
  const Arguments actions{"sh:echo 1 >> log", "checkpoint:", gate, "sh:echo 2 >> log", "checkpoint:", gate + "-2"};
  ASSERT_NO_FATAL_FAILURE(restart_coordinator_between_gates(actions));
  ASSERT_TRUE(wait_until([&] { return !run_shell("ls 0/run/node-0/private-files/*").empty(); }));
  write_file(other_directory / "gate-2", "");
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("cat ?/log"), "1\n2\n") << result;
}

TEST_F(SeparateDisksTest, ANewCoordinatorDoesNotTakeAChangedFileInASharedDirectoryForTheOriginal) {
  write_file(directory / "shared/counter", "5\n");
  const Arguments actions{"checkpoint:", "sh:[ ${PWD##*/} = 0 ] || until [ -e ../.reprise-lost ]; do sleep 0.01; done",
                          "sh:cd ../shared; echo $(($(cat counter) + 1)) > next; mv next counter", gate};
  start_machines(actions);
  wait_for_gate();
  machines.erase(0);
  open_gate();
  write_file(directory / ".reprise-lost", "");
  expect_failure(wait_for_machines(), "shared/counter, whose directory the nodes share");
  EXPECT_EQ(read_file(directory / "shared/counter"), "6\n");
}

TEST_F(SeparateDisksTest, ADivergenceNamesTheFileThatANodeCannotSeeAsRankZeroDoes) {
  // The machines take turns. Only the first two explain a divergence, so the third must not end the run before them.
  start_machines({"sh:[ ${PWD##*/} = 0 ] || until [ -e ../.reprise-done-$((${PWD##*/} - 1)) ]; do sleep 0.01; done",
                  "sh:mkdir ../shared/work; status=$?; touch ../.reprise-done-${PWD##*/}; exit $status"});
  expect_failure(wait_for_machines(), "shared/work differently");
}

TEST_F(SeparateDisksTest, TheProgramWritesToASharedDirectoryOnce) {
  run_shell("echo old | tee shared/input > shared/log");
  start_machines({"sh:echo 1 >> ../shared/log",
                  "checkpoint:", "sh:cd ../shared; cat input >> log; mkdir -p work; echo 2 > work/a; rm -rf work"});
  const CommandResult result = wait_for_machines();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_shell("ls -A shared; cat shared/log"), "input\nlog\nold\n1\nold\n");
}

}  // namespace
}  // namespace reprise::testing
