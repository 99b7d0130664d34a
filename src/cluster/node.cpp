#include "cluster/node.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace reprise::cluster {
namespace {

constexpr const char* checkpoint_directory_name = "checkpoints";

/// Agents with different node lists or roles cannot connect, because their quorums would not intersect.
Credentials create_credentials(const AgentConfig& config) {
  std::string layout = std::to_string(config.target_active_count);
  for (const Address& address : config.nodes) layout += ' ' + format_address(address);
  return {config.secret, fmt::format("{:016x}", XXH3_64bits(layout.data(), layout.size())), "agent", 0, config.id};
}

std::unique_ptr<StorageServer> start_storage_server(Platform& platform, const AgentConfig& config,
                                                    const Credentials& credentials) {
  StorageServerOptions options;
  options.id = config.id;
  options.credentials = credentials;
  options.is_directory_shared = !config.shared_directory.empty();
  options.directory =
      Path(options.is_directory_shared ? config.shared_directory : config.directory) / checkpoint_directory_name;
  for (const auto& directory : config.extra_directories) {
    options.extra_directories.push_back(Path(directory) / checkpoint_directory_name);
  }
  return create_storage_server(platform, platform.get_network().listen(config.get_listen_address(Service::storage)),
                               std::move(options));
}

}  // namespace

Node::Node(Platform& platform, const AgentConfig& config, Host& host)
    : platform(platform),
      config(config),
      host(host),
      credentials(create_credentials(config)),
      incarnation(generate_random_number()),
      state(load_state(platform.get_disk(), config)),
      peers(platform, config, credentials),
      state_file(platform, config, [this] { peers.wake(); }),
      metadata_store_driver(platform, config, host, [this] { peers.wake(); }),
      storage_server(start_storage_server(platform, config, credentials)) {
  host.set_wake_function([this] { peers.wake(); });
}

Node::~Node() { host.set_wake_function({}); }

std::uint64_t Node::generate_random_number() const {
  std::uint64_t number = 0;
  std::memcpy(&number, platform.generate_random_bytes(sizeof(number)).data(), sizeof(number));
  return number;
}

std::string Node::describe(NodeId node) const {
  return config.is_local ? fmt::format("node {}", node) : fmt::format("node {} ({})", node, config.nodes[node].host);
}

void Node::confirm_printed_lines() {
  if (printed_lines.get_line_count() > state.printed_line_count && host.get_pending_event_count() == 0)
    state.printed_line_count = printed_lines.get_line_count();
}

void Node::apply_metadata_store_config(const MetadataStoreConfig& new_metadata_store) {
  metadata_store_ = new_metadata_store;
  const auto member = std::ranges::find(metadata_store_.members, config.id, &MetadataStoreMember::node);
  if (member != metadata_store_.members.end() && member->name == metadata_store_member_name_) return;
  metadata_store_process_.reset();
  // A member that has voted is never started again: an empty or old log could make it forget its votes.
  if (member == metadata_store_.members.end() || member->incarnation != incarnation) return;
  metadata_store_member_name_ = member->name;
  if (member->is_voter && !(member->is_founder && metadata_store_.members.size() == 1)) return;
  metadata_store_process_ = host.start_metadata_store_member(*member, metadata_store_.members);
}

void Node::check_metadata_store_member() {
  if (!metadata_store_process_ || metadata_store_process_->is_running()) return;
  metadata_store_member_error_ = metadata_store_process_->read_exit_error();
  metadata_store_process_.reset();
}

std::optional<std::string> Node::get_failed_metadata_store_member() const {
  const auto member = std::ranges::find(metadata_store_.members, config.id, &MetadataStoreMember::node);
  if (member == metadata_store_.members.end() || metadata_store_process_) return std::nullopt;
  return member->name;
}

std::vector<NodeId> get_node_ids(const std::vector<Member>& members) {
  std::vector<NodeId> ids(members.size());
  std::ranges::transform(members, ids.begin(), &Member::node);
  return ids;
}

}  // namespace reprise::cluster
