// The precondition and the exit of a recording.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "analysis/local_data.hpp"

namespace reprise {

/// The part of a precondition and an exit that concerns one word of the ValidityBits.
struct CoherenceMasks {
  std::uint32_t word_index = 0;
  std::uint64_t tested_bits = 0;
  std::uint64_t expected_bits = 0;
  std::uint64_t cleared_bits = 0;
  std::uint64_t set_bits = 0;  ///< They are set after `cleared_bits` are cleared.
};

/// What a fragment requires of the copies, and does to them.
struct Coherence {
  struct Precondition {
    const Copy* copy;
    bool is_valid;
  };
  struct Invalidation {
    Tile* tile;
    const Region* elements;
    std::uint32_t position_offset;
  };
  struct WrittenRange {
    const LocalField* field;
    IndexRange elements;
  };
  std::vector<Precondition> preconditions;
  std::vector<Invalidation> invalidations;  ///< Every write to a tile that was watched at `watch_version`.
  std::vector<Copy*> valid_copies;          ///< Valid on exit.
  /// Bounds of what the fragment writes on any node. Empty on a single node without ghost cells.
  absl::InlinedVector<WrittenRange, 1> written_ranges;
  std::uint64_t watch_version = 0;
  std::vector<CoherenceMasks> masks;
  std::uint64_t mask_version = 0;  ///< The list version of the ValidityBits for which `masks` were compiled.

  /// Whether no tile that the fragment may write has become watched since `watch_version`.
  [[nodiscard]] bool has_all_invalidations() const {
    return std::ranges::none_of(written_ranges, [this](const WrittenRange& written) {
      return written.field->is_newly_watched(written.elements, watch_version);
    });
  }
  /// Compares the current validity of each copy with the precondition.
  [[nodiscard]] bool is_satisfied(const ValidityBits& bits) const {
    if (has_current_masks(bits)) {
      return std::ranges::all_of(masks, [&](const CoherenceMasks& word) {
        return (bits.get_word(word.word_index) & word.tested_bits) == word.expected_bits;
      });
    }
    return std::ranges::all_of(
        preconditions, [](const Precondition& condition) { return condition.copy->is_valid() == condition.is_valid; });
  }
  void apply_exit(ValidityBits& bits) const {
    if (has_current_masks(bits)) {
      for (const CoherenceMasks& word : masks)
        bits.get_word(word.word_index) = (bits.get_word(word.word_index) & ~word.cleared_bits) | word.set_bits;
      return;
    }
    for (const Invalidation& write : invalidations) write.tile->copy_list.invalidate_copies(write.elements);
    for (Copy* copy : valid_copies) copy->validate();
  }

  [[nodiscard]] bool has_current_masks(const ValidityBits& bits) const {
    return mask_version == bits.get_list_version();
  }
  /// Until a CopyList changes, the check and the exit then take time for each word of `bits`, and not for each tile.
  /// An exit without masks changes the lists, so this pays only if all recordings of a loop have them.
  void compile_masks(const ValidityBits& bits);
  void set_invalidations(const std::vector<Invalidation>& writes) {
    invalidations = writes;
    mask_version = 0;
  }
};

}  // namespace reprise
