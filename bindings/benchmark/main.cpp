// Times replayed launches through C++, C and Fortran. The stream is a ring stencil with four accesses and one argument.
//
//     reprise run --nodes 1 --workers 1 -- launch-cost    local launches, from launch to completion
//     reprise run --nodes 2 --workers 1 -- launch-cost    remote launches: node 0 is timed, and node 1 runs every task
#include <algorithm>
#include <cstdio>
#include <ctime>
#include <reprise/shared_runtime.hpp>

extern "C" {
using IssueFunction = void(reprise_field input, reprise_field output, const reprise_subset* tiles, int tile_count,
                           double weight);
IssueFunction issue_in_c, issue_in_fortran;
}

namespace {

constexpr int tile_count = 800, phase_count = 400, repeat_count = 9;

void mix_tiles(reprise::Read<double> left, reprise::Read<double> tile, reprise::Read<double> right,
               reprise::Write<double> output, double weight) {
  output[0] = 0.25 * left[0] + 0.5 * tile[0] + 0.125 * right[0] + weight;
}

/// `tiles` has one more tile at each end, which closes the ring.
[[gnu::noinline]] void issue_in_cpp(reprise_field c_input, reprise_field c_output, const reprise_subset* tiles,
                                    int count, double weight) {
  reprise::Runtime& runtime = reprise::SharedRuntime::get_instance();
  const auto input = reprise::import_field<double>(c_input), output = reprise::import_field<double>(c_output);
  using reprise::import_subset;
  for (int t = 1; t <= count; ++t)
    runtime.launch<mix_tiles>(input[import_subset(tiles[t - 1])], input[import_subset(tiles[t])],
                              input[import_subset(tiles[t + 1])], output[import_subset(tiles[t])], weight);
}

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct Interface {
  const char* name;
  IssueFunction* issue;
  std::array<reprise::Field<double>, 2> fields{};
  std::vector<double> nanoseconds{};
};

}  // namespace

int main() {
  reprise::SharedRuntime runtime;
  const reprise::Partition partition = runtime.create_partition(2 * tile_count, 2 * tile_count);
  std::vector<reprise_subset> tiles;
  for (int t = -1; t <= tile_count; ++t)
    tiles.push_back(reprise::export_subset(partition[tile_count + (t + tile_count) % tile_count]));

  std::array interfaces{Interface{"C++", issue_in_cpp}, Interface{"C", issue_in_c},
                        Interface{"Fortran", issue_in_fortran}};
  for (Interface& interface : interfaces)
    for (auto& field : interface.fields) field = runtime.create_field<double>(interface.name, partition);
  for (int repeat = 0; repeat <= repeat_count; ++repeat) {
    for (Interface& interface : interfaces) {
      const double start = get_thread_seconds();
      for (int phase = 0; phase < phase_count; ++phase)
        interface.issue(reprise::export_field(interface.fields[phase % 2]),
                        reprise::export_field(interface.fields[1 - phase % 2]), tiles.data(), tile_count, phase);
      if (repeat > 0)
        interface.nanoseconds.push_back((get_thread_seconds() - start) * 1e9 / (phase_count * tile_count));
      runtime.collect_statistics();  // Drains the tasks, so that they do not delay the next interface.
    }
  }

  const std::vector<double> expected = runtime.read(interfaces[0].fields[0][partition.get_whole()]);
  for (Interface& interface : interfaces) {
    if (runtime.read(interface.fields[0][partition.get_whole()]) != expected) {
      std::fprintf(stderr, "the result of %s differs from that of C++\n", interface.name);
      return 1;
    }
    std::ranges::sort(interface.nanoseconds);
    const double median = interface.nanoseconds[repeat_count / 2];
    std::printf("%-8s %6.1f ns of CPU per launch (%.1f to %.1f), %.2f times C++\n", interface.name, median,
                interface.nanoseconds.front(), interface.nanoseconds.back(),
                median / interfaces[0].nanoseconds[repeat_count / 2]);
  }
  const reprise::Statistics statistics = runtime.collect_statistics();
  std::printf("replayed %.2f%%\n",
              100 * static_cast<double>(statistics.tasks_replayed) / static_cast<double>(statistics.tasks_issued));
}
