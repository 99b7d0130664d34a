#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cluster/system/child_process.hpp"
#include "cluster/system/etcd.hpp"

namespace reprise::cluster {
namespace {

std::vector<std::string> create_arguments(const AgentConfig& config, const StoreMember& member,
                                          const std::vector<StoreMember>& members, const TlsFiles& tls) {
  std::vector<std::string> cluster;
  cluster.reserve(members.size());
  for (const StoreMember& other : members) {
    cluster.push_back(other.name + '=' + get_etcd_url(config, other.node, Service::store_peer));
  }
  // A founder waits for up to one election timeout before it serves. Between machines, each heartbeat costs more.
  const auto heartbeat_ms =
      std::clamp<std::int64_t>(config.failure_timeout / std::chrono::milliseconds(config.is_local ? 50 : 20), 10, 1000);
  std::vector<std::string> arguments{
      "etcd", "--name=" + member.name, "--initial-cluster=" + fmt::to_string(fmt::join(cluster, ",")),
      std::string("--initial-cluster-state=") + (member.is_founder ? "new" : "existing"),
      "--initial-cluster-token=" + member.name,
      "--initial-advertise-peer-urls=" + get_etcd_url(config, config.id, Service::store_peer),
      "--advertise-client-urls=" + get_etcd_url(config, config.id, Service::store_client),
      "--listen-peer-urls=https://" + format_address(config.get_listen_address(Service::store_peer)),
      "--listen-client-urls=https://" + format_address(config.get_listen_address(Service::store_client)),
      fmt::format("--heartbeat-interval={}", heartbeat_ms), fmt::format("--election-timeout={}", 5 * heartbeat_ms),
      "--pre-vote",
      // Only the write-ahead log makes requests durable. The default of 100 ms interrupts a one-core worker needlessly.
      "--backend-batch-interval=5s",
      // The check refuses every change until all members have been connected for 5 s. A learner cannot cost the quorum.
      "--strict-reconfig-check=false",
      // A peer's source address need not be the one that its name resolves to. Its certificate is still verified.
      "--experimental-peer-skip-client-san-verification", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=100", "--snapshot-count=1000", "--logger=zap", "--log-level=error"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls.authority,
                                       prefix + "cert-file=" + tls.certificate, prefix + "key-file=" + tls.key});
  }
  return arguments;
}

class EtcdProcess final : public StoreProcess {
 public:
  EtcdProcess(const Path& directory, std::vector<std::string> arguments) : data_directory_(directory / "etcd") {
    std::filesystem::remove_all(data_directory_);
    const Descriptor log = open_descriptor(directory / "etcd.log", O_WRONLY | O_CREAT | O_TRUNC);
    const Descriptor null_device = open_descriptor("/dev/null", O_RDONLY);
    ChildProcess::Options options;
    options.arguments = std::move(arguments);
    options.arguments.push_back("--data-dir=" + data_directory_.string());
    options.descriptors = {{null_device.get(), STDIN_FILENO}, {log.get(), STDOUT_FILENO}, {log.get(), STDERR_FILENO}};
    options.removed_variable_prefix = "ETCD_";
    // NO_PROXY keeps peer traffic away from the user's HTTP proxy. etcd 3.4 refuses ARM64 without
    // ETCD_UNSUPPORTED_ARCH.
    options.added_variables = {"GOMAXPROCS=1", "NO_PROXY=*", "ETCD_UNSUPPORTED_ARCH=arm64"};
    process_.emplace(std::move(options));
  }
  ~EtcdProcess() override {
    process_.reset();
    std::error_code ignored;
    std::filesystem::remove_all(data_directory_, ignored);
  }

  bool is_running() override { return !process_->has_exited() && !process_->is_suspended(); }

 private:
  Path data_directory_;
  std::optional<ChildProcess> process_;
};

}  // namespace

std::string get_etcd_url(const AgentConfig& config, NodeId node, Service service) {
  return "https://" + format_address(config.get_address(node, service));
}

std::unique_ptr<StoreProcess> start_etcd(const AgentConfig& config, const StoreMember& member,
                                         const std::vector<StoreMember>& members, const TlsFiles& tls) {
  return std::make_unique<EtcdProcess>(config.directory, create_arguments(config, member, members, tls));
}

}  // namespace reprise::cluster
