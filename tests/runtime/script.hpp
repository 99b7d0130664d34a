// Random programs as data. Every subsequence of a script's operations is a valid program too.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "runtime/harness.hpp"

namespace reprise::testing {

using Indices = std::vector<std::size_t>;

/// Element types of a script's fields. Typed tasks use the first `word_field_count` and the next two.
inline constexpr std::size_t word_field_count = 4;
inline constexpr std::array field_types{element_type_of<Word>,         element_type_of<Word>,
                                        element_type_of<Word>,         element_type_of<Word>,
                                        element_type_of<double>,       element_type_of<double>,
                                        element_type_of<std::int32_t>, element_type_of<std::array<char, 3>>};
inline constexpr std::size_t future_slot_count = 6;
inline constexpr std::size_t max_operand_count = 6;

struct Layout {
  struct Tiling {
    Indices tile_sizes;
    std::size_t first_subset = 0;  ///< Tile `i` is `subsets[first_subset + i]`.
  };
  std::vector<Tiling> tilings;
  std::vector<Indices> subsets;
  std::vector<Indices> lists;  ///< Indices into `subsets`.
};

struct Operand {
  std::size_t field = 0;
  std::size_t subset = 0;  ///< Index into Layout::lists if `is_list`, else into Layout::subsets.
  Privilege privilege = Privilege::read;
  bool is_list = false;
  bool is_temporary = false;  ///< The subset or list is created before the operation and destroyed after it.
};

/// The kinds up to `dynamic` are launches, named after the tasks of tasks.hpp.
enum class Kind : std::uint8_t {
  fill_tile,
  update_tile,
  copy_tile,
  copy_part,
  apply_stencil,
  scatter_sums,
  measure_tile,
  sample_tile,
  scale_tile,
  absorb_samples,
  combine_values,
  dynamic,
  combine_futures,
  write,
  replace_fields,  ///< Destroys both fields and creates them again, with the partition `tiling`.
  swap_fields,
  wait,
  read,
  checkpoint,
  evict_subsets,  ///< Creates and destroys enough data that the runtime forgets the subsets destroyed earlier.
  evict_fields,
  recycle_keys,  ///< Likewise, until the runtime reuses their internal keys.
};

/// `loop` issues one single launch for each point.
enum class Form : std::uint8_t { single, placed, index, loop };

struct Operation {
  Kind kind = Kind::fill_tile;
  Form form = Form::single;
  std::vector<Operand> operands;
  std::size_t point_count = 1;
  Placement placement;
  Indices input_slots;  ///< Futures.
  std::size_t output_slot = 0;
  Reduction reduction = Reduction::sum;
  bool is_gathered = false;  ///< Results are gathered, not reduced. A wait is for a gathered future.
  bool has_result = false;   ///< Of a dynamic launch.
  std::size_t tiling = 0;
  std::optional<std::size_t> predicate_slot;  ///< Of a dynamic launch.
};

struct Script {
  Layout layout;
  std::vector<Operation> operations;
};

struct ScriptProfile {
  std::size_t operation_count = 1500;
  std::size_t max_body_length = 40;
  std::size_t min_iteration_count = 8;
  std::size_t mutation_interval = 3;   ///< Mean number of iterations between mutations.
  std::vector<Kind> injected_kinds{};  ///< Each replaces one random operation. They are from `checkpoint` on.
};

/// Loops with mutations, inner loops of varying length, and operations with periods of several iterations.
Script generate_script(std::uint64_t seed, const ScriptProfile& profile);

/// The operation at index `i` gives its tasks the id `i`. With `loop_state_interval`, the program registers its loop
/// state before every so many operations.
void run_script(const Script& script, Node& node, std::size_t loop_state_interval = 0);

}  // namespace reprise::testing
