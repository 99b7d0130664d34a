#include "checkpoint/replicated_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "checkpoint/pack_file.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_blocks_per_request = 4096;
/// One chunk is in flight to each holder, so halo frames wait behind no more. Its frame fits a buffer of 1 MiB.
constexpr std::size_t chunk_bytes = std::size_t{1020} << 10;
constexpr std::size_t max_reported_failures = 4;
constexpr Duration first_retry_pause = 10ms;
constexpr Duration max_retry_pause = 2s;
constexpr Duration spare_exclusion_duration = 1min;
constexpr Duration liveness_query_timeout = 500ms;

/// A message may exceed a frame, and several nodes may post to one topic.
struct MessagePiece {
  std::uint32_t sender = 0;
  bool is_last = false;
  std::string bytes;
  static auto get_fields(auto& self) { return std::tie(self.sender, self.is_last, self.bytes); }
};

/// Returns the longest prefix of `blocks` that one request can read.
std::span<const Block> get_first_batch(std::span<const Block> blocks) {
  std::size_t count = 1;
  std::size_t size = blocks.front().size;
  for (; count < std::min(blocks.size(), max_blocks_per_request); ++count) {
    size += blocks[count].size;
    if (blocks[count].pack != blocks.front().pack || size > max_block_bytes) break;
  }
  return blocks.first(count);
}

}  // namespace

ReplicatedStore::ReplicatedStore(Platform& platform, const StorageClientOptions& options)
    : options_(options),
      platform_(platform),
      clock_(platform.get_clock()),
      channel_(platform, options.credentials, options.request_timeout,
               {[this](NodeId id) { return is_live(id); }, options.transfer_timeout, get_self().id,
                options.members.front().id}),
      placement_(options.is_directory_shared ? ReplicaPlacement({&get_self(), 1}, 0)
                                             : ReplicaPlacement(options.members, options.node_index)),
      required_copy_count_(options.is_directory_shared ? 1 : replication_factor),
      should_compress_(!options.is_directory_shared && std::ranges::any_of(options.members,
                                                                           [this](const StoragePeer& member) {
                                                                             return member.address.host !=
                                                                                    get_self().address.host;
                                                                           })),
      chunk_buffer_(std::make_unique_for_overwrite<char[]>(chunk_bytes)) {
  index_peers();
}

void ReplicatedStore::index_peers() {
  peer_indices_.clear();
  for (std::size_t index = 0; index < peers_.size(); ++index) peer_indices_.emplace(peers_[index].id, index);
}

const std::vector<StoragePeer>& ReplicatedStore::get_peers() {
  if (are_peers_current_ || options_.is_directory_shared) return peers_;
  const Reply reply = channel_.call(get_self(), {.operation = Operation::list_peers});
  if (!reply.is_success) return peers_;
  std::set<NodeId> member_ids;
  for (const StoragePeer& member : options_.members) member_ids.insert(member.id);
  std::erase_if(excluded_spares_, [this](const auto& entry) { return entry.second <= clock_.get_time(); });
  std::vector<StoragePeer> spares;
  leaving_spares_.clear();
  // Even the verification of a copy waits for its disk, so those of degraded nodes are rebuilt on the members.
  const bool needs_degraded_spares = count_required_copies(options_.members) < replication_factor;
  for (const PeerEntry& peer : decode<std::vector<PeerEntry>>(reply.data)) {
    if (member_ids.contains(peer.id) || excluded_spares_.contains(peer.id)) continue;
    (peer.is_leaving || (peer.is_degraded && !needs_degraded_spares) ? leaving_spares_ : spares).push_back(peer);
  }
  placement_.set_spares(spares);
  index_peers();
  required_copy_count_ = placement_.get_required_copy_count();
  are_peers_current_ = true;
  return peers_;
}

std::vector<StoragePeer> ReplicatedStore::list_sources() {
  std::vector<StoragePeer> sources = get_peers();
  sources.insert(sources.end(), leaving_spares_.begin(), leaving_spares_.end());
  return sources;
}

bool ReplicatedStore::update_required_copy_count() {
  const std::size_t previous_count = required_copy_count_;
  are_peers_current_ = false;
  get_peers();
  return required_copy_count_ < previous_count;
}

