#pragma once

#include <functional>
#include <optional>
#include <string>

#include "detectors/detector.hpp"

namespace bench {

struct Evaluation {
  std::uint64_t task_count = 0;
  double replayed_fraction = 0;
  double steady_replayed_fraction = 0;  ///< In the second half of the stream.
  /// Tasks before the first 30,000 consecutive ones of which 90% are replayed.
  std::optional<std::uint64_t> warmup_task_count;
  double mean_replayed_length = 0;  ///< In tokens.
  double inline_ns_per_token = 0;
  double background_ns_per_token = 0;
  /// The heap that the detector holds between calls.
  std::size_t half_way_bytes = 0;
  std::size_t peak_bytes = 0;
  /// For each changed token, the number of consecutive analyzed tasks around it.
  std::vector<std::uint64_t> mismatch_costs;
};

std::vector<TokenRecord> read_token_file(const std::string& path);

/// Replaces `change_count` tokens in the second half of `records` with new ones, and runs a detector. Throws if that
/// loses a token, or replays a trace on other tokens than it recorded.
Evaluation evaluate_detector(const std::function<std::unique_ptr<Detector>()>& create_detector,
                             std::vector<TokenRecord> records, std::size_t change_count);

}  // namespace bench
