// The checked mode on grids: mistakes inside the memory of a view, and correct kernels that resemble them.
#include <gmock/gmock.h>

#include <random>

#include "runtime/harness.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using Cell = ViewShape::Coordinates;

constexpr std::size_t cell_count = 12;

/// Visits the owned cells, and `margin` more on each side.
void for_each_cell(const auto& view, std::int64_t margin, const auto& visit) {
  for (auto z = view.get_begin(2) - margin; z < view.get_end(2) + margin; ++z) {
    for (auto y = view.get_begin(1) - margin; y < view.get_end(1) + margin; ++y) {
      for (auto x = view.get_begin(0) - margin; x < view.get_end(0) + margin; ++x) visit(x, y, z);
    }
  }
}

template <class T>
void gather_cells(WriteGrid<T> output, ReadGrid<T> input, Cell shift) {
  for_each_cell(output, 0, [&](auto x, auto y, auto z) {
    output(x, y, z) = input(x, y, z) + input(x + shift[0], y + shift[1], z + shift[2]);
  });
}
void scatter_cells(WriteGrid<double> output, ReadGrid<double> input, Cell shift) {
  for_each_cell(output, 0,
                [&](auto x, auto y, auto z) { output(x + shift[0], y + shift[1], z + shift[2]) = input(x, y, z); });
}
void scatter_fluxes(WriteGrid<double> output, ReadGrid<double> input, Cell shift) {
  for_each_cell(output, 0, [&](auto x, auto y, auto z) {
    output(x, y, z) -= input(x, y, z);
    output(x + shift[0], y + shift[1], z + shift[2]) += input(x, y, z);
  });
}

/// Also computes the flux through the tile's first face, so its assignments to ghost cells are redundant.
void scatter_all_fluxes(WriteGrid<double> output, ReadGrid<double> input, Cell /*shift*/) {
  for_each_cell(output, 1, [&](auto x, auto y, auto z) {
    if (x == output.get_end(0)) return;
    output(x, y, z) -= input(x, y, z);
    output(x + 1, y, z) += input(x, y, z);
  });
}
void sweep_rows(WriteGrid<double> output, ReadGrid<double> input, Cell /*shift*/) {
  for_each_cell(output, 1, [&](auto x, auto y, auto z) {
    output(x, y, z) = input(x, y, z) + (x < output.get_begin(0) ? 0 : output(x - 1, y, z));
  });
}
void divide_by_maximum(WriteGrid<double> output, ReadGrid<double> input, Cell /*shift*/) {
  double maximum = 0;
  for_each_cell(input, 1, [&](auto... cell) { maximum = std::max(maximum, input(cell...)); });
  for_each_cell(output, 1, [&](auto... cell) { output(cell...) = input(cell...) / maximum; });
}

/// A hash of the whole padded tile decides one cell of the last owned column.
void mark_corner(WriteGrid<double> output, ReadGrid<double> input, Cell salt) {
  Word hash = hash_value(0, salt);
  for_each_cell(input, 1, [&](auto... cell) { hash = hash_value(hash, input(cell...)); });
  output(output.get_end(0) - 1, output.get_begin(1), output.get_begin(2)) = static_cast<double>(hash >> 40 & 1);
}

