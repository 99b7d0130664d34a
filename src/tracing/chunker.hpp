#pragma once

#include <bitset>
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
    bool ends_after_loops = false;  ///< See is_loop_exit.
  };

  explicit Chunker(Limits limits) : limits_(limits), threshold_((std::uint64_t{1} << 32) / limits.mean_weight) {}

  /// Returns whether `token` is the last of its chunk. The caller then calls start_chunk.
  bool append(std::uint64_t token, std::uint64_t weight) {
    weight_ += weight;
    if (++length_ >= limits_.max_length) return true;
    if (limits_.ends_after_loops && is_loop_exit(token)) return true;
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
  /// Whether `token` is new to a chunk of which at least half repeats its own tokens. Without a cut there, chunks would
  /// span several short loops, and every combination of their iteration counts would be a different chunk.
  bool is_loop_exit(std::uint64_t token) {
    if (length_ == 1) {
      seen_tokens_.reset();
      seen_tokens_[previous_last_token_ % seen_tokens_.size()] = true;
      repeat_count_ = 0;
    }
    auto is_seen = seen_tokens_[token % seen_tokens_.size()];
    if (is_seen) {
      ++repeat_count_;
      return false;
    }
    is_seen = true;
    return repeat_count_ != 0 && 2 * repeat_count_ >= length_ - 1;
  }

  Limits limits_;
  std::uint64_t threshold_;
  std::uint64_t previous_last_token_ = 0;
  std::uint64_t length_ = 0;
  std::uint64_t weight_ = 0;
  std::uint64_t repeat_count_ = 0;
  std::bitset<1024> seen_tokens_;
};

}  // namespace reprise
