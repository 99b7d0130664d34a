#pragma once

#include <bit>
#include <vector>

#include "common/task_model.hpp"
#include "reprise/reprise.hpp"

namespace bench {

/// One subset for each tile, in the forms that single and index launches take.
struct TileSubsets {
  TileSubsets() = default;
  TileSubsets(reprise::Runtime& runtime, std::vector<reprise::Subset> members)
      : subsets(std::move(members)), list(runtime.create_subset_list(subsets)) {}
  explicit TileSubsets(const reprise::Partition& partition) : list(partition.get_tiles()) {
    for (std::size_t tile = 0; tile < partition.get_tile_count(); ++tile) subsets.push_back(partition[tile]);
  }

  std::vector<reprise::Subset> subsets;
  reprise::SubsetList list;
};

/// An argument of TileLoop that gives the task of each tile its own subset of `field`.
struct TileAccess {
  TileAccess(reprise::Field<double> accessed_field, const TileSubsets& tiles)
      : field(accessed_field), subsets(tiles.subsets.data()), list(tiles.list) {}

  reprise::Field<double> field;
  const reprise::Subset* subsets;
  reprise::SubsetList list;
};

/// Issues one task for each tile, as a loop of single launches or as one index launch. The task's last two parameters
/// are a PointIndex and a TaskKey.
class TileLoop {
 public:
  /// Holds the call site of the library that issues the loop.
  struct Phase {
    Phase(std::uint32_t phase_index, reprise::CallSite call_site = reprise::CallSite::get_current())  // NOLINT
        : index(phase_index), site(call_site) {}
    std::uint32_t index;
    reprise::CallSite site;
  };

  TileLoop(reprise::Runtime& runtime, std::uint32_t tile_count, bool is_index_launch)
      : runtime_(runtime), tile_count_(tile_count), is_index_launch_(is_index_launch) {}

  /// The tiles [begin, end).
  struct Range {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };
  /// Restricts the following loops to `ranges`, which ascend. Each range is an index launch of its own.
  void select_tiles(const std::vector<Range>& ranges) { ranges_ = ranges; }

  /// Starts a step.
  void reset(std::uint64_t salt) {
    salt_ = salt;
    task_count_ = 0;
  }
  void mix_salt(double value) { salt_ = mix_bits(salt_, std::bit_cast<std::uint64_t>(value)); }
  [[nodiscard]] std::uint64_t get_salt() const { return salt_; }
  [[nodiscard]] std::uint64_t get_task_count() const { return task_count_; }

  template <auto Task, class... Arguments>
  void launch(Phase phase, const Arguments&... arguments) {
    launch_interrupted<Task>(
        phase, [] {}, arguments...);
  }

  /// Calls `interrupt` before the single launch of the middle tile, or after the index launches.
  template <auto Task, class Interrupt, class... Arguments>
  void launch_interrupted(Phase phase, Interrupt interrupt, const Arguments&... arguments) {
    count_tasks();
    if (is_index_launch_) {
      for (const Range range : ranges_) launch_index<Task>(phase, range, arguments...);
      destroy_lists();
      return interrupt();
    }
    const std::uint32_t middle_tile = tile_count_ / 2;
    for (const auto [begin, end] : ranges_) launch_range<Task>(phase, begin, std::min(end, middle_tile), arguments...);
    interrupt();
    for (const auto [begin, end] : ranges_) launch_range<Task>(phase, std::max(begin, middle_tile), end, arguments...);
  }

  /// A reduction takes one index launch at most, so several ranges use single launches.
  template <auto Task, class... Arguments>
  reprise::Future<double> launch_and_reduce(Phase phase, reprise::Reduction reduction, const Arguments&... arguments) {
    count_tasks();
    if (is_index_launch_ && ranges_.size() == 1) {
      const auto results = launch_index<Task>(phase, ranges_.front(), arguments...);
      destroy_lists();
      return runtime_.reduce(reduction, results, phase.site);
    }
    std::vector<reprise::Future<double>> results;
    results.reserve(tile_count_);
    for (const auto [begin, end] : ranges_) {
      for (std::uint32_t tile = begin; tile < end; ++tile) {
        results.push_back(launch_single<Task>(runtime_, phase.site, {tile, phase.index, salt_}, arguments...));
      }
    }
    return runtime_.reduce(reduction, results, phase.site);
  }

 private:
  void count_tasks() {
    for (const auto [begin, end] : ranges_) task_count_ += end - begin;
  }
  void destroy_lists() {
    for (const reprise::SubsetList list : range_lists_) runtime_.destroy(list);
    range_lists_.clear();
  }

  reprise::Access<double> select(const TileAccess& access, Range range) {
    if (range.end - range.begin == tile_count_) return access.field[access.list];
    const std::span subsets(access.subsets + range.begin, access.subsets + range.end);
    return access.field[range_lists_.emplace_back(runtime_.create_subset_list(subsets))];
  }
  static reprise::Access<double> select(const TileAccess& access, std::uint32_t tile) {
    return access.field[access.subsets[tile]];
  }
  template <class Argument, class Tiles>
  static const Argument& select(const Argument& argument, Tiles /*tiles*/) {
    return argument;
  }

  template <auto Task, class First, class... Rest>
  [[gnu::always_inline]] static auto launch_single(reprise::Runtime& runtime, reprise::CallSite site, TaskKey key,
                                                   const First& first, const Rest&... rest) {
    return runtime.launch<Task>({select(first, key.tile), site}, select(rest, key.tile)..., reprise::point_index, key);
  }
  /// Takes copies, so that the compiler keeps the arguments in registers across the launches.
  template <auto Task, class... Arguments>
  [[gnu::noinline]] void launch_range(Phase phase, std::uint32_t begin, std::uint32_t end,
                                      Arguments... arguments) {  // NOLINT(performance-unnecessary-value-param)
    reprise::Runtime& runtime = runtime_;
    for (TaskKey key{begin, phase.index, salt_}; key.tile < end; ++key.tile) {
      launch_single<Task>(runtime, phase.site, key, arguments...);
    }
  }
  template <auto Task, class... Arguments>
  auto launch_index(Phase phase, Range range, const Arguments&... arguments) {
    return runtime_.launch_index<Task>({range.end - range.begin, phase.site}, select(arguments, range)...,
                                       reprise::point_index, TaskKey{range.begin, phase.index, salt_});
  }

  reprise::Runtime& runtime_;
  std::uint32_t tile_count_;
  bool is_index_launch_;
  std::vector<Range> ranges_{{0, tile_count_}};
  std::vector<reprise::SubsetList> range_lists_;
  std::uint64_t salt_ = 0;
  std::uint64_t task_count_ = 0;
};

}  // namespace bench
