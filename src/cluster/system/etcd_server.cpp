#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>

#include "cluster/system/child_process.hpp"
#include "cluster/system/etcd.hpp"

namespace reprise::cluster {
namespace {

constexpr const char* data_directory_name = "etcd";
/// etcd allocates two segments of its write-ahead log at the start, and a small database.
constexpr std::uintmax_t min_free_bytes = 130'000'000;

std::vector<std::string> create_arguments(const AgentConfig& config, const MetadataStoreMember& member,
                                          const std::vector<MetadataStoreMember>& members, const TlsFiles& tls) {
  std::vector<std::string> cluster;
  cluster.reserve(members.size());
  for (const MetadataStoreMember& other : members) {
    cluster.push_back(other.name + '=' + get_etcd_url(config, other.node, Service::metadata_store_peer));
  }
  // A founder waits for up to one election timeout before it serves. Between machines, each heartbeat costs more.
  const auto heartbeat_ms =
      std::clamp<std::int64_t>(config.failure_timeout / std::chrono::milliseconds(config.is_local ? 50 : 20), 10, 1000);
  std::vector<std::string> arguments{
      "etcd",
      "--name=" + member.name,
      "--initial-cluster=" + fmt::to_string(fmt::join(cluster, ",")),
      std::string("--initial-cluster-state=") + (member.is_founder ? "new" : "existing"),
      "--initial-cluster-token=" + member.name,
      "--initial-advertise-peer-urls=" + get_etcd_url(config, config.id, Service::metadata_store_peer),
      "--advertise-client-urls=" + get_etcd_url(config, config.id, Service::metadata_store_client),
      "--listen-peer-urls=https://" + format_address(config.get_listen_address(Service::metadata_store_peer)),
      "--listen-client-urls=https://" + format_address(config.get_listen_address(Service::metadata_store_client)),
      fmt::format("--heartbeat-interval={}", heartbeat_ms),
      fmt::format("--election-timeout={}", 5 * heartbeat_ms),
      "--logger=zap",
      "--log-level=error"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls.authority,
                                       prefix + "cert-file=" + tls.certificate, prefix + "key-file=" + tls.key});
  }
  return arguments;
}

/// The major and minor version of the etcd on PATH, or zeros if it does not tell them within `timeout`.
std::pair<int, int> query_version(Duration timeout) {
  auto [input, output] = create_pipe();
  ChildProcess::Options options;
  options.arguments = {find_etcd_executable().value_or("etcd"), "--version"};
  options.descriptors = {{output.get(), STDOUT_FILENO}, {output.get(), STDERR_FILENO}};
  options.removed_variable_prefixes = {"ETCD_"};
  const ChildProcess process(std::move(options));
  output = Descriptor();
  pollfd source{input.get(), POLLIN, 0};
  std::array<char, 64> text{};
  std::pair<int, int> version;
  if (::poll(&source, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) == 1 &&
      ::read(input.get(), text.data(), text.size() - 1) > 0) {
    std::sscanf(text.data(), "etcd Version: %d.%d", &version.first, &version.second);
  }
  return version;
}

/// etcd maps its whole quota at the start, and 10 GiB if it has none, although it then allows only 2 GiB.
std::uint64_t choose_quota_bytes() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_AS, &limit), "cannot get the limit of the address space");
  return std::min<std::uint64_t>(std::uint64_t{2} << 30, limit.rlim_cur / 8);
}

/// Settings that not every version of etcd has. It ignores an unknown variable, but refuses an unknown flag.
std::vector<std::string> create_variables(const AgentConfig& config) {
  static std::pair<int, int> version;
  if (version.first == 0) version = query_version(config.failure_timeout / 4);
  return {
      "GOMAXPROCS=1",
      // Keeps peer traffic away from the user's HTTP proxy.
      "NO_PROXY=*",
      // etcd 3.4 refuses ARM64 without it.
      "ETCD_UNSUPPORTED_ARCH=arm64",
      // No member restarts with its data, and the agents fsync each record themselves.
      "ETCD_UNSAFE_NO_FSYNC=true", "ETCD_PRE_VOTE=true",
      // The default of 100 ms interrupts a one-core worker needlessly.
      "ETCD_BACKEND_BATCH_INTERVAL=5s",
      // The check refuses changes until all members have been connected for 5 s. A learner cannot cost the quorum.
      "ETCD_STRICT_RECONFIG_CHECK=false",
      // A peer's source address need not be the one that its name resolves to. Its certificate is still verified.
      // etcd 3.6 has both names of this setting, and refuses them together.
      fmt::format("ETCD_{}PEER_SKIP_CLIENT_SAN_VERIFICATION=true", version < std::pair(3, 6) ? "EXPERIMENTAL_" : ""),
      fmt::format("ETCD_QUOTA_BACKEND_BYTES={}", choose_quota_bytes()), "ETCD_AUTO_COMPACTION_MODE=revision",
      "ETCD_AUTO_COMPACTION_RETENTION=100", "ETCD_SNAPSHOT_COUNT=1000"};
}

