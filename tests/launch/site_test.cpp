// Networks, name servers and file systems as other sites have them.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "launch/test_cluster.hpp"
#include "platform/descriptor.hpp"
#include "supervision/agent_link.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

class Site : public ClusterTest {
 protected:
  /// Gives host N the address `prefix`N. `options` are those of `ip address add`.
  void add_network(const std::string& prefix, const std::string& options) const {
    for (const std::string& host : hosts) {
      run_on_host(host, std::string("ip address add ").append(prefix).append(1, host.back()).append(options));
    }
  }

  [[nodiscard]] Arguments create_command(const Arguments& options, const std::string& step_count = "1000000") const {
    const Arguments common{reprise,
                           "run",
                           "--hostfile",
                           host_file,
                           "--ssh-config",
                           ssh_config,
                           "--workers=1",
                           "--option=may_spin=false",
                           "--checkpoint-interval=0.2",
                           "--run-directory",
                           run_directory};
    return concatenate(concatenate(common, options), {"--", step_program, step_count});
  }

  [[nodiscard]] Arguments create_node_command(const Arguments& options, const std::string& step_count) const {
    if (!exists(directory / "secret")) write_file(directory / "secret", "0123456789abcdef");
    permissions(directory / "secret", fs::perms(0600));
    const Arguments common{reprise,
                           "node",
                           "--secret-file",
                           directory / "secret",
                           "--workers=1",
                           "--option=may_spin=false",
                           "--checkpoint-interval=0.2",
                           "--run-directory",
                           run_directory};
    return concatenate(concatenate(common, options), {"--", step_program, step_count});
  }

  /// Returns the connections of wave2, other than those of ssh, once the run has a checkpoint and all etcd members.
  [[nodiscard]] std::string list_connections_of_run(const Arguments& options) const {
    BackgroundCommand run(create_command(options));
    wait_for_status(run_directory,
                    [](const auto& status) { return has_checkpoint(status) && status["etcd_nodes"].size() == 3; });
    run_on_host("wave2", R"(ss -Htn state established sport != 22 > "$1/connections")");
    kill(run.get_pid(), SIGINT);
    run.wait();
    return read_file(directory / "connections");
  }

  const fs::path run_directory = shared_directory / "run";
};

TEST_F(Site, AllTrafficUsesTheNamedInterface) {
  add_network("198.51.100.", "/24 dev eth0 label eth0:ib");
  EXPECT_THAT(list_connections_of_run({"--interface=eth0:ib"}),
              AllOf(HasSubstr("198.51.100.1:"), Not(HasSubstr("192.0.2."))));
  EXPECT_EQ(read_status(run_directory)["nodes"][1]["host"], "wave2");
  EXPECT_THAT(run_command(create_command({"--overwrite", "--interface=ib0"})).standard_error,
              AllOf(HasSubstr("--interface ib0 matches no address"), HasSubstr("eth0:ib 198.51.100.")));
}

TEST_F(Site, AllTrafficUsesTheNamedIpv6Network) {
  add_network("fd00:ab::", "/64 dev eth0 nodad");
  EXPECT_THAT(list_connections_of_run({"--interface=fd00:a8::/29"}),
              AllOf(HasSubstr("[fd00:ab::1]"), Not(HasSubstr("192.0.2."))));
}

TEST_F(Site, HostNamesMayHaveOnlyIpv6Addresses) {
  add_network("fd00:ab::", "/64 dev eth0 nodad");
  run_command({"ip", "address", "add", "fd00:ab::100/64", "dev", "switch", "nodad"});
  write_file(directory / "names", "fd00:ab::1 wave1\nfd00:ab::2 wave2\nfd00:ab::3 wave3\nfd00:ab::4 wave4\n");
  EXPECT_THAT(list_connections_of_run({}), HasSubstr("[fd00:ab::1]"));
}

TEST_F(Site, NodeSelectsAmongTheAddressesOfAName) {
  run_command({"ip", "address", "add", "198.51.100.100/24", "dev", "switch"});
  const Arguments options{"--hosts=login", "--index=0", "--interface=198.51.100.0/24"};
  EXPECT_THAT(run_command(create_node_command(options, "3")).standard_error, HasSubstr("\"login\" has no address on"));
  write_file(directory / "names", "192.0.2.100 login\n198.51.100.100 login\n");
  const CommandResult result = run_command(concatenate({"env", "RESOLV_MULTI=on"}, create_node_command(options, "3")));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_status(run_directory)["nodes"][0]["host"], "198.51.100.100");
}

