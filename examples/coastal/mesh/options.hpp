#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/fields.hpp"

namespace coastal::mesh {

struct Options {
  std::uint32_t refinement_level = 0;  ///< Each level splits every triangle into four.
  std::size_t tile_count = 0;          ///< 0 derives it from the triangle count.
  std::vector<Location> stations{};    ///< If empty, three points of the transect are used.
};

}  // namespace coastal::mesh
