// Advances 8 independent members by 4 cycles of 1,000 steps, member by member. Prints the most tasks that were
// unfinished at one time in the cycle CYCLE.
// Usage: program CYCLE
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

std::atomic<int> unfinished_count;

void advance_member(reprise::ReadWrite<long> member) {
  usleep(150);
  ++member[0];
  --unfinished_count;
}

int main(int, char** arguments) {
  constexpr int member_count = 8, step_count = 1000, cycle_count = 4;
  reprise::Runtime runtime;
  const auto members = runtime.create_partition(member_count, member_count);
  const auto state = runtime.create_field<long>("state", members);
  int max_count = 0;
  for (int cycle = 0; cycle < cycle_count; ++cycle) {
    for (int index = 0; index < member_count * step_count; ++index) {
      if (++unfinished_count > max_count && cycle == std::atoi(arguments[1])) max_count = unfinished_count;
      runtime.launch<advance_member>(state[members[index / step_count]]);
    }
  }
  runtime.compute_checksum();
  std::printf("%d\n", max_count);
}
