// The launches that the recorder chooses from. They are plain data, so that the record can describe them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <reprise/reprise.hpp>
#include <vector>

namespace promises {

using Indices = std::vector<std::size_t>;

constexpr std::size_t tile_size = 6;
constexpr std::size_t temporary_field = 4;  ///< The fields before it live for the whole run.
/// Its tiles are large enough for a checkpoint to skip those that have not been written.
constexpr std::size_t large_field = 5;
constexpr std::size_t large_field_stride = 16;  ///< Launches use only the indices that are multiples of it.
constexpr std::size_t forcing_field = 6;

struct AccessDescription {
  std::size_t field = 0;
  reprise::Privilege privilege = reprise::Privilege::read;
  std::vector<Indices> subsets;  ///< One for each point.
};

struct LaunchDescription {
  std::vector<AccessDescription> accesses;
  std::size_t function = 0;  ///< 0 or 1.
  bool has_future = false;
  bool is_index_launch = false;
  bool has_placement = false;
};

/// Consecutive entries of LaunchTable::launches.
struct LaunchRange {
  std::size_t first = 0;
  std::size_t count = 0;
};

/// A launch that differs from launch `original` in one attribute.
struct Variant {
  std::size_t original = 0;
  std::size_t replacement = 0;
};

struct LaunchTable {
  std::vector<LaunchDescription> launches;
  std::array<LaunchRange, 2> stencil;  ///< By the parity of the step.
  LaunchRange unaligned, scatter, update, temporary, output, large_reads, large_writes, forcing;
  std::vector<Variant> variants;
};

LaunchTable create_launch_table(std::size_t tile_count, std::uint64_t seed);
nlohmann::json describe_launches(const LaunchTable& table);

}  // namespace promises
