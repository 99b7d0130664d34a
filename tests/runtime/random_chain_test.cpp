// Seeded random programs on grids, with work arrays, write-discard and splittable tasks, give the result of the
// sequential mode, whatever interrupts their chains at any position.
#include <gtest/gtest.h>

#include <atomic>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing {
namespace {

using Cell = ViewShape::Coordinates;

std::atomic<std::uint64_t> strip_count = 0;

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

enum class Interruption : std::uint8_t { changed_launch, read, dump, write, replaced_field, checkpoint, migration };

/// Repeats a random sequence of launches. Each interruption comes one launch later in it than the previous one.
class ChainProgram {
 public:
  ChainProgram(Node& node, std::uint64_t seed, bool reads_star_corners)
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

  /// One in `interval` iterations is interrupted.
  void run(Interruption interruption, std::size_t interval) {
    for (std::size_t iteration = 0; iteration < interval * body_length; ++iteration) {
      for (std::size_t index = 0; index < body_length; ++index) {
        random_.seed(mix_words(seed_, body_length + iteration));
        if (iteration + 1 == interval * (index + 1)) interrupt_chain(interruption);
        random_.seed(mix_words(seed_, index));
        launch_kernel(iteration);
      }
    }
    for (const Future<Word>& dump : dumps_) node_.observe(runtime_.wait(dump));
    node_.observe_checksum();
  }

 private:
  static constexpr std::size_t body_length = 12;

  /// The later fields are work arrays.
  [[nodiscard]] const Partition& get_grid(std::size_t field) const { return grids_[field < 3 ? 0 : 1]; }
  void create_field(std::size_t field) { fields_[field] = runtime_.create_field<Word>("cells", get_grid(field)); }

