// A recording compiled for the workers of one node.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "analysis/recording.hpp"

namespace reprise {

struct alignas(64) ResultLine {
  std::array<std::uint64_t, 8> words{};
};

/// Where the points of one index launch store their results. Each worker has cache lines of its own. They start with a
/// stamp, which it sets after its last point. Offsets are in bytes.
struct alignas(64) ResultLayout {
  std::vector<std::uint32_t> stamp_offsets;  ///< One for each worker that has a point.
  std::vector<std::uint32_t> points;         ///< Those of this node, in ascending order.
  std::vector<std::uint32_t> value_offsets;  ///< One for each of `points`.
  std::size_t line_count = 0;
  /// The issuing thread's pool of buffers with this layout.
  alignas(64) std::vector<std::vector<ResultLine>> free_buffers;
};

/// Each worker's tasks of a recording in program order, the sends and receives, and the waits between them. The waits
/// are exact for the recording and for the one before it. All earlier ones must have finished.
struct WorkerSchedule {
  static constexpr std::uint32_t no_offset = ~std::uint32_t{0};
  static constexpr std::uint64_t no_recording = ~std::uint64_t{0};
  static constexpr std::uint32_t no_worker = ~std::uint32_t{0};

  /// `worker` must have finished the operation at `offset` from the recording's first one. It is no_worker for a send
  /// or a receive.
  struct Wait {
    std::uint32_t worker;
    std::int32_t offset;
  };
  struct Step {
    const OperationPlan* plan;
    std::uint32_t offset;                    ///< In Recording::operations.
    std::uint32_t wait_end;                  ///< Its waits follow those of the previous step.
    std::uint32_t value_offset = no_offset;  ///< Set if its launch has a ResultLayout.
    std::uint32_t stamp_offset = no_offset;  ///< Set for the worker's last point of such a launch.
    std::uint32_t launch_end = 0;  ///< For the first point of a launch in lane 0: follows the launch's last task.
  };
  struct Lane {
    std::vector<Step> steps;
    std::vector<Wait> waits;
  };
  /// An index launch with results.
  struct ListLaunch {
    std::uint32_t record_index;
    std::uint32_t point_count;
    std::shared_ptr<ResultLayout> layout;  ///< Null if the results are large, or vary in size.
  };

  /// With no_recording, all earlier operations must have finished.
  std::uint64_t previous_recording_id = no_recording;
  std::uint32_t record_count = 0;
  std::uint32_t operation_count = 0;
  std::vector<Lane> lanes;  ///< One for each worker.
  Lane transfers;           ///< They may finish in any order.
  std::vector<ListLaunch> list_launches;

  /// How many of the preceding fragments may be unfinished when this one starts.
  [[nodiscard]] std::uint64_t get_overlap_count() const { return previous_recording_id == no_recording ? 0 : 1; }
  /// Approximate heap size.
  [[nodiscard]] std::size_t get_bytes() const;
};

/// Builds WorkerSchedules, and caches them in their recordings. It must not run during an analysis.
class ScheduleCompiler {
 public:
  ScheduleCompiler(std::uint32_t worker_count, std::uint32_t window_size)
      : worker_count_(worker_count), window_size_(window_size) {}

  /// Whether `recording` consists only of sends, receives, and tasks that need no service of the issuing thread.
  [[nodiscard]] bool can_compile(Recording& recording) const;
  /// Adds the size of a new schedule to Recording::schedule_bytes.
  /// `previous` is the recording whose operations directly precede those of `recording`, or null if that is unknown.
  const WorkerSchedule& get_schedule(Recording& recording, const Recording* previous);

 private:
  std::shared_ptr<WorkerSchedule> compile_schedule(const Recording& recording, const Recording* previous);

  std::uint32_t worker_count_;
  std::uint32_t window_size_;
  DependenceGraphBuilder linker_{DependenceGraphBuilder::Scope::fragment, window_size_};
};

}  // namespace reprise
