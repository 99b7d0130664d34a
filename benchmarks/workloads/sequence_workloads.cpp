// Workloads whose tasks follow a seeded sequence of tiles, which either has an exact period or never repeats.
#include <array>

#include "common/stencil_kernel.hpp"
#include "workloads/ring.hpp"
#include "workloads/workloads.hpp"

namespace bench {
namespace {

using reprise::Read;
using reprise::ReadWrite;

/// Reads its output too, because the sequence may update a tile twice before another task reads it.
void relax_tile(Read<std::uint64_t> left, Read<std::uint64_t> center, Read<std::uint64_t> right,
                ReadWrite<std::uint64_t> output, TaskKey key) {
  std::array<std::uint64_t, stencil_tile_size> increment;
  compute_stencil(left.data(), center.data(), right.data(), increment.data(), key);
  for (std::size_t index = 0; index < stencil_tile_size; ++index) output[index] = 5 * output[index] + increment[index];
}

/// Each step issues `repeat_count` times the `length` tasks that follow from `get_sequence_seed(step)`.
template <class GetSequenceSeed>
void run_sequence(const RingOptions& options, std::uint64_t length, std::uint64_t repeat_count,
                  GetSequenceSeed get_sequence_seed) {
  StepLoop loop(options);
  reprise::Runtime& runtime = loop.get_runtime();
  Ring ring(runtime, options);
  const std::array fields{ring.create_field("even"), ring.create_field("odd")};
  const std::vector<Neighborhood>& points = ring.get_full_sweep().points;
  loop.run_steps([&](std::uint64_t step) {
    const std::uint64_t salt = get_step_salt(options, step);
    const std::uint64_t sequence_seed = get_sequence_seed(step);
    for (std::uint64_t repeat = 0; repeat < repeat_count; ++repeat) {
      std::uint64_t random_bits = sequence_seed;
      for (std::uint64_t index = 0; index < length; ++index) {
        random_bits = random_bits * 6364136223846793005 + 1442695040888963407;  // Knuth's MMIX generator.
        const auto tile = static_cast<std::uint32_t>((random_bits >> 32) * options.tile_count >> 32);
        const std::uint64_t parity = (random_bits >> 31) & 1;
        const RingField input = fields[parity];
        const auto& [left, center, right] = points[tile];
        runtime.launch<relax_tile>(input[left], input[center], input[right], fields[1 - parity][center],
                                   TaskKey{tile, 0, salt});
      }
    }
    return repeat_count * length;
  });
  loop.print_summary();
}

std::uint64_t get_step_length(const RingOptions& options) {
  return std::uint64_t{options.phase_count} * options.tile_count;
}

}  // namespace

void run_period(const RingOptions& options) {
  const std::uint64_t repeat_count = std::max<std::uint64_t>(1, get_step_length(options) / options.period);
  run_sequence(options, options.period, repeat_count, [&](std::uint64_t) { return mix_bits(options.seed, 0); });
}

void run_random(const RingOptions& options) {
  run_sequence(options, get_step_length(options), 1, [&](std::uint64_t step) { return mix_bits(options.seed, step); });
}

}  // namespace bench