// The failure of a member ends the epoch, and this process with it. A spare leaves without a new epoch.
bool ReplicatedStore::is_live(NodeId id) const {
  if (std::ranges::count(options_.members, id, &StoragePeer::id) != 0) return true;
  const Reply reply = StorageChannel(platform_, options_.credentials, liveness_query_timeout)
                          .call(get_self(), {.operation = Operation::list_peers});
  return !reply.is_success || std::ranges::count(decode<std::vector<PeerEntry>>(reply.data), id, &StoragePeer::id) != 0;
}

std::vector<StoragePeer> ReplicatedStore::list_agents() {
  const auto entries = decode<std::vector<PeerEntry>>(retry_until_success(
      "the list of nodes", [this] { return channel_.call(get_self(), {.operation = Operation::list_peers}); }));
  std::vector<StoragePeer> agents(entries.begin(), entries.end());
  std::rotate(agents.begin(), std::ranges::find(agents, get_self().id, &StoragePeer::id), agents.end());
  return agents;
}

std::vector<StoragePeer> ReplicatedStore::list_holders(std::span<const Pack> packs) {
  const std::vector<StoragePeer>& peers = get_peers();
  std::set<std::size_t> indices;
  for (const Pack& pack : packs) {
    for (const NodeId holder : pack.holders) {
      const auto entry = peer_indices_.find(options_.is_directory_shared ? get_self().id : holder);
      if (entry != peer_indices_.end()) indices.insert(entry->second);
    }
  }
  has_spare_holder_ |= !indices.empty() && *indices.rbegin() >= options_.members.size();
  std::vector<StoragePeer> holders(indices.size());
  std::ranges::transform(indices, holders.begin(), [&](std::size_t index) { return peers[index]; });
  return holders;
}

bool ReplicatedStore::has_enough_holders(const Pack& pack) {
  const std::vector<StoragePeer> holders = list_holders({&pack, 1});
  return count_required_copies(holders) >= required_copy_count_ && placement_.is_satisfied(holders);
}

bool ReplicatedStore::has_diverted_copies(std::span<const Pack> packs) {
  if (options_.is_directory_shared) return false;
  std::set<std::vector<NodeId>> checked_holders;
  return std::ranges::any_of(packs, [&](const Pack& pack) {
    if (!checked_holders.emplace(pack.holders.begin(), pack.holders.end()).second) return false;
    const std::vector<StoragePeer> holders = list_holders({&pack, 1});
    return count_required_copies(holders) >= required_copy_count_ && !placement_.is_satisfied(holders);
  });
}

// Each further machine of such a domain would cost another timeout.
std::set<std::string> ReplicatedStore::list_cut_domains() const {
  constexpr std::size_t min_avoided_machine_count = 3;
  std::map<std::string, std::set<std::string>> avoided_machines;
  std::set<std::string> domains;
  for (const StoragePeer& peer : peers_) {
    if (!channel_.is_avoided(peer.id) || peer.domain == get_self().domain) continue;
    avoided_machines[peer.domain].insert(peer.machine);
    if (avoided_machines[peer.domain].size() >= min_avoided_machine_count) domains.insert(peer.domain);
  }
  return domains;
}

// The fast members form new groups, since the next node after a range of slow ones would get the copies of all.
bool ReplicatedStore::update_slow_disks() {
  if (options_.is_directory_shared) return false;
  SlowDisks::NodeIds ids = options_.slow_disks->get_nodes();
  if (ids == slow_disk_ids_) return false;
  slow_disk_ids_ = std::move(ids);
  fast_placement_.reset();
  std::vector<StoragePeer> fast_members;
  std::size_t own_index = 0;  // Among the fast members, or else among the slow ones.
  for (const StoragePeer& member : options_.members) {
    const bool is_slow = std::ranges::count(slow_disk_ids_, member.id) != 0;
    const std::size_t member_index = &member - options_.members.data();
    if (member.id == get_self().id) own_index = is_slow ? member_index - fast_members.size() : fast_members.size();
    if (!is_slow) fast_members.push_back(member);
  }
  if (fast_members.empty() || fast_members.size() == options_.members.size()) return true;
  if (!fast_placement_.emplace(fast_members, own_index % fast_members.size()).are_members_sufficient())
    fast_placement_.reset();
  return true;
}

