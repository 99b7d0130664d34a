#include "analysis/coherence.hpp"

namespace reprise {

void Coherence::compile_masks(const ValidityBits& bits) {
  absl::flat_hash_map<std::uint32_t, CoherenceMasks> words;
  const auto add_copy = [&](const Copy& copy, std::uint64_t CoherenceMasks::*mask) {
    const std::uint32_t word_index = ValidityBits::get_word_index(copy.bit);
    words.try_emplace(word_index, CoherenceMasks{word_index}).first->second.*mask |= ValidityBits::get_mask(copy.bit);
  };
  for (const Precondition& condition : preconditions) {
    add_copy(*condition.copy, &CoherenceMasks::tested_bits);
    if (condition.is_valid) add_copy(*condition.copy, &CoherenceMasks::expected_bits);
  }
  // An unlisted copy is invalid, and cannot become valid without a new list version.
  for (const Invalidation& write : invalidations) {
    for (const Copy* copy : write.tile->copy_list.find_copies(write.elements))
      add_copy(*copy, &CoherenceMasks::cleared_bits);
  }
  for (Copy* copy : valid_copies) {
    copy->add_to_list();
    add_copy(*copy, &CoherenceMasks::set_bits);
  }
  masks.clear();
  for (const auto& [word_index, word] : words) masks.push_back(word);
  mask_version = bits.get_list_version();
}

}  // namespace reprise
