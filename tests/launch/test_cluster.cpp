#include "launch/test_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;

constexpr const char* login_host = "login";

/// `script` receives `arguments` as $1, $2 and so on.
void run_script(const std::string& script, const Arguments& arguments = {}, const Arguments& wrapper = {}) {
  const CommandResult result = run_command(concatenate(concatenate(wrapper, {"sh", "-ec", script, "sh"}), arguments));
  if (result.exit_status != 0) throw std::runtime_error(script + ": " + result.standard_error);
}

/// Returns once `setup_script` has run in the first process of a new PID namespace, which then only reaps orphans.
std::unique_ptr<BackgroundCommand> start_container(const Arguments& namespaces, const std::string& setup_script) {
  auto container = std::make_unique<BackgroundCommand>(concatenate(
      concatenate({"setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--kill-child", "--mount-proc"}, namespaces),
      {"sh", "-ec", setup_script + "\necho ready\nwhile :; do sleep 1000 & wait; done"}));
  wait_until([&] { return container->has_exited() || !container->read_standard_output().empty(); });
  if (container->has_exited()) throw std::runtime_error(setup_script + ": " + container->read_standard_error());
  return container;
}

pid_t get_init_pid(const BackgroundCommand& container) { return list_children(container.get_pid()).at(0); }

std::string get_address(const std::string& host) { return "192.0.2." + host.substr(host.size() - 1); }

}  // namespace

void ClusterTest::SetUp() {
  if (geteuid() != 0 || unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWUTS) != 0) {
    GTEST_SKIP() << "needs root, with the privilege to create namespaces";
  }
  for (const char* program : {"/usr/sbin/sshd", "/usr/sbin/slurmd", "/usr/sbin/slurmctld", "/usr/bin/mpirun.openmpi"}) {
    if (!fs::exists(program)) GTEST_SKIP() << program << " is missing; run scripts/install-packages.sh launch";
  }
  // A test that runs inside a real allocation must not refer to it.
  for (const char* name : {"SLURM_JOB_ID", "SLURM_JOBID", "SLURM_JOB_NODELIST", "SLURM_CONF_SERVER"}) unsetenv(name);
  std::string names = fmt::format("127.0.0.1 localhost\n192.0.2.100 {}\n", login_host);
  for (const std::string& host : hosts) names += fmt::format("{} {}\n", get_address(host), host);
  write_file(directory / "names", names);
  write_file(host_file, fmt::format("{}\n", fmt::join(hosts, "\n")));
  run_script(R"(mount --make-rprivate /
                mount --bind "$1/names" /etc/hosts
                mount -t tmpfs -o mode=755 run /run
                mkdir /run/sshd /run/munge "$1/shared" "$1/local"
                hostname "$2"
                ip link set lo up
                ip link add switch address 02:00:00:00:00:64 up type bridge
                ip address add 192.0.2.100/24 dev switch)",
             {directory.get_path(), login_host});
  write_ssh_configuration();
  for (const std::string& host : hosts) start_host(host);
}

void ClusterTest::write_ssh_configuration() const {
  run_script(R"(cd "$1"; for key in host_key user_key; do ssh-keygen -q -t ed25519 -N '' -f $key; done
                sed 's/^/* /' host_key.pub > known_hosts; mkdir home)",
             {directory.get_path()});
  // Login shells that print a greeting are common.
  write_file(directory / "home/.bashrc", "echo Welcome; printf 'no newline'\n");
  write_file(directory / "sshd_config",
             fmt::format("HostKey {0}/host_key\nAuthorizedKeysFile {0}/user_key.pub\nSetEnv HOME={0}/home\n"
                         "StrictModes no\nPidFile none\nPasswordAuthentication no\nUsePAM no\nMaxStartups 100\n",
                         directory.get_path().string()));
  write_file(ssh_config, fmt::format("IdentityFile {0}/user_key\nIdentitiesOnly yes\nIdentityAgent none\n"
                                     "UserKnownHostsFile {0}/known_hosts\nKexAlgorithms curve25519-sha256\n",
                                     directory.get_path().string()));
}