bool ReplicatedStore::is_disk_avoided(NodeId id) const {
  return fast_placement_ && std::ranges::count(slow_disk_ids_, id) != 0;
}

Reply ReplicatedStore::add_copies(Pack& pack, PackContent& content) {
  if (are_spares_required_ || has_spare_holder_) are_peers_current_ = false;
  std::map<NodeId, std::string> failures;
  bool is_forwarding = false;
  while (true) {
    const std::vector<StoragePeer> holders = list_holders({&pack, 1});
    const std::set<std::string> cut_domains = list_cut_domains();
    const auto get_availability = [&](NodeId id) {
      using enum ReplicaPlacement::Availability;
      if (failures.contains(id)) return failed;
      const StoragePeer& peer = peers_[peer_indices_.at(id)];
      return channel_.is_avoided(id) || peer.is_degraded || cut_domains.contains(peer.domain) ? slow : available;
    };
    update_slow_disks();
    std::vector<StoragePeer> servers;
    if (fast_placement_) servers = fast_placement_->choose_servers(holders, get_availability);
    if (servers.empty()) servers = placement_.choose_servers(holders, get_availability);
    if (servers.empty()) {
      if (count_required_copies(holders) >= required_copy_count_) return {true, {}};
      // Only the link from this node may be cut, so another holder tries the servers that have failed.
      const auto forwarder = std::ranges::find_if(
          peers_, [&](const StoragePeer& peer) { return peer.id != get_self().id && is_holder(pack, peer.id); });
      if (forwarder == peers_.end() || std::exchange(is_forwarding, true)) break;
      for (const auto& [id, cause] : std::exchange(failures, {})) channel_.set_forwarder(id, *forwarder);
      continue;
    }
    const auto replies = upload_pack(servers, pack, content);
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (replies[index].is_success) {
        pack.holders.push_back(servers[index].id);
      } else {
        failures[servers[index].id] = replies[index].data;
      }
    }
  }
  are_copies_missing_ = true;
  std::string message = fmt::format("checkpoint file {} is on {} of the {} required machines", format_file_name(pack),
                                    count_required_copies(list_holders({&pack, 1})), required_copy_count_);
  while (failures.size() > max_reported_failures) failures.erase(std::prev(failures.end()));
  for (const auto& [id, cause] : failures) message += fmt::format("; node {}: {}", id, cause);
  return {false, message};
}

bool ReplicatedStore::add_own_copy(Pack& pack, PackContent& content) {
  if (!upload_pack({&get_self(), 1}, pack, content).front().is_success) return false;
  pack.holders.push_back(get_self().id);
  return true;
}

std::vector<Reply> ReplicatedStore::upload_pack(std::span<const StoragePeer> servers, const Pack& pack,
                                                PackContent& content) {
  if (options_.is_directory_shared || servers.front().id != get_self().id || !content.finish_file(pack))
    return upload_chunks(servers, pack, content);
  std::vector<Reply> replies = upload_chunks(servers.subspan(1), pack, content);
  Reply own_reply;
  if (const std::optional<Path> path = content.sync_file()) {
    own_reply = channel_.call(get_self(), {.operation = Operation::adopt_pack, .epoch = options_.epoch, .pack = pack},
                              path->native());
  }
  if (!own_reply.is_success) own_reply = upload_chunks(servers.first(1), pack, content).front();
  replies.insert(replies.begin(), std::move(own_reply));
  return replies;
}

