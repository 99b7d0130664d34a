#include "data/packed_runs.hpp"

#include <algorithm>
#include <functional>

namespace reprise {
namespace {

/// Enough for the halo of a tile of a three-dimensional grid, whose neighbours have 9 ranges of numbers.
constexpr std::size_t max_cover_size = 16;

void append_varint(std::vector<std::uint8_t>& bytes, std::uint64_t value) {
  for (; value >= 128; value >>= 7) bytes.push_back(static_cast<std::uint8_t>(value | 128));
  bytes.push_back(static_cast<std::uint8_t>(value));
}

std::uint64_t read_varint(const std::uint8_t*& cursor) {
  std::uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    value |= std::uint64_t{*cursor & 127U} << shift;
    if (*cursor++ < 128) return value;
  }
}

/// Joins `sorted_runs` across all but the widest gaps.
std::vector<IndexRange> compute_cover(std::span<const IndexRange> sorted_runs) {
  std::vector<std::size_t> gaps(max_cover_size);
  for (std::size_t index = 1; index < sorted_runs.size(); ++index) {
    gaps.push_back(sorted_runs[index].begin - sorted_runs[index - 1].end);
  }
  std::ranges::nth_element(gaps, gaps.begin() + max_cover_size - 1, std::greater());
  std::vector<IndexRange> cover{sorted_runs.front()};
  for (const IndexRange run : sorted_runs.subspan(1)) {
    if (run.begin - cover.back().end > gaps[max_cover_size - 1]) cover.push_back(run);
    cover.back().end = run.end;
  }
  return cover;
}

}  // namespace

// A group of runs is three varints: the stride, with its sign in the lowest bit; the size, with the lowest bit set if
// the group has several runs; and in that case their number.
PackedRuns::PackedRuns(const IndexSet& indices)
    : run_count_(indices.get_run_count()),
      first_index_(indices.get_first_index()),
      cover_(compute_cover(indices.get_sorted_runs())) {
  const std::span<const IndexRange> runs = indices.get_runs();
  std::size_t begin = first_index_;
  for (auto run = runs.begin(); run != runs.end();) {
    const std::size_t stride = run->begin - begin;
    const std::size_t size = run->get_size();
    append_varint(bytes_, run->begin < begin ? 2 * -stride + 1 : 2 * stride);
    std::size_t count = 0;
    for (; run != runs.end() && run->begin == begin + stride && run->get_size() == size; ++run, ++count)
      begin += stride;
    append_varint(bytes_, 2 * size + (count > 1 ? 1 : 0));
    if (count > 1) append_varint(bytes_, count);
  }
  bytes_.shrink_to_fit();
}

std::vector<IndexRange> PackedRuns::unpack() const {
  std::vector<IndexRange> runs;
  runs.reserve(run_count_);
  const std::uint8_t* cursor = bytes_.data();
  for (std::size_t begin = first_index_; runs.size() < run_count_;) {
    const std::uint64_t stride = read_varint(cursor);
    const std::uint64_t size = read_varint(cursor);
    for (std::uint64_t count = size % 2 == 1 ? read_varint(cursor) : 1; count != 0; --count) {
      begin += stride % 2 == 1 ? -(stride / 2) : stride / 2;
      runs.push_back({begin, begin + size / 2});
    }
  }
  return runs;
}

}  // namespace reprise
