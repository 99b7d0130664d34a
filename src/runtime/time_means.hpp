// A mean is a field of sums with two companions: the sum of the durations, and the extremes of each cell's samples. All
// three are ordinary fields, so checkpoints and migrations need nothing else. See journal/means-and-missing-values.md.
#pragma once

#include <span>
#include <vector>

#include "runtime/frontend.hpp"

namespace reprise {

/// Whether a cell's samples had a value: the program names its fill value only when it appends the mean. It has the
/// lowest and the highest sample in single precision, and whether one was zero. All bits are zero before the first.
/// After a conventional fill value, the two extremes are exchanged, and their last bits say which value that was.
struct SampleExtremes {
  enum class Match : std::uint8_t { absent, unknown, present };

  std::uint32_t inverted_minimum = 0;
  std::uint32_t maximum = 0;  ///< The last bit is set if a sample was zero.

  void add_sample(double value);
  /// `unknown` if `marker` is within the range of the samples, and is neither zero nor the cell's only conventional
  /// fill value.
  [[nodiscard]] Match find_sample(double marker) const;
};

/// Returns null unless `field` is live, and a result of create_mean().
const MeanState* find_mean(const Registry& registry, Handle field);
/// Throws Error if the samples of `mean` have gone to a history other than `path`, and it has got none since.
void check_mean_history(const detail::Frontend& frontend, const NamedField& mean, std::string_view path);
/// Issues the tasks that set the duration and the extremes of a mean to zero.
void clear_mean_companions(Runtime& runtime, const MeanState& state, CallSite site);
/// Issues the tasks that set `mean` and its companions to zero, after its record in the history at `path`.
void reset_mean(Runtime& runtime, Registry& registry, Handle mean, std::string_view path, CallSite site);
/// Returns `fields`, followed by the companions of the means among them.
std::vector<NamedField> add_mean_companions(const detail::Frontend& frontend, std::vector<NamedField> fields);
/// Calls `load` for `fields`, with the companions of their means that the store at `path` has. Throws Error if it has
/// the sums of a mean without their duration.
Attributes load_with_means(Runtime& runtime, detail::Frontend& frontend, std::string_view path,
                           const std::vector<NamedField>& fields, CallSite site,
                           const std::function<Attributes(const std::vector<NamedField>&)>& load);

}  // namespace reprise
