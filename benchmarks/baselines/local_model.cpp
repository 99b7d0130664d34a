#include "baselines/local_model.hpp"

#include <algorithm>
#include <bit>

#include "data/checksum.hpp"

namespace bench::dunmere {
namespace {

/// Converts to the view that a task parameter declares.
template <class Element>
struct Cells {
  std::span<Element> cells;
  template <class View>
  operator View() const {  // NOLINT(google-explicit-constructor)
    return View(cells.data(), cells.size());
  }
};

Cells<double> get_argument(LocalField* field, std::uint32_t tile) { return {field->get_tile(tile)}; }
Cells<const double> get_argument(std::span<const double> cells, std::uint32_t /*tile*/) { return {cells}; }
double get_argument(double value, std::uint32_t /*tile*/) { return value; }

double add_hashes(double first, double second) {
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(first) + std::bit_cast<std::uint64_t>(second));
}

}  // namespace

LocalModel::LocalModel(const Options& options, const Grid& grid, Communicator& communicator)
    : options_(options),
      communicator_(communicator),
      tiles_(communicator.get_layout().get_local_tiles(options.tile_count)),
      fields_(options,
              [this](const char* /*name*/, std::size_t count, std::size_t size) { return create_field(count, size); }),
      solver_flux_(*fields_.flux),
      residuals_{reprise::Reduction::sum, std::vector<double>(tiles_.get_size())},
      halo_plan_(communicator, Channel::halo, options.tile_count, options.tile_count,
                 [&](std::uint32_t tile) { return grid.get_halo(tile); }),
      dump_plan_(communicator, Channel::dump, options.tile_count, 1,
                 [&](std::uint32_t /*reader*/) { return grid.get_transect(); }),
      output_plan_(communicator, Channel::output, options.tile_count, writer_count,
                   [&](std::uint32_t writer) { return grid.get_stripe(writer, writer_count); }),
      state_halos_(halo_plan_.create_buffer()),
      transect_(dump_plan_.create_buffer()),
      stripes_(output_plan_.create_buffer()),
      tracer_halos_(tracer_count, state_halos_) {
  fields_.forcing->values.resize(record_size);  // Every node computes the forcing, which is cheaper than a broadcast.
  run_on_tiles([this](std::uint32_t tile) {
    (halo_plan_.has_remote_cells(tile) ? boundary_tiles_ : interior_tiles_).push_back(tile);
  });
}

LocalField* LocalModel::create_field(std::size_t tile_count, std::size_t tile_size) {
  const reprise::IndexRange tiles = communicator_.get_layout().get_local_tiles(tile_count);
  return &storage_.emplace_back(LocalField{tiles, tile_size, std::vector<double>(tiles.get_size() * tile_size)});
}

/// A field stands for its tile `key.tile`.
template <auto Task, class... Arguments>
auto LocalModel::run_task(TaskKey key, Arguments... arguments) {
  communicator_.make_progress();
  return Task(get_argument(arguments, key.tile)..., PointIndex{}, key);
}

std::uint64_t LocalModel::start_reduction(const std::vector<Column>& columns) {
  Message rows;
  for (std::size_t index = 0; index < tiles_.get_size(); ++index) {
    for (const Column& column : columns) rows.push_back(column.values[index]);
  }
  std::vector<bool> is_sum(columns.size());
  std::transform(columns.begin(), columns.end(), is_sum.begin(),
                 [](const Column& column) { return column.reduction == reprise::Reduction::sum; });
  return communicator_.start_allreduce(std::move(rows), [is_sum](Message& values, bool is_root) {
    if (!is_root) return;
    for (std::size_t index = is_sum.size(); index < values.size(); ++index) {
      const std::size_t column = index % is_sum.size();
      values[column] = is_sum[column] ? values[column] + values[index] : std::min(values[column], values[index]);
    }
    values.resize(is_sum.size());
  });
}

void LocalModel::run_io(std::uint64_t step, std::uint64_t salt) {
  if (is_multiple(step, output_interval)) {
    output_plan_.start_gathers({{fields_.state, &stripes_}});
    output_salt_ = salt;
  }
  const std::span<double> forcing = fields_.forcing->values;
  if (step % forcing_interval == 0) load_forcing(Cells<double>{forcing}, {0, phases::forcing, salt});
  run_on_tiles([&](std::uint32_t tile) {
    run_task<interpolate_forcing>({tile, phases::io, salt}, forcing, fields_.stress);
  });
}

