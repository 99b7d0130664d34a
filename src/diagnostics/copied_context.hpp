// For the checks that run a task again on copies of its views, and compare the results.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "data/ghost_layout.hpp"
#include "data/names.hpp"
#include "reprise/task.hpp"

namespace reprise {

using Invoke = absl::FunctionRef<void(const TaskContext&)>;

/// While one exists, a task of this thread runs on inputs that the program has not given it. A crash then only makes
/// its Invoke throw.
struct TrialScope {
  TrialScope() { is_active = true; }
  TrialScope(const TrialScope&) = delete;
  ~TrialScope() { is_active = false; }
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool is_active = false;
};

/// A NaN and a large number, since a minimum or a comparison can hide either one.
inline constexpr std::byte first_poison{0xff}, second_poison{0x43};

inline std::span<std::byte> get_view_bytes(const TaskContext& context, std::size_t index) {
  return {static_cast<std::byte*>(context.views[index].data),
          context.views[index].size * context.access_types[index].element.size};
}

/// Calls `visit(byte offset, byte count)` for the elements of a view. Those of a work array include its ghost cells
/// if `includes_kept_cells`.
template <class Visitor>
void for_each_element_run(const TaskContext& context, std::size_t index, bool includes_kept_cells,
                          const Visitor& visit) {
  const AccessType& type = context.access_types[index];
  if (type.shape == nullptr || (includes_kept_cells && type.shape->keeps_ghost_cells))
    return visit(0, get_view_bytes(context, index).size());
  ViewShape shape = *type.shape;
  shape.keeps_ghost_cells = false;
  std::size_t owned_count = 1;
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) owned_count *= shape.end[axis] - shape.begin[axis];
  for_each_padded_run(shape, {0, owned_count}, [&](IndexRange run) {
    visit(run.begin * type.element.size, run.get_size() * type.element.size);
  });
}

/// A context whose views are private copies.
struct CopiedContext : TaskContext {
  explicit CopiedContext(const TaskContext& original) : TaskContext(original) {
    for (std::size_t index = 0; index < original.views.size(); ++index) {
      const std::span<const std::byte> bytes = get_view_bytes(original, index);
      copied_views.push_back({buffers.emplace_back(bytes.begin(), bytes.end()).data(), original.views[index].size});
    }
    views = copied_views;
    result = &copied_result;
  }
  CopiedContext(const CopiedContext& other) : CopiedContext(static_cast<const TaskContext&>(other)) {}

  std::vector<std::vector<std::byte>> buffers;
  std::vector<DynamicView> copied_views;
  mutable std::string copied_result;
};

/// Names the first written element that differs, or returns an empty string.
inline std::string find_difference(const TaskContext& left, const TaskContext& right, bool includes_kept_cells) {
  std::string difference;
  for (std::size_t index = 0; index < left.views.size(); ++index) {
    if (left.access_types[index].privilege == Privilege::read) continue;
    for_each_element_run(left, index, includes_kept_cells, [&](std::size_t offset, std::size_t size) {
      const std::span<const std::byte> bytes = get_view_bytes(left, index).subspan(offset, size);
      const auto mismatch = std::ranges::mismatch(bytes, get_view_bytes(right, index).subspan(offset)).in1;
      if (mismatch == bytes.end() || !difference.empty()) return;
      const std::size_t element = (offset + (mismatch - bytes.begin())) / left.access_types[index].element.size;
      difference = fmt::format("the {} element of its {} access", format_ordinal(element), format_ordinal(index));
    });
  }
  return difference;
}

}  // namespace reprise
