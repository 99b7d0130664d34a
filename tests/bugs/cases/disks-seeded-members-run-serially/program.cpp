// Advances 8 members by 6 cycles of 800 steps, member by member. With SEED_MODE `shared`, a task first draws each
// member's perturbation from one generator. Prints the most tasks that were unfinished at one time in the last cycle.
// Usage: program SEED_MODE
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

std::atomic<int> unfinished_count;

void perturb_member(reprise::ReadWrite<long> member, reprise::ReadWrite<long> generator) {
  member[0] += generator[0] = (generator[0] * 31 + 7) % 1000003;
}

void advance_member(reprise::ReadWrite<long> member) {
  usleep(500);
  ++member[0];
  --unfinished_count;
}

int main(int, char** arguments) {
  constexpr int member_count = 8, step_count = 800, cycle_count = 6;
  const bool is_shared = std::string(arguments[1]) == "shared";
  reprise::Runtime runtime;
  const auto members = runtime.create_partition(member_count, member_count);
  const auto state = runtime.create_field<long>("state", members);
  const auto generators = runtime.create_field<long>("generators", members);
  int max_count = 0;
  for (int cycle = 0; cycle < cycle_count; ++cycle) {
    max_count = 0;
    for (int member = 0; member < member_count; ++member) {
      runtime.launch<perturb_member>(state[members[member]], generators[members[is_shared ? 0 : member]]);
      for (int step = 0; step < step_count; ++step) {
        max_count = std::max(max_count, ++unfinished_count);
        runtime.launch<advance_member>(state[members[member]]);
      }
    }
  }
  runtime.compute_checksum();
  std::printf("%d\n", max_count);
}
