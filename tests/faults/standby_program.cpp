// standby_program DIRECTORY STEP_COUNT [MODE]: a program for recoveries from standbys. Each step reads its argument
// from the open file DIRECTORY/input, and uses a temporary subset and field. The arguments of a process change when it
// receives SIGUSR1. MODE is "loop-state", "slow-set-up", "slow-steps", "slow-steps-after-loop", "thread",
// "shared-mapping", "log-file", "slow-set-up-with-log" or "temporary-file". The name of the process is the count of
// issued steps.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <thread>

namespace {

using Word = std::uint64_t;
constexpr std::size_t tile_count = 8;
std::atomic<bool> is_diverging = false;

Word mix_tiles(reprise::Write<Word> output, reprise::Read<Word> neighbour, Word previous_sum, Word salt) {
  usleep(500);
  return output[0] = (neighbour[0] ^ neighbour[0] >> 29 ^ previous_sum) * 6364136223846793005U + salt;
}

void copy_first_element(reprise::Write<Word> output, reprise::Read<Word> input) { output[0] = input[0]; }

}  // namespace

int main(int argument_count, char** arguments) {
  const std::filesystem::path directory = arguments[1];
  const int step_count = std::stoi(arguments[2]);
  const std::string mode = argument_count > 3 ? arguments[3] : "";
  std::signal(SIGUSR1, [](int) { is_diverging = true; });
  const int input = open((directory / "input").c_str(), O_RDONLY);
  if (mode == "shared-mapping" && mmap(nullptr, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) == MAP_FAILED)
    return 1;
  if (mode == "temporary-file" && std::tmpfile() == nullptr) return 1;
  if (mode == "slow-set-up-with-log") std::ofstream(directory / "log") << "set-up\n";
  if (mode.starts_with("slow-set-up")) std::this_thread::sleep_for(std::chrono::milliseconds(5100));
  if (mode == "thread") std::thread([] { pause(); }).detach();

  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  auto current = runtime.create_field<Word>("current", tiles);
  auto next = runtime.create_field<Word>("next", tiles);
  auto sum = runtime.launch<mix_tiles>(current[tiles[0]], next[tiles[0]], Word{0}, Word{1});
  for (int step = 0; step < step_count; ++step) {
    if (mode == "loop-state") runtime.register_loop_state(step, current, next, sum);
    Word salt = is_diverging ? 1U << 8 : 0;
    if (mode.find("loop") == std::string::npos && read(input, &salt, 1) != 1) return 3;
    if (mode == "slow-steps-after-loop" && step < 10) runtime.register_loop_state(step, current, next, sum);
    if (mode.starts_with("slow-steps")) usleep(10000);
    std::vector<reprise::Future<Word>> values;
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      values.push_back(
          runtime.launch<mix_tiles>(next[tiles[tile]], current[tiles[(tile + 1) % tile_count]], sum, salt + tile));
    std::swap(current, next);
    sum = runtime.reduce(reprise::Reduction::sum, values);
    const auto subset =
        runtime.create_subset(std::array<std::size_t, 4>{step % 8U, step / 8 % 8U, step / 64 % 8U, step / 512 % 8U});
    const auto temporary = runtime.create_field<Word>("temporary", tiles);
    runtime.launch<copy_first_element>(temporary[tiles[0]], current[subset]);
    runtime.destroy(temporary);
    runtime.destroy(subset);
    if (mode == "log-file" && step % 10 == 0) std::ofstream(directory / "log", std::ios::app) << step << '\n';
    prctl(PR_SET_NAME, std::to_string(step + 1).c_str());
    if (step % 10 == 0) std::printf("step %d sum %s\n", step, std::to_string(runtime.wait(sum)).c_str());
  }
  std::printf("checksum %s\n", std::to_string(runtime.compute_checksum()).c_str());
}