void LocalModel::run_mesh(std::uint32_t tile, std::uint64_t salt) {
  run_task<update_mask>({tile, phases::mesh, salt}, fields_.state, halo_plan_.get_cells(state_halos_, tile),
                        fields_.mask);
  run_task<update_depth>({tile, phases::mesh + 1, salt}, fields_.mask, fields_.depth);
  run_task<update_metrics>({tile, phases::mesh + 2, salt}, fields_.depth, fields_.metrics);
}

void LocalModel::run_solver(std::uint32_t tile, std::uint32_t iteration, double timestep, std::uint64_t salt) {
  const std::uint32_t phase = get_solver_phase(options_, iteration);
  run_task<compute_flux>({tile, phase, salt}, fields_.state, halo_plan_.get_cells(state_halos_, tile), fields_.mask,
                         &solver_flux_, timestep);
  run_task<compute_tendency>({tile, phase + 1, salt}, &solver_flux_, fields_.metrics, fields_.stress, fields_.tendency);
  residuals_.values[tile - tiles_.begin] =
      run_task<correct_state>({tile, phase + 2, salt}, fields_.tendency, fields_.state);
}

Column LocalModel::run_timestep_limit(std::uint64_t salt) {
  Column column{reprise::Reduction::min, {}};
  run_on_tiles([&](std::uint32_t tile) {
    column.values.push_back(run_task<limit_timestep>({tile, phases::timestep, salt}, fields_.state));
  });
  return column;
}

void LocalModel::run_tracer(std::uint32_t tile, std::uint32_t tracer, std::uint64_t step, std::uint64_t salt) {
  const std::uint32_t phase = phases::tracers + 3 * tracer;
  LocalField* current = fields_.tracers[step % 2][tracer];
  LocalField* next = fields_.tracers[1 - step % 2][tracer];
  run_task<advect_tracer>({tile, phase, salt}, current, halo_plan_.get_cells(tracer_halos_[tracer], tile), fields_.flux,
                          next);
  run_task<diffuse_tracer>({tile, phase + 1, salt}, current, next);
  run_task<limit_tracer>({tile, phase + 2, salt}, next);
}

Column LocalModel::run_diagnostics(std::uint64_t step, std::uint64_t salt) {
  Column column{reprise::Reduction::sum, {}};
  run_on_tiles([&](std::uint32_t tile) {
    run_task<update_budget>({tile, phases::diagnostics, salt}, fields_.state, fields_.tracers[1 - step % 2][0],
                            fields_.budget);
    column.values.push_back(run_task<sum_budget>({tile, phases::diagnostics + 1, salt}, fields_.budget));
  });
  return column;
}

void LocalModel::start_dump(std::uint64_t step, std::uint64_t salt) {
  if (!is_multiple(step, options_.dump_interval)) return;
  dump_plan_.start_gathers({{fields_.tracers[step % 2][dumped_tracer], &transect_}});
  dump_salt_ = salt;
}

void LocalModel::finish_output() {
  if (const auto salt = std::exchange(dump_salt_, std::nullopt)) {
    dump_plan_.finish_gathers();
    if (dump_plan_.get_local_readers().get_size() != 0) {
      dump_transect(Cells<double>{transect_}, get_argument(fields_.dump, 0), {0, phases::dump, *salt});
    }
  }
  if (const auto salt = std::exchange(output_salt_, std::nullopt)) {
    output_plan_.finish_gathers();
    const reprise::IndexRange writers = output_plan_.get_local_readers();
    for (std::uint32_t writer = writers.begin; writer < writers.end; ++writer) {
      run_task<write_stripe>({writer, phases::output, *salt}, output_plan_.get_cells(stripes_, writer), fields_.output);
    }
  }
}

std::uint64_t LocalModel::compute_checksum() {
  Message hashes;
  for (LocalField& field : storage_) {
    std::uint64_t hash = 0;
    for (std::size_t tile = field.tiles.begin; tile < field.tiles.end; ++tile) {
      hash += reprise::hash_tile(std::as_bytes(field.get_tile(tile)), tile);
    }
    hashes.push_back(std::bit_cast<double>(hash));
  }
  std::uint64_t checksum = 0;
  for (const double hash : communicator_.allreduce_elements(hashes, add_hashes)) {
    checksum = reprise::add_field_to_checksum(checksum, std::bit_cast<std::uint64_t>(hash));
  }
  return checksum;
}

}  // namespace bench::dunmere
