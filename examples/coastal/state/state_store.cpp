#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <reprise/field_store.hpp>
#include <vector>

#include "common/record_reader.hpp"
#include "state/cell_check.hpp"
#include "state/state.hpp"

namespace coastal::state {
namespace {

using reprise::Read;
using reprise::Write;

/// Consecutive cells in the mesh's own order, from `id`, and their index in the columns.
struct CellRun {
  std::uint32_t id, index, size;
};

/// The columns hold each tile's cells in ascending order of id. Returns the rank of each patch in that order.
std::vector<std::uint32_t> rank_patches(Read<std::uint32_t> patch_ids) {
  std::vector<std::uint32_t> sorted(patch_ids.begin(), patch_ids.end());
  std::ranges::sort(sorted);
  std::vector<std::uint32_t> ranks(sorted.size());
  std::ranges::transform(patch_ids, ranks.begin(),
                         [&](std::uint32_t id) { return std::ranges::lower_bound(sorted, id) - sorted.begin(); });
  return ranks;
}

/// Calls `visit(cell, index in the columns)`.
void visit_cells(Read<std::uint32_t> origins, Read<std::uint32_t> patch_ids, const auto& visit) {
  if (origins.empty()) return;
  const std::vector<std::uint32_t> ranks = rank_patches(patch_ids);
  const std::uint32_t cells_per_patch = origins.size() / patch_ids.size();
  const std::uint32_t first_origin = std::ranges::min(origins);
  for (std::size_t cell = 0; cell < origins.size(); ++cell) {
    const std::uint32_t origin = origins[cell] - first_origin;
    visit(cell, ranks[origin / cells_per_patch] * cells_per_patch + origin % cells_per_patch);
  }
}

std::vector<CellRun> list_runs(Read<std::uint32_t> origins, Read<std::uint32_t> patch_ids) {
  if (origins.empty()) return {};
  std::vector<std::uint32_t> ids(patch_ids.begin(), patch_ids.end());
  std::ranges::sort(ids);
  const std::uint32_t cells_per_patch = origins.size() / ids.size();
  std::vector<CellRun> runs{{ids[0] * cells_per_patch, std::ranges::min(origins), 0}};
  for (const std::uint32_t id : ids) {
    const CellRun last = runs.back();
    if (last.id + last.size != id * cells_per_patch) runs.push_back({id * cells_per_patch, last.index + last.size, 0});
    runs.back().size += cells_per_patch;
  }
  return runs;
}

void fill_columns(Write<double> area, Write<double> bed, Write<double> elevation, Write<double> velocity_x,
                  Write<double> velocity_y, Write<double> salinity, Write<double> temperature, Write<double> dye,
                  Read<Flow> flow, Read<TracerMasses> masses, Read<Cell> cells, Read<std::uint32_t> origins,
                  Read<std::uint32_t> patch_ids) {
  visit_cells(origins, patch_ids, [&](std::size_t cell, std::size_t index) {
    area[index] = cells[cell].area;
    bed[index] = cells[cell].bed;
    elevation[index] = flow[cell].elevation;
    velocity_x[index] = flow[cell].velocity_x;
    velocity_y[index] = flow[cell].velocity_y;
    std::tie(salinity[index], temperature[index], dye[index]) = std::tuple_cat(masses[cell]);
  });
}

void read_columns(Read<double> area, Read<double> bed, Read<double> elevation, Read<double> velocity_x,
                  Read<double> velocity_y, Read<double> salinity, Read<double> temperature, Read<double> dye,
                  Write<Flow> flow, Write<TracerMasses> masses, Read<Cell> cells, Read<std::uint32_t> origins,
                  Read<std::uint32_t> patch_ids) {
  visit_cells(origins, patch_ids, [&](std::size_t cell, std::size_t index) {
    flow[cell] = {elevation[index], velocity_x[index], velocity_y[index]};
    masses[cell] = {salinity[index], temperature[index], dye[index]};
    check_cell(cells[cell], area[index], bed[index], flow[cell], masses[cell]);
  });
}

/// Temporary fields that are the arrays of a store.
class Columns {
 public:
  Columns(reprise::Runtime& runtime, const MeshFields& mesh) : runtime_(runtime), mesh_(mesh) {
    std::vector<CellRun> runs = runtime.wait(runtime.gather(runtime.launch_index<list_runs>(
        mesh.tile_count, mesh.cell_origins[mesh.cell_tiles], mesh.patch_ids[mesh.patch_tiles])));
    std::ranges::sort(runs, {}, &CellRun::id);
    constexpr auto variables = std::to_array<std::pair<const char*, const char*>>({{"area", "m2"},
                                                                                   {"bed", "m"},
                                                                                   {"elevation", "m"},
                                                                                   {"velocity_x", "m s-1"},
                                                                                   {"velocity_y", "m s-1"},
                                                                                   {"salinity_mass", "1e-3 m3"},
                                                                                   {"temperature_mass", "degC m3"},
                                                                                   {"dye_mass", "m3"}});
    for (const auto& [name, units] : variables) {
      arrays_.push_back({name, runtime.create_field<double>(name, mesh.cell_tiles), {"face"}, {{"units", units}}});
      for (const CellRun& run : runs) arrays_.back().order.push_back({run.index, run.index + run.size});
    }
  }

