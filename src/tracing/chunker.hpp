#pragma once

#include <cstdint>

namespace reprise {

/// Content-defined chunking: decides after each token whether the chunk ends. It keeps no history, and a changed token
/// moves only the boundaries next to it.
class Chunker {
 public:
  struct Limits {
    std::uint64_t mean_weight;  ///< A token ends its chunk with probability weight / mean_weight, by its hash.
    std::uint64_t min_weight;
    std::uint64_t min_loop_weight;  ///< A loop is unrolled to at least this weight.
    std::uint64_t max_length;
  };

  explicit Chunker(Limits limits) : limits_(limits), threshold_((std::uint64_t{1} << 32) / limits.mean_weight) {}

  /// Returns whether `token` is the last of its chunk. The caller then calls start_chunk.
  bool append(std::uint64_t token, std::uint64_t weight) {
    weight_ += weight;
    if (++length_ >= limits_.max_length) return true;
    if (weight_ < limits_.min_weight) return false;
    // A short loop may hold no token whose hash is a boundary. Cutting where the previous chunk ended keeps its chunks
    // in phase, where cuts at the maximum length would drift.
    if (token == previous_last_token_) return weight_ >= limits_.min_loop_weight;
    return (token >> 32) < threshold_ * weight;
  }

  void start_chunk(std::uint64_t previous_last_token) {
    previous_last_token_ = previous_last_token;
    length_ = weight_ = 0;
  }

 private:
  Limits limits_;
  std::uint64_t threshold_;
  std::uint64_t previous_last_token_ = 0;
  std::uint64_t length_ = 0;
  std::uint64_t weight_ = 0;
};

}  // namespace reprise
