// What the runtime needs from checkpoint storage. Unless stated, calls come from the issuing thread and do not block
// on the disk or the network. Failures that end the run are thrown as reprise::Error.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace reprise {

/// Names one tile of one field within a checkpoint. `field` is the field's handle slot.
struct TileKey {
  std::uint32_t field = 0;
  std::uint32_t tile = 0;
  auto operator<=>(const TileKey&) const = default;
};

/// The values are part of the checkpoint format. Version 1 has only the first.
enum class CheckpointKind : std::uint8_t {
  automatic,  ///< At any launch, so perhaps inside a step.
  requested,
  final,
  before_request,  ///< A requested one, resumed by a program that does not make the request.
  before_finish,   ///< A final one, resumed by a program that may continue.
  /// A final one whose stream position another checkpoint has. Its id includes the position of Call::finish.
  after_finish
};

constexpr bool is_final(CheckpointKind kind) {
  return kind == CheckpointKind::final || kind == CheckpointKind::before_finish || kind == CheckpointKind::after_finish;
}

/// A final checkpoint that is resumed at the end of the program.
constexpr bool is_at_end(CheckpointKind kind) { return is_final(kind) && kind != CheckpointKind::before_finish; }

struct CheckpointId {
  std::uint64_t position = 0;    ///< Stream position. It increases strictly from one checkpoint to the next.
  std::uint64_t task_count = 0;  ///< Tasks launched before the checkpoint: the position that users see.
  CheckpointKind kind = CheckpointKind::automatic;
  std::string name{};  ///< Empty unless the program has named it.
  /// That first saved it, which tells the branches of a run apart. The writer sets it; it is 0 before version 0.5.
  std::uint64_t origin_epoch = 0;
  bool is_after_load = false;  ///< load_fields() has requested it, and not the program.
  /// It only carries the state to the next epoch: each tile has one copy, and its record is never stored. That epoch
  /// adds the copies and commits it, and a failure before then goes back to the last acknowledged checkpoint.
  bool is_provisional = false;
};

struct ResumePoint {
  CheckpointId id;
  std::string metadata;           ///< See CheckpointService::finish_checkpoint().
  bool is_log_complete = false;   ///< No part of the log has been discarded.
  bool may_start_branch = false;  ///< It is named, or it is not the newest and furthest of the kept checkpoints.
};

/// What a fast-forward reads of a checkpoint. The calls block.
class ResumeReader {
 public:
  virtual ~ResumeReader() = default;
  /// The checkpoint that this epoch starts from. It is the same on every node.
  virtual std::optional<ResumePoint> get_resume_point() = 0;
  /// Reads `size` bytes at `offset` of the resume point's log. Reads are small and ascending.
  virtual std::string read_log(std::uint64_t offset, std::size_t size) = 0;
};

class CheckpointService : public ResumeReader {
 public:
  enum class Request {
    none,
    checkpoint,
    checkpoint_and_stop,
    checkpoint_and_stand_by,
    provisional_checkpoint_and_stand_by
  };

  /// Unless is_log_full(), append_log() takes this many bytes without blocking.
  static constexpr std::size_t max_nonblocking_log_bytes = std::size_t{64} << 10;

  /// Returns the `size` bytes of memory that receive tile `key`.
  using TileDestination = std::function<std::span<std::byte>(TileKey key, std::size_t size)>;

  // Saving. Every node calls begin_checkpoint, save_tile or reuse_tile for each of its tiles, and finish_checkpoint.
  // The next checkpoint begins on a node only after that node has seen the previous one acknowledged.

  /// Polled on node 0, about once a millisecond, while no checkpoint is in progress. After checkpoint_and_stop is
  /// acknowledged, the runtime calls Supervisor::stop_run on every node. With checkpoint_and_stand_by, it waits at the
  /// checkpoint for that, and calls Supervisor::stand_by. So it does with a CheckpointId::is_provisional one, whose
  /// acknowledgement only means that the next epoch can load it.
  virtual Request poll_request() = 0;
  /// Whether poll_request() would return checkpoint_and_stop. Polled on node 0 while a checkpoint is in progress.
  virtual bool is_stop_requested() { return false; }
  /// Called at the program point that finish_resume() reaches after a restart.
  virtual void begin_checkpoint(CheckpointId id) = 0;
  /// Thread-safe. Blocks while it writes `bytes` to the local disk's cache.
  virtual void save_tile(TileKey key, std::string_view bytes) = 0;
  /// For a tile that has not been written since this node's previous begin_checkpoint(). Adds it to the checkpoint
  /// without its bytes, or returns false if save_tile() must receive them.
  virtual bool reuse_tile(TileKey key) = 0;
  /// Called once every task before the checkpoint has finished on all nodes and their digests agree, and after
  /// OutputService::confirm_outputs for its position. The checkpoint's metadata consists of the `metadata` of the other
  /// nodes, in any order, followed by that of node 0.
  virtual void finish_checkpoint(std::string metadata) = 0;
  /// Position of the newest acknowledged checkpoint, or 0. Must be cheap. The service calls Transport::wake on the
  /// runtime's transport when this changes.
  virtual std::uint64_t get_acknowledged_position() = 0;
  /// Node 0 only. Appends to the log of wait results. A checkpoint covers all that was appended before its
  /// begin_checkpoint(), including the log of the checkpoint that the run resumed from.
  virtual void append_log(std::string_view bytes) = 0;
  /// Whether append_log() may block. The service calls Transport::wake when this changes.
  virtual bool is_log_full() { return false; }
  /// Node 0 only. No later checkpoint needs the bytes [begin, end) of the log. `begin` is the same in every call.
  virtual void discard_log(std::uint64_t /*begin*/, std::uint64_t /*end*/) {}
  /// The program has finished. From now on, a checkpoint that lacks disk space is abandoned instead of waiting for it.
  /// Returns whether the run saves a final checkpoint.
  virtual bool prepare_final_checkpoint() { return false; }
  /// True from begin_checkpoint() until this node has done its part, and on node 0 until the checkpoint is acknowledged
  /// or abandoned. The service calls Transport::wake when this changes.
  virtual bool is_checkpoint_pending() { return false; }

  // Resuming. These calls block.

  /// Calls `get_destination` for each of `keys`, in any order, on this thread.
  virtual void load_tiles(std::span<const TileKey> keys, const TileDestination& get_destination) = 0;
  /// The fields are loaded and tasks run again.
  virtual void finish_resume() = 0;
};

}  // namespace reprise
