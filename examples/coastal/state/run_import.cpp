// Cells are matched by their corners, so the saved run may have any tiling and any numbering of cells and sides.
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <memory>
#include <mutex>
#include <numeric>

#include "state/cell_check.hpp"
#include "state/saved_run.hpp"

namespace coastal::state {
namespace {

using reprise::Read;
using reprise::Write;
using NodeTriple = std::array<std::uint32_t, 3>;
using Triangle = std::array<Location, 3>;

double compute_distance(Location first, Location second) {
  return std::abs(first.x - second.x) + std::abs(first.y - second.y);
}

Location compute_centroid(const Triangle& corners) {
  return {(corners[0].x + corners[1].x + corners[2].x) / 3, (corners[0].y + corners[1].y + corners[2].y) / 3};
}

/// The triangles of one tile. `origins` is empty if they are in the order of their origins.
std::vector<Triangle> list_triangles(std::size_t cell_count, std::span<const Location> nodes,
                                     std::span<const NodeTriple> patch_corners,
                                     std::span<const std::uint32_t> origins) {
  std::vector<Triangle> triangles(cell_count);
  const std::size_t first_origin = origins.empty() ? 0 : std::ranges::min(origins);
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    const std::size_t origin = origins.empty() ? cell : origins[cell] - first_origin;
    const std::size_t first_node = (origin - origin % patch_corners.size()) * nodes.size() / cell_count;
    for (std::size_t corner = 0; corner < 3; ++corner) {
      triangles[cell][corner] = nodes[first_node + patch_corners[origin % patch_corners.size()][corner]];
    }
  }
  return triangles;
}

struct Box {
  explicit Box(std::span<const Location> nodes) {
    for (const auto& [x, y] : nodes) {
      minimum = {std::min(minimum.x, x), std::min(minimum.y, y)};
      maximum = {std::max(maximum.x, x), std::max(maximum.y, y)};
    }
  }
  [[nodiscard]] bool overlaps_box(const Box& other) const {
    return minimum.x < other.maximum.x && other.minimum.x < maximum.x && minimum.y < other.maximum.y &&
           other.minimum.y < maximum.y;
  }

  Location minimum{INFINITY, INFINITY};
  Location maximum{-INFINITY, -INFINITY};
};

/// Sorts triangles by the projection of their centroids on a direction that no grid follows.
class TriangleIndex {
 public:
  explicit TriangleIndex(const std::vector<Triangle>& triangles) : triangles_(triangles) {
    for (const Triangle& triangle : triangles)
      keys_.emplace_back(project_point(compute_centroid(triangle)), keys_.size());
    std::ranges::sort(keys_);
  }

  [[nodiscard]] std::optional<std::size_t> find_triangle(const Triangle& triangle) const {
    const Location centroid = compute_centroid(triangle);
    const double tolerance = 1e-5 * compute_distance(triangle[0], triangle[1]);
    const double key = project_point(centroid);
    for (auto entry = std::ranges::lower_bound(keys_, key - tolerance, {}, &Key::first);
         entry != keys_.end() && entry->first <= key + tolerance; ++entry) {
      if (compute_distance(compute_centroid(triangles_[entry->second]), centroid) <= tolerance) return entry->second;
    }
    return std::nullopt;
  }

 private:
  using Key = std::pair<double, std::size_t>;
  static double project_point(Location point) { return point.x + 0.7548776662 * point.y; }

  const std::vector<Triangle>& triangles_;
  std::vector<Key> keys_;
};

struct OpenedRun : SavedRun {
  explicit OpenedRun(std::string_view path) : SavedRun(std::string(path)), path(path) {
    for (std::size_t tile = 0; tile < tile_count; ++tile) boxes.emplace_back(read_tile<Location>(nodes, tile));
  }

  std::string path;
  std::vector<Box> boxes;  ///< Of each tile.
};

/// A cache, not state: a task that does not find it opens the run again.
std::mutex opened_run_mutex;
std::unique_ptr<OpenedRun> opened_run;

struct RunDescription {
  Progress progress;
  std::uint64_t cell_count = 0;  ///< 0 for a Zarr store or a NetCDF file.
  std::uint64_t needs_tracer_step = 0;
  std::uint64_t series_column_count = 0;
  std::uint64_t first_series_step = 0;
};

RunDescription describe_run(std::string_view path) {
  const std::filesystem::path state(path);
  if (exists(state / ".zgroup") || exists(state / "zarr.json") || is_regular_file(state)) return {};
  const std::scoped_lock lock(opened_run_mutex);
  try {
    opened_run = std::make_unique<OpenedRun>(path);
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{} is neither a Zarr store nor a usable run directory: {}", path, error.what()));
  }
  const auto& sizes = opened_run->cells->tile_sizes;
  const std::vector<double> rows = opened_run->read_series();
  return {opened_run->progress, std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}) / sizeof(Cell),
          opened_run->transports != nullptr ? 1U : 0U, rows.empty() ? 0 : opened_run->get_series_column_count(),
          rows.empty() ? 0 : static_cast<std::uint64_t>(rows[0])};
}

