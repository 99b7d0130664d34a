// Work arrays, the write-discard privilege and splittable tasks.
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "runtime/modes.hpp"

namespace reprise::testing::declaration_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

using Declarations = ModeTest;
INSTANTIATE_FOR_ALL_MODES(Declarations);

template <class View>
void number_cells(View cells, std::int64_t margin, int offset) {
  for (std::int64_t x = cells.get_begin(0) - margin; x < cells.get_end(0); ++x) cells(x) = offset + x;
}
std::vector<int> list_values(Read<int> values) { return {values.begin(), values.end()}; }
bool return_false() { return false; }

TEST_P(Declarations, AWorkArrayKeepsItsGhostCellsUntilAWriteDiscard) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{4, 2, 2, true}}, Stencil::local);
    const auto field = runtime.create_field<int>("work", grid);
    const Access<int> tiles = field[grid.get_padded_tiles()];
    const auto list_second_tile = [&] {
      return runtime.wait(runtime.launch_at<list_values>(grid.get_placement(0), field[grid.get_padded_tile(1)]));
    };
    runtime.launch_index<number_cells<WriteGrid<int>>>(2, tiles, 2, 10);
    runtime.launch_index<number_cells<WriteGrid<int>>>(2, tiles, 0, 20);
    runtime.launch_index_if<number_cells<WriteDiscardGrid<int>>>(runtime.launch<return_false>(), 2, tiles, 1, 30);
    EXPECT_THAT(list_second_tile(), ElementsAre(10, 11, 22, 23, 0, 0));
    runtime.launch_index<number_cells<WriteDiscardGrid<int>>>(2, tiles, 1, 40);
    EXPECT_THAT(list_second_tile(), ElementsAre(0, 41, 42, 43, 0, 0));
    EXPECT_THAT(runtime.read(field[runtime.create_box(grid, {0}, {4})]), ElementsAre(40, 41, 42, 43));
  });
}

TEST_P(Declarations, ABoxOfAWorkArrayLeavesOutItsGhostCells) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{2, 2, 1}, {1, 1, 1}, {2, 1, 0}}, Stencil::local);
    const auto field = runtime.create_field<int>("work", grid);
    runtime.write(field[runtime.create_box(grid, {0, 0, 0}, {2, 1, 2})], std::vector{1, 2, 3, 4});
    EXPECT_THAT(runtime.read(field[grid[1]]), ElementsAre(0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0));
  });
}

using Row = std::array<std::int64_t, 512>;

// Only the one worker of one node uses these.
std::string call_order;
std::set<const Row*> row_addresses;

void square_rows(WriteDiscardGrid<Row> squares, Splittable<> strip) {
  for (auto y = strip.clamp_row(squares.get_begin(0)); y < strip.clamp_row(squares.get_end(0) + 1); ++y) {
    squares(y).fill(y * y);
    call_order += 's';
    row_addresses.insert(&squares(y));
  }
}

void add_differences(ReadGrid<Row> squares, ReadWriteGrid<std::int64_t> sums, Splittable<0, 1> /*strip*/) {
  for (std::int64_t y = sums.get_begin(0); y < sums.get_end(0); ++y) {
    sums(y) += squares(y + 1).back() - squares(y).front();
    call_order += 'd';
  }
}

void zero_rows(WriteDiscardGrid<Row> rows, Splittable<> /*strip*/) {
  for (std::int64_t y = rows.get_begin(0); y < rows.get_end(0); ++y) rows(y) = {};
}

TEST(Wavefront, InterleavesTasksAndStoresADeadValueInAFewRows) {
  ClusterConfig config = create_config(1);
  config.options.strip_bytes = sizeof(Row);
  const ClusterResult result = run_cluster(config, [](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{100, 1, 1}}, Stencil::local);
    const auto squares = runtime.create_field<Row>("squares", grid);
    const auto sums = runtime.create_field<std::int64_t>("sums", grid);
    // On a loaded machine, a task may start before the next one is launched.
    std::size_t min_address_count = 101;
    for (int step = 0; step < 10; ++step) {
      row_addresses.clear();
      runtime.launch<square_rows>(squares[grid.get_padded_tile(0)], splittable);
      runtime.launch<add_differences>(squares[grid.get_padded_tile(0)], sums[grid.get_interior(0)], splittable);
      runtime.launch<zero_rows>(squares[grid.get_interior(0)], splittable);
      EXPECT_THAT(runtime.read(sums[runtime.create_box(grid, {98}, {100})]),
                  ElementsAre(197 * (step + 1), 199 * (step + 1)));
      min_address_count = std::min(min_address_count, row_addresses.size());
    }
    EXPECT_LE(min_address_count, 4U);
    EXPECT_THAT(call_order, HasSubstr("ssdsdsdsd"));
  });
  EXPECT_EQ(result.nodes[0].error, "");
}

void record_tile(WriteGrid<Row> rows) {
  call_order += rows.get_begin(0) == 0 ? '0' : '1';
  std::this_thread::sleep_for(std::chrono::microseconds(200));
}

