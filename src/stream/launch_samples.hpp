#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "data/launch.hpp"
#include "stream/checkpoint_metadata.hpp"

namespace reprise {

/// Locates the call that makes a resumed program differ from its checkpoint, which a digest of the whole stream cannot.
/// A changed parameter usually shows at the first launch of a call site, so that launch and the next one are sampled.
class LaunchSampler {
 public:
  explicit LaunchSampler(const Registry& registry) : registry_(registry) {}

  [[nodiscard]] const std::vector<LaunchSample>& get_samples() const { return samples_; }
  void set_samples(std::vector<LaunchSample> samples) { samples_ = std::move(samples); }

  /// Call for each launch that was not predicted, with the argument digest before it. Returns a description of the
  /// difference if it has the position of a sample and does not match it.
  std::optional<std::string> add_launch(LaunchView launch, CallSite site, std::uint64_t position,
                                        std::uint64_t argument_digest);

 private:
  const Registry& registry_;
  std::vector<LaunchSample> samples_;  ///< By ascending position.
  std::size_t next_sample_index_ = 0;
  absl::flat_hash_set<std::pair<const void*, std::uint32_t>> known_sites_;
  bool was_site_new_ = false;
  std::optional<CallSite> last_matching_site_;
};

}  // namespace reprise