TEST_F(Site, ASilentNameServerDelaysOnlyTheStart) {
  const Descriptor server(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(53), {htonl(INADDR_LOOPBACK)}, {}};
  ASSERT_EQ(bind(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  write_file(directory / "resolv.conf", "nameserver 127.0.0.1\noptions timeout:5 attempts:1\n");
  write_file(directory / "nsswitch.conf", "hosts: dns files\n");
  for (const std::string name : {"resolv.conf", "nsswitch.conf"}) {
    ASSERT_EQ(run_command({"mount", "--bind", directory / name, "/etc/" + name}).exit_status, 0);
  }
  const Arguments first_command = create_node_command({"--hosts=login,login", "--index=0"}, "1000000");
  const BackgroundCommand second(create_node_command({"--hosts=login,login", "--index=1"}, "1000000"));
  const BackgroundCommand first(first_command);
  EXPECT_EQ(wait_for_status(run_directory, has_checkpoint)["epoch"], 1) << first.read_standard_error();
}

TEST_F(Site, RanksThatAreBoundUseAllTheirCores) {
  cpu_set_t allowed_cores;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed_cores, &allowed_cores), 0);
  std::vector<std::string> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed_cores)) cores.push_back(std::to_string(core));
  }
  const std::size_t cores_per_rank = get_allowed_core_count() >= 4 ? 2 : 1;
  const auto create_rank_command = [&](std::size_t rank) {
    Arguments command = create_node_command({"--hosts=login,login"}, "");
    command.resize(command.size() - 2);
    std::erase(command, "--workers=1");
    const std::string core_list =
        cores[rank * cores_per_rank % cores.size()] + ',' + cores[((rank + 1) * cores_per_rank - 1) % cores.size()];
    return concatenate(concatenate({"env", "PMI_RANK=" + std::to_string(rank), "taskset", "-c", core_list}, command),
                       {get_program_path("reprise-bench"), "stencil", "--tiles=1", "--phases=1", "--task-us=1:1"});
  };
  const BackgroundCommand second_rank(create_rank_command(1));
  const CommandResult result = run_command(create_rank_command(0));
  ASSERT_EQ(result.exit_status, 0) << result;
  // Each worker of both nodes could run a million steps of 1 us in a second.
  EXPECT_EQ(parse_last_line(result.standard_output)["ideal_steps_per_second"], 2e6 * cores_per_rank);
}

/// In this process and its descendants, each query of a lock fails as on Lustre with the mount option noflock.
class SiteWithoutLocks : public Site {
 protected:
  void SetUp() override {
    std::vector<sock_filter> filter{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 2),
                                    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, F_OFD_GETLK, 1, 0),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS)};
    const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
    if (geteuid() == 0) check_system_call(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "cannot filter calls");
    Site::SetUp();
  }
};

TEST_F(SiteWithoutLocks, CheckpointsResumesAndLeavesNoEtcdData) {
  BackgroundCommand run(create_command({"--nodes=1"}));
  wait_for_status(run_directory, has_checkpoint);
  const auto find_data_directory = [&] {
    for (const auto& [pid, command_line] : list_run_processes("wave1")) {
      if (command_line.starts_with("etcd")) return fs::path(&command_line[command_line.rfind('=') + 1]);
    }
    throw std::runtime_error("etcd is not running");
  };
  fs::path data_directory = find_data_directory();
  EXPECT_TRUE(exists(data_directory / "member"));
  EXPECT_THAT(data_directory.string(), Not(HasSubstr(run_directory)));
  kill(run.get_pid(), SIGKILL);
  kill_agents("wave1");
  run.wait();
  EXPECT_TRUE(wait_until([&] { return !exists(data_directory); }));
  const auto position = read_status(run_directory)["last_acknowledged_position"];
  BackgroundCommand resumed_run(create_command({"--nodes=1", "--resume"}));
  EXPECT_TRUE(wait_until([&] { return read_status(run_directory)["last_acknowledged_position"] > position; }))
      << resumed_run.read_standard_error();
  data_directory = find_data_directory();
  kill(resumed_run.get_pid(), SIGINT);
  EXPECT_TRUE(wait_until([&] { return !exists(data_directory); }));
}

// NFS turns an open file that is deleted into another file, which keeps its directory from being deleted.
TEST_F(Site, NodeOverwritesWithoutDeletingItsOpenLockFile) {
  const Arguments command = create_node_command({"--hosts=login", "--index=0", "--overwrite"}, "3");
  ASSERT_EQ(run_command(command).exit_status, 0);
  const Descriptor lock_file(open((run_directory / "node-0/reprise.lock").c_str(), O_RDONLY | O_CLOEXEC));
  write_file(run_directory / "node-0/earlier", "");
  EXPECT_EQ(run_command(command).exit_status, 0);
  EXPECT_TRUE(equivalent(run_directory / "node-0/reprise.lock", "/proc/self/fd/" + std::to_string(lock_file.get())));
  EXPECT_FALSE(exists(run_directory / "node-0/earlier"));
}

}  // namespace
}  // namespace reprise::testing
