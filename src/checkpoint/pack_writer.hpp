#pragma once

#include <atomic>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/replicated_store.hpp"

namespace reprise::storage {

/// Gives one node's new packs their ids and their copies.
class PackReplicator {
 public:
  /// `writer_flag` is 0 or output_writer_flag.
  PackReplicator(ReplicatedStore& store, const StorageClientOptions& options, std::uint32_t writer_flag = 0)
      : store_(store), next_id_{options.epoch, options.node_index | writer_flag, 0} {}

  PackId allocate_id();
  /// Blocks until `pack` has the required copies or, after stop_waiting(), at least `minimum_copy_count`.
  void replicate_pack(Pack& pack, const PackContent& content, std::size_t minimum_copy_count);
  /// Blocks until the lost copies of `pack` are replaced, or until stop_waiting().
  void repair_pack(Pack& pack);
  /// As repair_pack(), but returns at once if no holder has an intact copy.
  void repair_surviving_pack(Pack& pack);
  /// Thread-safe. The program has finished, so its last checkpoint is not worth waiting for a full or lost disk.
  void stop_waiting() { should_wait_ = false; }
  /// Whether some pack lacks copies because of stop_waiting(). No checkpoint may be committed afterwards.
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

 private:
  void retry_while_waiting(const std::function<Reply()>& attempt, const std::function<bool()>& can_give_up);

  ReplicatedStore& store_;
  PackId next_id_;
  std::atomic<bool> should_wait_ = true;
  bool is_degraded_ = false;
};

/// Concatenates blocks into packs, and replicates each pack when it is full.
class PackWriter {
 public:
  /// `position` is Pack::position, and `minimum_copy_count` is passed to PackReplicator::replicate_pack.
  PackWriter(PackReplicator& replicator, std::uint64_t position, std::size_t minimum_copy_count = 0)
      : replicator_(replicator), position_(position), minimum_copy_count_(minimum_copy_count) {}

  /// `bytes` has 1 to max_block_bytes bytes. If `location` has a file, they are read again from there.
  Block append_block(std::string_view bytes, const Checksum& checksum, const FileLocation& location = {});
  Blob append_blob(std::string_view bytes, FileLocation location = {});
  /// Replicates the last pack, and returns all packs written since the previous call.
  std::vector<Pack> finish_packs();

 private:
  void flush_pack();

  PackReplicator& replicator_;
  std::uint64_t position_;
  std::size_t minimum_copy_count_;
  PackId id_;
  PackContent content_;
  ChecksumBuilder checksum_builder_;
  std::vector<Pack> packs_;
};

}  // namespace reprise::storage