std::vector<Reply> ReplicatedStore::upload_chunks(std::span<const StoragePeer> servers, const Pack& pack,
                                                  const PackContent& content) {
  const std::span buffer(chunk_buffer_.get(), chunk_bytes);
  std::vector<Reply> replies(servers.size(), Reply{true, {}});
  Request request{
      .operation = Operation::write_chunk, .epoch = options_.epoch, .pack = pack, .is_compressed = should_compress_};
  while (request.index < pack.size && std::ranges::any_of(replies, &Reply::is_success)) {
    std::vector<StoragePeer> remaining_servers;
    const bool have_disks_changed = update_slow_disks();
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (have_disks_changed && is_disk_avoided(servers[index].id)) replies[index] = {false, "its disk is slow"};
      if (replies[index].is_success) remaining_servers.push_back(servers[index]);
    }
    const std::string_view chunk = content.read_range(request.index, buffer);
    auto chunk_replies = channel_.call_all(remaining_servers, request,
                                           should_compress_ ? std::string_view(compress_data(chunk)) : chunk);
    auto chunk_reply = chunk_replies.begin();
    for (Reply& reply : replies) {
      if (reply.is_success) reply = std::move(*chunk_reply++);
    }
    request.index += chunk.size();
  }
  // The holders verify the checksum, so only their refusal can mean that the spool file is corrupt.
  if (!std::ranges::all_of(replies, &Reply::is_success)) content.verify_content(buffer);
  return replies;
}

std::uint32_t ReplicatedStore::get_max_delay_milliseconds() const {
  return std::max(Duration::zero(), yield_end_time_ - clock_.get_time()) / 1ms;
}

bool ReplicatedStore::are_copies_intact(std::span<const Pack> packs, bool are_own_copies_verified) {
  if (are_spares_required_ || has_spare_holder_) are_peers_current_ = false;
  std::vector<StoragePeer> servers = list_holders(packs);
  if (are_own_copies_verified)
    std::erase_if(servers, [this](const StoragePeer& peer) { return peer.id == get_self().id; });
  return std::ranges::all_of(packs, [this](const Pack& pack) { return has_enough_holders(pack); }) &&
         std::ranges::all_of(
             call_servers(servers, Operation::verify_packs, encode(std::vector(packs.begin(), packs.end()))),
             &Reply::is_success);
}

bool ReplicatedStore::are_copies_present(std::span<const Pack> packs) {
  if (are_spares_required_ || has_spare_holder_) are_peers_current_ = false;
  const Request request{.operation = Operation::find_packs,
                        .epoch = options_.epoch,
                        .max_delay_milliseconds = get_max_delay_milliseconds()};
  return std::ranges::all_of(packs, [this](const Pack& pack) { return has_enough_holders(pack); }) &&
         std::ranges::all_of(
             channel_.call_all(list_holders(packs), request, encode(std::vector(packs.begin(), packs.end()))),
             &Reply::is_success);
}

bool ReplicatedStore::verify_copies(Pack& pack) {
  if (are_spares_required_ || has_spare_holder_) are_peers_current_ = false;
  const std::vector<StoragePeer> servers = list_holders({&pack, 1});
  const Request request{.operation = Operation::verify_packs,
                        .epoch = options_.epoch,
                        .max_delay_milliseconds = get_max_delay_milliseconds()};
  const auto replies = channel_.call_all(servers, request, encode(std::vector{pack}));
  pack.holders.clear();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (replies[index].is_success) pack.holders.push_back(servers[index].id);
  }
  if (pack.holders.size() < servers.size()) are_peers_current_ = false;
  return has_enough_holders(pack);
}

Reply ReplicatedStore::repair_copies(Pack& pack) {
  if (fetched_pack_ids_.erase(pack.id) != 0) pack.holders.insert(pack.holders.begin(), get_self().id);
  Pack repaired = pack;
  if (!verify_copies(repaired)) {
    Reply download = download_pack(pack);
    if (!download.is_success) return download;
    PackContent content(platform_, options_.staging_directory);
    content.append_bytes(std::exchange(download.data, {}));
    if (Reply reply = add_copies(repaired, content); !reply.is_success) return reply;
  }
  pack = std::move(repaired);
  return {true, {}};
}

void ReplicatedStore::fetch_last_copy(const Pack& pack) {
  if (!list_holders({&pack, 1}).empty() || leaving_spares_.empty()) return;
  Reply download = download_pack(pack);
  if (!download.is_success) return;
  PackContent content(platform_, options_.staging_directory);
  content.append_bytes(std::exchange(download.data, {}));
  upload_pack({&get_self(), 1}, pack, content);
  fetched_pack_ids_.insert(pack.id);
}

