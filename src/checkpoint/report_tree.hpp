// The tree in which nodes report their checkpoint shards and their output files to node 0.
#pragma once

#include <cstdint>
#include <vector>

namespace reprise::storage {

inline constexpr std::uint32_t report_fan_out = 16;

inline std::uint32_t get_report_parent(std::uint32_t node_index) { return (node_index - 1) / report_fan_out; }

inline std::vector<std::uint32_t> list_report_children(std::uint32_t node_index, std::size_t node_count) {
  std::vector<std::uint32_t> children;
  for (std::uint32_t rank = 1; rank <= report_fan_out; ++rank) {
    const std::uint32_t child = node_index * report_fan_out + rank;
    if (child < node_count) children.push_back(child);
  }
  return children;
}

}  // namespace reprise::storage
