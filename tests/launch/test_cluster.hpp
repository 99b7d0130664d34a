// A cluster of namespaces with real sshd, munge and Slurm daemons.
#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <memory>

#include "cluster/run_observer.hpp"

namespace reprise::testing {

inline constexpr const char* mpi_library_program = REPRISE_BINARY_DIRECTORY "/test-bin/mpi_library_program";

/// The test process becomes the login host of a private network. Every host has its own address, name, processes and
/// `local_directory`; all other files are shared. The daemons end with the test process, however it ends.
class ClusterTest : public ::testing::Test {
 protected:
  inline static const Arguments hosts{"wave1", "wave2", "wave3", "wave4"};

  void SetUp() override;
  /// `nodes` is a line of slurm.conf.
  void start_slurm(const std::string& nodes = "NodeName=wave[1-4] CPUs=4");
  /// `script` receives `directory` as $1.
  void run_on_host(const std::string& host, const std::string& script) const;

  /// Kills all processes of `host`.
  void crash_host(const std::string& host);
  /// Starts `host` with sshd only. Its local directory keeps its contents.
  void start_host(const std::string& host);
  /// Where the test sees `local_directory` of `host`.
  [[nodiscard]] std::filesystem::path get_disk(const std::string& host) const { return directory / "disks" / host; }
  /// The command lines of the agents, programs and etcd members on `host`, by process id on the login host.
  [[nodiscard]] std::map<pid_t, std::string> list_run_processes(const std::string& host) const;
  void kill_agents(const std::string& host, int signal_number = SIGKILL) const;
  void expect_no_run_processes() const;

  /// Returns once step_program has printed step 50, and so has something to checkpoint.
  static void wait_for_step(BackgroundCommand& run) {
    wait_until([&] { return run.has_exited() || run.read_standard_output().find("step 50 ") != std::string::npos; });
  }
  static std::string get_expected_output(const std::string& step_count);

  TemporaryDirectory directory;
  const std::string reprise = get_program_path("reprise");
  const std::filesystem::path shared_directory = directory / "shared";
  const std::filesystem::path local_directory = directory / "local";
  const std::string host_file = directory / "hostfile";
  const std::string ssh_config = directory / "ssh_config";

 private:
  void write_ssh_configuration() const;

  std::map<std::string, std::unique_ptr<BackgroundCommand>> containers_;
  int link_count_ = 0;
};

}  // namespace reprise::testing
