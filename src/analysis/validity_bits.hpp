#pragma once

#include <cstdint>
#include <vector>

namespace reprise {

/// The validity of all copies of a node, one bit each, so that one instruction tests or assigns that of 64 copies.
class ValidityBits {
 public:
  static constexpr std::uint32_t get_word_index(std::uint32_t bit) { return bit / 64; }
  static constexpr std::uint64_t get_mask(std::uint32_t bit) { return std::uint64_t{1} << bit % 64; }

  /// Returns the index of a bit that is clear.
  std::uint32_t allocate_bit() {
    if (free_bits_.empty()) {
      words_.resize(get_word_index(bit_count_) + 1);
      return bit_count_++;
    }
    const std::uint32_t bit = free_bits_.back();
    free_bits_.pop_back();
    return bit;
  }
  /// `bit` must be clear.
  void free_bit(std::uint32_t bit) { free_bits_.push_back(bit); }

  std::uint64_t& get_word(std::uint32_t word_index) { return words_[word_index]; }
  [[nodiscard]] std::uint64_t get_word(std::uint32_t word_index) const { return words_[word_index]; }

  /// Changes whenever a copy enters or leaves the CopyList of its tile. It is never 0.
  [[nodiscard]] std::uint64_t get_list_version() const { return list_version_; }
  void increment_list_version() { ++list_version_; }

 private:
  std::vector<std::uint64_t> words_;
  std::vector<std::uint32_t> free_bits_;
  std::uint32_t bit_count_ = 0;
  std::uint64_t list_version_ = 1;
};

}  // namespace reprise
