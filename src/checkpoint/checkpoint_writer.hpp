#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/output_publisher.hpp"
#include "checkpoint/shard_writer.hpp"
#include "checkpoint/staging_area.hpp"

namespace reprise::storage {

/// The size of every block of the wait log but the last.
inline constexpr std::size_t log_block_bytes = std::size_t{256} << 10;

/// The blocking side of saving, on one node's background thread. Nodes report their shards up a tree, and node 0 writes
/// the manifest. All nodes must call repair_checkpoint, finish_checkpoint and finish_outputs in the same order.
class CheckpointWriter {
 public:
  /// `options` must outlive this object. `publisher` is null except on node 0.
  CheckpointWriter(Platform& platform, const StorageClientOptions& options, OutputPublisher* publisher);

  /// Replaces the lost copies of the checkpoint that the epoch resumed from, and commits it again with the new holders.
  void repair_checkpoint(Manifest manifest);

  /// `bytes` must not extend past the end of a block.
  void append_log(std::string_view bytes);
  void begin_checkpoint(CheckpointId id, TileSpool& spool);
  void finish_checkpoint(TileSpool& spool, std::string_view metadata);

  /// Replicates `outputs`, whose positions are less than `position`, and passes them to the publisher.
  void save_outputs(std::span<const StagedOutput> outputs, std::uint64_t position);
  /// Returns once the files of all nodes are published.
  void finish_outputs();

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
    static auto get_fields(auto& self) { return std::tie(self.position, self.is_complete, self.packs, self.shards); }
  };

  [[nodiscard]] bool is_root() const { return options_.node_index == 0; }
  [[nodiscard]] std::vector<std::uint32_t> get_children() const;
  [[nodiscard]] std::uint32_t get_parent() const;
  Report gather_reports(std::uint64_t position);
  void send_report(const Report& report);
  void retain_packs(const OutputBatch& catalog, const Blob& log, Report& report);
  void commit_manifest(const Manifest& manifest);
  Blob save_output(PackWriter& writer, const StagedOutput& output);

  Disk& disk_;
  const StorageClientOptions& options_;
  OutputPublisher* publisher_;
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
  PackTable retained_packs_;  ///< The packs of the log and of output files, which outlive checkpoints and epochs.
  bool are_retained_packs_verified_ = true;
  std::size_t scrub_cursor_ = 0;
};

}  // namespace reprise::storage
