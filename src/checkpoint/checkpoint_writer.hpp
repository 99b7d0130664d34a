#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/checkpoint_participant.hpp"
#include "checkpoint/log_writer.hpp"
#include "checkpoint/progress_meter.hpp"
#include "checkpoint/retention.hpp"
#include "checkpoint/retention_scrubber.hpp"
#include "checkpoint/shard_writer.hpp"

namespace reprise::storage {

/// The blocking side of saving, on one node's background thread. Nodes report their shards up a tree, and node 0 writes
/// the manifest. All nodes must call repair_checkpoint and finish_checkpoint in the same order.
class CheckpointWriter {
 public:
  /// `options` must outlive this object.
  CheckpointWriter(Platform& platform, const StorageClientOptions& options);

  /// Replaces the lost copies of the checkpoint that the epoch resumed from, and commits it again with the new holders.
  /// Returns whether it has submitted a commit record.
  bool repair_checkpoint(Manifest manifest);

  /// `bytes` must not extend past the end of a block.
  void append_log(std::string_view bytes) { log_.append_bytes(bytes, id_.position + 1); }
  void discard_log(std::uint64_t begin, std::uint64_t end) { log_.discard_range(begin, end); }
  void begin_checkpoint(const CheckpointId& id);
  /// Returns whether it has submitted a commit record.
  bool finish_checkpoint(ShardWriter& shard_writer, std::string_view metadata);

  // Thread-safe.
  void stop_waiting() { replicator_.stop_waiting(); }
  /// The next checkpoint may reuse `contents`.
  void set_reusable_contents(ShardContents contents);
  /// Call once for each checkpoint, and pass the result to finish_checkpoint().
  std::unique_ptr<ShardWriter> create_shard_writer(std::uint64_t position);
  void cancel() { store_.cancel(); }

 private:
  struct Report {
    std::uint64_t position = 0;
    bool is_complete = true;  ///< Every pack has the required copies.
    std::vector<Pack> packs;  ///< In repair_checkpoint(), only those whose holders have changed.
    std::vector<Shard> shards;
    std::vector<Pack> output_packs;  ///< Those whose holders repair_checkpoint() has changed.
    Blob metadata;
    static auto get_fields(auto& self) {
      return std::tie(self.position, self.is_complete, self.packs, self.shards, self.output_packs, self.metadata);
    }
  };

  [[nodiscard]] bool is_root() const { return options_.node_index == 0; }
  [[nodiscard]] bool is_repaired_here(const Pack& pack) const;
  [[nodiscard]] bool is_member(NodeId id) const { return member_indices_.contains(id); }
  /// Returns whether `pack` has the required copies, and appends it to `changed_packs` if its holders have changed.
  bool repair_resumed_pack(const Pack& pack, std::vector<Pack>& changed_packs);
  /// Erases those of the output `packs` of which members have all required copies, except for a few of the newest.
  void erase_present_packs(std::vector<Pack>& packs);
  void update_reusable_packs(std::span<const Pack> packs);
  Report gather_reports(std::uint64_t position);
  void send_report(const Report& report);
  /// The packs of the output files of `manifest`, and then those that only its retained checkpoints have.
  std::pair<std::vector<Pack>, std::vector<Pack>> list_output_packs(const Manifest& manifest);
  bool is_collected(const AbandonedCatalog& catalog, const Manifest& manifest);
  /// Returns whether a spare has joined, restarted, left or begun to leave since the last call.
  bool update_spares();
  /// Rebuilds the copies that spares have held of the output files of `manifest` and of its retained checkpoints.
  void repair_output_packs_of_spares(const Manifest& manifest);
  void inherit_packs(const Manifest& manifest, Report& report);
  [[nodiscard]] std::size_t count_member_copies(const Pack& pack) const;
  [[nodiscard]] bool may_lack_copies(const Pack& pack) const;
  void repair_retained_packs(std::span<Pack* const> packs, const std::set<PackId>& expiring_ids);
  void write_own_manifest(Manifest& manifest);
  bool commit_manifest(Manifest manifest);

  Platform& platform_;
  const StorageClientOptions& options_;
  CheckpointParticipant& outputs_;
  ProgressMeter progress_;
  ReplicatedStore store_;
  PackReplicator replicator_;
  CheckpointId id_;  ///< The checkpoint that began last, or else the resumed one.
  absl::flat_hash_map<NodeId, std::uint32_t> member_indices_;
  std::unique_ptr<Monitor> monitor_;
  ShardContents reusable_contents_;  ///< Guarded by monitor_.

  // Node 0 only.
  LogWriter log_;
  Retention retention_;
  RetentionScrubber scrubber_{platform_.get_clock(), store_, replicator_};
  std::uint64_t committed_position_ = 0;    ///< Of the last commit of this epoch.
  std::set<PackId> recently_verified_ids_;  ///< The packs that the latest commit or repair has written or verified.
  std::set<PackId> unrepaired_ids_;         ///< The retained packs whose repair the latest commit has postponed.
  std::vector<AbandonedCatalog> abandoned_catalogs_;
  bool are_catalogs_compact_ = false;
  const std::chrono::system_clock::time_point start_time_ = std::chrono::system_clock::now();
  Blob covered_log_blocks_;
  LogGap covered_log_gap_;
  std::shared_ptr<const std::string> log_tail_;
  std::size_t covered_log_tail_bytes_ = 0;
  PackTable inherited_packs_;  ///< Those of the log and the output segments, which outlive checkpoints and epochs.
  bool are_inherited_packs_verified_ = true;
  std::size_t scrub_cursor_ = 0;
  std::optional<std::set<std::uint64_t>> spare_incarnations_;  ///< Of update_spares().
  bool have_spares_changed_ = false;                           ///< Since the last commit.
};

}  // namespace reprise::storage