void ClusterTest::start_host(const std::string& host) {
  create_directories(get_disk(host));
  containers_[host] = start_container(
      {"--net", "--uts"}, fmt::format("hostname {}; mount --bind '{}' '{}'; mount -t tmpfs shm /dev/shm", host,
                                      get_disk(host).string(), local_directory.string()));
  run_script(R"(ip link add "port$1" up master switch type veth peer name eth0 address "$2" netns "$3")",
             {std::to_string(link_count_++), "02:00:00:00:00:0" + host.substr(host.size() - 1),
              std::to_string(get_init_pid(*containers_[host]))});
  run_on_host(host, fmt::format(R"(ip link set lo up; ip link set eth0 up; ip address add {}/24 dev eth0
                                   /usr/sbin/sshd -f "$1/sshd_config" -E "$1/sshd.log"
                                   until ss -Hltn sport = 22 | grep -q .; do sleep 0.01; done)",
                                get_address(host)));
}

void ClusterTest::crash_host(const std::string& host) {
  kill(get_init_pid(*containers_.at(host)), SIGKILL);
  containers_.at(host)->wait();
  containers_.erase(host);
}

void ClusterTest::run_on_host(const std::string& host, const std::string& script) const {
  run_script(script, {directory.get_path()},
             {"nsenter", "--all", "--target", std::to_string(get_init_pid(*containers_.at(host)))});
}

void ClusterTest::start_slurm(const std::string& nodes) {
  const std::string path = directory / "slurm.conf";
  write_file(path, fmt::format(R"(ClusterName=test
SlurmctldHost={1}
SlurmUser=root
StateSaveLocation={0}/slurm-state
SlurmdSpoolDir={0}/local/slurm-spool
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd-%n.pid
SlurmctldLogFile={0}/slurmctld.log
SlurmdLogFile={0}/slurmd-%n.log
TmpFS={0}/local
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
AuthInfo=cred_expire=5
MessageTimeout=60
{2}
PartitionName=main Nodes=ALL Default=YES
)",
                               directory.get_path().string(), login_host, nodes));
  setenv("SLURM_CONF", path.c_str(), 1);
  containers_[login_host] = start_container({}, "");
  run_on_host(login_host, R"(/usr/sbin/mungekey --keyfile /run/munge/key
                             /usr/sbin/munged --force --key-file /run/munge/key --log-file /run/munge/log \
                               --seed-file /run/munge/seed
                             mkdir "$1/slurm-state"; /usr/sbin/slurmctld -i)");
  for (const std::string& host : hosts) run_on_host(host, "/usr/sbin/slurmd");
  const auto is_idle = [] { return run_command({"sinfo", "--noheader", "-o", "%D %t"}).standard_output == "4 idle\n"; };
  if (!wait_until(is_idle, std::chrono::seconds(120))) throw std::runtime_error(read_file(directory / "slurmctld.log"));
}

std::map<pid_t, std::string> ClusterTest::list_run_processes(const std::string& host) const {
  const auto get_namespace = [](const fs::path& process_directory) {
    std::error_code error;
    return read_symlink(process_directory / "ns/pid", error);
  };
  const fs::path host_namespace = get_namespace(fmt::format("/proc/{}", get_init_pid(*containers_.at(host))));
  std::map<pid_t, std::string> processes;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    if (get_namespace(entry.path()) != host_namespace) continue;
    const pid_t pid = std::stoi(entry.path().filename());
    const std::string command_line = read_command_line(pid);
    const fs::path name = fs::path(command_line.substr(0, command_line.find('\0'))).filename();
    if (name == "reprise" || name == "step_program" || name == "etcd") processes[pid] = command_line;
  }
  return processes;
}

void ClusterTest::kill_agents(const std::string& host, int signal_number) const {
  for (const auto& [pid, command_line] : list_run_processes(host)) {
    if (command_line.starts_with(reprise)) kill(pid, signal_number);
  }
}

void ClusterTest::expect_no_run_processes() const {
  for (const auto& entry : containers_) {
    // The kernel kills the children of an agent, which may take a moment.
    wait_until([&] { return list_run_processes(entry.first).empty(); }, std::chrono::seconds(10));
    EXPECT_THAT(list_run_processes(entry.first), ::testing::IsEmpty()) << entry.first;
  }
}

std::string ClusterTest::get_expected_output(const std::string& step_count) {
  return run_reprise({"--sequential"}, {step_program, step_count}).standard_output;
}

}  // namespace reprise::testing
