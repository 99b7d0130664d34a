#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "common/record_reader.hpp"
#include "model.hpp"
#include "stream/node_context.hpp"

namespace coastal {

inline auto throws_input_error(const std::string& message) {
  return ::testing::ThrowsMessage<InputError>(::testing::HasSubstr(message));
}

/// A grid of `column_count` by `row_count` intervals, open along the first row. `create_node` takes two fractions.
inline mesh::SourceMesh create_grid(std::uint32_t column_count, std::uint32_t row_count,
                                    const std::function<mesh::SourceNode(double, double)>& create_node) {
  std::vector<mesh::SourceNode> nodes;
  for (std::uint32_t row = 0; row <= row_count; ++row) {
    for (std::uint32_t column = 0; column <= column_count; ++column) {
      nodes.push_back(create_node(1.0 * column / column_count, 1.0 * row / row_count));
    }
  }
  return mesh::triangulate_grid(std::move(nodes), column_count + 1);
}

/// A fort.14 file with the properties of a surveyed mesh: 5,760 irregular triangles in random order, which shrink
/// towards an inlet through a dry barrier, with longitudes and latitudes, CRLF and comments.
inline std::string format_inlet_mesh() {
  std::mt19937 random(1);
  const auto perturb = [&](double fraction) {
    const double offset = 2 * fraction - 1 + (fraction == 0 || fraction == 1 ? 0 : 1e-4 * (random() % 120) - 0.006);
    return offset * (0.15 + 0.85 * offset * offset);
  };
  mesh::SourceMesh source = create_grid(60, 48, [&](double column, double row) {
    const double x = perturb(column);
    const double y = perturb(row);
    const double depth = y < 0 ? 4 - 50 * y : 4 - 6 * y;
    return mesh::SourceNode{{-72.5 + 0.1 * x, 40.8 + 0.06 * y}, std::abs(y) < 0.03 && std::abs(x) > 0.04 ? -2 : depth};
  });
  std::ranges::shuffle(source.elements, random);
  std::string text = fmt::format("inlet\r\n{} {} ! NE, NP\r\n", 2 * source.elements.size(), source.nodes.size());
  for (std::size_t id = 1; const auto& [location, depth] : source.nodes) {
    text += fmt::format("{:8} {:.10f} {:.10f} {:.7e}\r\n", id++, location.x, location.y, depth);
  }
  for (std::size_t id = 1; const mesh::SourceElement& element : source.elements) {
    for (const std::size_t corner : {1, 2}) {
      text += fmt::format("{} 3 {} {} {}\r\n", id++, element.nodes[0] + 1, element.nodes[corner] + 1,
                          element.nodes[corner + 1] + 1);
    }
  }
  text += "1 = Number of open boundaries\r\n61\r\n61\r\n";
  for (const std::uint32_t node : source.open_segments[0].nodes) text += fmt::format("{}\r\n", node + 1);
  return text;
}

/// A fort.14 file of two square basins, 1 km wide and 3 m deep. A river enters the first in the west, an internal weir
/// of height 0.5 m joins it to the second, and an external weir of height `outlet_height` drains that in the east.
inline std::string format_weir_mesh(double outlet_height) {
  const auto get_id = [](int column, int row) { return 1 + 5 * column + row; };
  std::string text = "two basins\n32 50\n";
  std::string elements;
  for (int column = 0; column < 10; ++column) {
    for (int row = 0; row < 5; ++row) {
      text += fmt::format("{} {} {} 3\n", get_id(column, row), 250 * column - (column < 5 ? 0 : 240), 250 * row);
      if (row == 4 || column % 5 == 4) continue;
      elements += fmt::format("{0} 4 {0} {1} {2} {3}\n", get_id(column, row), get_id(column + 1, row),
                              get_id(column + 1, row + 1), get_id(column, row + 1));
    }
  }
  text += elements + "0\n0\n3\n13\n3 22\n2\n3\n4\n5 24\n";
  for (int row = 0; row < 5; ++row) text += fmt::format("{} {} 0.5 1 0.9\n", get_id(4, row), get_id(5, row));
  text += "5 23\n";
  for (int row = 0; row < 5; ++row) text += fmt::format("{} {} 1\n", get_id(9, row), outlet_height);
  return text;
}

/// The model on the sequential runtime.
struct Simulation {
  Simulation(const mesh::SourceMesh& source, const ModelOptions& options)
      : runtime(create_sequential_context()),
        model(runtime, mesh::create_mesh_input(source), options),
        mesh(model.get_mesh().fields) {}

  static reprise::NodeContext create_sequential_context() {
    reprise::NodeContext context;
    context.options.is_sequential = true;
    return context;
  }
  void advance_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) model.advance_step();
  }
  void advance_until(double time) {
    while (model.get_time() < time) model.advance_step();
  }
  template <class T>
  std::vector<T> read_cells(reprise::Field<T> field) {
    return runtime.read(field[mesh.cell_tiles.get_whole()]);
  }
  std::vector<Flow> read_flow() { return read_cells(model.get_flow().flow); }

  std::vector<Location> read_centroids() {
    const auto corner_indices = runtime.read(mesh.patch_corners[mesh.all_patch_corners]);
    const std::size_t node_count = mesh.cell_tiles.get_element_count() / mesh.cells_per_patch * mesh.nodes_per_patch;
    const auto nodes = runtime.read(mesh.nodes[runtime.create_range(0, node_count)]);
    std::vector<Location> centroids;
    for (std::size_t first_node = 0; first_node < node_count; first_node += mesh.nodes_per_patch) {
      for (const auto& corners : corner_indices) {
        Location& centroid = centroids.emplace_back();
        for (const std::uint32_t corner : corners) {
          centroid.x += nodes[first_node + corner].x / 3;
          centroid.y += nodes[first_node + corner].y / 3;
        }
      }
    }
    std::vector<Location> ordered;
    for (const std::uint32_t origin : read_cells(mesh.cell_origins)) ordered.push_back(centroids[origin]);
    return ordered;
  }

  reprise::Runtime runtime;
  Model model;
  const MeshFields& mesh;
};

}  // namespace coastal
