#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace coastal {

/// A cell field of one tile with the values that lie outside it, addressed by local index.
template <class T>
struct Neighborhood {
  std::span<const T> tile;
  std::span<const T> halo{};
  T open_boundary{};
  std::span<const std::uint32_t>
      ordinals{};  ///< HaloFields::ordinals. Empty if `halo` is in the order of local indices.

  [[nodiscard]] std::uint32_t get_first_open_index() const {
    return tile.size() + std::max(halo.size(), ordinals.size());
  }
  const T& operator[](std::uint32_t index) const {
    if (index < tile.size()) [[likely]] {
      return tile[index];
    }
    if (index >= get_first_open_index()) return open_boundary;
    return halo[ordinals.empty() ? index - tile.size() : ordinals[index - tile.size()]];
  }
};

/// The cell from which the water of `transport` comes. Uses no branch, because the direction is unpredictable.
inline std::uint32_t get_donor(std::uint32_t cell, std::uint32_t neighbor, double transport) {
  return cell + static_cast<std::uint32_t>(transport < 0) * (neighbor - cell);
}

}  // namespace coastal
