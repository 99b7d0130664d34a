// Output files under the reprise command.
#include <gmock/gmock.h>
#include <sys/prctl.h>

#include "cli/port_reservation.hpp"
#include "cluster/run_observer.hpp"
#include "output/read_tree.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;

const std::string output_program = REPRISE_BINARY_DIRECTORY "/test-bin/output_program";

std::vector<std::string> list_hidden_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with('.')) names.push_back(entry.path().filename());
  }
  return names;
}

class OutputCommandTest : public ::testing::Test {
 protected:
  Arguments get_program(int step_count, int gate_step = 1000) {
    return {output_program, output_directory, std::to_string(step_count), std::to_string(gate_step),
            directory / "gate"};
  }

  /// Returns the staging path of the task that waits for the gate.
  fs::path wait_for_gate() {
    EXPECT_TRUE(
        wait_until([&] { return exists(directory / "gate.waiting") && !is_empty(directory / "gate.waiting"); }));
    return read_file(directory / "gate.waiting");
  }

  auto compute_expected_tree(int step_count) {
    EXPECT_EQ(
        run_reprise({"--sequential"}, {output_program, directory / "expected", std::to_string(step_count)}).exit_status,
        0);
    return read_tree(directory / "expected");
  }

  TemporaryDirectory directory;
  fs::path output_directory = directory / "output";
};

class LocalRunOutputTest : public OutputCommandTest {
 protected:
  Arguments get_options(int node_count, const std::string& flag = "--quiet") {
    return {"--nodes", std::to_string(node_count), "--workers", "1", "--run-directory", directory / "run", flag};
  }
};

TEST_F(LocalRunOutputTest, FilesKeepTheModeOfTheirTaskOrOfTheFileThatTheyReplace) {
  fs::create_directory(output_directory);
  write_file(output_directory / "latest", "old");
  fs::permissions(output_directory / "latest", fs::perms{0640});
  for (const bool has_launcher : {true, false}) {
    const CommandResult result =
        has_launcher ? run_reprise(get_options(3), get_program(2)) : run_command(get_program(2));
    ASSERT_EQ(result.exit_status, 0) << result;
    const auto tree = read_tree(output_directory);
    EXPECT_EQ(tree.at("private").first, fs::perms{0600});
    EXPECT_EQ(tree.at("script").first, fs::perms{0750});
    EXPECT_EQ(tree.at("latest").first, fs::perms{0640});
    write_file(directory / "default", "");
    EXPECT_EQ(tree.at("step-1-6").first, fs::status(directory / "default").permissions());
    for (const char* name : {"private", "script"}) fs::remove(output_directory / name);
  }
}

TEST_F(LocalRunOutputTest, ARelativePathStartsAtTheWorkingDirectoryOfItsLaunch) {
  for (const std::string location : {"auto", "coordinator"}) {
    create_directory(directory / location);
    const CommandResult result =
        run_command({"env", "-C", directory / location, "CHANGE_DIRECTORY=1", get_program_path("reprise"), "run",
                     "--nodes=3", "--workers=1", "--output-location", location, "--", output_program, "files", "3"});
    ASSERT_EQ(result.exit_status, 0) << result;
    for (const std::string step : {"0", "1", "2"}) {
      const fs::path files = directory / location / step / "files";
      EXPECT_TRUE(exists(files / ("step-" + step + "-6")) && exists(files / "latest.zarr")) << files;
    }
  }
}

TEST_F(LocalRunOutputTest, StagingIsPrivateAndDoesNotSurviveAnInterruptOrACrash) {
  for (const int signal_number : {SIGINT, SIGKILL}) {
    fs::remove(directory / "gate.waiting");
    BackgroundRun run(get_options(3, signal_number == SIGINT ? "--quiet" : "--resume"), get_program(8, 5));
    EXPECT_EQ(fs::status(wait_for_gate().parent_path()).permissions(), fs::perms::owner_all);
    kill(run.get_command().get_pid(), signal_number);
    run.wait();
    EXPECT_TRUE(wait_until([&] { return list_hidden_names(output_directory).empty(); }, std::chrono::seconds(30)));
  }
  const RunResult result = run_reprise(get_options(2, "--resume"), get_program(8));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(list_hidden_names(output_directory), IsEmpty());
  EXPECT_EQ(read_tree(output_directory), compute_expected_tree(8));
}

std::size_t read_anonymous_rss_bytes(pid_t pid) {
  std::size_t total_pages = 0;
  std::size_t resident_pages = 0;
  std::size_t shared_pages = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> total_pages >> resident_pages >> shared_pages;
  return (resident_pages - shared_pages) * getpagesize();
}