TEST(TileOrder, RunsIndependentTasksOfALargeTileConsecutively) {
  const ClusterResult result = run_cluster(create_config(1), [](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{128, 2, 1}});
    std::array<Field<Row>, 3> fields;
    for (Field<Row>& field : fields) field = runtime.create_field<Row>("rows", grid);
    for (int step = 0; step < 20; ++step) {
      for (const Field<Row> field : fields) runtime.launch_index<record_tile>(2, field[grid.get_interiors()]);
      node.observe_checksum();
    }
  });
  EXPECT_EQ(result.nodes[0].error, "");
  EXPECT_THAT(call_order, HasSubstr("000111"));
}

void skip_last_element(WriteDiscard<double> values) { std::ranges::fill(values.first(values.size() - 1), 1); }
double read_discarded_element(WriteDiscard<double> values) {
  const double previous = std::max(0.0, values[0]);
  std::ranges::fill(values, 1);
  return previous;
}
void read_next_row(ReadGrid<double> input, WriteGrid<double> output, Splittable<1, 0> /*strip*/) {
  for (std::int64_t y = output.get_begin(0); y < output.get_end(0); ++y) output(y) = input(y + 1);
}
void number_rows_from_zero(WriteGrid<double> output, Splittable<> /*strip*/) {
  for (std::int64_t y = output.get_begin(0); y < output.get_end(0); ++y) output(y) = y - output.get_begin(0);
}
void assign_margin_in_every_strip(WriteGrid<double> output, Splittable<> /*strip*/) {
  for (std::int64_t y = output.get_begin(0) - 1; y < output.get_end(0); ++y) output(y) = 1;
}

TEST_P(Declarations, TheCheckedModeFindsFalseOnes) {
  const auto expect_error = [](const std::string& text, const auto& launch) {
    ClusterConfig config = GetParam().config;
    config.options.is_checked = true;
    const ClusterResult result = run_cluster(config, [&](Node& node) {
      const Partition grid = node.runtime.create_grid({{8, 2, 1, true}});
      const std::array fields{node.runtime.create_field<double>("a", grid),
                              node.runtime.create_field<double>("b", grid)};
      launch(node.runtime, grid, fields[0], fields[1]);
    });
    EXPECT_THAT(result.nodes[0].error, HasSubstr(text));
  };
  expect_error("the 4th element of its 1st access depends on discarded values",
               [](Runtime& runtime, const Partition& grid, Field<double> a, Field<double>) {
                 runtime.launch<skip_last_element>(a[grid[0]]);
               });
  expect_error("its result depends on discarded values",
               [](Runtime& runtime, const Partition& grid, Field<double> a, Field<double>) {
                 runtime.launch<read_discarded_element>(a[grid[0]]);
               });
  expect_error("a radius of 1 rows before and 0 after, but the 2nd element of its 2nd access differs",
               [](Runtime& runtime, const Partition& grid, Field<double> a, Field<double> b) {
                 runtime.launch<read_next_row>(a[grid.get_padded_tile(0)], b[grid.get_interior(0)], splittable);
               });
  expect_error("the 3rd element of its 1st access differs when it runs a row at a time",
               [](Runtime& runtime, const Partition& grid, Field<double> a, Field<double>) {
                 runtime.launch<number_rows_from_zero>(a[grid.get_interior(0)], splittable);
               });
  expect_error("assigned a row outside its strip in its 1st access",
               [](Runtime& runtime, const Partition& grid, Field<double> a, Field<double>) {
                 runtime.launch<assign_margin_in_every_strip>(a[grid.get_padded_tile(0)], splittable);
               });
}

void do_nothing(const TaskContext& /*context*/) {}

TEST_P(Declarations, ASplittableTaskWithoutCommonRowsIsRefused) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition surface = runtime.create_grid({{4}, {6}});
    const Partition volume = runtime.create_grid({{4}, {6}, {3}});
    const Handle level = runtime.create_field<double>("level", surface).handle;
    const Handle salt = runtime.create_field<double>("salt", volume).handle;
    const DynamicAccess output{level, surface.get_interior(0).handle, Privilege::write};
    const auto expect_error = [&](const std::string& text, const std::vector<DynamicAccess>& accesses,
                                  std::string_view path = {}) {
      const TaskType& task = runtime.define_splittable_task("kernel", do_nothing, {1});
      EXPECT_THAT([&] { runtime.launch_dynamic(task, {.accesses = accesses, .output_path = path}); },
                  ThrowsMessage<Error>(HasSubstr(text)));
    };
    expect_error("field \"salt\" has the rows [0, 3) of its grid's last axis, and an earlier access has [0, 6)",
                 {output, {salt, volume.get_interior(0).handle}});
    expect_error("must be a padded tile or an interior of a grid", {{level, surface[0].handle, Privilege::write}});
    expect_error("must write a padded tile", {{level, surface.get_interior(0).handle}});
    expect_error("cannot declare an output file", {output}, "output");
  });
}

}  // namespace
}  // namespace reprise::testing::declaration_test
