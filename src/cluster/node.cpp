#include "cluster/node.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/temporary_files.hpp"
#include "cluster/checkpoint_choice.hpp"
#include "cluster/failure_domains.hpp"
#include "cluster/other_runs.hpp"

namespace reprise::cluster {
namespace {

Path get_pack_directory(const AgentConfig& config) {
  return Path(config.shared_directory.empty() ? config.directory : config.shared_directory) /
         storage::pack_directory_name;
}

}  // namespace

Node::Node(Platform& platform, const AgentConfig& initial_config, Host& host)
    : own_config_(initial_config),
      platform(platform),
      host(host),
      credentials(create_credentials(config)),
      incarnation(generate_random_number()),
      state(load_state(platform.get_disk(), config)),
      peers(platform, config, credentials),
      state_file(platform, config, [this] { peers.wake(); }),
      metadata_store_driver(platform, config, host, [this] { peers.wake(); }) {
  // Reprise 0.4 has saved no location, and no hashes at a stop.
  if (state.location.empty() && state.rank == 0 && !config.stopped_line_hashes.empty())
    state.failed_run_lines = align_logged_lines(config.stopped_line_hashes, state.printed_line_count);
  if (config.is_resume && !config.is_restart && config.shared_directory.empty())
    fallback_state = load_own_state(platform.get_disk(), config);
  state.promised_epoch = std::max(state.promised_epoch, config.journal_epoch);
  if (!has_other_host_list(config, state.history.membership)) learn_addresses(state.history.membership.added_nodes);
  adapt_failure_timeout(config.get_node_count());
  start_storage_server();
  host.set_wake_function([this] { peers.wake(); });
}

Node::~Node() { host.set_wake_function({}); }

void Node::start_storage_server() {
  StorageServerOptions options;
  options.id = config.id;
  options.credentials = credentials;
  options.is_directory_shared = !config.shared_directory.empty();
  options.directory = get_pack_directory(config);
  for (const auto& directory : extra_directories_)
    options.extra_directories.push_back(Path(directory) / storage::pack_directory_name);
  options.all_nodes = storage_peers_;
  storage_server.reset();
  storage_server = create_storage_server(
      platform, platform.get_network().listen(config.get_listen_address(Service::storage)), std::move(options));
}

void Node::learn_addresses(const std::vector<Address>& added_nodes) {
  std::vector<Address> addresses = config.added_nodes;
  // An older membership lacks the last nodes, and one that was never committed may have others.
  addresses.resize(std::max(addresses.size(), added_nodes.size()));
  std::ranges::copy(added_nodes, addresses.begin());
  if (config.id >= config.nodes.size()) addresses[config.id - config.nodes.size()] = config.get_node(config.id);
  if (addresses == config.added_nodes) return;
  own_config_.added_nodes = std::move(addresses);
  storage_peers_ = config.list_storage_peers();
  adapt_failure_timeout(config.get_node_count());
  host.set_added_nodes(config.added_nodes);
}

void Node::adapt_failure_timeout(std::size_t node_count) {
  if (!config.is_failure_timeout_adaptive || node_count <= timeout.get_node_count()) return;
  own_config_.failure_timeout = std::max(config.failure_timeout, get_default_failure_timeout(node_count));
  timeout.set_node_count(node_count);
}

void Node::refresh_addresses(const std::vector<Member>& members) {
  const bool is_first_epoch = known_incarnations_.empty();
  std::vector<Address> addresses;
  for (const Member& member : members) {
    if (std::exchange(known_incarnations_[member.node], member.incarnation) != member.incarnation && !is_first_epoch)
      addresses.push_back(config.get_node(member.node));
  }
  if (!addresses.empty()) host.refresh_addresses(addresses);
}

Quorum Node::get_quorum() const {
  const Membership& membership = state.history.membership;
  return create_quorum(config, has_other_host_list(config, membership) ? Membership{} : membership);
}

void Node::adopt_run(const EpochState& epoch, bool is_coordinator) {
  learn_addresses(epoch.history.membership.added_nodes);
  adapt_failure_timeout(epoch.history.expected_node_count);
  if (!epoch.history.commands.empty()) command_id = epoch.history.commands.back().id;
  Disk& disk = platform.get_disk();
  const bool is_same_run = state.history.run_id == epoch.history.run_id;
  state.output_epoch = is_same_run ? state.get_output_epoch() : 0;
  if (!is_same_run) coordinator_epoch = 0;
  state.has_untracked_outputs &= is_same_run;
  clear_other_run(disk, config, host, epoch, is_coordinator, state);
  state.location = config.get_location();
  state.are_outputs_local = config.output_location == OutputLocation::local;
  state.command_hash = config.has_launcher ? std::nullopt : std::optional(config.get_repeat_hash());
  if (fallback_state && !(fallback_state->checkpoint && fallback_state->history.run_id == epoch.history.run_id &&
                          is_checkpoint_choosable(epoch) &&
                          is_newer(epoch.checkpoint->get_record(), fallback_state->checkpoint->get_record()) &&
                          !epoch.is_acknowledged && !epoch.is_restored))
    fallback_state.reset();
  if (std::exchange(adopted_run_id_, epoch.history.run_id) == epoch.history.run_id) return;

  auto directories = list_extra_directories_of_run(disk, config, epoch.get_identity());
  if (std::exchange(extra_directories_, directories) != directories) start_storage_server();
  // A backup that is unpacked over a run directory leaves the markers of later epochs.
  const auto remove_markers = [&](const Path& directory) {
    storage::remove_foreign_release_markers(disk, directory, epoch.history.run_id, epoch.epoch);
  };
  if (is_coordinator || config.shared_directory.empty()) remove_markers(get_pack_directory(config));
  if (config.is_local && !is_coordinator) return;
  for (const std::string& directory : directories) remove_markers(Path(directory) / storage::pack_directory_name);
}

std::uint64_t Node::save_state(SharedCopy shared_copy) {
  if (fallback_state) fallback_state->promised_epoch = state.promised_epoch;
  return state_file.save_state(fallback_state ? *fallback_state : state, shared_copy);
}

std::uint64_t Node::generate_random_number() const {
  std::uint64_t number = 0;
  std::memcpy(&number, platform.generate_random_bytes(sizeof(number)).data(), sizeof(number));
  return number;
}

SoleFiles Node::find_sole_files(const EpochState& epoch) const try {
  if (config.is_local || !epoch.checkpoint || state.history.run_id != epoch.history.run_id) return {};
  if (state.has_untracked_outputs)
    return {"the outputs that an earlier version of Reprise has written", config.directory};
  const Path list_path = Path(config.directory).parent_path() / collected_files_name;
  if (config.output_location == OutputLocation::local && platform.get_disk().exists(list_path))
    return {"the outputs that `reprise collect` has brought there", list_path};
  const std::vector<BranchFork> forks = epoch.checkpoint->get_record().forks;
  const std::string path =
      coordinator_epoch == 0 || forks.empty() ? "" : host.find_other_branch_output(epoch.history.run_id, forks);
  return path.empty() ? SoleFiles{} : SoleFiles{"outputs of an earlier command, such as " + path, path};
} catch (const std::system_error&) {  // The disk has failed.
  return {};
}

std::uint64_t Node::hash_directories() const {
  const std::string paths = config.directory + '\n' + working_directory_.native();
  return XXH3_64bits(paths.data(), paths.size()) | 1U;
}

std::uint64_t Node::hash_start() const {
  const std::string paths = Path(config.directory).parent_path().native() + '\n' + working_directory_.native();
  return XXH3_64bits_withSeed(paths.data(), paths.size(), config.get_repeat_hash());
}

std::string Node::describe(NodeId node) const {
  if (config.is_local || node >= config.get_node_count()) return fmt::format("node {}", node);
  return fmt::format("node {} ({})", node, config.get_node(node).host);
}

std::vector<StoragePeer> Node::list_storage_peers(const std::vector<Member>& members, const RunHistory& history) const {
  std::vector<StoragePeer> member_peers;
  member_peers.reserve(members.size());
  for (const Member& member : members) {
    StoragePeer& peer = member_peers.emplace_back(storage_peers_.at(member.node));
    peer.is_leaving = history.is_leaving(member);
    peer.incarnation = member.incarnation;
    peer.is_degraded = history.degraded_nodes.contains(member.node);
  }
  std::size_t unlabeled_count = 0;
  for (NodeId node = 0; node < count_nodes(config, history.membership); ++node)
    unlabeled_count += !history.failure_domains.contains(node) && !history.membership.non_voters.contains(node) ? 1 : 0;
  set_failure_domains(history.failure_domains, member_peers, unlabeled_count);
  return member_peers;
}

void Node::confirm_printed_lines() {
  if (printed_lines.get_line_count() > state.printed_line_count && !host.has_pending_lines())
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
  try {
    metadata_store_process_ = host.start_metadata_store_member(*member, metadata_store_.members);
  } catch (const std::system_error& error) {
    is_metadata_store_out_of_space = storage::is_out_of_space(error);
    if (std::exchange(metadata_store_member_error_, error.what()) != error.what())
      log("cannot start etcd: " + metadata_store_member_error_);
  }
}

void Node::check_metadata_store_member() {
  if (!metadata_store_process_ || metadata_store_process_->is_running()) return;
  metadata_store_member_error_ = metadata_store_process_->read_exit_error();
  is_metadata_store_out_of_space = metadata_store_process_->is_out_of_space();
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
