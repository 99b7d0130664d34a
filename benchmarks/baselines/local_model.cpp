#include "baselines/local_model.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "data/checksum.hpp"

namespace bench::dunmere {
namespace {

constexpr double no_timestep_limit = std::numeric_limits<double>::infinity();

/// Converts to the view that a task parameter declares.
template <class Element>
struct Cells {
  std::span<Element> cells;
  template <class View>
  operator View() const {  // NOLINT(google-explicit-constructor)
    return View(cells.data(), cells.size());
  }
};

Cells<double> get_argument(LocalField* field, std::uint32_t tile) { return {(*field)[tile]}; }
Cells<const double> get_argument(std::span<const double> cells, std::uint32_t /*tile*/) { return {cells}; }
double get_argument(double value, std::uint32_t /*tile*/) { return value; }

double add_hashes(double first, double second) {
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(first) + std::bit_cast<std::uint64_t>(second));
}

}  // namespace

LocalModel::LocalModel(const Options& options, const Grid& grid, const Homes& homes, Communicator& communicator)
    : options_(options),
      communicator_(communicator),
      homes_(homes),
      tiles_(list_tiles(homes, communicator.get_node_index())),
      tile_counts_(communicator.get_node_count()),
      fields_(options,
              [this](const char* /*name*/, std::size_t count, std::size_t size) { return create_field(count, size); }),
      solver_flux_(*fields_.flux),
      residuals_{reprise::Reduction::sum, std::vector<double>(tiles_.size())},
      halo_plan_(communicator, Channel::halo, homes, homes, [&](std::uint32_t tile) { return grid.get_halo(tile); }),
      dump_plan_(communicator, Channel::dump, homes, get_homes(1),
                 [&](std::uint32_t /*reader*/) { return grid.get_transect(); }),
      output_plan_(communicator, Channel::output, homes, get_homes(writer_count),
                   [&](std::uint32_t writer) { return grid.get_stripe(writer, writer_count); }),
      state_halos_(halo_plan_.create_buffer()),
      transect_(dump_plan_.create_buffer()),
      stripes_(output_plan_.create_buffer()) {
  for (auto& level : tracer_halos_) level.fill(state_halos_);
  for (const std::uint32_t home : homes) ++tile_counts_[home];
  std::vector<std::uint32_t> next_rows(tile_counts_.size());
  std::exclusive_scan(tile_counts_.begin(), tile_counts_.end(), next_rows.begin(), 0);
  for (const std::uint32_t home : homes) row_indices_.push_back(next_rows[home]++);
  run_on_tiles([this](std::uint32_t tile) {
    (halo_plan_.has_remote_cells(tile) ? boundary_tiles_ : interior_tiles_).push_back(tile);
  });
}

Homes LocalModel::get_homes(std::size_t tile_count) const {
  return tile_count == homes_.size() ? homes_ : place_in_blocks(tile_count, communicator_.get_node_count());
}

LocalField* LocalModel::create_field(std::size_t tile_count, std::size_t tile_size) {
  LocalField& field = storage_.emplace_back(tile_count);
  for (const std::uint32_t tile : list_tiles(get_homes(tile_count), communicator_.get_node_index())) {
    field[tile].resize(tile_size);
  }
  return &field;
}

/// A field stands for its tile `key.tile`.
template <auto Task, class... Arguments>
auto LocalModel::run_task(TaskKey key, Arguments... arguments) {
  communicator_.make_progress();
  return Task(get_argument(arguments, key.tile)..., PointIndex{}, key);
}

std::uint64_t LocalModel::start_reduction(const std::vector<Column>& columns) {
  Message rows;
  for (std::size_t index = 0; index < tiles_.size(); ++index) {
    for (const Column& column : columns) rows.push_back(column.values[index]);
  }
  std::vector<bool> is_sum(columns.size());
  std::transform(columns.begin(), columns.end(), is_sum.begin(),
                 [](const Column& column) { return column.reduction == reprise::Reduction::sum; });
  std::vector<int> value_counts = tile_counts_;
  for (int& count : value_counts) count *= static_cast<int>(columns.size());
  return communicator_.start_allreduce(std::move(rows), value_counts,
                                       [this, is_sum](Message& values, bool is_complete) {
                                         if (!is_complete) return;
                                         Message totals;
                                         for (std::size_t column = 0; column < is_sum.size(); ++column) {
                                           double& total = totals.emplace_back(is_sum[column] ? 0 : no_timestep_limit);
                                           for (const std::uint32_t row : row_indices_) {
                                             const double value = values[row * is_sum.size() + column];
                                             total = is_sum[column] ? total + value : std::min(total, value);
                                           }
                                         }
                                         values = std::move(totals);
                                       });
}