TEST_F(LocalRunOutputTest, AgentsReleaseTheMemoryOfReceivedCopies) {
  constexpr std::size_t max_rss_bytes = std::size_t{16} << 20;
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // Otherwise each thread stack of an agent may add a huge page.
  BackgroundRun run(get_options(3, "--output-location=local"), get_program(101, 100));
  wait_for_gate();
  const std::vector<pid_t> agent_pids = list_children(run.get_command().get_pid());
  ASSERT_EQ(agent_pids.size(), 3);
  for (const pid_t pid : agent_pids) {
    EXPECT_TRUE(wait_until([&] { return read_anonymous_rss_bytes(pid) < max_rss_bytes; }, std::chrono::seconds(20)))
        << read_anonymous_rss_bytes(pid) << " resident bytes";
  }
  write_file(directory / "gate", "");
  EXPECT_EQ(run.wait().exit_status, 0);
}

std::size_t count_output_copies(const fs::path& directory) {
  return std::count_if(fs::recursive_directory_iterator(directory), {}, [](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with("output-");
  });
}

TEST_F(LocalRunOutputTest, CoordinatorLocationGivesTheSameFilesAndKeepsNoCopies) {
  const RunResult result = run_reprise(get_options(3, "--output-location=coordinator"), get_program(6));
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_tree(output_directory), compute_expected_tree(6));
  EXPECT_EQ(count_output_copies(directory / "run"), 0U);
}

TEST_F(LocalRunOutputTest, CopiesOfAnOverwrittenFileDoNotAccumulateBetweenCheckpoints) {
  const std::string program = REPRISE_BINARY_DIRECTORY "/test-bin/overwriting_program";
  ASSERT_EQ(run_command({program, directory / "expected", "200"}).exit_status, 0);
  for (const std::string location : {"coordinator", "local"}) {
    const fs::path run_directory = directory / location;
    BackgroundRun run({"--nodes=3", "--workers=1", "--checkpoint-interval=0", "--output-location", location,
                       "--run-directory", run_directory},
                      {program, output_directory, "200"});
    std::uint64_t peak_bytes = 0;
    ASSERT_TRUE(wait_until([&] {
      std::error_code error;
      std::uint64_t total_bytes = 0;
      for (const auto& entry : fs::directory_iterator(run_directory / "node-1/checkpoints", error)) {
        if (const std::uint64_t size = entry.file_size(error); !error) total_bytes += size;
      }
      peak_bytes = std::max(peak_bytes, total_bytes);
      return run.get_command().has_exited();
    }));
    ASSERT_EQ(run.wait().exit_status, 0);
    EXPECT_LT(peak_bytes, 100 << 20) << location;
    if (location == "local") {
      remove_all(output_directory);
      EXPECT_EQ(run_command({get_program_path("reprise"), "collect", "--run-directory", run_directory}).exit_status, 0);
    }
    EXPECT_EQ(read_tree(output_directory), read_tree(directory / "expected"));
  }
}