/// Its loop extends by `shift` beyond the owned cells.
void fill_cells(WriteGrid<double> output, ReadGrid<double> /*input*/, Cell shift) {
  for_each_cell(output, 0, [&](auto x, auto y, auto z) {
    output(x, y, z) = output(x + shift[0], y + shift[1], z + shift[2]) = 1;
  });
}
/// Changes a sheared box of the padded tile, as a write beyond the ghost width does.
void fill_sheared_box(WriteGrid<double> output, ReadGrid<double> /*input*/, Cell /*shift*/) {
  for_each_cell(output, 1, [&](auto x, auto y, auto z) {
    if (x < 0 ? y > 0 && y <= 6 : y >= 0 && y < 6) output(x, y, z) = 1;
  });
}
double sum_differences(WriteGrid<double> /*output*/, ReadGrid<double> input, Cell shift) {
  double sum = 0;
  for_each_cell(input, 0, [&](auto x, auto y, auto z) {
    sum += std::abs(input(x + shift[0], y + shift[1], z + shift[2]) - input(x, y, z));
  });
  return sum;
}
double find_maximum_difference(WriteGrid<double> /*output*/, ReadGrid<double> input, Cell shift) {
  double maximum = 0;
  for_each_cell(input, 0, [&](auto x, auto y, auto z) {
    maximum = std::max(maximum, std::abs(input(x + shift[0], y + shift[1], z + shift[2]) - input(x, y, z)));
  });
  return maximum;
}

