// The checked mode in C++. command_test.cpp covers C and Fortran.
#include <gmock/gmock.h>

#include <array>

#include "runtime/harness.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;

Word read_element(Read<Word> /*other*/, Read<Word> view, std::ptrdiff_t index) { return view.data()[index]; }
void write_element(Write<Word> view, std::ptrdiff_t index) { view.data()[index] = 1; }
/// Stores the value that is already there, which no comparison afterwards could notice.
void write_read_view(Read<Word> view) { const_cast<volatile Word&>(view[2]) = view[2]; }
void accumulate_element(const TaskContext& context) { static_cast<Word*>(context.views[0].data)[11] += 1; }

struct Violation {
  const char* name;
  std::function<void(Runtime&, const Partition&, Field<Word>)> launch;
  const char* message;
};

auto create_read(std::ptrdiff_t index) {
  return [index](Runtime& runtime, const Partition& tiles, Field<Word> field) {
    runtime.launch<read_element>(field[tiles[0]], field[tiles[1]], index);
  };
}

std::vector<ClusterConfig> create_checked_configs() {
  std::vector configs{create_sequential_config(), create_config(1), create_config(3, 2)};
  for (ClusterConfig& config : configs) config.options.is_checked = true;
  return configs;
}

class Checked : public ::testing::TestWithParam<Violation> {};

TEST_P(Checked, NamesTheTaskItsSiteAndTheAccess) {
  for (const ClusterConfig& config : create_checked_configs()) {
    const ClusterResult result = run_cluster(config, [](Node& node) {
      const Partition tiles = node.runtime.create_partition(30, 3);
      GetParam().launch(node.runtime, tiles, node.runtime.create_field<Word>("depth", tiles));
    });
    for (const NodeResult& node : result.nodes) {
      EXPECT_THAT(node.error, AllOf(ContainsRegex("task .*_(element|view) at .*checked_test.cpp:[0-9]+"),
                                    HasSubstr(GetParam().message)));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Violations, Checked,
    ::testing::Values(
        Violation{"ReadPastEnd", create_read(10),
                  "the 1st element past the end of its 2nd access, which has 10 elements"},
        Violation{"ReadBeforeStart", create_read(-1), "the 1st element before the start of its 2nd access"},
        Violation{"ReadFarPastEnd", create_read(10'000'009), "the 10000000th element past the end of its 2nd access"},
        Violation{"ReadFarBeforeStart", create_read(-100'002), "the 100002nd element before the start"},
        Violation{"WritePastIndexList",
                  [](Runtime& runtime, const Partition&, Field<Word> field) {
                    runtime.launch<write_element>(field[runtime.create_subset(std::vector<std::size_t>{25, 3, 14})], 3);
                  },
                  "the 1st element past the end of its 1st access, which has 3 elements and the privilege write"},
        Violation{"WriteToEmptyView",
                  [](Runtime& runtime, const Partition&, Field<Word> field) {
                    runtime.launch<write_element>(field[runtime.create_range(4, 4)], 0);
                  },
                  "which has 0 elements"},
        Violation{"WriteThroughReadView",
                  [](Runtime& runtime, const Partition& tiles, Field<Word> field) {
                    runtime.launch<write_read_view>(field[tiles[2]]);
                  },
                  "wrote the 3rd element of its 1st access, which has 10 elements and the privilege read"},
        Violation{"AccumulatePastEnd",
                  [](Runtime& runtime, const Partition& tiles, Field<Word> field) {
                    const DynamicAccess access{field.handle, tiles.get_tiles().handle, Privilege::sum};
                    runtime.launch_dynamic(runtime.define_task("accumulate_element", accumulate_element),
                                           {.accesses = {&access, 1}, .point_count = 3});
                  },
                  "the 2nd element past the end of its 1st access, which has 10 elements and the privilege sum"}),
    [](const auto& test) { return test.param.name; });

TEST(CheckedMode, CorrectProgramGivesTheUncheckedResult) {
  const Program program = [](Node& node) {
    Runtime& runtime = node.runtime;
    // Views of less than a page, of exactly one, and of many.
    const Partition tiles = runtime.create_partition(std::array<std::size_t, 4>{3, 512, 0, 5000});
    const Field<Word> depth = runtime.create_field<Word>("depth", tiles);
    const Field<Word> flux = runtime.create_field<Word>("flux", tiles);
    const Field<double> sums = runtime.create_field<double>("sums", tiles);
    const Subset halo = runtime.create_subset(std::vector<std::size_t>{5514, 0, 600, 7});
    for (int step = 0; step < 5; ++step) {
      runtime.launch_index<update_tile>(4, depth[tiles], node.create_id());
      runtime.launch<copy_part>(depth[tiles[1]], flux[halo], node.create_id());
      runtime.launch<scatter_sums>(flux[halo], sums[halo], node.create_id());
      node.observe(runtime.wait(runtime.launch<sample_tile>(flux[tiles[3]], node.create_id())));
    }
    node.observe_checksum();
  };
  const ClusterResult expected = run_cluster(create_sequential_config(), program);
  for (const ClusterConfig& config : create_checked_configs()) {
    for (const NodeResult& node : run_cluster(config, program).nodes) {
      EXPECT_EQ(node.error, "");
      EXPECT_EQ(node.observations, expected.nodes[0].observations);
    }
  }
}

}  // namespace
}  // namespace reprise::testing
