#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/checkpoint_participant.hpp"
#include "checkpoint/shard_writer.hpp"

namespace reprise::storage {

/// The size of every block of the wait log but the last.
inline constexpr std::size_t log_block_bytes = std::size_t{256} << 10;

/// The blocking side of saving, on one node's background thread. Nodes report their shards up a tree, and node 0 writes
/// the manifest. All nodes must call repair_checkpoint and finish_checkpoint in the same order.
class CheckpointWriter {
 public:
  /// `options` must outlive this object.
  CheckpointWriter(Platform& platform, const StorageClientOptions& options);

  /// Replaces the lost copies of the checkpoint that the epoch resumed from, and commits it again with the new holders.
  void repair_checkpoint(Manifest manifest);

  /// `bytes` must not extend past the end of a block.
  void append_log(std::string_view bytes);
  void begin_checkpoint(CheckpointId id, TileSpool& spool);
  void finish_checkpoint(TileSpool& spool, std::string_view metadata);

  // Thread-safe.
  void stop_waiting() { replicator_.stop_waiting(); }
  void set_upload_rate(std::uint64_t bytes_per_second) { store_.set_upload_rate(bytes_per_second); }
  void cancel() { store_.cancel(); }

 private:
  struct Report {
    std::uint64_t position = 0;
    bool is_complete = true;  ///< Every pack has the required copies.
    std::vector<Pack> packs;
    std::vector<Shard> shards;
    std::vector<Pack> output_packs;  ///< Those that repair_checkpoint() has given the required copies.
    static auto get_fields(auto& self) {
      return std::tie(self.position, self.is_complete, self.packs, self.shards, self.output_packs);
    }
  };

  [[nodiscard]] bool is_root() const { return options_.node_index == 0; }
  Report gather_reports(std::uint64_t position);
  void send_report(const Report& report);
  void repair_output_packs(const Manifest& manifest, Report& report);
  void retain_packs(const Manifest& manifest, Report& report);
  void commit_manifest(const Manifest& manifest);

  const StorageClientOptions& options_;
  CheckpointParticipant& outputs_;
  ReplicatedStore store_;
  PackReplicator replicator_;
  CheckpointId id_;  ///< The checkpoint that began last, or else the resumed one.
  std::optional<ShardWriter> shard_writer_;
  ShardContents previous_contents_;

  // Node 0 only.
  Blob log_;
  /// The part of the log after its last full block. A checkpoint in progress refers to a prefix of it.
  std::shared_ptr<std::string> log_tail_ = std::make_shared<std::string>();
  std::size_t covered_log_block_count_ = 0;
  Blob covered_log_tail_;
  PackTable retained_packs_;  ///< Those of the log and the output segments, which outlive checkpoints and epochs.
  bool are_retained_packs_verified_ = true;
  std::size_t scrub_cursor_ = 0;
};

}  // namespace reprise::storage
