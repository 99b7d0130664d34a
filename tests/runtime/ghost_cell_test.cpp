// Padded tiles against plain arrays, in every mode, under migration and after a resume.
#include <gmock/gmock.h>

#include <numeric>

#include "output/local_outputs.hpp"
#include "runtime/memory_checkpoints.hpp"
#include "runtime/modes.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing::ghost_cell_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Cell = ViewShape::Coordinates;
using Indices = std::vector<std::size_t>;

struct Box {
  Cell begin;
  Cell end;

  void for_each_cell(const std::function<void(Cell)>& visit) const {
    for (std::int64_t z = begin[2]; z < end[2]; ++z) {
      for (std::int64_t y = begin[1]; y < end[1]; ++y) {
        for (std::int64_t x = begin[0]; x < end[0]; ++x) visit({x, y, z});
      }
    }
  }
  [[nodiscard]] Box widen(Cell widths) const {
    return {{begin[0] - widths[0], begin[1] - widths[1], begin[2] - widths[2]},
            {end[0] + widths[0], end[1] + widths[1], end[2] + widths[2]}};
  }
};

Box get_box(const auto& view) {
  return {{view.get_begin(0), view.get_begin(1), view.get_begin(2)},
          {view.get_end(0), view.get_end(1), view.get_end(2)}};
}

Word hash_cells(const auto& view, Cell widths) {
  Word hash = 0;
  get_box(view).widen(widths).for_each_cell([&](Cell cell) { hash = mix_words(hash, std::apply(view, cell)); });
  return hash;
}

void assign_cells(const auto& view, Cell widths, Word hash) {
  get_box(view).widen(widths).for_each_cell([&](Cell cell) { std::apply(view, cell) = hash_value(hash, cell); });
}

/// Also assigns the ghost cells of `output`, which must be zero before and have no effect afterwards.
void derive_tile(ReadGrid<Word> input, Cell input_widths, WriteGrid<Word> output, Cell output_widths) {
  const Box box = get_box(output);
  box.for_each_cell([&](Cell cell) { std::apply(output, cell) = 0; });
  box.widen(output_widths).for_each_cell([&](Cell cell) { EXPECT_EQ(std::apply(output, cell), 0U); });
  assign_cells(output, output_widths, hash_cells(input, input_widths));
}

void relax_tile(ReadWriteGrid<Word> tile, Cell widths) { assign_cells(tile, widths, hash_cells(tile, widths)); }

/// Applies random operations both to two fields of a random grid and to plain arrays.
class GridModel {
 public:
  GridModel(Runtime& runtime, std::uint64_t seed) : runtime_(runtime), random_(seed) {
    const std::size_t axis_count = 1 + seed % 3;
    for (std::size_t axis = 0; axis < axis_count; ++axis) {
      const std::size_t cell_count = 1 + random_() % (axis_count == 3 ? 6 : 40);
      axes_[axis] = {cell_count, 1 + random_() % std::min<std::size_t>(cell_count, 3), random_() % 3,
                     random_() % 3 != 0};
      widths_[axis] = static_cast<std::int64_t>(axes_[axis].ghost_width);
      whole_.end[axis] = static_cast<std::int64_t>(cell_count);
    }
    axis_count_ = static_cast<std::ptrdiff_t>(axis_count);
    grid_ = runtime.create_grid({axes_.begin(), axes_.begin() + axis_count_}, stencil_);
    for (std::size_t index = 0; index < 2; ++index) {
      fields_[index] = runtime.create_field<Word>("cells", grid_);
      arrays_[index].resize(grid_.get_element_count());
    }
  }

  void run() {
    const std::uint64_t body_seed = random_();
    for (int iteration = 0; iteration < 10; ++iteration) {
      random_.seed(body_seed + (iteration == 6 ? 1 : 0));
      for (int count = 0; count < 10; ++count) apply_operation();
      if (iteration % 4 == 3) runtime_.request_checkpoint();
      ASSERT_EQ(runtime_.read(fields_[iteration % 2][create_box(whole_)]), arrays_[iteration % 2]);
    }
  }

