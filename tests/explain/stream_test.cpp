// What the nodes always collect.
#include <gmock/gmock.h>

#include <random>

#include "explain/explained_run.hpp"
#include "explain/report.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

constexpr std::size_t tile_count = 200;
constexpr std::uint32_t sweep_line = 9001;
constexpr std::uint32_t change_line = 9002;

/// A loop over the tiles, in which `change` replaces the launch of tile 77 in every tenth step from step 20 on.
struct Model {
  Runtime& runtime;
  Partition tiles = runtime.create_partition(2 * tile_count, tile_count);
  Field<Word> depth = runtime.create_field<Word>("depth", tiles);
  Field<Word> salinity = runtime.create_field<Word>("salinity", tiles);
  const TaskType& sweep = runtime.define_task("sweep", ignore_views);

  [[nodiscard]] DynamicAccess get_access(std::size_t tile) const {
    return {depth.handle, tiles[tile].handle, Privilege::read_write};
  }
  void run_steps(const std::function<void(Model&)>& change) {
    for (int step = 0; step < 60; ++step) {
      for (std::size_t tile = 0; tile < tile_count; ++tile) {
        step >= 20 && step % 10 == 0 && tile == 77 ? change(*this)
                                                   : launch_at(runtime, sweep_line, sweep, get_access(tile));
      }
    }
  }
};

struct Change {
  const char* name;
  std::function<void(Model&)> launch;
  const char* difference;
};

class ChangedCall : public ::testing::TestWithParam<Change> {};

TEST_P(ChangedCall, IsReportedWithItsSiteDifferenceAndCost) {
  const ExplainedRun run(create_static_config(3), [](Node& node) { Model{node.runtime}.run_steps(GetParam().launch); });
  const auto mismatch =
      std::ranges::find(run.summary.mismatches, change_line, [](const auto& entry) { return entry.site.line; });
  ASSERT_NE(mismatch, run.summary.mismatches.end());
  EXPECT_THAT(mismatch->record.difference, HasSubstr(GetParam().difference));
  EXPECT_EQ(mismatch->expected_site.line, sweep_line);
  EXPECT_EQ(mismatch->record.count, 4);
  EXPECT_LE(mismatch->record.first_position, 20 * tile_count + 77);
  EXPECT_GT(mismatch->record.first_position, 19 * tile_count);

  const ClusterResult unchanged = run_cluster(create_static_config(3), [](Node& node) {
    Model{node.runtime}.run_steps(
        [](Model& model) { launch_at(model.runtime, sweep_line, model.sweep, model.get_access(77)); });
  });
  EXPECT_GT(mismatch->record.tasks_analyzed, 0);
  EXPECT_EQ(mismatch->record.tasks_analyzed, run.result.count_analyzed() - unchanged.count_analyzed());
}

void launch_changed(Model& model, Field<Word> field, Subset subset, Privilege privilege) {
  launch_at(model.runtime, change_line, model.sweep, {field.handle, subset.handle, privilege});
}

INSTANTIATE_TEST_SUITE_P(
    Stream, ChangedCall,
    ::testing::Values(
        Change{"Task",
               [](Model& model) {
                 launch_at(model.runtime, change_line, model.runtime.define_task("dump", ignore_views),
                           model.get_access(77));
               },
               "another task"},
        Change{"Field",
               [](Model& model) { launch_changed(model, model.salinity, model.tiles[77], Privilege::read_write); },
               R"(the 1st access uses field "salinity" instead of field "depth")"},
        Change{"Subset",
               [](Model& model) { launch_changed(model, model.depth, model.tiles[78], Privilege::read_write); },
               "the range [156, 158) instead of the range [154, 156)"},
        Change{"Privilege", [](Model& model) { launch_changed(model, model.depth, model.tiles[77], Privilege::read); },
               "the privilege read instead of read_write"},
        Change{"Shape",
               [](Model& model) {
                 model.runtime.launch_dynamic(model.sweep, {}, {"a.cpp", change_line});
               },
               "0 accesses instead of 1 access"}),
    [](const auto& test) { return test.param.name; });

TEST(Stream, FragmentGroupsGiveThePeriodAndTheOccurrences) {
  const ExplainedRun run(create_static_config(1), [](Node& node) {
    Model{node.runtime}.run_steps(
        [](Model& model) { launch_changed(model, model.salinity, model.tiles[0], Privilege::read); });
  });
  const StreamDocument& stream = run.documents.get_first_stream();
  const FragmentGroup& group = stream.fragment_groups.at(0);
  EXPECT_NEAR(group.period, tile_count, 0.05 * tile_count);
  EXPECT_EQ(group.task_count, tile_count);
  EXPECT_NEAR(static_cast<double>(group.occurrence_count) / group.fragment_count, 60, 3);
  EXPECT_EQ(stream.sites[group.sites.at(0)].line, sweep_line);
  EXPECT_THAT(stream.fragment_groups, ::testing::Contains(::testing::Field(&FragmentGroup::period, 10 * tile_count)));
  EXPECT_EQ(run.find_site(change_line).tasks_analyzed, 1);
  EXPECT_EQ(run.find_site(change_line).tasks_replayed, 3);
}

