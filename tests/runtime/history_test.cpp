// Histories and lists of valid copies against a comparison of every pair, with enough regions to use the overlap index.
#include <gtest/gtest.h>

#include <bitset>
#include <deque>
#include <random>

#include "analysis/partition_layout.hpp"
#include "analysis/tile.hpp"

namespace reprise {
namespace {

constexpr std::size_t element_count = 2048;
constexpr std::size_t operation_count = 1500;

struct TestRegion {
  std::shared_ptr<SubsetLayout> layout;
  std::bitset<element_count> members;

  [[nodiscard]] const Region* get_elements() const { return members.all() ? nullptr : layout->get_regions().data(); }
};

struct Operation {
  TestRegion region;
  bool is_write;
  std::bitset<operation_count> ancestors{};

  [[nodiscard]] bool conflicts_with(const Operation& other) const {
    return (is_write || other.is_write) && (region.members & other.region.members).any();
  }
};

/// Draws from a pool of ranges and scattered lists of one tile, and replaces its members over time.
class RegionGenerator {
 public:
  explicit RegionGenerator(std::uint64_t seed)
      : random(seed), max_size_(4 << 2 * (seed % 4)), pool_(seed % 3 == 0 ? 12 : 300) {}

  TestRegion draw_region() {
    TestRegion& region = pool_[random() % pool_.size()];
    if (region.layout && random() % 8 != 0) return region;
    const bool is_whole = random() % 200 == 0;
    const bool is_range = is_whole || random() % 2 == 0;
    std::vector<IndexRange> runs;
    region.members.reset();
    for (std::size_t count = is_whole ? element_count : 1 + random() % max_size_, index = random(); count > 0;
         --count) {
      index = (is_range ? index + 1 : random()) % element_count;
      region.members.set(index);
      append_run(runs, {index, index + 1});
    }
    region.layout = std::make_shared<SubsetLayout>(partition_, IndexSet(runs));
    return region;
  }

  std::mt19937_64 random;

 private:
  std::size_t max_size_;
  std::shared_ptr<PartitionLayout> partition_ =
      std::make_shared<PartitionLayout>(std::vector<std::size_t>{0, element_count});
  std::vector<TestRegion> pool_;
};

using RandomRegions = ::testing::TestWithParam<int>;

TEST_P(RandomRegions, HistoryOrdersExactlyTheConflictingOperations) {
  RegionGenerator generator(GetParam());
  History history;
  std::deque<Operation> pending;
  for (std::size_t index = 0; index < operation_count; ++index) {
    const std::size_t first_pending = index - pending.size();
    Operation operation{generator.draw_region(), generator.random() % 2 == 0};
    history.find_conflicts(
        operation.region.get_elements(), operation.is_write, first_pending, [&](std::uint64_t other) {
          EXPECT_TRUE(operation.conflicts_with(pending.at(other - first_pending))) << index << " follows " << other;
          operation.ancestors.set(other) |= pending[other - first_pending].ancestors;
        });
    for (std::size_t other = first_pending; other < index; ++other)
      ASSERT_TRUE(operation.ancestors[other] || !operation.conflicts_with(pending[other - first_pending]))
          << index << " and " << other;
    history.add_use({operation.region.get_elements(), index}, operation.is_write, first_pending);
    pending.push_back(operation);
    if (pending.size() > 200)
      pending.erase(pending.begin(), pending.begin() + static_cast<int>(generator.random() % 200));
  }
}

/// Adds accesses with a new region each, checks that every conflict is ordered, and counts the dependences.
class CheckedHistory {
 public:
  void add_access(const std::vector<IndexRange>& runs, bool is_write) {
    Operation operation{{std::make_shared<SubsetLayout>(partition_, IndexSet(runs)), {}}, is_write};
    for (const IndexRange run : runs) {
      for (std::size_t element = run.begin; element < run.end; ++element) operation.region.members.set(element);
    }
    const std::size_t first_pending = count_ - pending_.size();
    std::bitset<operation_count> predecessors;
    history_.find_conflicts(operation.region.get_elements(), is_write, first_pending, [&](std::uint64_t other) {
      const Operation& predecessor = pending_.at(other - first_pending);
      EXPECT_TRUE(operation.conflicts_with(predecessor) || count_ - other > 32) << count_ << " follows " << other;
      operation.ancestors.set(other) |= predecessor.ancestors;
      max_dependence_count = std::max(max_dependence_count, predecessors.set(other).count());
    });
    for (std::size_t other = first_pending; other < count_; ++other)
      ASSERT_TRUE(operation.ancestors[other] || !operation.conflicts_with(pending_[other - first_pending]))
          << count_ << " and " << other;
    history_.add_use({operation.region.get_elements(), count_++}, is_write, first_pending);
    pending_.push_back(operation);
    if (pending_.size() > 800) pending_.erase(pending_.begin(), pending_.begin() + 150);
  }