  [[nodiscard]] const std::vector<reprise::NamedField>& get_arrays() const { return arrays_; }

  template <auto Task>
  void launch_conversion(const StateFields& fields) {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const auto get_column = [&](std::size_t index) { return reprise::Field<double>{arrays_[index].field}[cells]; };
    runtime_.launch_index<Task>(mesh_.tile_count, get_column(0), get_column(1), get_column(2), get_column(3),
                                get_column(4), get_column(5), get_column(6), get_column(7), fields.flow.flow[cells],
                                fields.masses[cells], mesh_.cells[cells], mesh_.cell_origins[cells],
                                mesh_.patch_ids[mesh_.patch_tiles]);
  }

  void destroy_fields() {
    for (const reprise::NamedField& array : arrays_) runtime_.destroy(reprise::Field<double>{array.field});
  }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::vector<reprise::NamedField> arrays_;
};

/// Calls `visit(attribute name, member)` for all but the start date, which is optional.
void visit_attributes(auto& progress, const auto& visit) {
  visit("step", progress.step);
  visit("time", progress.time);
  visit("step_duration", progress.step_control.current.duration);
  visit("step_duration_level", progress.step_control.current.boundary_elevation);
  visit("next_step_duration", progress.step_control.next.duration);
  visit("next_step_duration_level", progress.step_control.next.boundary_elevation);
  visit("wave_courant_number", progress.step_control.wave_courant_number);
  visit("transient_end_step", progress.step_control.transient_end_step);
}

}  // namespace

void save_store(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields, const Progress& progress,
                const std::string& path) {
  reprise::Attributes attributes{{"source", "Reprise coastal model"}};
  visit_attributes(progress, [&]<class T>(const char* name, T value) {
    attributes[name] = static_cast<std::conditional_t<std::is_integral_v<T>, std::int64_t, double>>(value);
  });
  if (!std::isnan(progress.start_date)) attributes["start_date"] = progress.start_date;
  Columns columns(runtime, mesh);
  columns.launch_conversion<fill_columns>(fields);
  runtime.save_fields(path, columns.get_arrays(), attributes);
  columns.destroy_fields();
}

Progress load_store(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields,
                    const std::string& path) {
  reprise::StoreDescription store = runtime.describe_store(path);
  const auto read_attribute = [&]<class T>(const char* name, T& member) {
    const auto& attribute = store.attributes[name];
    double value = std::numeric_limits<double>::quiet_NaN();
    if (const auto* integer = std::get_if<std::int64_t>(&attribute)) value = static_cast<double>(*integer);
    if (const auto* real = std::get_if<double>(&attribute)) value = *real;
    const bool may_be_negative = std::string_view(name).ends_with("level") || std::string_view(name).ends_with("date");
    if (!(std::abs(value) <= 1e15) || (value < 0 && !may_be_negative)) {
      throw InputError(
          fmt::format("{} is not a state of --save-state: its attribute {} is missing or invalid", path, name));
    }
    member = static_cast<T>(value);
  };
  Progress progress;
  visit_attributes(progress, read_attribute);
  if (store.attributes.contains("start_date")) read_attribute("start_date", progress.start_date);
  check_cell_count(path, store.shapes["elevation"].empty() ? 0 : store.shapes["elevation"][0], mesh);
  Columns columns(runtime, mesh);
  runtime.load_fields(path, columns.get_arrays());
  columns.launch_conversion<read_columns>(fields);
  columns.destroy_fields();
  return progress;
}

}  // namespace coastal::state
