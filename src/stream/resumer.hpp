#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "files/loop_guard.hpp"
#include "files/server_link.hpp"
#include "reprise/detail/values.hpp"
#include "stream/checkpoint_metadata.hpp"
#include "stream/launch_samples.hpp"
#include "stream/stream.hpp"

namespace reprise {

/// Brings a restarted program back to its checkpoint, and keeps what a later restart needs for that: the log of wait
/// results and the registered loop state.
class Resumer {
 public:
  /// Returns the memory of a local tile of the field with `key`.
  using MemoryLookup = std::function<std::span<std::byte>(std::uint32_t key, std::uint32_t tile)>;

  /// Starts to fast-forward if the epoch has a checkpoint.
  Resumer(Stream& stream, MemoryLookup get_memory);

  /// Starts to fast-forward from the current position, if the stream's context has a checkpoint.
  void start_fast_forward();
  /// Whether the program has registered loop state. A checkpoint's log then omits the values up to its loop mark.
  [[nodiscard]] bool has_loop() const { return loop_.has_value(); }
  /// Whether the fast-forward from the first register_loop_state() to the checkpoint is short.
  [[nodiscard]] bool is_target_near_loop_mark() const;

  /// Whether this executing process can fast-forward from here to a checkpoint of a later epoch, which repeats the
  /// stream since the last acknowledged checkpoint.
  bool can_follow_later_epoch();

  /// Positions left to skip, or the largest value if the node is not fast-forwarding.
  [[nodiscard]] std::uint64_t get_remaining_positions() const {
    return target_ ? target_->stream.position - stream_.position : ~std::uint64_t{0};
  }
  /// While fast-forwarding, call this after each fragment and each call. Refuses a program that misses the checkpoint.
  [[nodiscard]] bool is_target_reached() const;
  /// The map with which the checkpoint was saved, resized to the node count. Static placement uses consecutive blocks.
  [[nodiscard]] TileMap choose_tile_map() const;
  /// The map with which the epoch loads its tiles. After a provisional checkpoint, the added nodes begin without any.
  [[nodiscard]] TileMap choose_first_tile_map() const;
  /// Loads the fields and the futures, and ends the fast-forward.
  void restore_checkpoint();
  /// Call this if the program ends while it is fast-forwarding, before Call::finish. Only a final checkpoint matches.
  void check_final_target() const;
  /// Call this for each launch that was not predicted. `offset` is its distance from the stream's position.
  void record_launch(LaunchView launch, CallSite site, std::uint64_t offset);
  /// Call this after Call::checkpoint, with the argument digest before it.
  void record_request(std::uint64_t previous_digest);

  void append_wait_result(std::string_view value);
  std::string read_wait_result(CallSite site);
  // See the calls of Runtime. `measure` returns the bytes of the result, and is not called during a fast-forward.
  std::vector<double> collect_times(const std::function<std::string()>& measure);
  Statistics collect_statistics(const std::function<std::string()>& measure);
  /// Whether this call of register_loop_state is part of the stream. Call it first.
  bool accept_loop_state(const detail::LoopState& state);
  /// See Runtime::exchange_loop_state.
  bool exchange_loop_state(detail::LoopState& state);

  /// Visits the tiles that this node saves and loads: the non-empty local ones of the live fields.
  void for_each_local_tile(const std::function<void(TileKey, std::span<std::byte>)>& visit) const;
  /// The metadata of a checkpoint at the current position, apart from the futures' values.
  [[nodiscard]] CheckpointMetadata create_metadata() const;

 private:
  struct Loop {
    CallSite site;
    std::uint64_t live_digest;
    StreamState first_call;
    std::string first_counter;
    std::unique_ptr<files::LoopGuard> guard = std::make_unique<files::LoopGuard>();
    std::set<std::string> logged_obstacles{};
    std::uint64_t iteration_count = 0;
    // The program times of the first call, of `previous_loop_mark_` and of `loop_mark_`.
    Duration start_time{0};
    Duration previous_mark_time{0};
    Duration mark_time{0};
    /// Set by a jump to a mark of Reprise 0.4, to files::get_path_call_count().
    std::optional<std::uint64_t> legacy_path_call_count{};
    bool has_output = false;
    std::uint64_t initial_code_digest = 0;
  };

  [[nodiscard]] ResumeReader* get_reader() const;
  [[nodiscard]] StreamState get_stream_state() const;
  [[noreturn]] void refuse_changed_program(std::string_view evidence, std::uint64_t offset = 0) const;
  /// The other digests have only a task's name, which two lambdas or two functions with internal linkage can share.
  void check_code_digest(std::optional<std::uint64_t> expected_digest) const;
  void load_target(const ResumePoint& point);
  /// Whether a program that makes other calls than the one that saved the checkpoint can continue from it here.
  [[nodiscard]] bool can_continue_here() const;
  void check_initial_values(const detail::LoopState& state) const;
  /// Logs and returns the result of `measure`, for the latest call. A fast-forward instead returns the logged result,
  /// or an empty string if an earlier invocation has made the call.
  std::string log_measurement(const std::function<std::string()>& measure);
  void restore_futures();
  /// With `--check-finite`, returns an entry for the first non-finite local cell of each field, keyed by slot and tile.
  std::string restore_fields();
  void restore_measurements();
  void start_loop(const detail::LoopState& state);
  void adopt_target_mark();
  /// After a jump to a mark of Reprise 0.4, throws Error once the loop has both written outputs and used a path.
  void check_legacy_jump() const;
  /// Whether a jump can reach this call of register_loop_state. If not, logs why.
  bool can_mark_loop();
  void mark_loop(const detail::LoopState& state);
  void jump_to(const LoopMark& mark, detail::LoopState& state);

  Stream& stream_;
  MemoryLookup get_memory_;
  std::optional<CheckpointMetadata> target_;
  CheckpointKind target_kind_ = CheckpointKind::automatic;
  bool is_recovery_ = false;  ///< The target was saved since the user's latest command.
  LaunchSampler launch_sampler_{stream_.registry};
  std::uint64_t digest_before_request_ = 0;
  std::uint64_t last_request_position_ = 0;
  std::uint64_t last_measurement_position_ = 0;
  files::LoopWriteDetector write_detector_;
  std::string initial_loop_values_;
  std::string legacy_loop_values_;  ///< If not empty, what checkpoints save instead. See LoopState::has_legacy_format.
  std::uint64_t log_size_ = 0;
  std::optional<Loop> loop_;
  bool has_jumped_ = false;      ///< In this fast-forward.
  std::string loop_time_marks_;  ///< See SavedMeasurements::loop_marks.
  std::optional<LoopMark> loop_mark_;
  /// What a checkpoint saves. A jump skips the loop's end condition, so it lands one iteration early: a resumed loop
  /// that should already have ended then misses the checkpoint's position and is refused.
  std::optional<LoopMark> previous_loop_mark_;
};

}  // namespace reprise
