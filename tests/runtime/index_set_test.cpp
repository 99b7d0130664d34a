// Packed index lists behave like plain ones.
#include <gmock/gmock.h>

#include "runtime/script.hpp"
#include "runtime/seeds.hpp"

namespace reprise::testing {
namespace {

TEST(PackedIndexSet, AnswersLikeAPlainOne) {
  check_seeds(100, [](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const std::size_t limit = std::size_t{1} << (10 + seed % 30);
    std::vector<IndexRange> runs;
    while (runs.size() < 200) {
      const std::size_t stride = random() % 21 - 10;
      const std::size_t size = 1 + random() % 3;
      for (std::size_t count = random() % 9, begin = 100 + random() % limit; count != 0; --count, begin += stride) {
        append_run(runs, {begin, begin + size});
      }
    }
    const IndexSet plain(runs);
    IndexSet packed = plain;
    packed.pack();
    EXPECT_EQ(packed, plain);
    EXPECT_EQ(packed.get_run_count(), runs.size());
    EXPECT_EQ(packed.get_first_index(), runs[0].begin);
    for (const IndexRange run : runs) {
      const std::size_t index = run.begin + random() % 7 - 2;
      const std::array query{IndexRange{index, index + 1}};
      ASSERT_EQ(IndexSet(packed).intersects_any(query), plain.intersects_any(query));
    }
    EXPECT_TRUE(std::ranges::equal(packed.get_sorted_runs(), plain.get_sorted_runs()));
  });
}

TEST(PackedSubsets, GiveTheSequentialResult) {
  constexpr std::size_t tile_count = 40;
  constexpr std::size_t tile_size = 20'000;
  check_against_sequential(create_config(5), [&](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(tile_count * tile_size, tile_count);
    std::array fields{runtime.create_field<Word>("even", tiles), runtime.create_field<Word>("odd", tiles)};
    std::vector<Subset> halos;
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      std::vector<std::size_t> indices(8000);
      for (std::size_t index = 0; index < indices.size(); ++index) {
        indices[index] = (tile + 1 + index % 3 * 7) % tile_count * tile_size + mix_words(tile, index) % tile_size;
      }
      halos.push_back(runtime.create_subset(indices));
    }
    const SubsetList halo_list = runtime.create_subset_list(halos);
    for (int step = 0; step < 2; ++step) {
      runtime.launch_index<copy_tile>(tile_count, fields[0][halo_list], fields[1][tiles], node.create_id());
      for (std::size_t tile = 0; tile < tile_count; ++tile) {
        runtime.launch<copy_tile>(fields[1][halos[tile]], fields[0][tiles[tile]], node.create_id());
      }
    }
    node.observe_checksum();
  });
}

}  // namespace
}  // namespace reprise::testing
