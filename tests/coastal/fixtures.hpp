#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/record_reader.hpp"
#include "model.hpp"
#include "stream/node_context.hpp"

/// The ADCIRC sample meshes have no licence for redistribution, so they are outside the repository.
#define SKIP_WITHOUT_SAMPLE_MESH(name)                                                     \
  if (!std::filesystem::exists(coastal::get_sample_mesh_path(name))) {                     \
    GTEST_SKIP() << "sample mesh " << coastal::get_sample_mesh_path(name) << " is absent"; \
  }

namespace coastal {

inline std::string get_sample_mesh_path(const std::string& name) {
  return REPRISE_SOURCE_DIRECTORY "/../shared/meshes/" + name;
}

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
    while (model.read_time() < time) model.advance_step();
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
    return centroids;
  }

  reprise::Runtime runtime;
  Model model;
  const MeshFields& mesh;
};

}  // namespace coastal
