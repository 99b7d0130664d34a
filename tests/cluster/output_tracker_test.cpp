#include "cluster/output_tracker.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/printed_lines.hpp"

namespace reprise::cluster {
namespace {

using ::testing::ElementsAre;

TEST(OutputTracker, ContinuesALineThatACheckpointInterrupted) {
  OutputTracker first(std::nullopt);
  first.append_text("one\ntw", {});
  first.add_mark(40);
  first.append_text("o\nthree\n", {});
  EXPECT_THAT(first.take_lines({}).lines, ElementsAre("one\n", "two\n", "three\n"));
  EXPECT_FALSE(first.find_mark(41));

  OutputTracker resumed(first.find_mark(40));
  resumed.append_text("output of\nthe fast-forward", {});
  resumed.add_mark(40);
  resumed.append_text("o\n", {});
  const OutputLines output = resumed.take_lines({});
  EXPECT_EQ(output.first_index, 1);
  EXPECT_THAT(output.lines, ElementsAre("two\n"));
}

TEST(OutputTracker, BehindAFilterKeepsTheHigherOfItsOwnCountAndThatOfTheCheckpoint) {
  OutputTracker ahead(OutputPosition{1, "b"});
  ahead.append_text("a\nbb\nc", {});
  EXPECT_THAT(ahead.take_lines({}).lines, ElementsAre());
  ahead.add_mark(40, FilteredOutput{});
  ahead.append_text("c\n", {});
  EXPECT_EQ(ahead.get_taken_line_count(), 1);
  EXPECT_THAT(ahead.take_lines({}).lines, ElementsAre("bb\n", "cc\n"));

  OutputTracker behind(OutputPosition{5, ""});
  behind.append_text("a\n", {});
  behind.add_mark(40, FilteredOutput{});
  behind.append_text("f\n", {});
  EXPECT_EQ(behind.take_lines({}).first_index, 5);
}

TEST(OutputTracker, BehindAFilterThatHoldsLinesBackUsesItsOwnCount) {
  OutputTracker tracker(OutputPosition{2, ""});
  tracker.append_text("a\n", {});
  tracker.add_mark(40, FilteredOutput{true});
  EXPECT_EQ(tracker.find_mark(40).value().line_count, 2);
  tracker.append_text("b\nc\n", {});
  EXPECT_EQ(tracker.get_taken_line_count(), 2);
  EXPECT_THAT(tracker.take_lines({}).lines, ElementsAre("c\n"));
}

TEST(OutputTracker, ContinuesTheCountOfAStandby) {
  OutputTracker standby(std::nullopt);
  standby.append_text("a\nb\nc\nd", {});
  standby.drop_lines(4);
  OutputTracker tracker(OutputPosition{2, ""}, standby, {});
  tracker.add_mark(40, FilteredOutput{true});
  tracker.append_text("d\n", {});
  EXPECT_EQ(tracker.get_taken_line_count(), 2);
  EXPECT_THAT(tracker.take_lines({}).lines, ElementsAre("c\n", "dd\n"));
}

TEST(OutputTracker, KeepsItsOwnCountOnlyAfterEqualMessages) {
  for (const std::uint64_t message_count : {2, 7}) {
    OutputTracker tracker(OutputPosition{3, "", 0, 0, 7});
    tracker.append_text("first\n", {});
    tracker.add_mark(40, FilteredOutput{true, message_count});
    tracker.append_text("second\nthird\nfourth\n", {});
    EXPECT_EQ(tracker.take_lines({}).lines.size(), message_count == 7 ? 1 : 3);
    EXPECT_EQ(tracker.find_mark(40).value().message_count.has_value(), message_count == 7);
  }
}

TEST(PrintedLines, OfARunThatEndsBeforeTheirCountAreNoRepeatsUnlessTheirTextIsEqual) {
  PrintedLines stopped(0, {}, 1);
  for (int index = 0; index < 3; ++index) stopped.add_line(index, "step " + std::to_string(index));
  PrintedLines shorter(3, stopped.get_last_lines(false), 1);
  shorter.add_line(0, "step 0");
  shorter.add_line(1, "result");
  PrintedLines equally_long = shorter;
  equally_long.add_line(2, "timing");
  EXPECT_THAT(shorter.take_lines_of_shorter_run(), ElementsAre("result"));
  EXPECT_THAT(equally_long.take_lines_of_shorter_run(), ElementsAre());
}

TEST(PrintedLines, ComparesLinesWithALog) {
  const auto hashes = hash_last_lines({"step 0", "--", "step 1", "--", "step 2", "a line of standard error", "end"});
  const PrintedLines resumed(6, align_logged_lines(hashes, 6), 1);
  EXPECT_TRUE(resumed.is_repeat(0, "step 0"));
  EXPECT_TRUE(resumed.is_repeat(4, "step 2"));
  EXPECT_FALSE(resumed.is_repeat(5, "--"));
  EXPECT_FALSE(resumed.is_repeat(5, "step 3"));
}

TEST(PrintedLines, RepeatWhateverTheirText) {
  PrintedLines lines;
  lines.add_line(0, "took 9.5 s\n");
  EXPECT_TRUE(lines.is_repeat(0, "took 10.25 s\n"));
  EXPECT_FALSE(lines.is_repeat(1, "took 9.5 s\n"));
}

/// Returns those of `lines` that `printed` does not take for repeats.
std::vector<std::string> select_new_lines(PrintedLines& printed, const std::vector<std::string>& lines) {
  std::vector<std::string> new_lines;
  for (std::uint64_t index = 0; index < lines.size(); ++index) {
    if (!printed.is_repeat(index, lines[index])) new_lines.push_back(lines[index]);
    printed.add_line(index, lines[index]);
  }
  return new_lines;
}

TEST(PrintedLines, AreNotLostIfARestartOmitsEarlierMessages) {
  PrintedLines printed;
  select_new_lines(printed, {"1", "slow", "2", "slow", "3", "4", "5", "6"});
  EXPECT_EQ(select_new_lines(printed, {"1", "2", "3", "4", "5", "6", "7", "8", "9"}),
            (std::vector<std::string>{"7", "8", "9"}));
}

TEST(PrintedLines, WithTimingsThatEqualLaterOnesStayRepeats) {
  PrintedLines printed;
  select_new_lines(printed, {"1", "3 s", "2", "4 s", "3", "5 s", "4", "6 s", "5", "7 s", "6", "8 s"});
  EXPECT_EQ(select_new_lines(printed, {"1", "4 s", "2", "5 s", "3", "6 s", "4", "7 s", "5", "8 s", "6", "9 s", "7"}),
            std::vector<std::string>{"7"});
}

/// Returns the lines of `step_count` steps. `format` gets the step and a timing, which starts at `first_timing`.
std::vector<std::string> format_steps(const char* format, int step_count, int first_timing) {
  std::vector<std::string> lines;
  lines.reserve(step_count);
  for (int step = 0; step < step_count; ++step)
    lines.push_back(fmt::format(fmt::runtime(format), step, first_timing + step));
  return lines;
}

TEST(PrintedLines, WithTimingsAreNotLostIfARestartOmitsEarlierMessages) {
  for (const char* format : {"step {} took 0.{}", "step {}: {} ms", "17:33:13,{1} step {0}", "{},1.{}"}) {
    PrintedLines printed;
    std::vector<std::string> lines = format_steps(format, 8, 100);
    lines.insert(lines.begin() + 1, 2, "slow");
    select_new_lines(printed, lines);
    lines = format_steps(format, 11, 200);
    EXPECT_EQ(select_new_lines(printed, lines), std::vector(lines.begin() + 8, lines.end())) << format;
  }
}

TEST(PrintedLines, WhoseOnlyIntegerIsATimingStayRepeats) {
  PrintedLines printed;
  select_new_lines(printed, format_steps("time {}.5, elapsed {}", 8, 0));
  const std::vector<std::string> lines = format_steps("time {}.5, elapsed {}", 9, 2);
  EXPECT_EQ(select_new_lines(printed, lines), std::vector{lines.back()});
}

TEST(PrintedLines, WhoseOnlyIntegerIsATimingStayRepeatsAfterALineWithOtherLetters) {
  // The letters of the repeated first line are those of no printed line, or those of the later ones.
  for (const auto& [first_line, format] :
       {std::pair{"took 1.05 s", "elapsed {1}, rate 0.{1}{0}"},
        std::pair{"time 0.0, elapsed 1, rate 0.1", "time {0}.5, elapsed {1}, rate 0.{1}{0}"}}) {
    PrintedLines printed;
    std::vector<std::string> lines = format_steps(format, 8, 10);
    lines.insert(lines.begin(), "took 50 ms");
    select_new_lines(printed, lines);
    lines = format_steps(format, 9, 12);
    lines.insert(lines.begin(), first_line);
    EXPECT_EQ(select_new_lines(printed, lines), std::vector{lines.back()}) << format;
  }
}

TEST(PrintedLines, ReportTheFirstRepeatWithAnotherText) {
  PrintedLines lines;
  for (int round = 0; round < 2; ++round) lines.add_line(0, "step 0\n");
  lines.add_line(1, "took 9.5 s\n");
  EXPECT_EQ(lines.take_notice(), std::nullopt);
  lines.add_line(1, "step 1\n");
  EXPECT_THAT(lines.take_notice().value_or(""), ::testing::StartsWith("line 2 of standard output has another text"));
  EXPECT_EQ(lines.take_notice(), std::nullopt);
}

TEST(PrintedLines, AtTheEndOfAFailedRunRepeatOnlyWithEqualText) {
  PrintedLines failed;
  for (int index = 0; index < 10000; ++index) failed.add_line(index, std::to_string(index));
  EXPECT_LT(failed.get_last_lines(true).hashes.size(), 2000);
  PrintedLines resumed(failed.get_line_count(), failed.get_last_lines(true), 1);
  EXPECT_TRUE(resumed.is_repeat(3, "other"));
  EXPECT_TRUE(resumed.is_repeat(9998, "9998"));
  EXPECT_FALSE(resumed.is_repeat(9999, "other"));
  resumed.add_line(9999, "other");
  EXPECT_TRUE(resumed.is_repeat(9999, "a third text"));
}

TEST(OutputTracker, HoldsLinesThatArrivedLater) {
  OutputTracker tracker(std::nullopt);
  tracker.append_text("early\n", Duration(1));
  tracker.append_text("late\n", Duration(3));
  EXPECT_THAT(tracker.take_lines(Duration(2)).lines, ElementsAre("early\n"));
  EXPECT_EQ(tracker.get_taken_line_count(), 1);
  EXPECT_EQ(tracker.get_pending_bytes(), 5);
}

TEST(OutputTracker, SplitsLongLinesIndependentlyOfTheReads) {
  const std::string text = std::string(100000, 'x') + '\n';
  OutputTracker whole(std::nullopt);
  whole.append_text(text, {});
  OutputTracker pieces(std::nullopt);
  for (std::size_t offset = 0; offset < text.size(); offset += 777) pieces.append_text(text.substr(offset, 777), {});
  const auto lines = whole.take_lines({}).lines;
  EXPECT_GT(lines.size(), 1);
  EXPECT_EQ(lines, pieces.take_lines({}).lines);
}

}  // namespace
}  // namespace reprise::cluster
