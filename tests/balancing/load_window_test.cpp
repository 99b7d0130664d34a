#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "balancing/placement_history.hpp"
#include "explain/explained_run.hpp"

namespace reprise::testing {
namespace {

Word sleep_and_count(ReadWrite<Word> cells) {
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  return ++cells[0];
}

// As `coastal` does for its step duration. Issuing is then a whole interval ahead of execution, and an
// interval is longer than the shortest window.
TEST(LoadWindow, HasTaskTimesIfTheProgramWaitsForAResultOfThePreviousInterval) {
  const ExplainedRun run(create_config(2), [](Node& node) {
    const Partition tiles = node.runtime.create_partition(4, 4);
    const auto field = node.runtime.create_field<Word>("counts", tiles);
    const auto launch_step = [&] {
      std::vector<Future<Word>> results(4);
      for (std::uint32_t tile = 0; tile < 4; ++tile)
        results[tile] = node.runtime.launch<sleep_and_count>(field[tiles[tile]]);
      return results;
    };
    for (int interval = 0; interval < 14; ++interval) {
      const Future<Word> sum = node.runtime.reduce(Reduction::sum, launch_step());
      for (int step = 1; step < 45; ++step) launch_step();
      node.observe(node.runtime.wait(sum));
    }
  });
  const auto history = nlohmann::json::parse(std::ifstream(run.directory / placement_document_name / "0"));
  std::size_t timed_count = 0;
  for (const auto& interval : history["intervals"]) timed_count += interval["task_percentages"][0] > 25 ? 1 : 0;
  EXPECT_GT(4 * timed_count, 3 * history["intervals"].size()) << history;
}

}  // namespace
}  // namespace reprise::testing
