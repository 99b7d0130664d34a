#include "runtime/chain_program.hpp"

#include <algorithm>

namespace reprise::testing {
namespace {

using Cell = ViewShape::Coordinates;

/// `margin` plus either part of `radius` is at most the ghost width of the last axis.
struct KernelArguments {
  Word salt = 0;
  std::int64_t margin = 0;
  RowRadius radius;
  std::int64_t diagonal_offset = 1;  ///< 0 or 1: how far the reads of other rows reach along the first axis.
};

bool is_accessible(const ViewShape& shape, Cell cell) {
  const Cell& begin = shape.has_ghost_cells ? shape.padded_begin : shape.begin;
  const Cell& end = shape.has_ghost_cells ? shape.padded_end : shape.end;
  return std::ranges::all_of(std::array{0, 1, 2},
                             [&](int axis) { return cell[axis] >= begin[axis] && cell[axis] < end[axis]; });
}

Word hash_inputs(const TaskContext& context, const KernelArguments& arguments, Cell cell) {
  Word hash = hash_value(arguments.salt, cell);
  if (context.get_future_count() != 0)
    hash = mix_words(hash, detail::load_value<Word>(context.get_future_value(0).data()));
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const auto [element, privilege, shape] = context.access_types[index];
    const auto* words = static_cast<const Word*>(context.views[index].data);
    if (privilege == Privilege::write_discard) continue;
    if (shape == nullptr) {
      hash = mix_words(hash, words[hash % context.views[index].size]);
      continue;
    }
    for (std::int64_t offset = -std::int64_t{arguments.radius.before}; offset <= arguments.radius.after; ++offset) {
      Cell neighbor = cell;
      neighbor[shape->axis_count - 1] += offset;
      if (shape->axis_count > 1)
        neighbor[0] += (static_cast<std::int64_t>(hash % 3) - 1) * (offset == 0 ? 1 : arguments.diagonal_offset);
      if ((offset == 0 || shape->has_ghost_cells) && is_accessible(*shape, neighbor))
        hash = mix_words(hash, words[shape->get_offset(neighbor)]);
    }
  }
  return hash;
}

/// Assigns each cell of the tile and of its margin a hash of the cells around it. The first access is to a grid.
void run_kernel(const TaskContext& context) {
  const auto arguments = detail::load_value<KernelArguments>(context.get_arguments().data());
  const ViewShape& tile = *context.access_types[0].shape;
  Cell begin = tile.begin;
  Cell end = tile.end;
  for (std::size_t axis = 0; axis < tile.axis_count; ++axis) {
    const Strip bounds = axis + 1 == tile.axis_count ? context.strip : Strip();
    begin[axis] = bounds.clamp_row(begin[axis] - arguments.margin);
    end[axis] = bounds.clamp_row(end[axis] + arguments.margin);
  }
  if (context.strip != Strip()) ++strip_count;
  for (Cell cell = begin; cell[2] < end[2]; ++cell[2]) {
    for (cell[1] = begin[1]; cell[1] < end[1]; ++cell[1]) {
      for (cell[0] = begin[0]; cell[0] < end[0]; ++cell[0]) {
        const Word hash = hash_inputs(context, arguments, cell);
        for (std::size_t index = 0; index < context.views.size(); ++index) {
          const auto [element, privilege, shape] = context.access_types[index];
          if (privilege == Privilege::read || (privilege == Privilege::write && hash % 2 == 0)) continue;
          if (is_accessible(*shape, cell))
            static_cast<Word*>(context.views[index].data)[shape->get_offset(cell)] = mix_words(hash, index);
        }
      }
    }
  }
}

Word hash_elements(Read<Word> elements) {
  Word hash = 0;
  for (const Word word : elements) hash = mix_words(hash, word);
  return hash;
}

Word get_parity(Word value) { return value % 2; }

void absorb_cells(ReadGrid<Word> cells, ReadWrite<Word> total) {
  for (std::int64_t z = cells.get_begin(2); z < cells.get_end(2); ++z) {
    for (std::int64_t y = cells.get_begin(1); y < cells.get_end(1); ++y) {
      for (std::int64_t x = cells.get_begin(0); x < cells.get_end(0); ++x)
        total[0] = mix_words(total[0], cells(x, y, z));
    }
  }
}

Word absorb_value(Word value, ReadWrite<Word> total) { return total[0] = mix_words(total[0], value); }

void assign_first_word(Word value, ReadWrite<Word> words) { words[0] = value; }

}  // namespace

