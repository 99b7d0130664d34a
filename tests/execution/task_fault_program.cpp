// task_fault_program SCENARIO: tasks that use much stack, crash or never return, and child processes.
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

namespace {

using Tile = reprise::ReadWrite<double>;

/// Returns whether the caller is a worker thread. The main thread first waits until a worker has called this.
bool wait_for_worker() {
  static std::atomic<bool> has_worker_called = false;
  if (gettid() != getpid()) return has_worker_called = true;
  while (!has_worker_called) usleep(1000);
  return false;
}

[[gnu::noinline]] double fill_local_array() {
  std::array<volatile char, std::size_t{48} << 20> bytes;
  for (std::size_t index = 0; index < bytes.size(); index += 4096) bytes[index] = 1;
  return bytes[0];
}

void use_worker_stack(Tile tile) {
  if (wait_for_worker()) tile[0] = fill_local_array();
}

void use_stack(Tile tile) { tile[0] = fill_local_array(); }

void divide_on_worker(Tile tile) {
  if (wait_for_worker()) tile[0] = 1 / tile[0];
}

void write_invalid_address(Tile /*tile*/, reprise::PointIndex point) {
  static const char constant = 0;
  if (point.value == 5) const_cast<volatile char&>(constant) = 1;
}

void block_forever(Tile /*tile*/, reprise::PointIndex point) {
  if (point.value != 6) return;
  for (;;) pause();
}

void exit_at_point(Tile /*tile*/, reprise::PointIndex point) {
  if (point.value == 6) std::exit(3);
}

void print_child_signals() {
  if (std::system("exec grep -E '^Sig(Blk|Ign)' /proc/self/status") != 0) std::abort();
  const pid_t child = fork();
  if (child == 0) {
    std::raise(SIGTERM);
    std::_Exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  std::printf("forked child: signal %d\n", WTERMSIG(status));
  std::fflush(stdout);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string scenario = arguments[1];
  if (scenario == "children") print_child_signals();
  reprise::Runtime runtime;
  constexpr std::size_t tile_count = 8;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  const auto field = runtime.create_field<double>("field", tiles);
  if (scenario == "children") print_child_signals();
  if (scenario == "worker-stack") runtime.launch_index<use_worker_stack>(tile_count, field[tiles]);
  if (scenario == "stack") runtime.launch<use_stack>(field[tiles[7]]);
  if (scenario == "invalid-address")
    runtime.launch_index<write_invalid_address>(tile_count, field[tiles], reprise::point_index);
  if (scenario == "trap") {
    feenableexcept(FE_DIVBYZERO);
    runtime.launch_index<divide_on_worker>(tile_count, field[tiles]);
    fedisableexcept(FE_DIVBYZERO);
  }
  if (scenario == "exit") runtime.launch_index<exit_at_point>(tile_count, field[tiles], reprise::point_index);
  if (scenario == "hang") runtime.launch_index<block_forever>(tile_count, field[tiles], reprise::point_index);
}
