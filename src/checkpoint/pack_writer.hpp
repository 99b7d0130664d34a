#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/replicated_store.hpp"

namespace reprise::storage {

struct PendingPack {
  PackId id;
  std::unique_ptr<PackContent> content;
};

/// A holder may read every pack of a request, and must do so within the request timeout.
inline constexpr std::size_t max_verified_pack_count = 16;

/// Gives one node's new packs their ids and their copies.
class PackReplicator {
 public:
  /// `writer_flag` is 0, output_writer_flag or output_replicator_flag.
  PackReplicator(Platform& platform, ReplicatedStore& store, const StorageClientOptions& options,
                 std::uint32_t writer_flag = 0)
      : platform_(platform), store_(store), options_(options), writer_index_(options.node_index | writer_flag) {}

  /// Thread-safe. Returns an empty pack with a new id.
  PendingPack create_pack();
  /// Blocks until `pack` has the required copies or, after stop_waiting(), at least `minimum_copy_count`.
  void replicate_pack(Pack& pack, PackContent& content, std::size_t minimum_copy_count);
  /// While this is set, replicate_pack() makes only this node's copy, unless that fails.
  void set_own_copy_sufficient(bool is_sufficient) { is_own_copy_sufficient_ = is_sufficient; }
  /// Blocks until the lost copies of `pack` are replaced, or until stop_waiting().
  void repair_pack(Pack& pack);
  /// As repair_pack() for each of `packs`, with fewer requests. See ReplicatedStore::are_copies_intact().
  void repair_packs(std::span<Pack> packs, bool are_own_copies_verified = false);
  /// As repair_pack(), but returns at once if no holder and no leaving spare has an intact copy.
  void repair_surviving_pack(Pack& pack);
  /// Thread-safe. The program has finished, so its last checkpoint is not worth waiting for a full or lost disk.
  void stop_waiting() { should_wait_ = false; }
  /// Whether some pack lacks copies because of stop_waiting(). No checkpoint may be committed afterwards.
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

 private:
  void retry_while_waiting(const std::function<Reply()>& attempt, const std::function<bool()>& can_give_up);

  Platform& platform_;
  ReplicatedStore& store_;
  const StorageClientOptions& options_;
  std::uint32_t writer_index_;
  std::atomic<std::uint64_t> pack_count_ = 0;
  std::atomic<bool> should_wait_ = true;
  bool is_degraded_ = false;
  bool is_own_copy_sufficient_ = false;
};

/// Concatenates blocks into packs, and replicates them. Any one thread may append, since that uses only the local
/// disk. The other calls belong to the thread of the replicator's store.
class PackWriter {
 public:
  using ProgressHandler = std::function<void(std::uint64_t byte_count)>;

  /// `position` is Pack::position, and `minimum_copy_count` is passed to PackReplicator::replicate_pack.
  PackWriter(PackReplicator& replicator, std::uint64_t position, std::size_t minimum_copy_count = 0)
      : replicator_(replicator), position_(position), minimum_copy_count_(minimum_copy_count) {}

  /// `bytes` has 1 to max_block_bytes bytes.
  Block append_block(std::string_view bytes, const Checksum& checksum);
  Blob append_blob(std::string_view bytes);
  /// Replicates all packs but the last, which frees their spool files.
  void replicate_full_packs() { replicate_packs(1, {}); }
  /// Replicates all packs, and returns those written since the previous call.
  std::vector<Pack> finish_packs(const ProgressHandler& on_progress = {});

 private:
  void replicate_packs(std::size_t kept_count, const ProgressHandler& on_progress);

  PackReplicator& replicator_;
  std::uint64_t position_;
  std::size_t minimum_copy_count_;
  std::deque<PendingPack> pending_packs_;
  std::vector<Pack> packs_;
};

}  // namespace reprise::storage