  void launch_kernel(std::size_t iteration) {
    const std::size_t ghost_width = axes_.back().ghost_width;
    const std::size_t margin = random_() % (reads_corners_ ? ghost_width + 1 : 1);
    const auto draw_radius = [&] { return static_cast<std::uint32_t>(random_() % (ghost_width - margin + 1)); };
    const KernelArguments arguments{random_() + iteration,
                                    static_cast<std::int64_t>(margin),
                                    {draw_radius(), draw_radius()},
                                    reads_corners_ ? 1 : 0};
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
      accesses.push_back(
          {fields_[field].handle,
           is_index ? (is_padded ? grid.get_padded_tiles() : grid.get_interiors()).handle
                    : (is_padded ? grid.get_padded_tile(tile) : grid.get_interior(tile)).handle,
           is_written ? std::array{write_discard, write_discard, write_discard, read_write, write}[random_() % 5]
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
    runtime_.launch_dynamic(random_() % 10 == 0
                                ? runtime_.define_task("whole", run_kernel)
                                : runtime_.define_splittable_task("splittable", run_kernel, arguments.radius),
                            launch);
  }

  void interrupt_chain(Interruption interruption) {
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

  Node& node_;
  Runtime& runtime_;
  std::uint64_t seed_;
  bool reads_corners_ = true;
  std::mt19937_64 random_;
  std::vector<GridAxis> axes_;
  std::array<Partition, 2> grids_;
  std::array<Field<Word>, 7> fields_;
  Partition table_tiles_ = runtime_.create_partition(3, 1);
  Field<Word> table_;
  Future<Word> condition_;
  std::vector<Future<Word>> dumps_;
};

/// Strips of one row or a few, so that small tiles run as wavefronts.
ClusterConfig create_chain_config(std::uint64_t seed) {
  ClusterConfig config = create_random_config(seed);
  config.options.node_count = 1 + seed % 4;
  config.options.strip_bytes = std::array{8, 8, 32, 100, 400}[seed % 5];
  if (seed % 7 == 6) config.options.window_size = 32;
  return config;
}

Program create_program(std::uint64_t seed, Interruption interruption, bool reads_star_corners = true) {
  return [=](Node& node) {
    ChainProgram(node, mix_words(seed, static_cast<Word>(interruption)), reads_star_corners).run(interruption, 2);
  };
}

void check_interruption(Interruption interruption, const std::function<void(ClusterConfig&)>& configure = {}) {
  strip_count = 0;
  std::uint64_t replayed_count = 0;
  check_seeds(24, [&](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    if (configure) configure(config);
    replayed_count += check_against_sequential(config, create_program(seed, interruption)).count_replayed();
  });
  EXPECT_GT(strip_count, 0U);
  EXPECT_GT(replayed_count, 0U);
}

TEST(RandomChains, SurviveAChangedLaunch) { check_interruption(Interruption::changed_launch); }
TEST(RandomChains, ShowEveryValueToARead) { check_interruption(Interruption::read); }
TEST(RandomChains, ShowEveryValueToADump) { check_interruption(Interruption::dump); }
TEST(RandomChains, SeeAPartialWrite) { check_interruption(Interruption::write); }
TEST(RandomChains, SeeAReplacedField) { check_interruption(Interruption::replaced_field); }

TEST(RandomChains, SurviveMigrations) {
  check_interruption(Interruption::migration, [](ClusterConfig& config) {
    config.options.node_count = 2 + config.seed % 3;
    config.options.mean_fragment_length = 1;  // Tiles move only between fragments.
    config.configure_node = [seed = config.seed](NodeContext& context) {
      context.choose_tile_map = create_random_placement(seed, {1, 2, 3, 4, 6, 8, 12}, 4);
    };
  });
}

/// Compares every checkpoint with that of the sequential mode, and resumes from one.
ClusterResult check_checkpoints(const ClusterConfig& config, const Program& program) {
  const std::uint64_t seed = config.seed;
  SCOPED_TRACE(config.description);
  MemoryCheckpointStore expected_store;
  MemoryCheckpointStore store;
  const ClusterResult expected = expected_store.run(create_sequential_config(), program);
  ClusterResult result = store.run(config, program);
  expect_equal_results(expected, result);
  EXPECT_EQ(store.count_acknowledged(), expected_store.count_acknowledged());
  for (std::size_t index = 0; index < store.count_acknowledged(); ++index)
    EXPECT_TRUE(store.get_checkpoint(index).tiles == expected_store.get_checkpoint(index).tiles) << index;
  expect_equal_results(expected, MemoryCheckpointStore(&store.get_checkpoint(seed % store.count_acknowledged()))
                                     .run(create_chain_config(seed + 1), program));
  return result;
}

TEST(RandomChains, SaveEveryValueInACheckpoint) {
  check_seeds(16, [](std::uint64_t seed) {
    check_checkpoints(create_chain_config(seed), create_program(seed, Interruption::checkpoint));
  });
}

/// Traces are so short that their schedules are stored between any two interruptions.
void check_stored_schedules(Interruption interruption) {
  std::uint64_t stored_count = 0;
  check_seeds(4, [&](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    config.max_message_delay /= 10;
    config.options.node_count = 2 + seed % 3;
    config.options.mean_fragment_length = 1;
    config.options.mean_trace_weight = 8U << seed % 2;
    config.options.window_size = 32U << seed % 3;
    config.configure_node = [=](NodeContext& context) {
      context.options.is_replay_disabled = context.options.node_index == 2;
      if (interruption == Interruption::migration)
        context.choose_tile_map = create_random_placement(seed, {1, 2, 3, 4, 6, 8, 12}, 40);
    };
    const Program program = [=](Node& node) {
      ChainProgram(node, mix_words(seed, static_cast<Word>(interruption)), true).run(interruption, 14);
    };
    stored_count +=
        (interruption == Interruption::checkpoint ? check_checkpoints : check_against_sequential)(config, program)
            .sum_counter(&NodeReport::tasks_with_stored_rounds);
  });
  EXPECT_GT(stored_count, 0U);
}

TEST(StoredSchedules, SurviveAChangedLaunch) { check_stored_schedules(Interruption::changed_launch); }
TEST(StoredSchedules, ShowEveryValueToARead) { check_stored_schedules(Interruption::read); }
TEST(StoredSchedules, ShowEveryValueToADump) { check_stored_schedules(Interruption::dump); }
TEST(StoredSchedules, SaveEveryValueInACheckpoint) { check_stored_schedules(Interruption::checkpoint); }
TEST(StoredSchedules, SurviveMigrations) { check_stored_schedules(Interruption::migration); }

TEST(RandomChains, PassTheCheckedMode) {
  const auto check_seed = [](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    config.options.is_checked = true;
    config.options.worker_count = 3;
    // The checked mode rightly reports a read of a diagonal ghost cell under the star stencil.
    check_against_sequential(config, create_program(seed, Interruption::dump, false));
  };
  check_seeds(8, check_seed);
  // Their random assignments resemble a read and a write beyond the ghost width.
  for (const std::uint64_t seed : {105, 708}) check_seed(seed);
}

}  // namespace
}  // namespace reprise::testing
