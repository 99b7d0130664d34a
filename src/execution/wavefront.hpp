#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <vector>

#include "execution/mirrored_buffer.hpp"
#include "reprise/task.hpp"

namespace reprise {

/// Runs consecutive splittable tasks of one tile together, so that their rows stay in the cache. A front advances by
/// one strip at a time, and each task follows it at the lag that its dependences require. One worker owns the object.
class Wavefront {
 public:
  /// A strip has as many rows as fit into `strip_bytes` in the widest view, and at least one.
  explicit Wavefront(std::size_t strip_bytes) : strip_bytes_(static_cast<std::int64_t>(strip_bytes)) {}

  void clear_tasks();
  /// Tasks are added in program order, with the views of whole tiles. For a write-discard access,
  /// `is_temporary(access)` says that only the added tasks will use its value. That value is stored in a buffer of
  /// a few rows, and never reaches the tile.
  void add_task(const TaskType& type, const TaskContext& context, std::uint64_t position, bool is_index,
                absl::FunctionRef<bool(std::size_t access)> is_temporary);
  /// Calls `after_strip` whenever the front has advanced.
  void run_tasks(absl::FunctionRef<void()> after_strip);

 private:
  /// The memory of a tile, or the buffer of a temporary value. A lag is a distance in rows behind the front.
  struct Storage {
    bool is_temporary = false;
    std::optional<std::int64_t> write_lag{};  ///< Of the last writer.
    std::int64_t first_lag = 0;               ///< Of the first task that uses it.
    std::int64_t last_lag = 0;                ///< Of the hindmost row that any task uses.
    const AccessType* type = nullptr;
    const MirroredBuffer* buffer = nullptr;
  };
  struct Task {
    const TaskType* type;
    TaskContext context;
    std::uint64_t position;
    bool is_index;
    RowRadius radius;
    Strip rows;
    std::size_t first_access;  ///< In `accesses_`.
    std::int64_t lag = 0;
  };
  /// What run_strip() needs of a whole view. `row_bytes` is 0 unless that has a shape.
  struct RowAccess {
    std::size_t storage;  ///< An index into `storage_`.
    std::byte* memory;
    std::int64_t row_bytes = 0;
    std::int64_t radius_before = 0;
    Strip owned_rows{}, padded_rows{};
  };
  /// Buffers of one size.
  struct BufferList {
    std::deque<MirroredBuffer> buffers;
    std::size_t used_count = 0;
  };

  void assign_buffers(std::int64_t strip_height);
  void create_strip_views();
  void run_strip(Task& task, Strip strip);

  std::int64_t strip_bytes_;
  std::vector<Task> tasks_;
  std::vector<Storage> storage_;
  std::vector<RowAccess> accesses_;  ///< Those of all tasks.
  /// Indices into `storage_` by the memory of a tile: of that memory, and of its current value if that is temporary.
  absl::flat_hash_map<const void*, std::size_t> tile_storage_, temporary_storage_;
  std::map<std::pair<std::size_t, std::size_t>, BufferList> buffers_;  ///< By size and margin.
  std::size_t buffer_count_ = 0;
  std::size_t temporary_count_ = 0;
  // Parallel to `accesses_`: what each task receives for its current strip.
  std::vector<DynamicView> views_;
  std::vector<AccessType> access_types_;
  std::vector<ViewShape> shapes_;
};

}  // namespace reprise