/// The first error of a log, or a later one that etcd marks as fatal.
std::string find_log_error(const Path& path) {
  std::ifstream log(path);
  std::string error;
  for (std::string line; std::getline(log, line);) {
    const auto has_text = [&](const char* text) { return line.find(text) != std::string::npos; };
    // etcd writes these before it applies --log-level.
    if (has_text("environment variable") || has_text(R"("level":"info")") || has_text(R"("level":"warn")")) continue;
    if (error.empty() || has_text(R"("level":"fatal")") || has_text(R"("level":"panic")")) {
      error = line.substr(0, std::min<std::size_t>(line.find(R"(,"stacktrace")"), 1000));
    }
  }
  return error;
}

/// etcd needs both kinds of locks, which Lustre and NFS may be mounted without.
bool supports_locks(const Descriptor& file) {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0;
}

/// A directory under TMPDIR. A child process removes it once this object or this process is gone, also after SIGKILL.
class ScratchDirectory {
 public:
  ScratchDirectory() : path_(std::filesystem::temp_directory_path() / "reprise-etcd-XXXXXX") {
    check_system_call(::mkdtemp(path_.data()) == nullptr ? -1 : 0, "cannot create", path_);
    auto [input, output] = create_pipe();
    ChildProcess::Options options;
    // In a session of its own, the shell survives the agent's killing of its children. etcd may outlive the agent
    // briefly.
    options.arguments = {"setsid",
                         "--wait",
                         "sh",
                         "-c",
                         R"(trap '' TERM HUP; read -r line; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; })",
                         path_};
    options.descriptors = {{input.get(), STDIN_FILENO}};
    remover_.emplace(std::move(options));
    remover_input_ = std::move(output);
  }
  ~ScratchDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_;
  Descriptor remover_input_;
  std::optional<ChildProcess> remover_;
};

class EtcdProcess final : public MetadataStoreProcess {
 public:
  EtcdProcess(const AgentConfig& config, std::vector<std::string> arguments)
      : data_directory_(Path(config.directory) / data_directory_name), log_path_(Path(config.directory) / "etcd.log") {
    std::filesystem::remove_all(data_directory_);
    const Descriptor log = open_descriptor(log_path_, O_WRONLY | O_CREAT | O_TRUNC);
    if (!supports_locks(log)) data_directory_ = scratch_directory_.emplace().get_path();
    const Descriptor null_device = open_descriptor("/dev/null", O_RDONLY);
    ChildProcess::Options options;
    options.arguments = std::move(arguments);
    options.arguments.push_back("--data-dir=" + data_directory_.string());
    options.descriptors = {{null_device.get(), STDIN_FILENO}, {log.get(), STDOUT_FILENO}, {log.get(), STDERR_FILENO}};
    options.executable = find_etcd_executable().value_or("");
    options.removed_variable_prefixes = {"ETCD_"};
    options.added_variables = create_variables(config);
    // Go's monitor thread sleeps for 20 us at a time after each event, and each wake-up preempts a worker.
    options.timer_slack = std::chrono::milliseconds(5);
    process_.emplace(std::move(options));
  }
  ~EtcdProcess() override {
    process_.reset();
    std::error_code ignored;
    std::filesystem::remove_all(data_directory_, ignored);
  }

  bool is_running() override { return !process_->has_exited() && !process_->is_suspended(); }

  std::string read_exit_error() override {
    const ProgramExit exit = process_->wait();
    if (exit.signal_number == SIGKILL) return "";
    return fmt::format("it ended with {} {}: {} (see {})", exit.signal_number != 0 ? "signal" : "status",
                       exit.signal_number != 0 ? exit.signal_number : exit.exit_status, find_log_error(log_path_),
                       log_path_.string());
  }

  bool is_out_of_space() override {
    std::error_code ignored;
    if (std::filesystem::space(data_directory_.parent_path(), ignored).available < min_free_bytes) return true;
    // A quota does not show in the free space, and may leave no room for the log either.
    const std::string error = find_log_error(log_path_);
    if (error.find("no space left on device") != std::string::npos || error.find("disk quota") != std::string::npos)
      return true;
    return error.empty() && !(std::ofstream(log_path_, std::ios::app) << '\n' << std::flush);
  }

 private:
  Path data_directory_;
  Path log_path_;
  std::optional<ScratchDirectory> scratch_directory_;
  std::optional<ChildProcess> process_;
};

}  // namespace

std::string get_etcd_url(const AgentConfig& config, NodeId node, Service service) {
  return "https://" + format_address(config.get_address(node, service));
}

std::optional<std::string> find_etcd_executable() {
  std::error_code error;
  const std::optional<std::string> path = find_executable("etcd");
  return path ? path : find_executable(std::filesystem::read_symlink("/proc/self/exe", error).replace_filename("etcd"));
}

Path get_tls_directory(const Path& node_directory) { return node_directory / "tls"; }

void remove_etcd_files(const Path& node_directory) {
  std::error_code ignored;
  std::filesystem::remove_all(get_tls_directory(node_directory), ignored);
  std::filesystem::remove_all(node_directory / data_directory_name, ignored);
}

std::unique_ptr<MetadataStoreProcess> start_etcd(const AgentConfig& config, const MetadataStoreMember& member,
                                                 const std::vector<MetadataStoreMember>& members, const TlsFiles& tls) {
  return std::make_unique<EtcdProcess>(config, create_arguments(config, member, members, tls));
}

}  // namespace reprise::cluster