bool ReplicatedStore::has_leaving_copy(Pack pack) {
  get_peers();
  pack.holders.clear();
  for (const StoragePeer& spare : leaving_spares_) pack.holders.push_back(spare.id);
  return std::ranges::any_of(call_servers(leaving_spares_, Operation::verify_packs, encode(std::vector{pack})),
                             &Reply::is_success);
}

void ReplicatedStore::remove_copies(std::span<const Pack> packs) {
  constexpr std::size_t max_batch_size = 16;
  std::map<NodeId, std::vector<Pack>> held_packs;
  for (const Pack& pack : packs) {
    for (const StoragePeer& holder : list_holders({&pack, 1})) held_packs[holder.id].push_back(pack);
  }
  std::vector<StoragePeer> holders = list_holders(packs);
  std::erase_if(holders, [this](const StoragePeer& holder) { return channel_.is_avoided(holder.id); });
  for (std::size_t index = 0; index < holders.size(); index += max_batch_size) {
    const auto batch = std::span(holders).subspan(index, std::min(max_batch_size, holders.size() - index));
    PackTable batch_packs;
    for (const StoragePeer& holder : batch) insert_packs(batch_packs, held_packs[holder.id]);
    std::vector<Pack> pack_list;
    for (auto& [id, pack] : batch_packs) pack_list.push_back(std::move(pack));
    call_servers(batch, Operation::remove_packs, encode(pack_list));
  }
}

bool ReplicatedStore::is_released(const Pack& pack) {
  if (!pack.id.is_output()) return false;
  if (!released_positions_.contains(pack.id.epoch)) {
    std::vector<StoragePeer> servers = list_sources();
    std::erase_if(servers,
                  [&](const StoragePeer& peer) { return peer.id != get_self().id && !is_holder(pack, peer.id); });
    std::optional<std::uint64_t> position;
    for (const Reply& reply : channel_.call_all(servers, {.operation = Operation::check_release, .pack = pack})) {
      if (reply.is_success) position = std::max(position.value_or(0), decode<std::uint64_t>(reply.data));
    }
    released_positions_[pack.id.epoch] = position;
  }
  return released_positions_[pack.id.epoch] >= pack.position;
}

Reply ReplicatedStore::download_pack(const Pack& pack) {
  std::string content;
  const Request request{
      .operation = Operation::read_chunk, .pack = pack, .max_delay_milliseconds = get_max_delay_milliseconds()};
  const std::vector<StoragePeer> peers = list_sources();
  const auto is_valid = [&](std::string_view first_chunk) {
    content = first_chunk;
    for (Request next = request; (next.index = content.size()) < pack.size;) {
      const Reply chunk = channel_.call_source(next);
      if (!chunk.is_success || chunk.data.empty()) return false;
      content += chunk.data;
    }
    return compute_checksum(content) == pack.checksum;
  };
  Reply reply = channel_.search_copies(peers, get_self().id, request, is_valid, peers);
  if (reply.is_success) reply.data = std::move(content);
  return reply;
}

const Path& ReplicatedStore::get_own_directory() {
  if (own_directory_.empty()) {
    const Reply reply = channel_.call(get_self(), {.operation = Operation::get_directory});
    if (reply.is_success) own_directory_ = reply.data;
  }
  return own_directory_;
}

void ReplicatedStore::check_shared_packs(std::span<const Pack> packs, std::uint64_t position) {
  if (!options_.is_directory_shared) return;
  std::set<NodeId> checked_nodes{get_self().id};
  for (const Pack& pack : packs) {
    if (pack.id.epoch != options_.epoch || pack.position != position || pack.holders.empty() ||
        !checked_nodes.insert(pack.holders.front()).second)
      continue;
    const Path& directory = get_own_directory();
    if (directory.empty() || platform_.get_disk().exists(directory / format_file_name(pack))) continue;
    check_epoch();  // A later epoch may have removed the pack.
    throw Error(
        fmt::format("node {} has written a checkpoint file to {}, but node {} does not see it; "
                    "--checkpoint-directory must be on a file system that every node has mounted",
                    pack.holders.front(), directory.string(), get_self().id));
  }
}