 private:
  Subset create_box(Box box) {
    return runtime_.create_box(grid_, {box.begin.begin(), box.begin.begin() + axis_count_},
                               {box.end.begin(), box.end.begin() + axis_count_});
  }

  [[nodiscard]] Box get_tile_box(std::size_t tile) const {
    Box box{};
    for (std::size_t axis = 0; axis < 3; tile /= axes_[axis++].tile_count) {
      for (std::size_t index = 0; index <= tile % axes_[axis].tile_count; ++index) {
        box.begin[axis] = box.end[axis];
        box.end[axis] += static_cast<std::int64_t>((axes_[axis].cell_count + axes_[axis].tile_count - 1 - index) /
                                                   axes_[axis].tile_count);
      }
    }
    return box;
  }

  Word& get_element(std::size_t field, Cell cell) {
    return arrays_[field][cell[0] + whole_.end[0] * (cell[1] + whole_.end[1] * cell[2])];
  }

  Word get_padded_value(std::size_t field, Box tile, Cell cell) {
    int outside_count = 0;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (cell[axis] < tile.begin[axis] || cell[axis] >= tile.end[axis]) ++outside_count;
      const std::int64_t wrapped = (cell[axis] + 2 * whole_.end[axis]) % whole_.end[axis];
      if (std::exchange(cell[axis], wrapped) != wrapped && !axes_[axis].is_periodic) return 0;
    }
    return outside_count > 1 && stencil_ == Stencil::star ? 0 : get_element(field, cell);
  }

  void derive_array_tile(std::size_t input, std::size_t input_tile, Cell widths, std::size_t output,
                         std::size_t output_tile) {
    const Box box = get_tile_box(input_tile);
    Word hash = 0;
    box.widen(widths).for_each_cell([&](Cell cell) { hash = mix_words(hash, get_padded_value(input, box, cell)); });
    get_tile_box(output_tile).for_each_cell([&](Cell cell) { get_element(output, cell) = hash_value(hash, cell); });
  }

  void write_box(std::size_t field) {
    Box box{};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      box.begin[axis] = static_cast<std::int64_t>(random_() % axes_[axis].cell_count);
      box.end[axis] = std::min(box.begin[axis] + 2, whole_.end[axis]);
    }
    std::vector<Word> values;
    box.for_each_cell([&](Cell cell) { values.push_back(get_element(field, cell) += 1); });
    runtime_.write(fields_[field][create_box(box)], values);
  }

  void apply_operation() {
    const std::size_t tile_count = grid_.get_tile_count();
    const std::size_t input = random_() % 4 / 3;
    const std::size_t output = 1 - input;
    const bool is_input_padded = random_() % 4 != 0;
    const bool is_output_padded = random_() % 2 == 0;
    const Cell input_widths = is_input_padded ? widths_ : Cell{};
    const Cell output_widths = is_output_padded ? widths_ : Cell{};
    const std::uint64_t choice = random_() % 6;
    if (choice == 0) {
      write_box(input);
    } else if (choice == 1) {
      runtime_.launch_index<relax_tile>(tile_count, fields_[input][grid_.get_padded_tiles()], widths_);
      for (std::size_t tile = 0; tile < tile_count; ++tile) derive_array_tile(input, tile, widths_, input, tile);
    } else if (choice <= 3) {
      const auto get_list = [&](bool is_padded) {
        return is_padded ? grid_.get_padded_tiles() : grid_.get_interiors();
      };
      runtime_.launch_index<derive_tile>(tile_count, fields_[input][get_list(is_input_padded)], input_widths,
                                         fields_[output][get_list(is_output_padded)], output_widths);
      for (std::size_t tile = 0; tile < tile_count; ++tile) derive_array_tile(input, tile, input_widths, output, tile);
    } else {
      const auto get_view = [&](bool is_padded, std::size_t tile) {
        return is_padded ? grid_.get_padded_tile(tile) : grid_.get_interior(tile);
      };
      const std::array tiles{random_() % tile_count, random_() % tile_count, random_() % tile_count};
      runtime_.launch_at<derive_tile>(grid_.get_placement(tiles[2]),
                                      fields_[input][get_view(is_input_padded, tiles[0])], input_widths,
                                      fields_[output][get_view(is_output_padded, tiles[1])], output_widths);
      derive_array_tile(input, tiles[0], input_widths, output, tiles[1]);
    }
  }

  Runtime& runtime_;
  std::mt19937_64 random_;
  Stencil stencil_ = random_() % 3 == 0 ? Stencil::star : Stencil::box;
  std::ptrdiff_t axis_count_ = 0;
  std::array<GridAxis, 3> axes_{};
  Cell widths_{};
  Box whole_{{0, 0, 0}, {1, 1, 1}};
  Partition grid_;
  std::array<Field<Word>, 2> fields_;
  std::array<std::vector<Word>, 2> arrays_;
};