/// Halo reads, index launches, waits and temporaries, with random changes.
void run_irregular_program(Node& node) {
  Runtime& runtime = node.runtime;
  Model model{runtime};
  std::mt19937 random(5);
  for (int step = 0; step < 80; ++step) {
    const Subset temporary = runtime.create_range(random() % 3, 300 + random() % 3);
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      if (random() % 300 == 0) runtime.read(model.depth[model.tiles[tile]]);
      const Subset input = random() % 200 == 0 ? temporary : model.tiles[(tile + 70) % tile_count];
      runtime.launch<copy_tile>(model.depth[input], model.salinity[model.tiles[tile]], node.create_id());
    }
    runtime.launch_index<copy_tile>(tile_count, model.salinity[model.tiles], model.depth[model.tiles],
                                    node.create_id());
    runtime.destroy(temporary);
  }
}

TEST(Stream, SiteCountsAddUpToEachNodesReportAlsoAfterEvictions) {
  for (const std::size_t cache_bytes : {std::size_t{96} << 20, std::size_t{40} << 10}) {
    ClusterConfig config = create_static_config(3);
    config.options.trace_cache_bytes = cache_bytes;
    const ExplainedRun run(config, run_irregular_program);
    expect_replay_and_fallback(run.result);
    ASSERT_EQ(run.documents.streams.size(), 3);
    for (const auto& [node, stream] : run.documents.streams) {
      SiteRecord total;
      for (const SiteRecord& site : stream.sites) {
        total.tasks_analyzed += site.tasks_analyzed;
        total.tasks_replayed += site.tasks_replayed;
      }
      EXPECT_EQ(total.tasks_analyzed, run.result.nodes[node].report.tasks_analyzed);
      EXPECT_EQ(total.tasks_replayed, run.result.nodes[node].report.tasks_replayed);
    }
    EXPECT_EQ(run.documents.get_first_stream().evicted_fragment_count != 0, cache_bytes < 1 << 20);
  }
}

TEST(Stream, PredictionOfAFreedSubsetIsDescribed) {
  const ExplainedRun run(create_static_config(1), [](Node& node) {
    Runtime& runtime = node.runtime;
    Model model{runtime};
    const Subset temporary = runtime.create_range(1, 2);
    for (int step = 0; step < 10; ++step) {
      runtime.read(model.depth[model.tiles[0]]);
      if (step == 9) {
        runtime.destroy(temporary);
        // Destroyed subsets are retained until enough others follow them.
        for (std::size_t end = 1000; end < 30'000; ++end) runtime.destroy(runtime.create_range(0, end));
      }
      launch_changed(model, model.depth, step < 9 ? temporary : model.tiles[0], Privilege::read);
    }
  });
  EXPECT_THAT(explain::format_text(explain::create_tracing_sections(run.documents, run.summary), 100),
              HasSubstr("uses the range [0, 2) instead of a destroyed subset"));
}

TEST(Stream, WaitsAreCountedByCallSite) {
  const ExplainedRun run(create_static_config(2), [](Node& node) {
    Model model{node.runtime};
    for (int step = 0; step < 7; ++step) node.runtime.read(model.depth[model.tiles[150]], {"io/io.cpp", change_line});
  });
  const auto wait = std::ranges::find(run.summary.sites, "wait", &SiteRecord::name);
  ASSERT_NE(wait, run.summary.sites.end());
  EXPECT_EQ(wait->line, change_line);
  EXPECT_EQ(wait->wait_count, 7);
  EXPECT_GT(wait->wait_time, 0);
}

TEST(Stream, DocumentsStayBoundedWithManySitesAndMismatches) {
  const ExplainedRun run(create_static_config(1), [](Node& node) {
    Model model{node.runtime};
    std::mt19937 random(1);
    for (std::uint32_t index = 0; index < 200'000; ++index) {
      const bool is_changed = random() % 20 == 0;
      launch_at(node.runtime, is_changed ? random() % 5000 : 1, model.sweep,
                model.get_access(is_changed ? random() % tile_count : index % 10));
    }
  });
  const StreamDocument& stream = run.documents.get_first_stream();
  EXPECT_LE(stream.sites.size(), 2048);
  EXPECT_GT(stream.sites[overflow_site].tasks_analyzed, 0);
  EXPECT_EQ(stream.mismatches.back().kind, MismatchKind::overflow);
  EXPECT_LE(stream.samples.size(), 401);
  EXPECT_EQ(stream.samples.back().position, 200'000);
  EXPECT_EQ(stream.samples.back().tasks_analyzed, run.result.count_analyzed());
  EXPECT_LT(file_size(run.directory / "stream" / "0"), 1 << 20);
}

}  // namespace
}  // namespace reprise::testing