void LocalModel::run_io(std::uint64_t step, std::uint64_t salt) {
  if (is_multiple(step, output_interval)) {
    output_plan_.start_gathers({{fields_.state, &stripes_}});
    output_salt_ = salt;
  }
  const std::span<double> forcing = forcing_;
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

double LocalModel::run_solver_tasks(std::uint32_t tile, std::uint32_t iteration, double timestep, std::uint64_t salt) {
  const std::uint32_t phase = get_solver_phase(options_, iteration);
  run_task<compute_flux>({tile, phase, salt}, fields_.state, halo_plan_.get_cells(state_halos_, tile), fields_.mask,
                         &solver_flux_, timestep);
  run_task<compute_tendency>({tile, phase + 1, salt}, &solver_flux_, fields_.metrics, fields_.stress, fields_.tendency);
  return run_task<correct_state>({tile, phase + 2, salt}, fields_.tendency, fields_.state);
}

void LocalModel::run_solver(std::uint32_t tile, std::uint32_t iteration, double timestep, std::uint64_t salt) {
  residuals_.values[row_indices_[tile] - row_indices_[tiles_.front()]] =
      is_wet(tile) ? run_solver_tasks(tile, iteration, timestep, salt) : 0;
}

bool LocalModel::has_hot_tiles() const {
  return std::ranges::any_of(tiles_, [this](std::uint32_t tile) { return (*states_)[tile] == TileState::hot; });
}

void LocalModel::run_subcycles(std::uint32_t iteration, double timestep, std::uint64_t salt) {
  for (std::uint32_t subcycle = 1; options_.has_storm && subcycle < options_.storm_subcycle_count; ++subcycle) {
    run_with_halos([&](std::uint32_t tile) {
      if ((*states_)[tile] == TileState::hot) run_solver_tasks(tile, iteration, timestep, salt);
    });
    start_exchange({{fields_.state, &state_halos_, states_, TileState::hot}});
  }
}

void LocalModel::publish_fluxes() {
  run_on_tiles([this](std::uint32_t tile) {
    if (is_wet(tile)) std::swap(solver_flux_[tile], (*fields_.flux)[tile]);
  });
}

Column LocalModel::run_timestep_limit(std::uint64_t salt) {
  Column column{reprise::Reduction::min, {}};
  run_on_tiles([&](std::uint32_t tile) {
    column.values.push_back(is_wet(tile) ? run_task<limit_timestep>({tile, phases::timestep, salt}, fields_.state)
                                         : no_timestep_limit);
  });
  return column;
}

void LocalModel::run_tracer(std::uint32_t tile, std::uint32_t tracer, std::uint64_t step, std::uint64_t salt) {
  if ((*tracer_states_[step % 2])[tile] == TileState::dry) return;
  const std::uint32_t phase = phases::tracers + 3 * tracer;
  LocalField* current = fields_.tracers[step % 2][tracer];
  LocalField* next = fields_.tracers[1 - step % 2][tracer];
  run_task<advect_tracer>({tile, phase, salt}, current, halo_plan_.get_cells(tracer_halos_[step % 2][tracer], tile),
                          fields_.flux, next);
  run_task<diffuse_tracer>({tile, phase + 1, salt}, current, next);
  run_task<limit_tracer>({tile, phase + 2, salt}, next);
}

Column LocalModel::run_diagnostics(std::uint64_t step, std::uint64_t salt) {
  Column column{reprise::Reduction::sum, {}};
  run_on_tiles([&](std::uint32_t tile) {
    if (!is_wet(tile)) return column.values.push_back(0);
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
    if (!dump_plan_.get_local_readers().empty()) {
      dump_transect(Cells<double>{transect_}, get_argument(fields_.dump, 0), {0, phases::dump, *salt});
    }
  }
  if (const auto salt = std::exchange(output_salt_, std::nullopt)) {
    output_plan_.finish_gathers();
    for (const std::uint32_t writer : output_plan_.get_local_readers()) {
      run_task<write_stripe>({writer, phases::output, *salt}, output_plan_.get_cells(stripes_, writer), fields_.output);
    }
  }
}

std::uint64_t LocalModel::compute_checksum() {
  if (!fields_.forcing->front().empty()) fields_.forcing->front() = forcing_;
  Message hashes;
  for (LocalField& field : storage_) {
    std::uint64_t hash = 0;
    for (std::size_t tile = 0; tile < field.size(); ++tile) {
      if (!field[tile].empty()) hash += reprise::hash_tile(std::as_bytes(std::span(field[tile])), tile);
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
