// The ExitLog chooses the same recordings, and leaves the same copies, as a check of every precondition.
#include "tracing/exit_log.hpp"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace reprise::testing {
namespace {

constexpr std::size_t copy_count = 3, state_count = 1U << copy_count, fragment_count = 5;

/// Fragments with one recording for each state of the copies that they read. A state has one bit for each valid copy.
class CopyModel {
 public:
  explicit CopyModel(std::mt19937_64& random) {
    for (std::size_t index = 0; index < copy_count; ++index) {
      slices_[index].tile = &tiles_[index];
      copies_[index].slice = &slices_[index];
    }
    for (std::size_t fragment = 0; fragment < fragment_count; ++fragment) {
      read_bits_[fragment] = random() % state_count;
      written_bits_[fragment] = random() % state_count;
      validated_bits_[fragment] = random() % state_count;
      for (std::size_t state = 0; state < state_count; ++state) define_recording(fragment, state);
    }
  }

  /// Returns whether the log has deferred the exit.
  bool replay_fragment(std::size_t fragment) {
    Recording& expected = recordings_[fragment][state_ & read_bits_[fragment]];
    Recording* recording = log_.continue_cycle(fragments_[fragment]);
    if (recording == nullptr) {
      check_copies();
      expected.coherence.apply_exit();
      log_.add_exit(fragments_[fragment], expected);
    } else {
      EXPECT_EQ(recording, &expected);
    }
    state_ = (state_ & ~written_bits_[fragment]) | validated_bits_[fragment];
    return recording != nullptr;
  }
  void check_copies() {
    log_.update_copies();
    for (std::size_t index = 0; index < copy_count; ++index) EXPECT_EQ(copies_[index].is_valid, has_bit(state_, index));
  }
  /// As a migration does.
  void invalidate_copy(std::size_t index) {
    log_.clear();
    tiles_[index].valid_copies.invalidate_copies(nullptr);
    state_ &= ~(std::size_t{1} << index);
  }

 private:
  static bool has_bit(std::size_t bits, std::size_t index) { return (bits >> index & 1) != 0; }

  void define_recording(std::size_t fragment, std::size_t state) {
    Coherence& coherence = recordings_[fragment][state].coherence;
    for (std::size_t index = 0; index < copy_count; ++index) {
      if (has_bit(read_bits_[fragment], index))
        coherence.preconditions.push_back({&copies_[index], has_bit(state, index)});
      if (has_bit(written_bits_[fragment], index)) coherence.invalidations.push_back({&tiles_[index], nullptr, 0});
      if (has_bit(validated_bits_[fragment], index)) coherence.valid_copies.push_back(&copies_[index]);
    }
  }

  std::array<Tile, copy_count> tiles_{};
  std::array<TileSlice, copy_count> slices_{};
  std::array<Copy, copy_count> copies_{};
  std::array<Fragment, fragment_count> fragments_{};
  std::array<std::array<Recording, state_count>, fragment_count> recordings_{};
  std::array<std::size_t, fragment_count> read_bits_{}, written_bits_{}, validated_bits_{};
  std::size_t state_ = 0;
  ExitLog log_;
};

TEST(ExitLog, EqualsEagerExitsInRandomLoops) {
  std::size_t deferred_count = 0, replayed_count = 0;
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    CopyModel model(random);
    for (int loop = 0; loop < 60; ++loop) {
      std::vector<std::size_t> body(1 + random() % 6);
      for (std::size_t& fragment : body) fragment = random() % fragment_count;
      // A loop ends anywhere in its body, and the first is longer than the log.
      const std::size_t length = loop == 0 ? 1500 : random() % 80;
      for (std::size_t index = 0; index < length; ++index, ++replayed_count) {
        deferred_count += model.replay_fragment(body[index % body.size()]) ? 1 : 0;
        if (random() % 50 == 0) model.check_copies();
        if (random() % 200 == 0) model.invalidate_copy(random() % copy_count);
      }
    }
    model.check_copies();
  }
  EXPECT_GT(2 * deferred_count, replayed_count);
}

}  // namespace
}  // namespace reprise::testing
