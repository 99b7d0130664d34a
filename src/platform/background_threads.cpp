#include "platform/background_threads.hpp"

#include <atomic>
#include <thread>
#include <vector>

#include "platform/platform.hpp"

namespace reprise {
namespace {

constexpr std::chrono::microseconds poll_interval(100);

std::atomic<std::size_t> thread_count = 0;
std::atomic<std::size_t> running_count = 0;  ///< Background threads outside a BlockingScope.
std::atomic<bool> is_paused = false;
thread_local bool is_background_thread = false;

}  // namespace

void abandon_object(std::shared_ptr<void> object) {
  static auto& objects = *new std::vector<std::shared_ptr<void>>;
  objects.push_back(std::move(object));
}

void start_detached_thread(std::function<void()> body) {
  abandon_object(get_system_platform().start_thread(std::move(body)));
}

void add_background_thread() {
  ++thread_count;
  ++running_count;
}

BackgroundThreadScope::BackgroundThreadScope() { is_background_thread = true; }

BackgroundThreadScope::~BackgroundThreadScope() {
  --thread_count;
  --running_count;
}

BlockingScope::BlockingScope() {
  if (is_background_thread) --running_count;
}

BlockingScope::~BlockingScope() {
  if (!is_background_thread) return;
  for (++running_count; is_paused; ++running_count) {
    --running_count;
    is_paused.wait(true);
  }
}

bool pause_background_threads(Duration timeout) {
  is_paused = true;
  const Duration deadline = get_system_clock().get_time() + timeout;
  while (running_count != 0) {
    if (get_system_clock().get_time() >= deadline) {
      resume_background_threads();
      return false;
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return true;
}

void resume_background_threads() {
  is_paused = false;
  is_paused.notify_all();
}

void forget_background_threads() {
  thread_count = running_count = 0;
  is_paused = false;
}

std::size_t count_background_threads() { return thread_count; }

}  // namespace reprise