TEST_F(LocalRunOutputTest, TheSetUpOfAFollowerNeitherRemovesNorTruncatesOutputs) {
  const auto run_in_directory = [&](const Arguments& command) {
    const CommandResult result = run_command(command, default_timeout, directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.standard_output;
  };
  for (const char* location : {"--output-location=auto", "--output-location=coordinator"}) {
    for (const std::string set_up : {"sh:rm -rf out", "sh:true > out/a"}) {
      run_in_directory({"sh", "-c", "rm -rf run out starts; mkdir out"});
      const Arguments launcher = concatenate({"env", "REPRISE_DIRECT_PATHS=starts", get_program_path("reprise"), "run"},
                                             get_options(2, location));
      Arguments program = concatenate({"--", REPRISE_BINARY_DIRECTORY "/test-bin/action_program"},
                                      {set_up + "; echo >> starts", "output:out/a", "save:out/b.zarr", "checkpoint:"});
      run_in_directory(concatenate(launcher, program));
      program.emplace_back("checkpoint:");  // It starts the follower.
      // The follower is the fifth process of the two runs.
      program.emplace_back("task:until [ $(wc -l < starts) -ge 5 ]; do sleep 0.01; done");
      run_in_directory(concatenate(concatenate(launcher, {"--resume", "--spares=1"}), program));
      EXPECT_EQ(run_in_directory({"sh", "-c", "ls -A out; cat out/a"}), "a\nb.zarr\n1\n") << location << ' ' << set_up;
    }
  }
}

/// Each node has a working directory of its own, which stands for its machine's disk.
class SeparateDisksTest : public OutputCommandTest {
 protected:
  static constexpr int node_count = 4;

  SeparateDisksTest() {
    output_directory = "output";
    write_file(directory / "secret", "0123456789abcdefghij");
    fs::permissions(directory / "secret", fs::perms{0600});
  }

  fs::path get_disk(int node) { return directory / ("disk-" + std::to_string(node)); }

  /// Starts `reprise SUBCOMMAND` on the nodes from `first_node` on.
  void start_nodes(const std::string& subcommand, const Arguments& arguments, int first_node = 0) {
    nodes.clear();
    for (int node = first_node; node < node_count; ++node) {
      Arguments command{"env",
                        should_load_store ? "LOAD_STORE=1" : "--",
                        "REPRISE_DIRECT_PATHS=" + (is_gate_direct ? (directory / "gate").string() : ""),
                        get_program_path("reprise"),
                        subcommand,
                        "--hosts=127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4",
                        "--port=" + std::to_string(port),
                        "--index=" + std::to_string(node),
                        "--secret-file",
                        directory / "secret",
                        "--run-directory=run"};
      command.insert(command.end(), arguments.begin(), arguments.end());
      create_directory(get_disk(node));
      nodes[node] = std::make_unique<BackgroundCommand>(command, get_disk(node));
    }
  }

  void start_run(Arguments options, int gate_step, int first_node = 0) {
    options.insert(options.end(), {"--workers=1", "--"});
    std::ranges::copy(get_program(10, gate_step), std::back_inserter(options));
    start_nodes("node", options, first_node);
  }

  void destroy_first_machine_at_the_gate() {
    wait_for_gate();

    nodes.erase(0);  // Kills the agent, and with it the program.
    rename(get_disk(0), directory / "destroyed");
    write_file(directory / "gate", "");
  }

  void expect_success() {
    for (const auto& [node, command] : nodes) {
      const CommandResult result = command->wait();
      ASSERT_EQ(result.exit_status, 0) << "node " << node << ": " << result;
    }
  }

  bool should_load_store = false;
  bool is_gate_direct = true;  ///< No survivor knows that a task waits for it.
  std::vector<Descriptor> reservations;
  std::uint16_t port = cli::reserve_ports(reservations);
  std::map<int, std::unique_ptr<BackgroundCommand>> nodes;
};

TEST_F(SeparateDisksTest, FilesReachTheCoordinatorAlthoughItsPredecessorIsDestroyed) {
  should_load_store = true;
  start_run({}, 9);
  destroy_first_machine_at_the_gate();
  expect_success();
  std::vector<fs::path> directories;
  for (const auto& [node, command] : nodes) {
    if (exists(get_disk(node) / "output")) directories.push_back(get_disk(node) / "output");
    EXPECT_EQ(count_output_copies(get_disk(node)), 0U);
  }
  ASSERT_EQ(directories.size(), 1U);
  EXPECT_EQ(read_tree(directories[0]), compute_expected_tree(10));
}

TEST_F(SeparateDisksTest, ATakeoverRefusesAFileForWhichATaskOfTheLostMachineWasWaiting) {
  is_gate_direct = false;
  start_run({}, 9);
  wait_for_gate();
  nodes.erase(3);  // It runs the waiting task.
  rename(get_disk(3), directory / "destroyed");
  write_file(directory / "gate", "");
  const CommandResult result = nodes.at(0)->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, ::testing::HasSubstr("/gate has changed"));
}

TEST_F(SeparateDisksTest, ResumeAndOverwriteRemoveTheTemporaryDirectoriesOfACrash) {
  for (const char* flag : {"--resume", "--overwrite"}) {
    for (const char* name : {"gate", "gate.waiting"}) fs::remove(directory / name);
    start_run({"--output-location=local", "--overwrite"}, 9);
    const fs::path staging_path = wait_for_gate();
    nodes.clear();
    ASSERT_TRUE(exists(staging_path));
    write_file(directory / "gate", "");
    port = cli::reserve_ports(reservations);
    start_run({"--output-location=local", flag}, 9);
    expect_success();
    for (int node = 0; node < node_count; ++node) EXPECT_THAT(list_hidden_names(get_disk(node) / "output"), IsEmpty());
  }
}

TEST_F(SeparateDisksTest, LocalFilesAreCollectedAlthoughAMachineIsDestroyed) {
  start_run({"--output-location=local", "--checkpoint-interval=0"}, 9);
  destroy_first_machine_at_the_gate();
  expect_success();
  EXPECT_TRUE(exists(get_disk(3) / "output/step-0-6"));
  EXPECT_FALSE(exists(get_disk(2) / "output/step-0-6"));
  EXPECT_FALSE(exists(get_disk(2) / "output/latest.zarr"));
  start_nodes("collect", {"--destination=2", "--timeout=5"}, 1);
  expect_success();
  EXPECT_EQ(read_tree(get_disk(2) / "output"), compute_expected_tree(10));
  for (const auto& [node, command] : nodes) EXPECT_EQ(count_output_copies(get_disk(node)), 0U);

  fs::remove(get_disk(2) / "output/latest");
  start_nodes("collect", {"--destination=2"});
  expect_success();
  EXPECT_FALSE(exists(get_disk(2) / "output/latest"));
}

}  // namespace
}  // namespace reprise::testing
