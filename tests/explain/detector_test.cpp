// The detectors that reprise-detectors compares. evaluate_detector throws if one replays unequal tokens or loses any.
#include <gmock/gmock.h>

#include <random>

#include "detectors/evaluation.hpp"
#include "detectors/repeat_mining.hpp"
#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using bench::Evaluation;
using ::testing::ElementsAre;

std::vector<std::string> mine_text(std::string_view text, std::size_t min_length) {
  const std::vector<std::uint64_t> tokens(text.begin(), text.end());
  std::vector<std::string> repeats;
  for (const auto repeat : bench::mine_repeats(tokens, min_length)) repeats.emplace_back(repeat.begin(), repeat.end());
  return repeats;
}

std::vector<TokenRecord> create_loop(std::uint64_t period, std::size_t token_count) {
  std::vector<TokenRecord> records;
  for (std::size_t index = 0; index < token_count; ++index) records.push_back({detail::mix_hash(7, index % period)});
  return records;
}

Evaluation evaluate_mining(const bench::SuffixArrayOptions& options, std::vector<TokenRecord> records,
                           std::size_t change_count = 0) {
  return bench::evaluate_detector([&] { return bench::create_suffix_array_detector(options); }, std::move(records),
                                  change_count);
}

Evaluation evaluate_chunking(std::vector<TokenRecord> records, std::size_t change_count = 0) {
  return bench::evaluate_detector([] { return bench::create_chunking_detector(32); }, std::move(records), change_count);
}

TEST(RepeatMining, FindsLongRepeatsThatDoNotOverlap) {
  EXPECT_THAT(mine_text("xabcdyabcdz", 2), ElementsAre("abcd"));
  EXPECT_THAT(mine_text("abcabcabcabcx", 2), ElementsAre("abcabc"));
  EXPECT_THAT(mine_text("abcd1xy2abcd3xy", 2), ElementsAre("abcd", "xy"));
  EXPECT_THAT(mine_text("abcd1xy2abcd3xy", 3), ElementsAre("abcd"));
  EXPECT_THAT(mine_text("abcdef", 1), ElementsAre());
}

TEST(RepeatMining, HandlesMoreDistinctTokensThanTwoBytesHold) {
  std::vector<std::uint64_t> tokens;
  for (const TokenRecord& record : create_loop(70'000, 140'000)) tokens.push_back(record.token);
  EXPECT_THAT(bench::mine_repeats(tokens, 5), ElementsAre(::testing::SizeIs(70'000)));
}

TEST(SuffixArrayDetector, ReplaysALoopOnlyIfItsWindowHoldsIt) {
  EXPECT_GT(evaluate_mining({}, create_loop(300, 200'000)).steady_replayed_fraction, 0.98);
  EXPECT_EQ(evaluate_mining({}, create_loop(5000, 200'000)).replayed_fraction, 0);
  const Evaluation result =
      evaluate_mining({.window_size = 5000, .block_size = 5000, .visit_threshold = 1}, create_loop(5000, 200'000), 1);
  EXPECT_THAT(result.mismatch_costs, ElementsAre(5000));
  EXPECT_EQ(result.warmup_task_count, 4 * 5000);  // Two periods to mine, one to visit and one to record.
}

TEST(Detectors, ReleaseEveryTokenOfMutatedLoopsWithWaits) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 20; ++round) {
    std::vector<TokenRecord> records = create_loop(1 + random() % 200, 20'000);
    for (int change = 0; change < 30; ++change) {
      records[random() % records.size()].token = random() % 3;
      records[random() % records.size()].boundary = TokenRecord::Boundary::wait;
    }
    EXPECT_GT(evaluate_chunking(records).replayed_fraction, 0.5);
    EXPECT_GT(evaluate_mining({.max_trace_length = 50, .visit_threshold = 2}, records).replayed_fraction, 0.5);
  }
}

TEST(ChunkingDetector, ReplaysWhatTheRuntimeReplays) {
  const TemporaryDirectory directory;
  const Arguments program{get_program_path("reprise-bench"),
                          "dunmere",
                          "--tiles",
                          "40",
                          "--steps",
                          "40",
                          "--cells",
                          "32",
                          "--task-us",
                          "0:0",
                          "--solver",
                          "implicit"};
  Arguments capturing_program = program;
  capturing_program.push_back("--token-file=" + (directory / "tokens").string());
  const RunResult capture = run_reprise({"--sequential"}, capturing_program);
  ASSERT_EQ(capture.exit_status, 0) << capture;
  const nlohmann::json report = run_reprise({"--workers", "1"}, program).report;
  const Evaluation result = evaluate_chunking(bench::read_token_file(directory / "tokens"));
  EXPECT_EQ(result.task_count, report.at("tasks_issued"));
  EXPECT_NEAR(result.replayed_fraction * result.task_count, report.at("tasks_replayed").get<double>(),
              0.001 * result.task_count);
}

}  // namespace
}  // namespace reprise::testing
