// Preconditions and exits follow a model of the copies, whichever recordings have masks.
#include "analysis/coherence.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bitset>
#include <random>

namespace reprise::testing::coherence_test {
namespace {

constexpr std::size_t tile_count = 50, copy_count = 3 * tile_count, recording_count = 4;
using CopySet = std::bitset<copy_count>;

/// The copy with the index `i` belongs to the tile `i % tile_count`.
class CoherenceModel : public ::testing::TestWithParam<int> {
 protected:
  struct ModelRecording {
    Coherence coherence;
    CopySet tested, expected, written, validated;
  };

  CoherenceModel() {
    for (std::size_t index = 0; index < copy_count; ++index) {
      slices[index].tile = &tiles[index % tile_count];
      copies[index].slice = &slices[index];
      copies[index].bits = &bits;
      copies[index].bit = bits.allocate_bit();
    }
    for (ModelRecording& recording : recordings) {
      for (int count = 0; count < 10; ++count) add_write(recording, random() % tile_count);
      for (std::size_t index = 0; index < copy_count; ++index) {
        recording.validated[index] = random() % 8 == 0;
        if (recording.validated[index]) recording.coherence.valid_copies.push_back(&copies[index]);
      }
      for (int count = 0; count < 3; ++count) {
        const std::size_t index = random() % copy_count;
        if (recording.tested[index]) continue;
        recording.tested[index] = true;
        recording.expected[index] = random() % 2 == 0;
        recording.coherence.preconditions.push_back({&copies[index], recording.expected[index]});
      }
    }
  }

  void add_write(ModelRecording& recording, std::size_t tile) {
    std::vector<Coherence::Invalidation> writes = recording.coherence.invalidations;
    writes.push_back({&tiles[tile], nullptr, 0});
    recording.coherence.set_invalidations(writes);
    for (std::size_t index = tile; index < copy_count; index += tile_count) recording.written[index] = true;
  }
  void replay_recording(ModelRecording& recording, bool should_compile) {
    Coherence& coherence = recording.coherence;
    ASSERT_EQ(coherence.is_satisfied(bits), (valid & recording.tested) == recording.expected);
    if (should_compile && !coherence.has_current_masks(bits)) coherence.compile_masks(bits);
    coherence.apply_exit(bits);
    valid = (valid & ~recording.written) | recording.validated;
    for (std::size_t index = 0; index < copy_count; ++index) ASSERT_EQ(copies[index].is_valid(), valid[index]) << index;
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  ValidityBits bits;
  std::array<Tile, tile_count> tiles{};
  std::array<TileSlice, copy_count> slices{};
  std::array<Copy, copy_count> copies{};
  std::array<ModelRecording, recording_count> recordings{};
  CopySet valid;
};

TEST_P(CoherenceModel, FollowsEveryChangeOfTheCopies) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    ModelRecording& recording = recordings[random() % recording_count];
    const std::size_t index = random() % copy_count;
    const std::uint64_t event = random() % 64;
    if (event == 0) add_write(recording, index % tile_count);
    if (event == 1) copies[index].validate();
    if (event == 2) slices[index].tile->copy_list.remove_slice(slices[index]);
    if (event == 1 || event == 2) valid[index] = event == 1;
    replay_recording(recording, event != 3);
  }
}

TEST_P(CoherenceModel, ALoopKeepsItsMasksAndStillChecksEachCopy) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    for (ModelRecording& recording : recordings) replay_recording(recording, true);
  }
  for (const ModelRecording& recording : recordings) {
    ASSERT_TRUE(recording.coherence.has_current_masks(bits));
    const auto assign_validity = [&](const Copy& copy, bool is_valid) {
      std::uint64_t& word = bits.get_word(ValidityBits::get_word_index(copy.bit));
      word = is_valid ? word | ValidityBits::get_mask(copy.bit) : word & ~ValidityBits::get_mask(copy.bit);
    };
    for (const auto [copy, is_valid] : recording.coherence.preconditions) assign_validity(*copy, is_valid);
    EXPECT_TRUE(recording.coherence.is_satisfied(bits));
    for (const auto [copy, is_valid] : recording.coherence.preconditions) {
      assign_validity(*copy, !is_valid);
      EXPECT_FALSE(recording.coherence.is_satisfied(bits));
      assign_validity(*copy, is_valid);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, CoherenceModel, ::testing::Range(0, 8));

}  // namespace
}  // namespace reprise::testing::coherence_test
