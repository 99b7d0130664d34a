#include "mesh/tiling.hpp"

#include <fmt/format.h>
#include <metis.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <mutex>
#include <numeric>
#include <stdexcept>
#include <utility>

namespace coastal::mesh {
namespace {

/// With fewer patches in a part, METIS balances poorly and leaves parts empty.
constexpr std::size_t minimum_patches_per_part = 16;

std::vector<idx_t> compute_parts(const std::vector<Triangle>& patches, idx_t part_count) {
  std::vector<idx_t> parts(patches.size());
  if (part_count == 1) return parts;  // METIS divides by zero for one part.
  std::vector<idx_t> row_offsets{0};
  std::vector<idx_t> adjacency;
  for (const Triangle& patch : patches) {
    for (const Neighbor neighbor : patch.neighbors) {
      if (!neighbor.is_boundary()) adjacency.push_back(static_cast<idx_t>(neighbor.triangle));
    }
    row_offsets.push_back(static_cast<idx_t>(adjacency.size()));
  }
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_SEED] = 1;
  auto vertex_count = static_cast<idx_t>(patches.size());
  idx_t constraint_count = 1;
  idx_t cut_size = 0;
  static std::mutex random_state_mutex;  // The random state of METIS is global.
  const std::scoped_lock lock(random_state_mutex);
  // METIS traps SIGABRT and reinstalls the previous handler with signal(), which drops SA_SIGINFO and SA_ONSTACK.
  struct sigaction abort_action {};
  sigaction(SIGABRT, nullptr, &abort_action);
  const int status =
      METIS_PartGraphRecursive(&vertex_count, &constraint_count, row_offsets.data(), adjacency.data(), nullptr, nullptr,
                               nullptr, &part_count, nullptr, nullptr, options.data(), &cut_size, parts.data());
  sigaction(SIGABRT, &abort_action, nullptr);
  if (status != METIS_OK) {
    throw std::runtime_error(
        fmt::format("METIS returned {} for {} triangles in {} parts", status, vertex_count, part_count));
  }
  return parts;
}

/// Moves the patches of each part to the indices that start at its entry in `next_indices`.
std::vector<Triangle> sort_by_part(const std::vector<Triangle>& patches, const std::vector<idx_t>& parts,
                                   std::vector<std::size_t> next_indices) {
  std::vector<std::uint32_t> new_indices;
  new_indices.reserve(parts.size());
  for (const idx_t part : parts) new_indices.push_back(static_cast<std::uint32_t>(next_indices[part]++));
  std::vector<Triangle> sorted(patches.size());
  for (std::size_t index = 0; index < patches.size(); ++index) {
    Triangle& patch = sorted[new_indices[index]] = patches[index];
    for (Neighbor& neighbor : patch.neighbors) {
      if (!neighbor.is_boundary()) neighbor.triangle = new_indices[neighbor.triangle];
    }
  }
  return sorted;
}

}  // namespace

Tiling create_tiling(std::vector<Triangle> triangles, std::uint32_t refinement_level, std::size_t tile_count) {
  std::uint32_t level = 0;
  while (level < refinement_level && (triangles.size() << (2 * level)) < minimum_patches_per_part * tile_count) ++level;
  if (level > 0) triangles = Subdivision(level).create_children(triangles, 0);

  const std::size_t part_count = std::clamp<std::size_t>(triangles.size() / minimum_patches_per_part, 1, tile_count);
  const std::vector<idx_t> parts = compute_parts(triangles, static_cast<idx_t>(part_count));
  std::vector<std::size_t> offsets(part_count + 1);
  for (const idx_t part : parts) ++offsets[part + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  triangles = sort_by_part(triangles, parts, offsets);
  if (part_count < tile_count) {
    offsets.clear();
    for (std::size_t tile = 0; tile <= tile_count; ++tile) offsets.push_back(tile * triangles.size() / tile_count);
  }
  return {std::move(triangles), std::move(offsets), refinement_level - level};
}

}  // namespace coastal::mesh
