#include "execution/cpu_spreader.hpp"

#include <gtest/gtest.h>
#include <sched.h>

namespace reprise::testing {
namespace {

cpu_set_t get_allowed_cpus() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return cpus;
}

// One thread stands for both workers.
TEST(CpuSpreader, LeavesTheCpuOfAnotherWorkerAndRestoresTheMask) {
  const cpu_set_t allowed_cpus = get_allowed_cpus();
  if (CPU_COUNT(&allowed_cpus) < 2) GTEST_SKIP() << "the affinity mask has one CPU";
  constexpr int attempt_count = 20;
  int move_count = 0;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    CpuSpreader spreader(2, {0, 1});
    const int cpu = sched_getcpu();
    spreader.record_cpu(0);
    spreader.leave_shared_cpu(1, Duration::zero());
    if (sched_getcpu() != cpu) ++move_count;
    const cpu_set_t cpus = get_allowed_cpus();
    EXPECT_TRUE(CPU_EQUAL(&cpus, &allowed_cpus));
  }
  EXPECT_GE(move_count, attempt_count / 2);  // The kernel may move the thread back at any time.
}

}  // namespace
}  // namespace reprise::testing