  std::size_t max_dependence_count = 0;

 private:
  std::shared_ptr<PartitionLayout> partition_ =
      std::make_shared<PartitionLayout>(std::vector<std::size_t>{0, element_count});
  History history_;
  std::deque<Operation> pending_;
  std::size_t count_ = 0;
};

TEST_P(RandomRegions, ReadsOfGrowingSeriesHaveFewDependences) {
  const std::size_t series_count = 1 + GetParam() % 2;
  std::mt19937_64 random(GetParam());
  CheckedHistory history;
  for (std::size_t step = 0; step < operation_count / 3; ++step) {
    const std::size_t begin = step % series_count * (element_count / 2);
    const std::size_t end = begin + step / series_count + 1;
    history.add_access({{end - 1, end}}, true);
    const std::array<IndexRange, 3> reads{
        {{begin, end}, {0, element_count}, {std::max(end, begin + 300) - 300, end + 20}}};
    history.add_access({reads.at(GetParam() % 3)}, false);
    if (const std::size_t index = end + 20 + random() % 20; GetParam() >= 6)
      history.add_access({{index, index + 1}}, true);
  }
  // Up to 400 appends are pending. The additional writes repeat their elements, and only their order is checked.
  if (GetParam() < 6) {
    EXPECT_LT(history.max_dependence_count, 200U);
  }
}

TEST_P(RandomRegions, HistoryOrdersShortLivedRegions) {
  std::mt19937_64 random(GetParam());
  CheckedHistory history;
  for (std::size_t step = 0; step < operation_count; ++step) {
    const bool is_write = random() % 4 != 0;
    std::vector<IndexRange> runs;
    for (std::size_t count = 1 + random() % (1 + GetParam() % 3), begin = random() % 400; count != 0; --count) {
      runs.push_back({begin, begin + 1 + random() % (is_write && random() % 100 != 0 ? 1 << GetParam() % 4 : 300)});
      begin = runs.back().end + 1 + random() % 50;
    }
    history.add_access(runs, is_write);
  }
}

TEST(History, SlidingWriteDependsOnlyOnTheLastWriters) {
  CheckedHistory history;
  for (std::size_t begin = 0; begin < operation_count; ++begin) history.add_access({{begin, begin + 63}}, true);
  EXPECT_LE(history.max_dependence_count, max_scanned_region_count);
}

TEST_P(RandomRegions, SlidingListsHaveFewDependences) {
  std::mt19937_64 random(GetParam());
  CheckedHistory history;
  for (std::size_t begin = 0; begin < operation_count; ++begin) {
    std::vector<IndexRange> runs;
    for (std::size_t offset = 0; offset < 256; offset += 4) runs.push_back({begin + offset, begin + offset + 2});
    history.add_access(runs, GetParam() == 0 || random() % (1 + GetParam()) != 0);
  }
  // Each list overlaps 190 earlier ones. With reads, only the order is checked.
  if (GetParam() == 0) {
    EXPECT_LE(history.max_dependence_count, 40U);
  }
}

TEST_P(RandomRegions, WriteInvalidatesExactlyTheOverlappingCopies) {
  struct TestCopy {
    TestRegion region;
    TileSlice slice;
    Copy copy;
    bool is_expected_valid = false;
  };
  RegionGenerator generator(GetParam());
  Tile tile;
  ValidityBits bits;
  std::vector<TestCopy> copies(100);
  for (TestCopy& entry : copies) {
    entry.copy.bits = &bits;
    entry.copy.bit = bits.allocate_bit();
  }
  for (std::size_t step = 0; step < operation_count; ++step) {
    TestCopy& replaced = copies[generator.random() % copies.size()];
    tile.copy_list.remove_slice(replaced.slice);
    ASSERT_FALSE(replaced.copy.is_valid());
    replaced.region = generator.draw_region();
    replaced.slice = {.elements = replaced.region.get_elements(), .tile = &tile};
    replaced.copy.slice = &replaced.slice;
    replaced.copy.validate();
    replaced.is_expected_valid = true;
    if (generator.random() % 4 != 0) continue;
    const TestRegion written = generator.draw_region();
    tile.copy_list.invalidate_copies(written.get_elements());
    for (TestCopy& entry : copies) {
      entry.is_expected_valid = entry.is_expected_valid && (entry.region.members & written.members).none();
      ASSERT_EQ(entry.copy.is_valid(), entry.is_expected_valid) << "step " << step;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomRegions, ::testing::Range(0, 12));

}  // namespace
}  // namespace reprise
