// What a C or Fortran task receives, and the inline parts of the calls that every such task makes.
#pragma once

#include <cstdint>
#include <cstring>

#include "c/values.hpp"
#include "reprise/detail/issue_state.hpp"
#include "reprise/detail/values.hpp"

/// The Fortran type of the same name mirrors this, and reads the views without a call.
struct reprise_task {
  const reprise::TaskContext* context;
  const reprise::DynamicView* views = context->views.data();
  const reprise::AccessType* access_types = context->access_types;
  std::size_t view_count = context->views.size();
};
static_assert(sizeof(reprise::DynamicView) == 16 && offsetof(reprise::DynamicView, size) == 8);
static_assert(sizeof(reprise::AccessType) == 24 && offsetof(reprise::AccessType, shape) == 16 &&
              offsetof(reprise::AccessType, privilege) == 8 && offsetof(reprise::ElementType, scalar) == 4);

namespace reprise::bindings {

/// In the argument bytes of a launch, each argument is this header and then its values, rounded up to 8 bytes.
struct ArgumentHeader {
  std::uint64_t type : 7;
  std::uint64_t is_future : 1;
  std::uint64_t byte_count : 56;  ///< 0 for a future.
};

struct Argument {
  reprise_type type;
  std::span<const std::byte> bytes;
};

/// Throws unless access `index` is a padded tile or an interior.
const ViewShape& get_view_shape(const reprise_task& task, std::size_t index);
[[noreturn]] void refuse_argument(std::size_t index, std::size_t argument_count);

REPRISE_INLINE Argument find_argument(const reprise_task& task, std::size_t index) {
  const std::byte* cursor = task.context->record->get_arguments();
  const std::byte* end = cursor + task.context->record->argument_size;
  std::size_t argument_count = 0;
  for (std::size_t future_count = 0; cursor != end; ++argument_count) {
    const auto header = detail::load_value<ArgumentHeader>(cursor);
    cursor += sizeof header;
    if (argument_count == index)
      return {static_cast<reprise_type>(header.type),
              header.is_future ? task.context->get_future_value(future_count) : std::span(cursor, header.byte_count)};
    future_count += header.is_future;
    cursor += detail::round_up_to_words(header.byte_count);
  }
  refuse_argument(index, argument_count);
}

/// Copies argument `index` to `variable` if it is one number of `type`. Otherwise returns false.
REPRISE_INLINE bool copy_scalar_argument(const reprise_task& task, std::size_t index, reprise_type type,
                                         void* variable) {
  const Argument argument = find_argument(task, index);
  if (argument.type != type || type == REPRISE_BYTE || argument.bytes.size() != get_scalar_size(type)) return false;
  if (argument.bytes.size() == 8) {
    std::memcpy(variable, argument.bytes.data(), 8);
  } else {
    std::memcpy(variable, argument.bytes.data(), 4);
  }
  return true;
}

}  // namespace reprise::bindings