/// Runs `program` sequentially, on random nodes with and without migrations, and from each checkpoint of those runs.
void check_all_modes(std::uint64_t seed, const Program& program) {
  ClusterConfig migrating_config = create_random_config(seed + 3);
  migrating_config.configure_node = [=](NodeContext& context) {
    context.choose_tile_map = [random = std::mt19937_64(seed)](TileMap map) mutable {
      for (std::uint32_t tile_count = 1; tile_count <= 27; ++tile_count) {
        map = create_random_placement(random(), {tile_count}, 3)(map).value_or(map);
      }
      return map;
    };
  };
  const std::array configs{create_sequential_config(), create_random_config(seed), migrating_config};
  const Program observed_program = [&](Node& node) {
    program(node);
    node.observe_checksum();
  };
  const ClusterResult expected = run_cluster(configs[0], observed_program);
  SCOPED_TRACE(configs[1].description);
  for (std::size_t index = 0; index < configs.size(); ++index) {
    MemoryCheckpointStore store;
    expect_equal_results(expected, store.run(configs[index], observed_program));
    ASSERT_GE(store.count_acknowledged(), 2U);
    expect_equal_results(
        expected, MemoryCheckpointStore(&store.get_checkpoint(1)).run(configs[(index + 1) % 3], observed_program));
  }
}

TEST(GhostCellsOfRandomGrids, EqualPlainArrays) {
  check_seeds(
      24, [](std::uint64_t seed) { check_all_modes(seed, [=](Node& node) { GridModel(node.runtime, seed).run(); }); });
}

void advance_padded_tile(Write<Word> output, Read<Word> padded_tile) {
  Word hash = 1;
  for (const Word word : padded_tile) hash = mix_words(hash, word);
  fill_words(output, hash);
}

void advance_tile_and_halo(Write<Word> output, Read<Word> tile, Read<Word> halo) {
  std::vector<Word> words(tile.begin(), tile.end());
  words.insert(words.end(), halo.begin(), halo.end());
  advance_padded_tile(output, {words.data(), words.size()});
}