ChainProgram::ChainProgram(Node& node, std::uint64_t seed, bool reads_star_corners)
    : node_(node), runtime_(node.runtime), seed_(seed), random_(seed) {
  for (std::uint64_t count = random_() % 3; count != 0; --count)
    axes_.push_back({2 + random_() % 3, 1 + random_() % 2, random_() % 3, random_() % 3 != 0});
  axes_.push_back({9 + random_() % 24, 1 + random_() % 3, (random_() % 7 + 1) / 2, random_() % 3 != 0});
  const bool is_star = random_() % 3 == 0;
  reads_corners_ = !is_star || reads_star_corners;
  grids_ = {runtime_.create_grid(axes_, is_star ? Stencil::star : Stencil::box),
            runtime_.create_grid(axes_, Stencil::local)};
  for (std::size_t field = 0; field < fields_.size(); ++field) create_field(field);
  table_ = runtime_.create_field<Word>("table", table_tiles_);
  runtime_.write(table_[table_tiles_.get_whole()], std::vector<Word>{1, 2, 3});
  condition_ = runtime_.launch<get_parity>(seed);
}

void ChainProgram::run(Interruption interruption, std::size_t interval) {
  for (std::size_t iteration = 0; iteration < interval * body_length; ++iteration) {
    for (std::size_t index = 0; index < body_length; ++index) {
      random_.seed(mix_words(seed_, body_length + iteration));
      if (iteration + 1 == interval * (index + 1)) interrupt_chain(interruption);
      random_.seed(mix_words(seed_, index));
      launch_kernel(iteration);
    }
  }
  observe_results();
}

void ChainProgram::run_phases(const std::function<void(std::size_t, Access<Word>)>& write_output,
                              const std::function<void(std::size_t)>& run_command) {
  constexpr std::size_t iteration_count = 48, phase_count = 7;
  constexpr std::size_t large_element_count = 1 << 17;  // Its read takes no task in the parallel backend.
  const std::size_t tile_count = grids_[0].get_tile_count();
  const Partition tiles = runtime_.create_partition(tile_count, tile_count);
  const Field<Word> totals = runtime_.create_field<Word>("totals", tiles);
  const Partition large_tiles = runtime_.create_partition(seed_ % 4 == 0 ? large_element_count : 2, 2);
  const Field<Word> large = runtime_.create_field<Word>("large", large_tiles);
  std::optional<std::size_t> output_iteration;
  for (std::size_t iteration = 0; iteration < iteration_count; ++iteration) {
    for (std::size_t phase = 0; phase < phase_count; ++phase) {
      random_.seed(mix_words(seed_, (iteration + 1) * phase_count + phase));
      if (const std::uint64_t choice = random_() % 200; choice < static_cast<std::uint64_t>(Interruption::migration)) {
        interrupt_chain(static_cast<Interruption>(choice));
      } else if (choice < 8) {
        runtime_.launch<assign_first_word>(runtime_.launch<hash_elements>(totals[tiles.get_whole()]),
                                           large[large_tiles[iteration % 2]]);
        const std::vector<Word> words = runtime_.read(large[large_tiles.get_whole()]);
        node_.observe(mix_words(words.front(), words[words.size() / 2]));
      } else if (choice < 13 && output_iteration) {
        run_command(*std::exchange(output_iteration, std::nullopt));
      } else if (choice < 24 && phase == 0 && !output_iteration) {
        write_output(output_iteration.emplace(iteration), totals[tiles.get_whole()]);
      }
      random_.seed(mix_words(seed_, phase));
      launch_phase(iteration, totals[tiles]);
    }
  }
  observe_results();
}

