#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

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
    bool separates_loops = false;  ///< See is_loop_boundary.
  };

  explicit Chunker(Limits limits) : limits_(limits), threshold_((std::uint64_t{1} << 32) / limits.mean_weight) {}

  /// Returns whether `token` is the last of its chunk. The caller then calls start_chunk.
  bool append(std::uint64_t token, std::uint64_t weight) {
    return append(token, weight, [] { return true; });
  }
  /// Loops are separated only if `may_recur()` is true for the chunk, since short chunks cost more to analyze.
  template <class Predicate>
  bool append(std::uint64_t token, std::uint64_t weight, const Predicate& may_recur) {
    weight_ += weight;
    if (++length_ >= limits_.max_length) return true;
    if (limits_.separates_loops && is_loop_boundary(token) && may_recur()) return true;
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
  /// Whether `token` enters the second iteration of a loop, or leaves a loop. A chunk is therefore either free of
  /// repeats or periodic, up to its last token. If chunks spanned several short loops, every combination of their
  /// iteration counts would be a different chunk.
  bool is_loop_boundary(std::uint64_t token) {
    if (length_ == 1) {
      tokens_[0] = previous_last_token_;
      period_ = 0;
    }
    tokens_[length_] = token;
    if (period_ != 0) return token != tokens_[length_ - period_];
    if (token == tokens_[0]) {
      period_ = length_;
      return false;
    }
    const std::uint32_t index = std::exchange(token_indices_[token % token_indices_.size()], length_);
    return index < length_ && tokens_[index] == token;
  }

  Limits limits_;
  std::uint64_t threshold_;
  std::uint64_t previous_last_token_ = 0;
  std::uint64_t length_ = 0;
  std::uint64_t weight_ = 0;
  std::uint64_t period_ = 0;  ///< 0 until the chunk has repeated `tokens_[0]`.
  /// The last token of the previous chunk, then those of this one.
  std::vector<std::uint64_t> tokens_ = std::vector<std::uint64_t>(limits_.separates_loops ? limits_.max_length : 0);
  std::array<std::uint32_t, 1024> token_indices_{};  ///< By hash, into `tokens_`. May be stale.
};

}  // namespace reprise
