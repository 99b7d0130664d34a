// The types of ADCIRC's land boundary segments (IBTYPE).
#pragma once

#include <cstdint>
#include <optional>

#include "common/fields.hpp"

namespace coastal::mesh {

struct BoundaryType {
  std::optional<StructureKind> kind{};  ///< None for a wall.
  const char* unsupported_name = nullptr;
  bool is_no_slip = false;
  bool is_island = false;  ///< Its last node is joined to its first one.
  bool has_node_pairs = false;
};

/// SCHISM marks the exterior and islands with 0 and 1, or -1 in some tools. Types above 100 differ from those below in
/// the river's density, which a depth-averaged model does not have.
inline std::optional<BoundaryType> find_boundary_type(std::int64_t number) {
  const auto is_one_of = [number](std::initializer_list<int> numbers) {
    return std::ranges::count(numbers, number) != 0;
  };
  const bool is_no_slip = is_one_of({10, 11, 12, 13, 112});
  if (is_one_of({-1, 0, 1, 10, 11, 20, 21}))
    return BoundaryType{.is_no_slip = is_no_slip, .is_island = is_one_of({-1, 1, 11, 21})};
  if (is_one_of({2, 12, 22, 102, 112, 122})) return BoundaryType{StructureKind::river, nullptr, is_no_slip};
  if (is_one_of({3, 13, 23})) return BoundaryType{StructureKind::external_weir, nullptr, is_no_slip};
  if (is_one_of({4, 24})) return BoundaryType{.kind = StructureKind::internal_weir, .has_node_pairs = true};
  if (number == 64) return BoundaryType{.kind = StructureKind::vertical_wall, .has_node_pairs = true};
  if (is_one_of({5, 25})) return BoundaryType{.unsupported_name = "a weir with pipes", .has_node_pairs = true};
  if (number == 30) return BoundaryType{.unsupported_name = "a radiation boundary"};
  if (is_one_of({32, 52, 152}))
    return BoundaryType{.unsupported_name = "a river that radiates the waves that type 22 reflects"};
  if (is_one_of({40, 41})) return BoundaryType{.unsupported_name = "a boundary with no normal velocity gradient"};
  if (number == 94) return BoundaryType{.unsupported_name = "a periodic boundary", .has_node_pairs = true};
  return std::nullopt;
}

}  // namespace coastal::mesh
