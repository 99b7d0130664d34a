#include "execution/task_watchdog.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

namespace reprise::testing {
namespace {

TEST(TaskWatchdog, ForkedChildExitsWhileAnotherThreadSamplesTheTasks) {
  constexpr int fork_count = 200;
  constexpr unsigned exit_timeout_seconds = 30;
  register_task_thread();
  const std::jthread sampler([](const std::stop_token& stop) {
    while (!stop.stop_requested()) is_any_task_running();
  });
  for (int index = 0; index < fork_count; ++index) {
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      alarm(exit_timeout_seconds);
      std::exit(0);
    }
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0) << "child " << index;
  }
}

}  // namespace
}  // namespace reprise::testing
