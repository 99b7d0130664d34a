// The command line, data and summary of the stencil stream on another runtime.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "common/stencil_kernel.hpp"

namespace bench {

struct alignas(64) Tile {
  std::array<std::uint64_t, stencil_tile_size> words{};
};

/// The arguments of one task, as tile numbers.
struct StencilTask {
  std::uint32_t input_field, left, right;
  TaskKey key;  ///< `key.tile` is read in the input field, and written in the other one.
};

class Peer {
 public:
  /// Exits the process on a command-line error. `add_options` adds the peer's own options.
  Peer(int argc, char** argv, const char* description, const std::function<void(CLI::App&)>& add_options = {});

  [[nodiscard]] const CommonOptions& get_options() const { return options_; }
  Tile& get_tile(std::uint32_t field, std::uint32_t tile) { return fields_[field][tile]; }

  /// Calls `visit` for the tasks of the tiles [begin, end) in one phase, in program order.
  template <class Visit>
  void visit_phase(std::uint64_t step, std::uint32_t phase, std::uint32_t begin, std::uint32_t end, Visit visit) const {
    const std::uint32_t last_tile = options_.tile_count - 1;
    const std::uint32_t field = get_input_field(step, phase);
    const std::uint64_t salt = get_step_salt(options_, step);
    for (std::uint32_t tile = begin; tile < end; ++tile) {
      visit(
          StencilTask{field, tile == 0 ? last_tile : tile - 1, tile == last_tile ? 0 : tile + 1, {tile, phase, salt}});
    }
  }
  template <class Visit>
  void visit_step(std::uint64_t step, Visit visit) const {
    for (std::uint32_t phase = 0; phase < options_.phase_count; ++phase) {
      visit_phase(step, phase, 0, options_.tile_count, visit);
    }
  }
  [[nodiscard]] std::uint32_t get_input_field(std::uint64_t step, std::uint32_t phase) const {
    return (step * options_.phase_count + phase) % 2;
  }
  void run_task(const StencilTask& task) {
    const std::vector<Tile>& input = fields_[task.input_field];
    compute_stencil(input[task.left].words.data(), input[task.key.tile].words.data(), input[task.right].words.data(),
                    fields_[1 - task.input_field][task.key.tile].words.data(), task.key);
  }

  /// Times all steps. `wait_for_step` follows each `issue_step`; `synchronize` waits for all processes.
  void run_steps(const std::function<void(std::uint64_t)>& issue_step, const std::function<void()>& wait_for_step,
                 const std::function<void()>& synchronize);

  /// For each field, the wrapping sum of the hashes of the tiles [begin, end).
  [[nodiscard]] std::array<std::uint64_t, 2> hash_tiles(std::uint32_t begin, std::uint32_t end) const;
  void print_summary(const std::array<std::uint64_t, 2>& hashes, std::uint32_t core_count) const;

 private:
  CommonOptions options_;
  std::array<std::vector<Tile>, 2> fields_;
  double steps_per_second_ = 0;
  double issue_ms_ = 0;
};

}  // namespace bench
