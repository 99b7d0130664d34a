#include "data/index_set.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "data/packed_runs.hpp"

namespace reprise {
namespace {

constexpr std::size_t min_packed_run_count = 32;

/// The runs of ascending `runs` that end after `index`.
std::span<const IndexRange> skip_runs_before(std::span<const IndexRange> runs, std::size_t index) {
  return {std::partition_point(runs.begin(), runs.end(), [index](IndexRange run) { return run.end <= index; }),
          runs.end()};
}

}  // namespace

IndexSet::IndexSet(std::vector<IndexRange> runs) : runs_(std::move(runs)) {
  if (runs_.empty()) return;
  if (runs_.size() == 1) {
    *this = create_range(runs_[0]);
    return;
  }
  runs_.shrink_to_fit();
  for (const IndexRange run : runs_) size_ += run.get_size();
  const auto is_unordered = [](IndexRange left, IndexRange right) { return left.end > right.begin; };
  if (std::adjacent_find(runs_.begin(), runs_.end(), is_unordered) != runs_.end()) {
    std::vector<IndexRange> sorted = runs_;
    std::sort(sorted.begin(), sorted.end(), [](IndexRange left, IndexRange right) { return left.begin < right.begin; });
    for (IndexRange run : sorted) {
      if (!sorted_runs_.empty() && run.begin < sorted_runs_.back().end) {
        if (!duplicate_) duplicate_ = run.begin;
        run.begin = std::min(run.end, sorted_runs_.back().end);
      }
      append_run(sorted_runs_, run);
    }
  }
  bounds_ = {get_sorted_runs().front().begin, get_sorted_runs().back().end};
}

void IndexSet::pack() {
  if (runs_.size() < min_packed_run_count) return;
  packed_ = std::make_shared<const PackedRuns>(*this);
  runs_ = std::vector<IndexRange>();
  sorted_runs_ = std::vector<IndexRange>();
}

void IndexSet::unpack() const {
  IndexSet unpacked(std::exchange(packed_, nullptr)->unpack());
  runs_ = std::move(unpacked.runs_);
  sorted_runs_ = std::move(unpacked.sorted_runs_);
}

std::span<const IndexRange> IndexSet::read_runs(std::vector<IndexRange>& buffer) const {
  return packed_ ? buffer = packed_->unpack() : get_runs();
}

std::size_t IndexSet::get_run_count() const { return packed_ ? packed_->get_run_count() : get_runs().size(); }

std::size_t IndexSet::get_first_packed_index() const { return packed_->get_first_index(); }

bool IndexSet::operator==(const IndexSet& other) const {
  std::vector<IndexRange> buffer;
  std::vector<IndexRange> other_buffer;
  return bounds_ == other.bounds_ && std::ranges::equal(read_runs(buffer), other.read_runs(other_buffer));
}

bool IndexSet::search_intersection(IndexRange run) const {
  const auto intersects = [run](std::span<const IndexRange> runs) {
    const std::span<const IndexRange> rest = skip_runs_before(runs, run.begin);
    return run.begin < run.end && !rest.empty() && rest.front().begin < run.end;
  };
  return (!packed_ || intersects(packed_->get_cover())) && intersects(get_sorted_runs());
}

std::optional<std::size_t> IndexSet::find_common_index(const IndexSet& other) const {
  if (other.bounds_.begin >= bounds_.end || bounds_.begin >= other.bounds_.end) return std::nullopt;
  std::span<const IndexRange> left = get_sorted_runs();
  std::span<const IndexRange> right = other.get_sorted_runs();
  while (!right.empty()) {
    left = skip_runs_before(left, right.front().begin);
    if (left.empty()) break;
    if (left.front().begin < right.front().end) return std::max(left.front().begin, right.front().begin);
    std::swap(left, right);
  }
  return std::nullopt;
}

bool IndexSet::contains_all(const IndexSet& other) const {
  std::span<const IndexRange> rest = get_sorted_runs();
  for (const IndexRange run : other.get_sorted_runs()) {
    rest = skip_runs_before(rest, run.begin);
    if (rest.empty() || rest.front().begin > run.begin || rest.front().end < run.end) return false;
  }
  return true;
}

std::uint32_t find_tile(std::span<const std::size_t> offsets, std::size_t index) {
  // Most partitions are even, and a binary search mispredicts half of its branches.
  const std::size_t guess = index * (offsets.size() - 1) / offsets.back();
  if (offsets[guess] <= index && index < offsets[guess + 1]) return static_cast<std::uint32_t>(guess);
  return static_cast<std::uint32_t>(std::upper_bound(offsets.begin(), offsets.end(), index) - offsets.begin() - 1);
}

void split_by_tile(const IndexSet& indices, std::span<const std::size_t> offsets,
                   absl::FunctionRef<void(TilePart&&)> add_part) {
  std::size_t ordinal = 0;
  const auto take_ordinals = [&](IndexRange run) { return IndexRange{ordinal, ordinal += run.get_size()}; };
  if (indices.get_runs().size() == 1) {
    for_each_tile_run(indices.get_runs(), offsets, [&](std::uint32_t tile, IndexRange run) {
      add_part({tile, IndexSet::create_range(run), {take_ordinals(run)}});
    });
    return;
  }
  std::vector<std::pair<TilePart, std::vector<IndexRange>>> parts;
  absl::flat_hash_map<std::uint32_t, std::size_t> part_indices;
  std::size_t index = 0;
  for_each_tile_run(indices.get_runs(), offsets, [&](std::uint32_t tile, IndexRange run) {
    if (parts.empty() || parts[index].first.tile != tile) {
      index = part_indices.try_emplace(tile, parts.size()).first->second;
      if (index == parts.size()) parts.emplace_back().first.tile = tile;
    }
    append_run(parts[index].first.ordinals, take_ordinals(run));
    append_run(parts[index].second, run);
  });
  for (auto& [part, runs] : parts) {
    part.elements = IndexSet(std::move(runs));
    add_part(std::move(part));
  }
}

}  // namespace reprise
