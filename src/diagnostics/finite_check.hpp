// `--check-finite`: finds the task that turns a finite element into NaN or infinity.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "data/registry.hpp"
#include "data/scan_state.hpp"

namespace reprise {

/// Which elements a view of a task has.
struct ViewOrigin {
  std::uint32_t field_slot = 0;
  std::span<const IndexRange> runs;
  ViewScanState* scan_state = nullptr;  ///< Without it, the view is scanned before every writer.
};

class FiniteCheck {
 public:
  struct Field {
    std::string name;
    ScalarType float_scalar = ScalarType::none;
    std::shared_ptr<const GhostLayout> grid;  ///< Null unless the field is on a grid.
    bool is_exempt = false;
    bool operator==(const Field&) const = default;
  };

  /// `exempt_names` lists the tasks and fields that are not checked, separated by commas.
  explicit FiniteCheck(std::string_view exempt_names);

  /// `entry` is the field of its slot for the tasks from stream `position` on. For the issuing thread.
  void add_field(const FieldEntry& entry, ScalarType float_scalar, std::uint64_t position);
  /// For any thread. The result is valid until the task at `position` has finished.
  [[nodiscard]] const Field& find_field(std::uint32_t slot, std::uint64_t position) const;
  [[nodiscard]] bool is_exempt(std::string_view name) const;
  /// Names the first non-finite cell among `elements`, which start at `first_element` of the latest field in `slot`.
  /// The result is empty if there is none, or if the field is not checked.
  [[nodiscard]] std::string describe_non_finite_cell(std::uint32_t slot, std::span<const std::byte> elements,
                                                     std::size_t first_element, std::size_t element_size) const;

 private:
  struct Creation {
    std::uint64_t position;
    Field field;
  };

  std::vector<std::string> exempt_names_;
  mutable std::mutex mutex_;
  std::deque<std::deque<Creation>> creations_;  ///< By slot, ascending.
  /// Those of the first slots. Nearly every task finds its fields here, without the lock.
  std::array<std::atomic<const Creation*>, 4096> last_creations_{};
};

/// Create it before a task runs. It refers to `context`.
class FiniteTaskCheck {
 public:
  /// Returns the origin of the view with an index. Those of the views that are only read are rarely needed.
  using OriginFinder = std::function<ViewOrigin(std::size_t)>;

  FiniteTaskCheck(const FiniteCheck& check, const TaskType& task, const TaskContext& context, OriginFinder find_origin,
                  std::uint64_t position);

  /// Throws Error if the task has made a cell non-finite that was finite in its field and in all views that it read.
  void check_written_views() const;

 private:
  struct WrittenView {
    std::size_t index;
    const FiniteCheck::Field* field;
    ViewScanState* scan_state;
    std::vector<std::size_t> previous_scalars;  ///< The ascending indices of the non-finite ones before the task.
  };

  void check_new_scalars(const WrittenView& view, std::span<const std::size_t> scalars) const;

  const FiniteCheck& check_;
  const TaskType& task_;
  const TaskContext& context_;
  OriginFinder find_origin_;
  std::uint64_t position_;
  absl::InlinedVector<WrittenView, 8> written_views_;
};

}  // namespace reprise