/// Writes the shifted cell only in every third row or plane.
void fill_some_cells(WriteGrid<double> output, ReadGrid<double> /*input*/, Cell shift) {
  for_each_cell(output, 0, [&](auto x, auto y, auto z) {
    if ((shift[0] != 0 ? y : z) % 3 == 1) output(x + shift[0], y + shift[1], z + shift[2]) = 1;
  });
  for_each_cell(output, 0, [&](auto... cell) { output(cell...) = 2; });
}
void mark_random_cells(WriteGrid<double> output, ReadGrid<double> input, Cell shift) {
  for_each_cell(output, 0, [&](auto x, auto y, auto z) {
    if (input(x, y, z) < 10'000) output(x + shift[0], y + shift[1], z + shift[2]) += input(x, y, z);
  });
  for_each_cell(output, 0, [&](auto... cell) { output(cell...) = 2; });
}
/// A boundary condition for the first ghost layer of every tile, which changes only a few of its cells.
void extend_random_cells(WriteGrid<double> output, ReadGrid<double> input, Cell /*shift*/) {
  for_each_cell(output, 1, [&](auto x, auto y, auto z) {
    if (x < output.get_begin(0) && input(x + 1, y, z) < 10'000) output(x, y, z) = input(x + 1, y, z);
  });
}

/// Computes its strides for a ghost width of 1, as for an explicit-shape array. `IsFace` limits it to the first layer.
template <bool IsFace = false>
double sum_with_own_strides(WriteGrid<double> /*output*/, ReadGrid<double> input, Cell shift) {
  const double* cells = &input(input.get_begin(0), input.get_begin(1), input.get_begin(2));
  const std::int64_t row_stride = input.get_end(0) - input.get_begin(0) + 2;
  const std::int64_t plane_stride = row_stride * (input.get_end(1) - input.get_begin(1) + 2);
  double sum = 0;
  for_each_cell(input, 0, [&](auto x, auto y, auto z) {
    if (IsFace && x != input.get_begin(0)) return;
    const double* cell = cells + (x - input.get_begin(0)) + (y - input.get_begin(1)) * row_stride +
                         (z - input.get_begin(2)) * plane_stride;
    sum += std::abs(cell[shift[0] + shift[1] * row_stride + shift[2] * plane_stride] - *cell);
  });
  return sum;
}

struct GridOptions {
  Cell shift{};
  std::size_t ghost_width = 1;
  Stencil stencil = Stencil::box;
  bool is_input_padded = true;
  bool is_output_padded = true;
  bool has_level_axis = false;  ///< The second axis has one tile and no ghost cells.
};

template <auto Kernel, class T = double>
void expect_error(const GridOptions& options, const ::testing::Matcher<std::string>& matcher) {
  const Program program = [&](Node& node) {
    Runtime& runtime = node.runtime;
    const GridAxis axis{cell_count, 2, options.ghost_width};
    const Partition grid =
        runtime.create_grid({axis, options.has_level_axis ? GridAxis{4} : axis, axis}, options.stencil);
    const auto input = runtime.create_field<T>("input", grid);
    const auto output = runtime.create_field<T>("output", grid);
    std::vector<T> values(grid.get_element_count());
    std::ranges::generate(values, [random = std::mt19937(1)]() mutable { return static_cast<T>(random() % 100'000); });
    runtime.write(input[grid.get_whole()], values);
    const auto get_tiles = [&](bool is_padded) { return is_padded ? grid.get_padded_tiles() : grid.get_interiors(); };
    runtime.launch_index<Kernel>(grid.get_tile_count(), output[get_tiles(options.is_output_padded)],
                                 input[get_tiles(options.is_input_padded)], options.shift);
    node.observe_checksum();
  };
  for (ClusterConfig config : {create_sequential_config(), create_config(2)}) {
    config.options.is_checked = true;
    const NodeResult result = run_cluster(config, program).nodes[0];
    EXPECT_THAT(result.error, matcher) << ::testing::PrintToString(options.shift);
    if (!result.error.empty()) continue;
    EXPECT_EQ(result.observations, run_cluster(create_sequential_config(), program).nodes[0].observations);
  }
}

TEST(CheckedGrid, FindsAReadBeyondTheGhostWidth) {
  for (const std::int64_t width : {0, 1, 2}) {
    const auto ghost_width = static_cast<std::size_t>(width);
    const auto message =
        AllOf(HasSubstr("gather_cells"), HasSubstr("ghost width of " + std::to_string(width) + " in its 2nd access"));
    // Without ghost cells, the last row's read leaves the view.
    const auto matcher = width == 0 ? ::testing::Matcher<std::string>(HasSubstr("of its 2nd access")) : message;
    for (const Cell shift :
         {Cell{width + 1, 0, 0}, Cell{-width - 3, 0, 0}, Cell{0, width + 2, 0}, Cell{0, -width - 1, 0}}) {
      expect_error<gather_cells<double>>({shift, ghost_width}, matcher);
      expect_error<gather_cells<float>, float>({shift, ghost_width}, matcher);
      expect_error<gather_cells<int>, int>({shift, ghost_width}, matcher);
    }
    expect_error<gather_cells<double>>({{0, 0, width + 1}, ghost_width}, HasSubstr("past the end of its 2nd access"));
    expect_error<gather_cells<double>>({{width, -width, width}, ghost_width}, "");
  }
}

TEST(CheckedGrid, FindsAReadBeyondTheGhostWidthThatAffectsOnlyAResult) {
  const auto message = HasSubstr("read beyond the ghost width of 1 in its 2nd access");
  for (const Stencil stencil : {Stencil::box, Stencil::star}) {
    for (const Cell shift : {Cell{2, 0, 0}, Cell{-4, 0, 0}, Cell{0, 3, 0}, Cell{0, -2, 0}})
      expect_error<sum_differences>({shift, 1, stencil}, message);
  }
  expect_error<find_maximum_difference>({{2, 0, 0}}, message);
  for (const Cell shift : {Cell{1, 0, 0}, Cell{-1, 1, 0}, Cell{1, -1, 0}, Cell{0, -1, 1}}) {
    expect_error<sum_differences>({shift}, "");
    expect_error<find_maximum_difference>({shift}, "");
  }
}

TEST(CheckedGrid, FindsAReadBeyondTheGhostWidthInASumThatComputesItsStrides) {
  const auto message = HasSubstr("read beyond the ghost width of 1 in its 2nd access");
  for (const Cell shift : {Cell{2, 0, 0}, Cell{-3, 0, 0}, Cell{0, 2, 0}, Cell{0, -2, 0}})
    expect_error<sum_with_own_strides<>>({shift}, message);
  for (const Cell shift : {Cell{1, 0, 0}, Cell{-1, 1, 0}, Cell{1, -1, 0}, Cell{0, -1, 1}}) {
    expect_error<sum_with_own_strides<>>({shift}, "");
    expect_error<sum_with_own_strides<true>>({shift}, "");
  }
}

void store_sum(ReadGrid<double> input, Write<double> sum, std::int64_t shift) {
  for_each_cell(input, 0, [&](auto x, auto y, auto z) { sum[0] += input(x + shift, y, z); });
}

TEST(CheckedGrid, FindsAReadBeyondTheGhostWidthThatAffectsOnlyAPlainView) {
  const auto get_error = [](std::int64_t shift) {
    ClusterConfig config = create_sequential_config();
    config.options.is_checked = true;
    const Program program = [&](Node& node) {
      Runtime& runtime = node.runtime;
      const Partition grid = runtime.create_grid({{cell_count, 2, 1}, {cell_count, 2, 1}});
      const Partition tiles = runtime.create_partition(4, 4);
      const auto input = runtime.create_field<double>("input", grid);
      const auto sums = runtime.create_field<double>("sums", tiles);
      runtime.write(input[grid.get_whole()], std::vector(grid.get_element_count(), 1.0));
      runtime.launch_index<store_sum>(4, input[grid.get_padded_tiles()], sums[tiles], shift);
    };
    return run_cluster(config, program).nodes[0].error;
  };
  EXPECT_THAT(get_error(2), HasSubstr("read beyond the ghost width of 1 in its 1st access"));
  EXPECT_EQ(get_error(-1), "");
}

/// As a task of the C interface. The user data is the offset that it reads, as a Cell.
void sum_untyped_cells(const TaskContext& context) {
  const ReadGrid<double> input(static_cast<const double*>(context.views[0].data), *context.access_types[0].shape);
  const Cell shift = *static_cast<const Cell*>(context.user_data);
  double sum = 0;
  for_each_cell(input, 0, [&](auto x, auto y, auto) { sum += input(x + shift[0], y + shift[1]) + input(x, y + 1); });
  context.set_result(std::as_bytes(std::span(&sum, 1)));
}

TEST(CheckedGrid, FindsAReadBeyondTheGhostWidthInTheResultOfAnUntypedTask) {
  const auto get_error = [](Cell shift) {
    ClusterConfig config = create_sequential_config();
    config.options.is_checked = true;
    const Program program = [&](Node& node) {
      Runtime& runtime = node.runtime;
      const Partition grid = runtime.create_grid({{cell_count, 2, 1}, {cell_count, 2, 1}});
      const auto input = runtime.create_field<double>("input", grid);
      runtime.write(input[grid.get_whole()], std::vector(grid.get_element_count(), 1.0));
      const DynamicAccess access{input.handle, grid.get_padded_tiles().handle, Privilege::read};
      runtime.launch_dynamic(runtime.define_task("sum", sum_untyped_cells, &shift, element_type_of<double>),
                             {.accesses = {&access, 1}, .point_count = 4});
    };
    return run_cluster(config, program).nodes[0].error;
  };
  for (const Cell shift : {Cell{2, 0}, Cell{-2, 0}})
    EXPECT_THAT(get_error(shift), HasSubstr("read beyond the ghost width"));
  EXPECT_EQ(get_error({-1, 1}), "");
}

TEST(CheckedGrid, FindsAWriteBeyondTheGhostWidth) {
  for (const std::int64_t width : {1, 2}) {
    const auto message = HasSubstr("wrote beyond the ghost width of " + std::to_string(width) + " in its 1st access");
    for (const Cell shift :
         {Cell{width + 1, 0, 0}, Cell{-width - 3, 0, 0}, Cell{0, width + 2, 0}, Cell{0, -width - 1, 0}}) {
      const GridOptions options{shift, static_cast<std::size_t>(width)};
      expect_error<fill_cells>(options, message);
      expect_error<scatter_cells>(options, message);
      expect_error<scatter_fluxes>(options, message);
    }
  }
  for (const Cell shift : {Cell{1, 0, 0}, Cell{-1, 1, 0}, Cell{0, 1, -1}}) expect_error<fill_cells>({shift}, "");
  expect_error<fill_sheared_box>({}, "");
}

TEST(CheckedGrid, FindsAWriteBeyondTheGhostWidthInOnlySomeRows) {
  for (const std::int64_t width : {1, 2}) {
    const auto ghost_width = static_cast<std::size_t>(width);
    for (const Cell shift :
         {Cell{width + 1, 0, 0}, Cell{-2 * width, 0, 0}, Cell{0, 2 * width, 0}, Cell{0, -width - 1, 0}}) {
      expect_error<fill_some_cells>({shift, ghost_width}, HasSubstr("wrote beyond the ghost width"));
      expect_error<mark_random_cells>({shift, ghost_width}, HasSubstr("wrote beyond the ghost width"));
    }
    for (const Cell shift : {Cell{width, 0, 0}, Cell{-width, 1, 0}, Cell{width, -1, 0}, Cell{0, -width, 1}}) {
      expect_error<fill_some_cells>({shift, ghost_width}, "");
      expect_error<mark_random_cells>({shift, ghost_width}, "");
    }
  }
  expect_error<extend_random_cells>({}, "");
}

TEST(CheckedGrid, FindsAWriteBeyondTheGhostWidthBeforeAnAxisOfLevels) {
  for (const Cell shift : {Cell{2, 0, 0}, Cell{-2, 0, 0}})
    expect_error<fill_cells>({.shift = shift, .has_level_axis = true}, HasSubstr("wrote beyond the ghost width"));
  expect_error<fill_cells>({.shift = {-1, 0, 1}, .has_level_axis = true}, "");
}

TEST(CheckedGrid, FindsADiagonalReadWithTheStarStencil) {
  for (const Cell shift : {Cell{1, 1, 0}, Cell{0, -1, 1}, Cell{-1, -1, -1}})
    expect_error<gather_cells<double>>({shift, 1, Stencil::star}, HasSubstr("diagonal ghost cell of its 2nd access"));
  expect_error<gather_cells<double>>({{0, 1, 0}, 1, Stencil::star}, "");
}

TEST(CheckedGrid, FindsAGhostCellOfAnInterior) {
  for (const Cell shift : {Cell{1, 0, 0}, Cell{0, 0, -1}}) {
    expect_error<gather_cells<double>>({.shift = shift, .is_input_padded = false},
                                       HasSubstr("2nd access, which is an interior"));
    expect_error<scatter_cells>({.shift = shift, .is_output_padded = false},
                                HasSubstr("1st access, which is an interior"));
  }
  expect_error<gather_cells<double>>({.is_input_padded = false, .is_output_padded = false}, "");
}

TEST(CheckedGrid, FindsAGhostWriteThatANeighbourNeeds) {
  for (const Cell shift : {Cell{1, 0, 0}, Cell{-1, 0, 0}, Cell{0, -1, 0}, Cell{0, 1, 1}}) {
    expect_error<scatter_cells>({shift}, HasSubstr("assigned a ghost cell of its 1st access"));
    expect_error<scatter_fluxes>({shift}, HasSubstr("assigned a ghost cell of its 1st access"));
  }
}

TEST(CheckedGrid, AcceptsAFarChangeThatOnlySomePerturbationsCause) {
  // Other salts still give the symptom for all perturbations in some tile.
  for (const int salt : {2, 3, 7}) expect_error<mark_corner>({{salt, 0, 0}}, "");
}

TEST(CheckedGrid, AcceptsRedundantGhostWritesSweepsAndReductionsOverATile) {
  for (const Stencil stencil : {Stencil::box, Stencil::star}) {
    expect_error<scatter_all_fluxes>({.stencil = stencil}, "");
    expect_error<sweep_rows>({.stencil = stencil}, "");
    expect_error<divide_by_maximum>({.stencil = stencil}, "");
  }
}

}  // namespace
}  // namespace reprise::testing
