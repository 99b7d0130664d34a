#pragma once

#include <deque>
#include <memory>
#include <string>

#include "checkpoint/pack_writer.hpp"

namespace reprise::storage {

/// Stores the wait log of node 0. Each full block is replicated at once, unless the program discards parts of its log
/// or has no automatic checkpoints: most blocks then never reach a checkpoint, so they wait for the next one in
/// unlinked local files.
class LogWriter {
 public:
  LogWriter(Platform& platform, const StorageClientOptions& options, PackReplicator& replicator)
      : platform_(platform),
        staging_directory_(options.staging_directory),
        replicator_(replicator),
        is_spooling_(options.checkpoint_interval == Duration::zero()) {}

  /// Continues after the full blocks of `manifest`.
  void resume_log(const Manifest& manifest);
  /// `bytes` must not extend past the end of a block. `position` is Pack::position.
  void append_bytes(std::string_view bytes, std::uint64_t position);
  /// See CheckpointService::discard_log().
  void discard_range(std::uint64_t begin, std::uint64_t end);
  /// Replicates the waiting blocks.
  void flush_blocks(std::uint64_t position);

  /// The full blocks that are replicated.
  [[nodiscard]] const Blob& get_blocks() const { return blocks_; }
  [[nodiscard]] LogGap get_gap() const { return gap_; }
  /// The bytes after the last full block. They are only ever appended to.
  [[nodiscard]] std::shared_ptr<const std::string> get_tail() const { return tail_; }
  /// The packs written since the last call.
  std::vector<Pack> take_packs() { return std::exchange(packs_, {}); }

 private:
  struct FileLocation {
    std::shared_ptr<File> file;
    std::uint64_t offset = 0;
    std::shared_ptr<const std::string> buffer{};  ///< Stands in for `file`.
  };
  struct SpooledBlock {
    FileLocation location;
    Checksum checksum;
  };

  /// Returns false if the local disk is full or failing.
  bool spool_block(std::string_view bytes);

  Platform& platform_;
  Path staging_directory_;
  PackReplicator& replicator_;
  Blob blocks_;
  LogGap gap_;
  bool is_spooling_;
  std::deque<SpooledBlock> spooled_blocks_;  ///< They follow `blocks_`.
  FileLocation spool_end_;
  std::shared_ptr<std::string> tail_ = std::make_shared<std::string>();
  std::vector<Pack> packs_;
};

}  // namespace reprise::storage
