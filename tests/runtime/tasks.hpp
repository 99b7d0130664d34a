// Tasks for the runtime's tests. Each derives its output from all of its inputs and records their digest under its id,
// so a test sees a stale read or a dropped or repeated task even if a later task overwrites the output.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "reprise/reprise.hpp"

namespace reprise::testing {

using Word = std::uint64_t;
using TaskId = std::uint64_t;

constexpr Word mix_words(Word first, Word second) {
  const Word product = ((first ^ (first >> 29)) + second + 1) * 0x9E3779B97F4A7C15;
  return product ^ (product >> 32);
}

/// Hashes the bytes of a value, or of the elements of a contiguous range. Inline, so that sanitizers see the reads.
template <class T>
Word hash_value(Word seed, const T& value) {
  if constexpr (requires { value.data(); }) {
    for (const std::byte byte : std::as_bytes(std::span(value.data(), value.size()))) {
      seed = (seed ^ static_cast<Word>(byte)) * 0x100000001B3;
    }
    return mix_words(seed, value.size());
  } else {
    return hash_value(seed, std::span(&value, 1));
  }
}

/// Doubles of varied sign and magnitude, so that their sum depends on the order of the terms.
inline double convert_to_double(Word word) {
  return std::ldexp(static_cast<double>(static_cast<std::int64_t>(word)), static_cast<int>(word % 24) - 75);
}

/// Thread-safe, and no synchronization: it hides no race from ThreadSanitizer. The points of a launch share one id.
void add_task_digest(TaskId id, Word digest);
/// Returns the digests of ids [0, id_count), 0 for a task that did not run, and resets them. Ids wrap at 2^20.
std::vector<Word> take_task_digests(TaskId id_count);

template <class... Inputs>
Word record_inputs(TaskId id, const Inputs&... inputs) {
  Word digest = id;
  ((digest = hash_value(digest, inputs)), ...);
  add_task_digest(id, digest);
  return digest;
}

inline void fill_words(std::span<Word> output, Word digest) {
  for (std::size_t index = 0; index < output.size(); ++index) output[index] = mix_words(digest, index);
}

inline void fill_tile(Write<Word> output, PointIndex point, TaskId id) { fill_words(output, record_inputs(id, point)); }
inline void update_tile(ReadWrite<Word> tile, TaskId id) { fill_words(tile, record_inputs(id, tile)); }
inline void copy_tile(Read<Word> input, Write<Word> output, TaskId id) { fill_words(output, record_inputs(id, input)); }

/// Has the signature of copy_tile, and assigns only about half of `output`.
inline void copy_part(Read<Word> input, Write<Word> output, TaskId id) {
  const Word digest = record_inputs(id, input, output.size());
  for (std::size_t index = 0; index < output.size(); ++index) {
    if (mix_words(digest, index) % 2 == 0) output[index] = digest + index;
  }
}

inline void apply_stencil(Read<Word> left, Read<Word> right, ReadWrite<Word> tile, TaskId id) {
  fill_words(tile, record_inputs(id, left, right, tile));
}

inline void scatter_sums(Read<Word> input, Sum<double> output, TaskId id) {
  const Word digest = record_inputs(id, input);
  for (std::size_t index = 0; index < output.size(); ++index) {
    output.accumulate(index, convert_to_double(mix_words(digest, index)));
  }
}

inline double measure_tile(Read<Word> tile, TaskId id) { return convert_to_double(record_inputs(id, tile)); }

/// Returns 0 to 4 values.
inline std::vector<double> sample_tile(Read<Word> tile, TaskId id) {
  const Word digest = record_inputs(id, tile);
  std::vector<double> samples(digest % 5, convert_to_double(digest));
  return samples;
}

inline void scale_tile(ReadWrite<Word> tile, double factor, TaskId id) {
  fill_words(tile, record_inputs(id, tile, factor));
}

inline void absorb_samples(ReadWrite<Word> tile, std::span<const double> samples, TaskId id) {
  fill_words(tile, record_inputs(id, tile, samples));
}

inline double combine_values(double first, double second, TaskId id) {
  return convert_to_double(record_inputs(id, first, second));
}

}  // namespace reprise::testing