/// Requires `opened_run_mutex`. `time` is that of the state which describe_run() found.
void reopen_run(std::string_view path, double time) {
  if (!opened_run || opened_run->path != path) opened_run = std::make_unique<OpenedRun>(path);
  if (opened_run->progress.time != time) throw InputError(fmt::format("{} changed while it was read", path));
}

std::vector<double> import_series(std::string_view path, double time) {
  const std::scoped_lock lock(opened_run_mutex);
  reopen_run(path, time);
  return opened_run->read_series();
}

/// A tile of the new run.
struct Destination {
  Write<Flow> flow;
  Write<TracerMasses> masses;
  Write<SideBlock<double>> transports;
  Read<Cell> cells;
  std::vector<Triangle> triangles;
};

/// Returns the number of cells that the saved tile `tile` shares with `destination`.
std::size_t copy_cells(const SavedRun& run, std::size_t tile, const TriangleIndex& index,
                       const Destination& destination) {
  const auto cells = run.read_tile<Cell>(run.cells, tile);
  const auto triangles = list_triangles(
      cells.size(), run.read_tile<Location>(run.nodes, tile), run.read_tile<NodeTriple>(run.patch_corners, 0),
      run.origins == nullptr ? std::vector<std::uint32_t>() : run.read_tile<std::uint32_t>(run.origins, tile));
  const auto flow = run.read_tile<Flow>(run.flow, tile);
  const auto masses = run.read_tile<TracerMasses>(run.masses, tile);
  const bool has_transports = run.transports != nullptr && run.read_tile<std::uint32_t>(run.wet_flags, tile).at(0) != 0;
  const auto transports =
      has_transports ? run.read_tile<SideBlock<double>>(run.transports, tile) : std::vector<SideBlock<double>>();
  std::size_t count = 0;
  for (std::size_t source = 0; source < cells.size(); ++source) {
    const std::optional<std::size_t> cell = index.find_triangle(triangles[source]);
    if (!cell) continue;
    ++count;
    check_cell(destination.cells[*cell], cells[source].area, cells[source].bed, flow.at(source), masses.at(source));
    destination.flow[*cell] = flow[source];
    destination.masses[*cell] = masses[source];
    for (std::size_t side = 0; has_transports && side < 3; ++side) {
      const Triangle& corners = destination.triangles[*cell];
      const auto* start = std::ranges::min_element(
          corners, {}, [&](Location corner) { return compute_distance(corner, triangles[source][side]); });
      get_side(destination.transports, *cell, start - corners.begin()) = get_side(transports, source, side);
    }
  }
  return count;
}

std::uint64_t import_tile(Write<Flow> flow, Write<TracerMasses> masses, Write<SideBlock<double>> transports,
                          Read<Cell> cells, Read<Location> nodes, Read<NodeTriple> patch_corners,
                          Read<std::uint32_t> origins, std::string_view path, double time) {
  const Destination destination{flow, masses, transports, cells,
                                list_triangles(cells.size(), nodes, patch_corners, origins)};
  const TriangleIndex index(destination.triangles);
  const Box box(nodes);
  const std::scoped_lock lock(opened_run_mutex);
  reopen_run(path, time);
  std::size_t count = 0;
  for (std::size_t tile = 0; tile < opened_run->tile_count; ++tile) {
    if (box.overlaps_box(opened_run->boxes[tile])) count += copy_cells(*opened_run, tile, index, destination);
  }
  if (count != cells.size()) {
    throw InputError(fmt::format("the initial state is of another mesh: {} has {} of the {} triangles of a tile", path,
                                 count, cells.size()));
  }
  return count;
}

}  // namespace

std::optional<LoadedRun> load_run(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields,
                                  const std::string& path) {
  const auto description = runtime.launch_at<describe_run>(reprise::Placement{}, path);
  RunDescription run;
  // In the checkpoints of version 0.3, it lacks the members of the series.
  runtime.wait_dynamic(description, reprise::CallSite::get_current()).copy(reinterpret_cast<char*>(&run), sizeof(run));
  if (run.cell_count == 0) return std::nullopt;
  check_cell_count(path, run.cell_count, mesh);
  std::vector<reprise::Future<std::uint64_t>> counts;
  for (std::size_t tile = 0; tile < mesh.tile_count; ++tile) {
    const reprise::Subset cells = mesh.cell_tiles[tile];
    counts.push_back(runtime.launch_at<import_tile>(
        reprise::Placement{}, fields.flow.flow[cells], fields.masses[cells],
        fields.flow.transports[mesh.block_tiles[tile]], mesh.cells[cells], mesh.nodes[mesh.node_tiles[tile]],
        mesh.patch_corners[mesh.all_patch_corners], mesh.cell_origins[cells], path, run.progress.time));
  }
  reprise::Future<std::vector<double>> series;
  if (run.series_column_count != 0)
    series = runtime.launch_at<import_series>(reprise::Placement{}, path, run.progress.time);
  runtime.wait(runtime.reduce(reprise::Reduction::sum, counts));
  runtime.request_checkpoint();  // A recovery then does not need the directory.
  return LoadedRun{run.progress, run.needs_tracer_step != 0, series, run.series_column_count, run.first_series_step};
}

}  // namespace coastal::state
