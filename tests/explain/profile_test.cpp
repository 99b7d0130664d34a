// The timeline and the critical path.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "explain/critical_path.hpp"
#include "explain/explained_run.hpp"
#include "explain/report.hpp"
#include "explain/timeline.hpp"

namespace reprise::testing::profile_test {
namespace {

using explain::Activity;
using Profiles = std::map<std::uint32_t, ProfileDocument>;

constexpr std::size_t tile_count = 6;
constexpr std::size_t step_count = 40;

void run_ring(Node& node) {
  Runtime& runtime = node.runtime;
  const Partition tiles = runtime.create_partition(4 * tile_count, tile_count);
  Field<Word> current = runtime.create_field<Word>("current", tiles);
  Field<Word> next = runtime.create_field<Word>("next", tiles);
  for (std::size_t step = 0; step < step_count; ++step) {
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      runtime.launch<copy_tile>(current[tiles[(tile + 1) % tile_count]], next[tiles[tile]], node.create_id());
    }
    std::swap(current, next);
    if (step % 10 == 0) node.observe(runtime.read(current[tiles[0]]));
  }
}

ClusterConfig create_profiled_config(std::uint32_t worker_count) {
  ClusterConfig config = create_config(3, worker_count);
  config.options.is_profiling = true;
  config.options.window_size = 16;
  return config;
}

TEST(Profile, HoldsEveryTaskMessageAndWaitAndChangesNoResult) {
  for (const std::uint32_t worker_count : {1, 3}) {
    const ClusterResult expected = run_cluster(create_config(3), run_ring);
    const ExplainedRun run(create_profiled_config(worker_count), run_ring);
    expect_equal_results(expected, run.result);
    EXPECT_EQ(run.result.nodes[0].report.boundary_digest, expected.nodes[0].report.boundary_digest);

    std::map<std::string, std::size_t> counts;
    std::map<std::string, double> departure_times;
    const auto events = nlohmann::json::parse(explain::format_timeline(run.documents.profiles)).at("traceEvents");
    for (const auto& event : events) {
      ++counts[event.value("cat", "")];
      if (event.value("cat", "") == "task") ++counts[event.at("name")];
      if (event.contains("flow_out")) departure_times[event.at("bind_id")] = event.at("ts");
    }
    for (const auto& event : events) {
      if (!event.contains("flow_in")) continue;
      ++counts["arrival"];
      EXPECT_LE(departure_times.at(event.at("bind_id")), event.at("ts").get<double>());
    }
    EXPECT_EQ(counts["reprise::testing::copy_tile"], step_count * tile_count);
    EXPECT_EQ(counts["wait"], 3 * step_count / 10);
    EXPECT_GE(counts["arrival"], 3 * step_count);
    EXPECT_GT(counts["path"], 0);
  }
}

TEST(Explanation, NamesTheSitesWhoseGhostCellsSerializeTheTiles) {
  const ExplainedRun run(create_config(2), [](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition grid = runtime.create_grid({{.cell_count = 24, .tile_count = tile_count, .ghost_width = 1}});
    const Handle field = runtime.create_field<Word>("velocity", grid).handle;
    const TaskType& task = runtime.define_task("update", ignore_views);
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      launch_at(runtime, 1, task, {field, grid.get_padded_tile(tile).handle, Privilege::read_write});
      launch_at(runtime, 3, task, {field, grid.get_padded_tile(tile).handle, Privilege::write});
      launch_at(runtime, 4, task, {field, grid.get_interior(tile).handle, Privilege::read_write});
      launch_at(runtime, 5, task, {field, grid.get_padded_tile(tile / 2 * 2).handle, Privilege::read_write});
    }
    const DynamicAccess access{field, grid.get_padded_tiles().handle, Privilege::read_write};
    runtime.launch_dynamic(task, {.accesses = {&access, 1}, .point_count = tile_count}, {"model.cpp", 2});
  });
  for (std::uint32_t line = 1; line <= 5; ++line)
    EXPECT_EQ(run.find_site(line).serializing_field, line <= 2 ? "\"velocity\"" : "") << line;
  const explain::Section section = explain::create_time_sections(run.documents, run.summary).back();
  EXPECT_EQ(section.title, "Tiles that ghost cells serialize");
  EXPECT_EQ(section.rows.size(), 2U);
}

TEST(Profile, KeepsOnlyTheLatestEventsButTimesAllTasks) {
  ClusterConfig config = create_profiled_config(1);
  config.options.profile_event_limit = 50;
  const ExplainedRun run(config, run_ring);
  for (const auto& [node, profile] : run.documents.profiles) {
    EXPECT_EQ(profile.events.size(), 50);
    for (const ProfileEvent& event : profile.events) {
      if (event.kind == EventKind::task) {
        EXPECT_GT(event.position, step_count * tile_count / 2);
      }
    }
  }
  EXPECT_THAT(run.summary.sites,
              ::testing::Contains(::testing::Field(&SiteRecord::timed_task_count, step_count * tile_count)));
}

