// A mean is a field of sums. A second field, of one element, has the sum of their durations. Both are ordinary fields,
// so checkpoints and migrations need nothing else.
#pragma once

#include <optional>

#include "data/registry.hpp"
#include "reprise/runtime.hpp"

namespace reprise {

/// Returns the field with the duration of `mean`, or nothing unless create_mean() has returned that handle.
std::optional<Handle> find_mean_duration(const Registry& registry, Handle mean);
/// Issues the tasks that set the sums and the duration of `mean` to zero.
void reset_mean(Runtime& runtime, const Registry& registry, Handle mean, CallSite site);

}  // namespace reprise
