#include "stream/launch_samples.hpp"

#include <fmt/format.h>

namespace reprise {
namespace {

constexpr std::size_t max_sample_count = 2048;

}  // namespace

std::optional<std::string> LaunchSampler::add_launch(LaunchView launch, CallSite site, std::uint64_t position,
                                                     std::uint64_t argument_digest) {
  const bool is_site_new = known_sites_.size() < max_sample_count && known_sites_.emplace(site.file, site.line).second;
  const bool is_sampled = std::exchange(was_site_new_, is_site_new) || is_site_new;
  while (next_sample_index_ < samples_.size() && samples_[next_sample_index_].position < position) ++next_sample_index_;
  if (next_sample_index_ == samples_.size()) {
    if (is_sampled && samples_.size() < max_sample_count)
      samples_.push_back({position, argument_digest, compute_token(registry_, launch)});
    return std::nullopt;
  }

  const LaunchSample& sample = samples_[next_sample_index_];
  if (sample.position != position) return std::nullopt;
  if (sample.token != compute_token(registry_, launch))
    return describe_task(launch.get_task(), site) + " is another task, or has other fields or subsets";
  if (sample.argument_digest == argument_digest) {
    last_matching_site_ = site;
    return std::nullopt;
  }
  const std::string later_calls = fmt::format("a call before {}:{}", site.file, site.line);
  if (!last_matching_site_) return "an argument differs in " + later_calls;
  return fmt::format("an argument differs in the launch at {}:{}, or after it in {}", last_matching_site_->file,
                     last_matching_site_->line, later_calls);
}

}  // namespace reprise
