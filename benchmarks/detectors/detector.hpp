// Repeat detectors on token streams. journal/repeat-detection.md compares them.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "diagnostics/token_file.hpp"

namespace bench {

using reprise::TokenRecord;

/// Consecutive tokens that are released together.
struct Segment {
  std::size_t token_count = 0;
  std::uint64_t trace_id = 0;  ///< Segments with one id have equal tokens. 0 if the segment is not recorded.
  bool is_replayed = false;    ///< Otherwise it is analyzed.
};

class Detector {
 public:
  virtual ~Detector() = default;
  /// Continues the stream, and appends the segments that are now decided. At a wait, all earlier tokens are.
  virtual void append_tokens(std::span<const TokenRecord> records, std::vector<Segment>& segments) = 0;
  virtual void release_tokens(std::vector<Segment>& segments) = 0;
  /// The part of the calls' processor time that could run on another thread.
  [[nodiscard]] virtual std::chrono::nanoseconds get_background_time() const { return {}; }
};

/// The runtime's detector: its Chunker and Dictionary with their limits, but without the successor prediction that
/// makes its steady state cheaper.
std::unique_ptr<Detector> create_chunking_detector(std::uint32_t mean_fragment_length);

/// The defaults are those of Legion 25.06.
struct SuffixArrayOptions {
  std::size_t window_size = 1000;  ///< The longest repeat; the history holds twice as many tokens.
  std::size_t block_size = 100;    ///< Tokens between two mining jobs.
  std::size_t min_trace_length = 5;
  std::size_t max_trace_length = std::size_t{1} << 30;
  std::uint32_t visit_threshold = 10;  ///< Occurrences before a candidate is used.
  /// Not part of Apophenia: of overlapping matches, prefers the earliest to that with the highest score. It leaves
  /// fewer gaps between matches; journal/repeat-detection.md has the numbers.
  bool prefers_earliest_match = false;
};

/// Apophenia (Yadav et al., "Automatic Tracing in Task-Based Runtime Systems", ASPLOS 2025): mines a history of tokens
/// for repeats, and matches them with a trie. In its favour, mining results are available at once, and only a wait
/// ends a trace.
std::unique_ptr<Detector> create_suffix_array_detector(const SuffixArrayOptions& options);

std::chrono::nanoseconds get_thread_time();

}  // namespace bench
