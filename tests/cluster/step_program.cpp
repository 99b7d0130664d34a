// step_program STEP_COUNT [MODE]: prints one line for each step of about 2 ms, and a checksum. MODE is "loop-state", or
// a way to misbehave in the middle of the run.
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

namespace {

constexpr std::size_t tile_count = 8;

/// A bijection that is not linear modulo 2. A linear step on a ring of 8 tiles is nilpotent, and erases wrong values.
std::uint64_t mix_bits(std::uint64_t bits) {
  const std::uint64_t product = (bits ^ (bits >> 29)) * 6364136223846793005U;
  return product ^ (product >> 32);
}

void mix_tiles(reprise::Read<std::uint64_t> left, reprise::Read<std::uint64_t> own,
               reprise::Write<std::uint64_t> output, std::uint64_t salt) {
  output[0] = mix_bits(mix_bits(left[0]) + own[0] + salt);
}

void flip_bit(reprise::ReadWrite<std::uint64_t> tile) { tile[0] ^= std::uint64_t{1} << 63; }

void sleep_briefly(reprise::ReadWrite<std::uint64_t> /*tile*/, int milliseconds) {
  std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
}

void crash_always(reprise::Write<std::uint64_t> /*tile*/) { std::raise(SIGSEGV); }

void throw_always(reprise::Write<std::uint64_t> /*tile*/) { throw std::runtime_error("negative depth"); }

void exit_always(reprise::Write<std::uint64_t> /*tile*/) {
  std::fputs("giving up\n", stderr);
  std::_Exit(7);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const int step_count = std::stoi(arguments[1]);
  const std::string mode = argument_count > 2 ? arguments[2] : "";
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  auto current = runtime.create_field<std::uint64_t>("current", tiles);
  auto next = runtime.create_field<std::uint64_t>("next", tiles);
  std::printf("start\n");
  for (int step = 0; step < step_count; ++step) {
    if (mode == "loop-state") runtime.register_loop_state(step, current, next);
    std::printf("step %d", step);  // Checkpoints fall within a line.
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      runtime.launch<mix_tiles>(current[tiles[(tile + 1) % tile_count]], current[tiles[tile]], next[tiles[tile]],
                                std::uint64_t{tile + mode.size()});
    }
    std::swap(current, next);
    const auto last_tile = current[tiles[tile_count - 1]];
    const bool is_middle = step == step_count / 2;
    runtime.launch<sleep_briefly>(last_tile, is_middle && mode == "slow-task" ? 6000 : 2);
    if (is_middle && mode == "wrong-tile") runtime.launch<flip_bit>(current[tiles[0]]);
    if (is_middle && mode == "crash") runtime.launch<crash_always>(last_tile);
    if (is_middle && mode == "throw") runtime.launch<throw_always>(last_tile);
    if (is_middle && mode == "exit-in-task") runtime.launch<exit_always>(last_tile);
    if (is_middle && mode == "exit") std::exit(0);
    std::printf(" value %s\n", std::to_string(runtime.read(last_tile)[0]).c_str());
  }
  std::printf("{\"checksum\": \"%s\"}\n", std::to_string(runtime.compute_checksum()).c_str());
}