std::optional<std::string> ReplicatedStore::read_own_copy(const Pack& pack, std::span<const Block> blocks) {
  if (!options_.is_directory_shared && !is_holder(pack, get_self().id)) return std::nullopt;
  try {
    return storage::read_blocks(*open_pack(platform_.get_disk(), get_own_directory(), pack), blocks);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void ReplicatedStore::read_blocks(const PackTable& packs, std::span<const Block> blocks,
                                  const std::function<void(std::string_view)>& consume,
                                  const std::function<void()>& before_attempt) {
  while (!blocks.empty()) {
    const auto batch = get_first_batch(blocks);
    const Request request{.operation = Operation::read_blocks,
                          .pack = get_pack(packs, batch.front().pack),
                          .blocks = {batch.begin(), batch.end()},
                          .is_compressed = should_compress_};
    const std::string bytes = retry_until_success("restoring data", [&] {
      if (before_attempt) before_attempt();
      if (auto own_bytes = read_own_copy(request.pack, batch)) return Reply{true, std::move(*own_bytes)};
      // Directories move only between epochs.
      const auto servers = request.pack.id.epoch == options_.epoch ? list_holders({&request.pack, 1}) : list_sources();
      std::string content;
      const auto is_valid = [&](std::string_view data) {
        content = should_compress_ ? decompress_data(data) : std::string(data);
        return matches_blocks(content, batch);
      };
      Reply reply = channel_.search_copies(servers, get_self().id, request, is_valid, peers_);
      if (reply.is_success) reply.data = std::move(content);
      return reply;
    });
    std::size_t offset = 0;
    for (const Block& block : batch) {
      consume(std::string_view(bytes).substr(offset, block.size));
      offset += block.size;
    }
    blocks = blocks.subspan(batch.size());
  }
}

std::string ReplicatedStore::read_blob(const PackTable& packs, std::span<const Block> blocks) {
  std::string content;
  read_blocks(packs, blocks, [&](std::string_view bytes) { content += bytes; });
  return content;
}

std::string ReplicatedStore::read_relayed_blob(const PackTable& packs, std::span<const Block> blocks) {
  std::string content;
  for (const Block& block : blocks) {
    const Request request{.operation = Operation::relay_block, .pack = get_pack(packs, block.pack), .blocks = {block}};
    content += retry_until_success("restoring data", [&] {
      Reply reply = channel_.call(get_self(), request);
      if (reply.is_success && !matches_blocks(reply.data, request.blocks)) return Reply{false, "checksum mismatch"};
      return reply;
    });
  }
  return content;
}

void ReplicatedStore::post_message(std::uint32_t node_index, const std::string& topic, std::string_view message) {
  const StoragePeer& server = options_.members[node_index];
  do {
    const Request request{.operation = Operation::post_message,
                          .epoch = options_.epoch,
                          .index = ++posted_message_count_,
                          .topic = topic,
                          .sender = options_.node_index};
    const std::string_view bytes = message.substr(0, chunk_bytes);
    message.remove_prefix(bytes.size());
    const std::string piece = encode(MessagePiece{options_.node_index, message.empty(), std::string(bytes)});
    retry_until_success(fmt::format("a message to node {}", server.id),
                        [&] { return channel_.call(server, request, piece); });
  } while (!message.empty());
}

std::string ReplicatedStore::receive_message(const std::string& topic) {
  while (true) {
    const Request request{.operation = Operation::receive_message,
                          .epoch = options_.epoch,
                          .index = received_message_counts_[topic]++,
                          .topic = topic};
    const auto piece = decode<MessagePiece>(
        retry_until_success("a message from another node", [&] { return channel_.call(get_self(), request); }));
    const auto message = partial_messages_.try_emplace({topic, piece.sender}).first;
    message->second += piece.bytes;
    if (piece.is_last) return std::move(partial_messages_.extract(message).mapped());
  }
}

void ReplicatedStore::check_epoch() {
  retry_until_success("publishing an output file", [this] { return check_epoch_with_quorum(); });
}

Quorum ReplicatedStore::fetch_quorum() {
  const Reply reply = channel_.call(get_self(), {.operation = Operation::get_quorum});
  return reply.is_success ? decode<Quorum>(reply.data) : Quorum{};
}

// Any minority may be paused or cut off while the other nodes form a new epoch. Two quorums have a node in common, also
// those of consecutive memberships, and the agent of an active node is never further behind in its epoch.
Reply ReplicatedStore::check_epoch_with_quorum() {
  const Request request{.operation = Operation::check_epoch, .epoch = options_.epoch};
  const Quorum quorum = fetch_quorum();
  const std::size_t voter_count = quorum.list_voters().size();
  const auto members = std::span(options_.members).first(std::min(options_.members.size(), voter_count / 2 + 1));
  std::set<NodeId> witnesses;
  const std::vector<Reply> replies = channel_.call_all(members, request);
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (replies[index].is_success) witnesses.insert(members[index].id);
  }
  if (quorum.is_reached_by(witnesses)) return {true, {}};

  Reply peers = channel_.call(get_self(), {.operation = Operation::list_peers});
  if (!peers.is_success) return peers;
  for (const PeerEntry& peer : decode<std::vector<PeerEntry>>(peers.data)) {
    if (std::ranges::count(members, peer.id, &StoragePeer::id) != 0) continue;
    if (channel_.call(peer, request).is_success) witnesses.insert(peer.id);
    if (quorum.is_reached_by(witnesses)) return {true, {}};
  }
  return {false, fmt::format("only {} of {} nodes confirm epoch {}", witnesses.size(), voter_count, options_.epoch)};
}

std::string ReplicatedStore::retry_until_success(std::string_view activity, const std::function<Reply()>& attempt) {
  const Duration start_time = clock_.get_time();
  bool is_reported = false;
  std::map<NodeId, Duration> unreachable_times;
  for (Duration pause = first_retry_pause;; pause = std::min(2 * pause, max_retry_pause)) {
    channel_.take_unreachable_servers();
    are_copies_missing_ = false;
    Reply reply = attempt();
    if (reply.is_success) {
      if (is_reported) options_.observer->report_storage_status("");
      return std::move(reply.data);
    }
    // Repeated, because the success of another thread's activity clears the status.
    if (clock_.get_time() >= start_time + options_.status_delay) {
      is_reported = true;
      options_.observer->report_storage_status(fmt::format("{} is waiting: {}", activity, reply.data));
    }
    report_unreachable_members(unreachable_times);
    channel_.sleep_for(pause);
    are_peers_current_ = false;
  }
}

// Neither the agents nor the programs need to use the link to a member, so nothing else may notice its loss.
void ReplicatedStore::report_unreachable_members(std::map<NodeId, Duration>& start_times) {
  const std::map<NodeId, std::string> causes = channel_.take_unreachable_servers();
  std::erase_if(start_times, [&](const auto& entry) { return !causes.contains(entry.first); });
  const Duration now = clock_.get_time();
  const bool needs_spare_copy = are_copies_missing_ && are_spares_required_;
  for (const auto& [id, cause] : causes) {
    if (id == get_self().id || now - start_times.try_emplace(id, now).first->second < options_.unreachable_timeout)
      continue;
    const auto member = std::ranges::find(options_.members, id, &StoragePeer::id);
    if (member != options_.members.end())
      return options_.observer->report_unreachable_node(member - options_.members.begin(), cause);
    if (needs_spare_copy) exclude_spare(id, cause);
  }
}

// The coordinator keeps a spare whose heartbeats arrive, although its link may drop the large packets of copies.
void ReplicatedStore::exclude_spare(NodeId id, const std::string& cause) {
  std::set<NodeId> remaining_ids;
  for (const StoragePeer& peer : peers_) {
    if (!excluded_spares_.contains(peer.id)) remaining_ids.insert(peer.id);
  }
  // Without a quorum, this node is the likelier one to be cut off.
  if (remaining_ids.erase(id) == 0 || !fetch_quorum().is_reached_by(remaining_ids)) return;
  excluded_spares_[id] = clock_.get_time() + spare_exclusion_duration;
  options_.observer->report_unreachable_spare(id, cause);
}

}  // namespace reprise::storage
