#pragma once

#include <algorithm>
#include <cstddef>

namespace reprise {

/// The bytes that the window reserves for a value whose size is not known yet: about the largest recent one.
class SizeEstimate {
 public:
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }
  void add_sample(std::size_t bytes) { bytes_ = std::max({bytes, bytes_ - bytes_ / 8, min_bytes}); }

 private:
  static constexpr std::size_t min_bytes = std::size_t{64} << 10;

  std::size_t bytes_ = std::size_t{16} << 20;
};

}  // namespace reprise
