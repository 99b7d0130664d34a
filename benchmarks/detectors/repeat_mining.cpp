#include "detectors/repeat_mining.hpp"

#include <absl/container/flat_hash_map.h>
#include <divsufsort.h>

#include <algorithm>
#include <bit>
#include <stdexcept>
#include <tuple>

namespace bench {
namespace {

using Tokens = std::span<const std::uint64_t>;

/// libdivsufsort sorts bytes, so each token becomes its number in as few bytes as possible, and only the suffixes that
/// start at a token are kept. Returns nothing if no token repeats.
std::vector<saidx_t> sort_suffixes(Tokens tokens) {
  absl::flat_hash_map<std::uint64_t, std::uint32_t> numbers_by_token(tokens.size());
  std::vector<std::uint32_t> numbers;
  numbers.reserve(tokens.size());
  for (const std::uint64_t token : tokens)
    numbers.push_back(numbers_by_token.try_emplace(token, numbers_by_token.size()).first->second);
  if (numbers_by_token.size() == tokens.size()) return {};
  const auto width = static_cast<saidx_t>((std::bit_width(numbers_by_token.size()) + 7) / 8);
  std::vector<sauchar_t> text;
  text.reserve(tokens.size() * width);
  for (const std::uint32_t number : numbers) {
    for (saidx_t byte = 0; byte < width; ++byte) text.push_back(static_cast<sauchar_t>(number >> 8 * byte));
  }
  std::vector<saidx_t> suffixes(text.size());
  if (divsufsort(text.data(), suffixes.data(), static_cast<saidx_t>(text.size())) != 0)
    throw std::runtime_error("divsufsort failed");
  std::erase_if(suffixes, [width](saidx_t suffix) { return suffix % width != 0; });
  for (saidx_t& suffix : suffixes) suffix /= width;
  return suffixes;
}

/// Kasai's algorithm. Element `rank` is the length of the common prefix of suffixes `rank` and `rank + 1`.
std::vector<std::uint32_t> compute_prefix_lengths(Tokens tokens, const std::vector<saidx_t>& suffixes) {
  std::vector<std::uint32_t> ranks(tokens.size());
  for (std::uint32_t rank = 0; rank < suffixes.size(); ++rank) ranks[suffixes[rank]] = rank;
  std::vector<std::uint32_t> lengths(tokens.size());
  std::size_t length = 0;
  for (std::size_t start = 0; start < tokens.size(); ++start) {
    if (ranks[start] + 1 == tokens.size()) {
      length = 0;
      continue;
    }
    const std::size_t other = suffixes[ranks[start] + 1];
    while (std::max(start, other) + length < tokens.size() && tokens[start + length] == tokens[other + length])
      ++length;
    lengths[ranks[start]] = length;
    if (length != 0) --length;
  }
  return lengths;
}

struct Occurrence {
  std::uint32_t length;
  std::uint32_t group;  ///< Occurrences of one group are equal substrings.
  std::uint32_t start;
};

std::vector<Occurrence> list_occurrences(Tokens tokens, std::size_t min_length) {
  const std::vector<saidx_t> suffixes = sort_suffixes(tokens);
  if (suffixes.empty()) return {};
  const std::vector<std::uint32_t> prefix_lengths = compute_prefix_lengths(tokens, suffixes);
  std::vector<Occurrence> occurrences;
  std::uint32_t group = 0;
  std::uint32_t previous_length = 0;
  for (std::size_t rank = 0; rank + 1 < suffixes.size(); ++rank) {
    const std::uint32_t first = std::min(suffixes[rank], suffixes[rank + 1]);
    const std::uint32_t distance = std::max(suffixes[rank], suffixes[rank + 1]) - first;
    // If the two overlap, the text is periodic: take two consecutive pieces of whole periods.
    const bool is_overlapping = distance < prefix_lengths[rank];
    const std::uint32_t length =
        is_overlapping ? (prefix_lengths[rank] + distance) / 2 / distance * distance : prefix_lengths[rank];
    if (std::exchange(previous_length, length) != length) ++group;
    if (length < min_length) continue;
    occurrences.push_back({length, group, first});
    occurrences.push_back({length, group, first + (is_overlapping ? length : distance)});
  }
  return occurrences;
}

}  // namespace

std::vector<Tokens> mine_repeats(Tokens tokens, std::size_t min_length) {
  std::vector<Occurrence> occurrences = list_occurrences(tokens, std::max<std::size_t>(min_length, 1));
  std::ranges::sort(occurrences, {}, [](const Occurrence& occurrence) {
    return std::tuple(~occurrence.length, occurrence.group, occurrence.start);
  });
  std::vector<Tokens> repeats;
  std::vector<bool> is_covered(tokens.size());
  const Occurrence* previous = nullptr;
  for (const Occurrence& occurrence : occurrences) {
    // Accepted occurrences are at least as long, so one that overlaps this covers one of its ends.
    if (is_covered[occurrence.start] || is_covered[occurrence.start + occurrence.length - 1]) continue;
    std::fill_n(is_covered.begin() + occurrence.start, occurrence.length, true);
    if (previous == nullptr || previous->group != occurrence.group)
      repeats.push_back(tokens.subspan(occurrence.start, occurrence.length));
    previous = &occurrence;
  }
  return repeats;
}

}  // namespace bench
