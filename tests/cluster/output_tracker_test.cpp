#include "cluster/output_tracker.hpp"

#include <gmock/gmock.h>

namespace reprise::cluster {
namespace {

using ::testing::ElementsAre;

TEST(OutputTracker, ContinuesALineThatACheckpointInterrupted) {
  OutputTracker first(std::nullopt, 0);
  first.append_text("one\ntw", {});
  first.add_mark(40);
  first.append_text("o\nthree\n", {});
  EXPECT_THAT(first.take_lines({}).lines, ElementsAre("one\n", "two\n", "three\n"));
  EXPECT_FALSE(first.find_mark(41));

  OutputTracker resumed(first.find_mark(40), 0);
  resumed.append_text("output of\nthe fast-forward", {});
  resumed.add_mark(40);
  resumed.append_text("o\n", {});
  const OutputLines output = resumed.take_lines({});
  EXPECT_EQ(output.first_index, 1);
  EXPECT_THAT(output.lines, ElementsAre("two\n"));
}

TEST(OutputTracker, DropsPrintedLinesWhateverTheirLength) {
  OutputTracker tracker(std::nullopt, 2);
  tracker.append_text("a\ntook 10.25 s\nb\nc", {});
  tracker.finish({});
  const OutputLines output = tracker.take_lines({});
  EXPECT_EQ(output.first_index, 2);
  EXPECT_THAT(output.lines, ElementsAre("b\n", "c"));
}

TEST(OutputTracker, HoldsLinesThatArrivedLater) {
  OutputTracker tracker(std::nullopt, 0);
  tracker.append_text("early\n", Duration(1));
  tracker.append_text("late\n", Duration(3));
  EXPECT_THAT(tracker.take_lines(Duration(2)).lines, ElementsAre("early\n"));
  EXPECT_EQ(tracker.get_taken_line_count(), 1);
  EXPECT_EQ(tracker.get_pending_bytes(), 5);
}

TEST(OutputTracker, SplitsLongLinesIndependentlyOfTheReads) {
  const std::string text = std::string(100000, 'x') + '\n';
  OutputTracker whole(std::nullopt, 0);
  whole.append_text(text, {});
  OutputTracker pieces(std::nullopt, 0);
  for (std::size_t offset = 0; offset < text.size(); offset += 777) pieces.append_text(text.substr(offset, 777), {});
  const auto lines = whole.take_lines({}).lines;
  EXPECT_GT(lines.size(), 1);
  EXPECT_EQ(lines, pieces.take_lines({}).lines);
}

}  // namespace
}  // namespace reprise::cluster
