#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/pack_content.hpp"
#include "checkpoint/replica_placement.hpp"
#include "checkpoint/storage_channel.hpp"

namespace reprise::storage {

/// The storage servers of a run, as one thread of one node's program sees them. Calls that return a Reply make one
/// attempt; the others retry until they succeed. Only cancel() is thread-safe.
class ReplicatedStore {
 public:
  /// `options` must outlive this object.
  ReplicatedStore(Platform& platform, const StorageClientOptions& options);

  /// Copies `content` to further nodes, and adds them to `pack.holders`, until the pack has the required copies.
  Reply add_copies(Pack& pack, PackContent& content);
  /// Stores `content` on this node, and adds that to `pack.holders`. Returns whether it has succeeded.
  bool add_own_copy(Pack& pack, PackContent& content);
  /// For this long, the holders serve restores before the reads of verify_copies() and repair_copies().
  void start_yielding_to_restores(Duration duration) { yield_end_time_ = clock_.get_time() + duration; }
  /// Reduces `pack.holders` to those with an intact copy, and returns whether they are enough.
  bool verify_copies(Pack& pack);
  /// Whether all recorded copies of `packs` are intact and enough, with one request to each holder. The caller has
  /// checked this node's copies if `are_own_copies_verified`.
  bool are_copies_intact(std::span<const Pack> packs, bool are_own_copies_verified);
  /// The same without a read of their content.
  bool are_copies_present(std::span<const Pack> packs);
  /// With a shared directory, throws Error unless this node sees those `packs` that were written for `position`.
  void check_shared_packs(std::span<const Pack> packs, std::uint64_t position);
  /// Verifies the copies of `pack`, and replaces the lost ones from an intact one.
  Reply repair_copies(Pack& pack);
  /// Copies `pack` to this node if no recorded holder stays in the run, and a spare is leaving. Makes one attempt.
  void fetch_last_copy(const Pack& pack);
  /// Whether a leaving spare has an intact copy of `pack`.
  bool has_leaving_copy(Pack pack);
  /// Whether one of `packs` has all its copies, but closer together than the placement requires, because the distant
  /// nodes were slow or full.
  bool has_diverted_copies(std::span<const Pack> packs);
  /// Call it with the packs of output files. Their copies move only in the next epoch.
  void check_output_spread(std::span<const Pack> packs) { has_diverted_outputs_ |= has_diverted_copies(packs); }
  [[nodiscard]] bool has_diverted_outputs() const { return has_diverted_outputs_; }
  /// Asks each responsive holder once to remove its copies of `packs`. Garbage collection removes those that remain.
  void remove_copies(std::span<const Pack> packs);

  /// Whether release_output_copies() has removed the copies of `pack`.
  bool is_released(const Pack& pack);

  /// The directory of this node's server, or an empty path while that does not answer.
  const Path& get_own_directory();
  /// The live agents, beginning with this node.
  std::vector<StoragePeer> list_agents();
  std::vector<Reply> call_servers(std::span<const StoragePeer> servers, Operation operation,
                                  std::string_view data = {}) {
    return channel_.call_all(servers, {.operation = operation, .epoch = options_.epoch}, data);
  }
  [[nodiscard]] bool is_spare_copy_required() const {
    return required_copy_count_ > count_required_copies(options_.members);
  }
  [[nodiscard]] std::size_t get_required_copy_count() const { return required_copy_count_; }
  [[nodiscard]] bool are_spares_required() const { return are_spares_required_; }
  /// Reads the list of nodes again. Returns whether fewer copies are required now, because a spare has left.
  bool update_required_copy_count();

  /// Passes the content of each of `blocks` to `consume`, in order. `before_attempt` may throw to stop retrying.
  void read_blocks(const PackTable& packs, std::span<const Block> blocks,
                   const std::function<void(std::string_view)>& consume,
                   const std::function<void()>& before_attempt = {});
  /// See StorageChannel::reverse_search_order().
  void reverse_search_order() { channel_.reverse_search_order(); }
  std::string read_blob(const PackTable& packs, std::span<const Block> blocks);
  /// Like read_blob, for content that every node reads.
  std::string read_relayed_blob(const PackTable& packs, std::span<const Block> blocks);

  /// Messages of one sender arrive in order and once, whatever their size. Only one thread of a node may post.
  void post_message(std::uint32_t node_index, const std::string& topic, std::string_view message);
  std::string receive_message(const std::string& topic);
  /// Returns once a quorum of all nodes has confirmed that no newer epoch has begun. Older epochs then fail this check.
  void check_epoch();

