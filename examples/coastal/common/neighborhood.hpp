#pragma once

#include <cstdint>
#include <span>

namespace coastal {

/// A cell field of one tile with the values that lie outside it, addressed by local index.
template <class T>
struct Neighborhood {
  std::span<const T> tile;
  std::span<const T> halo;  ///< At least the first layer.
  T open_boundary{};

  [[nodiscard]] bool is_open_boundary(std::uint32_t index) const { return index >= tile.size() + halo.size(); }
  const T& operator[](std::uint32_t index) const {
    if (index < tile.size()) [[likely]] {
      return tile[index];
    }
    return is_open_boundary(index) ? open_boundary : halo[index - tile.size()];
  }
};

/// The cell from which the water of `transport` comes. Uses no branch, because the direction is unpredictable.
inline std::uint32_t get_donor(std::uint32_t cell, std::uint32_t neighbor, double transport) {
  return cell + static_cast<std::uint32_t>(transport < 0) * (neighbor - cell);
}

}  // namespace coastal