void compare_padded_tiles_with_halos(Runtime& runtime, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Indices sizes{1 + random() % 5};
  for (std::uint64_t count = random() % 12; count > 0; --count) sizes.push_back(random() % 5);
  const Partition tiles = runtime.create_partition(sizes);
  std::vector<Subset> halos;
  for (std::size_t tile = 0; tile < sizes.size(); ++tile) {
    Indices indices(random() % 6);
    for (std::size_t& index : indices) index = random() % tiles.get_element_count();
    halos.push_back(runtime.create_subset(indices));
  }
  const SubsetList halo_list = runtime.create_subset_list(halos);
  const Partition mesh = runtime.add_ghost_cells(tiles, halo_list);
  std::array plain{runtime.create_field<Word>("plain", tiles), runtime.create_field<Word>("plain", tiles)};
  Field<Word> padded = runtime.create_field<Word>("padded", mesh);
  for (std::size_t step = 0; step < 12; ++step) {
    const Field<Word> next = runtime.create_field<Word>("padded", mesh);
    runtime.launch_index<advance_padded_tile>(sizes.size(), next[mesh], padded[mesh.get_padded_tiles()]);
    runtime.launch_index<advance_tile_and_halo>(sizes.size(), plain[1][tiles], plain[0][tiles], plain[0][halo_list]);
    runtime.destroy(std::exchange(padded, next));
    std::swap(plain[0], plain[1]);
    if (step % 4 == 2) runtime.request_checkpoint();
    ASSERT_EQ(runtime.read(padded[mesh.get_whole()]), runtime.read(plain[0][tiles.get_whole()]));
  }
  runtime.destroy(mesh);
}

TEST(GhostCellsOfRandomMeshes, EqualTheirHalos) {
  check_seeds(16, [](std::uint64_t seed) {
    check_all_modes(seed, [=](Node& node) { compare_padded_tiles_with_halos(node.runtime, seed); });
  });
}

std::vector<int> list_values(Read<int> values) { return {values.begin(), values.end()}; }
void add_one(Sum<int> values) { values.accumulate(0, 1); }
template <class View>
std::uintptr_t get_address(View view) {
  return reinterpret_cast<std::uintptr_t>(&view(view.get_begin(0), view.get_begin(1)));
}

using GhostCells = ModeTest;
INSTANTIATE_FOR_ALL_MODES(GhostCells);

void sum_values(Read<int> values, Write<int> sum) { sum[0] = std::accumulate(values.begin(), values.end(), 0); }

TEST_P(GhostCells, SurroundATileAndStayOutOfTheChecksum) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{3, 2, 1, true}, {2, 1, 1}});
    const auto field = runtime.create_field<int>("padded", grid);
    runtime.write(field[runtime.create_box(grid, {0, 0}, {3, 2})], std::vector{1, 2, 3, 4, 5, 6});
    EXPECT_THAT(runtime.wait(runtime.launch<list_values>(field[grid.get_padded_tile(1)])),
                ElementsAre(0, 0, 0, 2, 3, 1, 5, 6, 4, 0, 0, 0));
    const std::vector<int> values = runtime.read(field[grid.get_whole()]);
    EXPECT_THAT(values, ElementsAre(1, 2, 4, 5, 3, 6));
    const std::uint64_t checksum = runtime.compute_checksum();
    runtime.destroy(field);
    runtime.write(runtime.create_field<int>("plain", runtime.create_partition(Indices{4, 2}))[grid.get_whole()],
                  values);
    EXPECT_EQ(runtime.compute_checksum(), checksum);
  });
}

TEST_P(GhostCells, OfOneTileReachEveryPointOfAnIndexLaunch) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{3, 3, 1, true}});
    const auto field = runtime.create_field<int>("padded", grid);
    for (int tile = 0; tile < 3; ++tile) {
      const std::vector values{tile + 1, tile + 2, tile + 3};
      runtime.write(field[grid.get_whole()], values);
      const Partition points = runtime.create_partition(12, 12);
      const auto sums = runtime.create_field<int>("sums", points);
      runtime.launch_index<sum_values>(12, field[grid.get_padded_tile(tile)], sums[points]);
      EXPECT_EQ(runtime.read(sums[points.get_whole()]), std::vector(12, 3 * tile + 6));
    }
  });
}

TEST(GhostCellsOnOneNode, ShareTheMemoryOfTheirTile) {
  const ClusterResult result = run_cluster(create_config(1), [](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{8, 2, 1, true}, {8, 2, 1, true}});
    const auto field = runtime.create_field<int>("padded", grid);
    const auto first = runtime.wait(runtime.launch<get_address<WriteGrid<int>>>(field[grid.get_interior(0)]));
    const auto second = runtime.wait(runtime.launch<get_address<ReadGrid<int>>>(field[grid.get_padded_tile(1)]));
    EXPECT_EQ(second - first, sizeof(int) * 6 * 6);
  });
  EXPECT_EQ(result.nodes[0].error, "");
}

