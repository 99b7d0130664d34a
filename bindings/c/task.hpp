// What a C or Fortran task receives, and how its arguments are laid out.
#pragma once

#include <cstdint>

#include "reprise/reprise.h"
#include "reprise/task.hpp"

struct reprise_task {
  const reprise::TaskContext* context;
};

namespace reprise::bindings {

/// In the argument bytes of a launch, each argument is this header and then its values, rounded up to 8 bytes.
struct ArgumentHeader {
  std::uint64_t type : 7;
  std::uint64_t is_future : 1;
  std::uint64_t byte_count : 56;  ///< 0 for a future.
};

/// Throws unless the task has an access `index` with `privilege` on a field of `type`.
const DynamicView& get_checked_view(const reprise_task& task, std::size_t index, reprise_privilege privilege,
                                    reprise_type type);

}  // namespace reprise::bindings