void ChainProgram::launch_phase(std::size_t iteration, Access<Word> totals) {
  const std::size_t tile_count = grids_[0].get_tile_count();
  const std::uint64_t kind = random_() % 8;
  for (std::uint64_t count = (kind < 3 ? 2 : 5) + random_() % 4; count != 0; --count) {
    const std::size_t field = random_() % fields_.size();
    if (kind < 4) {
      launch_kernel(iteration, kind == 3);
    } else if (kind < 7 || count % 2 == 0) {
      runtime_.launch_index<absorb_cells>(tile_count, fields_[field][get_grid(field).get_interiors()], totals);
    } else {
      const auto sum =
          runtime_.reduce(Reduction::sum, runtime_.launch_index<absorb_value>(tile_count, condition_, totals));
      runtime_.launch_index<absorb_value>(tile_count, sum, totals);
      if (field == 0) node_.observe(runtime_.wait(sum));
      if (field == 1) condition_ = runtime_.launch<get_parity>(sum);
    }
  }
}

void ChainProgram::launch_kernel(std::size_t iteration, bool is_whole) {
  const std::size_t ghost_width = axes_.back().ghost_width;
  const std::size_t margin = random_() % (reads_corners_ ? ghost_width + 1 : 1);
  const auto draw_radius = [&] { return static_cast<std::uint32_t>(random_() % (ghost_width - margin + 1)); };
  const KernelArguments arguments{
      random_() + iteration, static_cast<std::int64_t>(margin), {draw_radius(), draw_radius()}, reads_corners_ ? 1 : 0};
  const std::size_t tile_count = grids_[0].get_tile_count();
  const bool is_index = random_() % 10 != 0;
  const std::size_t tile = random_() % tile_count;
  std::array<std::size_t, 7> order{0, 1, 2, 3, 4, 5, 6};
  std::ranges::shuffle(order, random_);
  std::vector<DynamicAccess> accesses;
  for (const std::size_t field : std::span(order).first(2 + random_() % 3)) {
    using enum Privilege;
    const Partition& grid = get_grid(field);
    const bool is_padded = random_() % 4 < (field < 3 ? 1 : 3);
    const bool is_written = accesses.empty() || random_() % 5 == 0;
    accesses.push_back({fields_[field].handle,
                        is_index ? (is_padded ? grid.get_padded_tiles() : grid.get_interiors()).handle
                                 : (is_padded ? grid.get_padded_tile(tile) : grid.get_interior(tile)).handle,
                        is_written
                            ? std::array{write_discard, write_discard, write_discard, read_write, write}[random_() % 5]
                            : read});
  }
  if (random_() % 8 == 0) accesses.push_back({table_.handle, table_tiles_.get_whole().handle});
  if (random_() % 16 == 0) accesses.push_back({fields_[order.back()].handle, get_grid(order.back())[tile].handle});
  DynamicLaunch launch{.accesses = accesses, .arguments = std::as_bytes(std::span(&arguments, 1))};
  if (is_index) launch.point_count = tile_count;
  if (!is_index && random_() % 2 == 0) launch.placement = grids_[0].get_placement(random_() % tile_count);
  const DynamicFuture future = condition_;
  if (random_() % 10 == 0) launch.futures = {&future, 1};
  if (random_() % 8 == 0) launch.predicate.emplace(condition_);
  runtime_.launch_dynamic(random_() % 10 == 0 || is_whole
                              ? runtime_.define_task("whole", run_kernel)
                              : runtime_.define_splittable_task("splittable", run_kernel, arguments.radius),
                          launch);
}

void ChainProgram::interrupt_chain(Interruption interruption) {
  const std::size_t field = random_() % fields_.size();
  const Access<Word> whole = fields_[field][get_grid(field).get_whole()];
  if (interruption == Interruption::changed_launch) launch_kernel(0);
  if (interruption == Interruption::read) node_.observe(runtime_.read(whole));
  if (interruption == Interruption::checkpoint) runtime_.request_checkpoint();
  if (interruption == Interruption::dump) {
    dumps_.push_back(runtime_.launch<hash_elements>(whole));
    condition_ = runtime_.launch<get_parity>(dumps_.back());
  } else if (interruption == Interruption::write) {
    const std::size_t element = random_() % get_grid(field).get_element_count();
    runtime_.write(fields_[field][runtime_.create_range(element, element + 1)], std::vector<Word>{element});
  } else if (interruption == Interruption::replaced_field) {
    runtime_.destroy(fields_[field]);
    create_field(field);
  }
}

void ChainProgram::observe_results() {
  for (const Future<Word>& dump : dumps_) node_.observe(runtime_.wait(dump));
  node_.observe_checksum();
}

}  // namespace reprise::testing