TEST(GridStore, LoadsUnderOtherTiles) {
  const TemporaryDirectory directory;
  const std::string path = directory / "grid.zarr";
  ClusterConfig config = create_config(1);
  config.configure_node = [](NodeContext& context) { context.outputs = create_local_output_service(); };
  const std::vector values{1, 2, 3, 4, 5, 6};
  run_cluster(config, [&](Node& node) {
    const Partition grid = node.runtime.create_grid({{3, 2, 1}, {2, 1, 1}});
    const auto field = node.runtime.create_field<int>("cells", grid);
    node.runtime.write(field[node.runtime.create_box(grid, {0, 0}, {3, 2})], values);
    node.runtime.save_fields(path, {{"cells", field}});
  });
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    const Partition grid = node.runtime.create_grid({{3, 3}, {2, 1, 2}});
    const auto field = node.runtime.create_field<int>("cells", grid);
    EXPECT_THAT(node.runtime.describe_store(path).shapes.at("cells"), ElementsAre(2, 3));
    node.runtime.load_fields(path, {{"cells", field}});
    EXPECT_EQ(node.runtime.read(field[node.runtime.create_box(grid, {0, 0}, {3, 2})]), values);
  });
  EXPECT_EQ(result.nodes[0].error, "");
}

TEST_P(GhostCells, MisuseIsRefused) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const auto expect_error = [](const std::string& text, const std::function<void()>& call) {
      EXPECT_THAT(call, ThrowsMessage<Error>(HasSubstr(text)));
    };
    const Partition tiles = runtime.create_partition(4, 2);
    const Partition grid = runtime.create_grid({{4, 2, 1}});
    const auto plain = runtime.create_field<int>("plain", tiles);
    const auto padded = runtime.create_field<int>("padded", grid);
    expect_error("the number of axes is 0", [&] { runtime.create_grid({}); });
    expect_error("the tile count of the 2nd axis is 3", [&] { runtime.create_grid({{4}, {2, 3}}); });
    expect_error("the cell count of the 2nd axis", [&] { runtime.create_grid({{1U << 30}, {1U << 30}}); });
    expect_error("is not a range of the 4 cells", [&] { runtime.create_box(grid, {1}, {5}); });
    expect_error("not a grid", [&] { runtime.create_box(tiles, {0}, {1}); });
    expect_error("no ghost cells", [&] { std::ignore = tiles.get_padded_tiles(); });
    expect_error("2 halos for 3 tiles",
                 [&] { runtime.add_ghost_cells(runtime.create_partition(3, 3), tiles.get_tiles()); });
    expect_error("the 2nd halo has the 4th element",
                 [&] { runtime.add_ghost_cells(runtime.create_partition(3, 2), tiles.get_tiles()); });
    expect_error("was not created with", [&] { runtime.launch<list_values>(plain[grid.get_padded_tile(0)]); });
    expect_error("needs a ReadGrid", [&] { runtime.launch<list_values>(padded[grid.get_interior(0)]); });
    expect_error("needs a padded tile or an interior",
                 [&] { runtime.launch<get_address<ReadGrid<int>>>(padded[grid[0]]); });
    expect_error("pass the tile itself", [&] { runtime.launch<add_one>(padded[grid.get_padded_tile(0)]); });
    expect_error("pass the tile itself", [&] { runtime.read(padded[grid.get_padded_tile(0)]); });
    runtime.destroy(grid.get_padded_tiles());
    expect_error("list of padded tiles of field \"late\" was destroyed",
                 [&] { runtime.create_field<int>("late", grid); });
  });
}

}  // namespace
}  // namespace reprise::testing::ghost_cell_test