/// Node 0 runs two tasks and sends a message, on which node 1's last task depends. Node 1's clock is `offset` ahead.
Profiles create_two_node_profiles(std::int64_t offset) {
  const std::vector<SiteRecord> sites{{"other", ""}, {"producer", ""}, {"consumer", ""}};
  const auto create_operation = [](EventKind kind, std::uint64_t index, std::int64_t start, std::int64_t end,
                                   SiteId site, std::uint32_t distance) {
    return ProfileEvent{.start_time = start,
                        .end_time = end,
                        .operation_index = index,
                        .predecessor_distance = distance,
                        .site = site,
                        .kind = kind};
  };
  const auto create_message = [](EventKind kind, std::uint32_t peer, std::uint64_t position, std::int64_t time) {
    return ProfileEvent{.start_time = time, .end_time = time, .position = position, .peer = peer, .kind = kind};
  };
  Profiles profiles;
  profiles[0] = {sites,
                 {create_operation(EventKind::task, 0, 0, 100, 0, 0),
                  create_operation(EventKind::task, 1, 100, 300, 1, 0),
                  create_operation(EventKind::send, 2, 300, 310, 0, 1),
                  create_message(EventKind::message_sent, 1, 7, 305),
                  {.start_time = 345, .end_time = 350, .peer = 1, .kind = EventKind::flush},
                  create_message(EventKind::message_arrived, 1, 3, 560)}};
  profiles[1] = {
      sites,
      {create_operation(EventKind::task, 0, 0, 50, 0, 0), create_message(EventKind::message_sent, 0, 3, 60),
       create_message(EventKind::message_arrived, 0, 7, 805), create_operation(EventKind::receive, 1, 810, 820, 0, 0),
       create_operation(EventKind::task, 2, 820, 1000, 2, 1)}};
  profiles[1].events[3].gate_time = 806;
  for (ProfileEvent& event : profiles[1].events) {
    for (std::int64_t* time : {&event.start_time, &event.end_time, &event.issue_time, &event.gate_time})
      *time += offset;
  }
  return profiles;
}

TEST(CriticalPath, FollowsDependencesWorkersAndMessagesWhateverTheClockOffset) {
  for (const std::int64_t offset : {0L, 1'000'000'000L, -1'000'000'000L}) {
    Profiles profiles = create_two_node_profiles(offset);
    explain::align_clocks(profiles);
    std::vector<std::tuple<Activity, std::uint32_t, std::int64_t>> segments;
    for (const explain::PathSegment& segment : explain::find_critical_path(profiles)) {
      segments.emplace_back(segment.activity, segment.node, segment.end_time - segment.start_time);
    }
    const decltype(segments) expected{{Activity::needed_task, 1, 180}, {Activity::transfer, 1, 10},
                                      {Activity::scheduling, 1, 5},    {Activity::in_flight, 1, 460},
                                      {Activity::unflushed, 0, 40},    {Activity::transfer, 0, 5},
                                      {Activity::needed_task, 0, 200}, {Activity::competing_task, 0, 100}};
    EXPECT_EQ(segments, expected) << "offset " << offset;
  }
}

TEST(CriticalPath, SeparatesAWaitForACheckpointFromIssuing) {
  Profiles profiles;
  profiles[0] = {{{}},
                 {{.start_time = 0, .end_time = 10},
                  {.start_time = 5, .end_time = 900, .kind = EventKind::checkpoint},
                  {.start_time = 950, .end_time = 1000, .operation_index = 1, .issue_time = 940}}};
  const std::vector<explain::PathSegment> path = explain::find_critical_path(profiles);
  ASSERT_EQ(path.size(), 4);
  EXPECT_EQ(path[1].activity, Activity::issuing);
  EXPECT_EQ(std::tuple(path[2].activity, path[2].start_time, path[2].end_time),
            std::tuple(Activity::checkpoint, 10, 900));
}

TEST(CriticalPath, StaysOnAReceiverThatWasBusyUntilItPolled) {
  Profiles profiles = create_two_node_profiles(0);
  profiles[1].events[0].end_time = 800;
  const std::vector<explain::PathSegment> path = explain::find_critical_path(profiles);
  EXPECT_THAT(path, ::testing::Each(::testing::Field(&explain::PathSegment::node, 1)));
  EXPECT_EQ(path.back().activity, Activity::competing_task);
}

}  // namespace
}  // namespace reprise::testing::profile_test
