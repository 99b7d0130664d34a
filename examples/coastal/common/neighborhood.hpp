#pragma once

#include <cstdint>
#include <span>

namespace coastal {

/// A padded tile, addressed by local index.
template <class T>
struct Neighborhood {
  std::span<const T> values;
  T open_boundary{};

  const T& operator[](std::uint32_t index) const { return index < values.size() ? values[index] : open_boundary; }
};

/// The cell from which the water of `transport` comes. Uses no branch, because the direction is unpredictable.
inline std::uint32_t get_donor(std::uint32_t cell, std::uint32_t neighbor, double transport) {
  return cell + static_cast<std::uint32_t>(transport < 0) * (neighbor - cell);
}

}  // namespace coastal
