#include "diagnostics/declaration_check.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstdio>
#include <vector>

#include "data/names.hpp"
#include "data/strip.hpp"
#include "diagnostics/copied_context.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

void poison_discarded_elements(const TaskContext& context, std::byte poison) {
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const AccessType& type = context.access_types[index];
    if (type.privilege != Privilege::write_discard) continue;
    const std::span<std::byte> bytes = get_view_bytes(context, index);
    if (type.shape != nullptr && type.shape->has_ghost_cells && !type.shape->keeps_ghost_cells) {
      std::ranges::fill(bytes, poison);
    } else {
      for_each_element_run(context, index, false, [&](std::size_t offset, std::size_t size) {
        std::ranges::fill(bytes.subspan(offset, size), poison);
      });
    }
  }
}

/// Returns the offsets in an element of the discarded view `index` that can be a structure's padding: the task has left
/// the poison there in every element, and they end at an alignment of at most 8 bytes that exceeds their number.
std::vector<std::size_t> find_padding(const TaskContext& first, const TaskContext& second, std::size_t index) {
  const auto [element, privilege, shape] = first.access_types[index];
  if (privilege != Privilege::write_discard || element.stored_scalar != ScalarType::none ||
      element.float_scalar != ScalarType::none)
    return {};
  std::vector<bool> is_assigned(element.size);
  for_each_element_run(first, index, false, [&](std::size_t begin, std::size_t size) {
    for (std::size_t offset = begin; offset < begin + size; ++offset) {
      if (get_view_bytes(first, index)[offset] != first_poison ||
          get_view_bytes(second, index)[offset] != second_poison)
        is_assigned[offset % element.size] = true;
    }
  });
  std::vector<std::size_t> offsets;
  for (std::size_t begin = 0, end = 0; begin < element.size; begin = end + 1) {
    for (end = begin; end < element.size && !is_assigned[end];) ++end;
    if (begin == 0 || end - begin >= std::size_t{1} << std::countr_zero(end | element.size | alignof(double))) continue;
    for (std::size_t offset = begin; offset < end; ++offset) offsets.push_back(offset);
  }
  return offsets;
}

/// Copies the bytes at the `offsets` of each element of the view `index`.
void copy_padding(std::span<const std::size_t> offsets, std::size_t index, const TaskContext& source,
                  const TaskContext& destination) {
  const std::size_t element_size = source.access_types[index].element.size;
  if (offsets.empty()) return;
  for_each_element_run(source, index, false, [&](std::size_t begin, std::size_t size) {
    for (std::size_t element = begin; element < begin + size; element += element_size) {
      for (const std::size_t offset : offsets)
        get_view_bytes(destination, index)[element + offset] = get_view_bytes(source, index)[element + offset];
    }
  });
}

/// The memory of those of `rows` that the view has.
std::span<std::byte> get_row_memory(const TaskContext& context, std::size_t index, Strip rows) {
  const Strip padded = get_padded_rows(*context.access_types[index].shape);
  const std::int64_t row_bytes = get_row_bytes(context.access_types[index]);
  rows = intersect_rows(padded, rows);
  return get_view_bytes(context, index)
      .subspan((rows.begin - padded.begin) * row_bytes, (rows.end - rows.begin) * row_bytes);
}

/// Runs the task on `strip` of `whole`. The rows beyond its radius are poisoned.
void invoke_strip(RowRadius radius, const TaskContext& whole, Strip strip, Invoke invoke) {
  const std::size_t count = whole.views.size();
  std::vector<AccessType> types(whole.access_types, whole.access_types + count);
  std::vector<DynamicView> views(whole.views.begin(), whole.views.end());
  std::vector<ViewShape> shapes(count);
  std::vector<std::vector<std::byte>> buffers(count);
  TaskContext context = whole;
  context.views = views;
  context.access_types = types.data();
  context.strip = strip;
  for (std::size_t index = 0; index < count; ++index) {
    if (types[index].shape == nullptr) continue;
    types[index].shape = &(shapes[index] = narrow_shape(*types[index].shape, strip));
    views[index].size = shapes[index].get_stride(max_axis_count);
    buffers[index].assign(views[index].size * types[index].element.size,
                          strip.begin % 2 == 0 ? first_poison : second_poison);
    views[index].data = buffers[index].data();
    const Strip rows = intersect_rows(get_padded_rows(shapes[index]), find_read_rows(types[index], radius, strip));
    std::ranges::copy(get_row_memory(whole, index, rows), get_row_memory(context, index, rows).begin());
  }
  const CopiedContext initial(context);
  invoke(context);
  for (std::size_t index = 0; index < count; ++index) {
    if (types[index].privilege == Privilege::read) continue;
    for (const Strip rows : {Strip{.end = strip.begin}, Strip{.begin = strip.end}}) {
      if (std::ranges::equal(get_row_memory(context, index, rows), get_row_memory(initial, index, rows))) continue;
      throw Error(fmt::format("it is declared splittable, but assigned a row outside its strip in its {} access",
                              format_ordinal(index)));
    }
    std::ranges::copy(get_row_memory(context, index, strip), get_row_memory(whole, index, strip).begin());
  }
}

}  // namespace

void invoke_with_checked_declarations(const TaskType& task, const TaskContext& context, Invoke invoke) {
  const bool has_discard = std::ranges::count(context.access_types, context.access_types + context.views.size(),
                                              Privilege::write_discard, &AccessType::privilege) != 0;
  std::optional<CopiedContext> repeated;
  std::optional<CopiedContext> split;
  std::optional<CopiedContext> original;
  if (has_discard) original.emplace(context);
  poison_discarded_elements(context, second_poison);
  if (task.radius) split.emplace(context);
  if (has_discard) {
    invoke(repeated.emplace(context));
    if (context.staging_path != nullptr) std::remove(context.staging_path);
    poison_discarded_elements(context, first_poison);
  }
  invoke(context);
  if (repeated && original) {
    for (std::size_t index = 0; index < context.views.size(); ++index) {
      const std::vector<std::size_t> offsets = find_padding(context, *repeated, index);
      copy_padding(offsets, index, *original, context);
      copy_padding(offsets, index, *original, *repeated);
      if (split) copy_padding(offsets, index, *original, *split);
    }
    std::string difference = find_difference(context, *repeated, true);
    if (difference.empty() && task.has_result && *context.result != *repeated->result) difference = "its result";
    if (!difference.empty()) {
      throw Error(fmt::format(
          "it read a write-discard view or left a part of it unassigned: {} depends on discarded values", difference));
    }
  }
  if (!split || !task.radius) return;
  const Strip rows = find_assignable_rows(context);
  for (std::int64_t row = rows.begin; row < rows.end; ++row) invoke_strip(*task.radius, *split, {row, row + 1}, invoke);
  if (const std::string difference = find_difference(context, *split, true); !difference.empty()) {
    throw Error(
        fmt::format("it is declared splittable with a radius of {} rows before and {} after, but {} differs when it "
                    "runs a row at a time",
                    task.radius->before, task.radius->after, difference));
  }
}

}  // namespace reprise
