// Seeded random programs on grids, with work arrays, write-discard and splittable tasks.
#pragma once

#include <atomic>
#include <random>

#include "runtime/harness.hpp"

namespace reprise::testing {

/// The calls of a kernel on a part of its tile.
inline std::atomic<std::uint64_t> strip_count = 0;

enum class Interruption : std::uint8_t { changed_launch, read, dump, write, replaced_field, checkpoint, migration };

class ChainProgram {
 public:
  ChainProgram(Node& node, std::uint64_t seed, bool reads_star_corners);

  /// Repeats a random sequence of launches. One in `interval` iterations is interrupted, each time one launch later.
  void run(Interruption interruption, std::size_t interval);
  /// Repeats random phases of wavefronts, of launches that can be compiled, and of reductions, with all interruptions.
  /// Some iterations call `write_output` with their index, and a later one passes that to `run_command`.
  void run_phases(const std::function<void(std::size_t, Access<Word>)>& write_output,
                  const std::function<void(std::size_t)>& run_command);

 private:
  static constexpr std::size_t body_length = 12;

  /// The later fields are work arrays.
  [[nodiscard]] const Partition& get_grid(std::size_t field) const { return grids_[field < 3 ? 0 : 1]; }
  void create_field(std::size_t field) { fields_[field] = runtime_.create_field<Word>("cells", get_grid(field)); }
  /// With `is_whole`, the task is not splittable.
  void launch_kernel(std::size_t iteration, bool is_whole = false);
  /// Each tile of `totals` absorbs the values that its tasks read, so that no later write-discard hides a wrong one.
  void launch_phase(std::size_t iteration, Access<Word> totals);
  void interrupt_chain(Interruption interruption);
  void observe_results();

  Node& node_;
  Runtime& runtime_;
  std::uint64_t seed_;
  bool reads_corners_ = true;
  std::mt19937_64 random_;
  std::vector<GridAxis> axes_;
  std::array<Partition, 2> grids_;
  std::array<Field<Word>, 7> fields_;
  Partition table_tiles_ = runtime_.create_partition(3, 1);
  Field<Word> table_;
  Future<Word> condition_;
  std::vector<Future<Word>> dumps_;
};

}  // namespace reprise::testing