  /// Calls `attempt` with increasing pauses until it succeeds, and returns its data. Tells the observer that
  /// `activity` is waiting if that takes long, and which member it cannot reach.
  std::string retry_until_success(std::string_view activity, const std::function<Reply()>& attempt);
  void cancel() { channel_.cancel(); }

 private:
  Reply check_epoch_with_quorum();
  /// The other failure domains in which several machines have recently been slow or unreachable.
  [[nodiscard]] std::set<std::string> list_cut_domains() const;
  /// Adopts the nodes of StorageClientOptions::slow_disks. Returns whether they have changed.
  bool update_slow_disks();
  /// Whether the disk of `id` is slow, and the other members can hold the copies.
  [[nodiscard]] bool is_disk_avoided(NodeId id) const;
  /// Call it after a failed attempt. `start_times` holds since when each server has been unreachable in all attempts.
  void report_unreachable_members(std::map<NodeId, Duration>& start_times);
  /// Treats `id` as lost for a minute, unless the remaining agents would be no quorum.
  void exclude_spare(NodeId id, const std::string& cause);
  /// No set of nodes reaches the result if this node's server does not answer.
  Quorum fetch_quorum();
  [[nodiscard]] const StoragePeer& get_self() const { return options_.members[options_.node_index]; }
  /// Members in order of preference, then the other live agents, except for `excluded_spares_`.
  const std::vector<StoragePeer>& get_peers();
  /// Those of get_peers(), and then the leaving spares.
  std::vector<StoragePeer> list_sources();
  void index_peers();
  [[nodiscard]] bool is_live(NodeId id) const;
  /// The live holders of any of `packs`, in order of preference.
  std::vector<StoragePeer> list_holders(std::span<const Pack> packs);
  bool has_enough_holders(const Pack& pack);
  std::vector<Reply> upload_pack(std::span<const StoragePeer> servers, const Pack& pack, PackContent& content);
  std::vector<Reply> upload_chunks(std::span<const StoragePeer> servers, const Pack& pack, const PackContent& content);
  [[nodiscard]] std::uint32_t get_max_delay_milliseconds() const;
  /// Returns nothing unless this node's own copy has `blocks` intact.
  std::optional<std::string> read_own_copy(const Pack& pack, std::span<const Block> blocks);
  Reply download_pack(const Pack& pack);

  const StorageClientOptions& options_;
  Platform& platform_;
  Clock& clock_;
  StorageChannel channel_;
  ReplicaPlacement placement_;
  std::size_t required_copy_count_;
  /// The members are too few or too close together, so the placement changes as spares come and go.
  bool are_spares_required_ = !placement_.are_members_sufficient();
  bool has_spare_holder_ = false;  ///< Some copy has been on a spare, which may begin to leave at any time.
  bool should_compress_;           ///< Copies cross a network.
  const std::vector<StoragePeer>& peers_ = placement_.get_peers();
  absl::flat_hash_map<NodeId, std::size_t> peer_indices_;  ///< Into `peers_`.
  std::vector<StoragePeer> leaving_spares_;
  SlowDisks::NodeIds slow_disk_ids_;
  /// Among the members without a slow disk. Empty unless some have one, and the others spread the copies as widely.
  std::optional<ReplicaPlacement> fast_placement_;
  std::set<PackId> fetched_pack_ids_;  ///< By fetch_last_copy(), until repair_copies() records this node as a holder.
  bool are_peers_current_ = false;
  bool has_diverted_outputs_ = false;
  bool are_copies_missing_ = false;             ///< add_copies() has failed in this attempt of retry_until_success().
  std::map<NodeId, Duration> excluded_spares_;  ///< With the end of the exclusion.
  Duration yield_end_time_{0};
  Path own_directory_;
  std::unique_ptr<char[]> chunk_buffer_;  ///< Uninitialized, so that unused pages cost no memory.
  std::map<std::uint64_t, std::optional<std::uint64_t>> released_positions_;  ///< By epoch.
  std::uint64_t posted_message_count_ = 0;
  std::map<std::string, std::uint64_t> received_message_counts_;
  std::map<std::pair<std::string, std::uint32_t>, std::string> partial_messages_;  ///< By topic and sender.
};

}  // namespace reprise::storage
