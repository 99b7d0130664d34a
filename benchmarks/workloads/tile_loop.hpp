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

  /// Calls `interrupt` after half of the single launches, or after the index launch.
  template <auto Task, class Interrupt, class... Arguments>
  void launch_interrupted(Phase phase, Interrupt interrupt, const Arguments&... arguments) {
    task_count_ += tile_count_;
    if (is_index_launch_) {
      launch_index<Task>(phase, arguments...);
      return interrupt();
    }
    const std::uint32_t middle_tile = tile_count_ / 2;
    launch_range<Task>(phase, 0, middle_tile, arguments...);
    interrupt();
    launch_range<Task>(phase, middle_tile, tile_count_, arguments...);
  }

  template <auto Task, class... Arguments>
  reprise::Future<double> launch_and_reduce(Phase phase, reprise::Reduction reduction, const Arguments&... arguments) {
    task_count_ += tile_count_;
    if (is_index_launch_) return runtime_.reduce(reduction, launch_index<Task>(phase, arguments...), phase.site);
    std::vector<reprise::Future<double>> results;
    results.reserve(tile_count_);
    for (std::uint32_t tile = 0; tile < tile_count_; ++tile) {
      results.push_back(launch_single<Task>(runtime_, phase.site, {tile, phase.index, salt_}, arguments...));
    }
    return runtime_.reduce(reduction, results, phase.site);
  }

 private:
  static reprise::Access<double> select(const TileAccess& access) { return access.field[access.list]; }
  static reprise::Access<double> select(const TileAccess& access, std::uint32_t tile) {
    return access.field[access.subsets[tile]];
  }
  template <class Argument>
  static const Argument& select(const Argument& argument, std::uint32_t /*tile*/ = 0) {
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
  auto launch_index(Phase phase, const Arguments&... arguments) {
    return runtime_.launch_index<Task>({tile_count_, phase.site}, select(arguments)..., reprise::point_index,
                                       TaskKey{0, phase.index, salt_});
  }

  reprise::Runtime& runtime_;
  std::uint32_t tile_count_;
  bool is_index_launch_;
  std::uint64_t salt_ = 0;
  std::uint64_t task_count_ = 0;
};

}  // namespace bench
