#include "execution/task_watchdog.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <algorithm>

#include <filesystem>
#include <fstream>
#include <list>
#include <mutex>
#include <set>

#include "execution/invocation.hpp"

namespace reprise {
namespace {

struct WatchedThread {
  ActiveTask* task = &active_task;
  pid_t id = gettid();
  pthread_t handle = pthread_self();
  std::uint64_t sampled_start_count = 0;
  Duration first_sample_time{};
};

struct ThreadRegistry {
  std::mutex mutex;
  std::list<WatchedThread> threads;
  pid_t pid = getpid();
};

ThreadRegistry& get_registry() {
  static auto& registry = *new ThreadRegistry;  // Other threads use it during exit().
  return registry;
}

/// A forked child may have a locked copy of the mutex.
std::unique_lock<std::mutex> lock_registry_unless_forked() {
  ThreadRegistry& registry = get_registry();
  return getpid() == registry.pid ? std::unique_lock(registry.mutex) : std::unique_lock<std::mutex>();
}

class Registration {
 public:
  Registration() {
    const std::scoped_lock lock(registry_.mutex);
    entry_ = registry_.threads.emplace(registry_.threads.end());
  }
  ~Registration() {
    if (const std::unique_lock lock = lock_registry_unless_forked()) registry_.threads.erase(entry_);
  }

 private:
  ThreadRegistry& registry_ = get_registry();
  std::list<WatchedThread>::iterator entry_;
};

template <class T>
T load_atomically(T& variable) {
  return std::atomic_ref(variable).load(std::memory_order_acquire);
}

struct FutexCall {
  unsigned long operation = 0;
  unsigned long value = 0;
  unsigned long timeout_address = 0;
};

std::optional<FutexCall> read_futex_call(pid_t thread_id) {
  long system_call = -1;
  unsigned long address = 0;
  FutexCall call;
  std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/syscall") >> system_call >> std::hex >> address >>
      call.operation >> call.value >> call.timeout_address;
  return system_call == SYS_futex ? std::optional(call) : std::nullopt;
}

/// Whether the thread waits in a futex, other than for the end of a thread that does not.
bool is_waiting_for_lock(pid_t thread_id) {
  // pthread_join() waits, with this operation, while a word holds the other thread's id.
  constexpr unsigned long join_operation = FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME;
  constexpr int max_join_depth = 8;
  for (int depth = 0; depth < max_join_depth; ++depth) {
    const std::optional<FutexCall> call = read_futex_call(thread_id);
    if (!call) return false;
    if (call->operation != join_operation ||
        access(("/proc/self/task/" + std::to_string(call->value)).c_str(), F_OK) != 0)
      break;
    thread_id = static_cast<pid_t>(call->value);
  }
  return true;
}

RunningTask load_running_task(ActiveTask& active) {
  return {load_atomically(active.type),
          {load_atomically(active.site.file), load_atomically(active.site.line)},
          load_atomically(active.point)};
}

}  // namespace

void register_task_thread() { thread_local const Registration registration; }

std::optional<std::uint64_t> find_task_position(const ActiveTask* thread) {
  const std::unique_lock lock = lock_registry_unless_forked();
  for (const WatchedThread& entry : get_registry().threads) {
    if ((thread == nullptr || entry.task == thread) && load_atomically(entry.task->type) != nullptr)
      return load_atomically(entry.task->position);
  }
  return std::nullopt;
}

std::pair<std::uint64_t, std::uint64_t> find_task_position_range(std::uint64_t position) {
  const std::unique_lock lock = lock_registry_unless_forked();
  std::pair range(position, position);
  for (const WatchedThread& thread : get_registry().threads) {
    if (load_atomically(thread.task->type) == nullptr) continue;
    const std::uint64_t other_position = load_atomically(thread.task->position);
    range = {std::min(range.first, other_position), std::max(range.second, other_position)};
  }
  return range;
}

std::vector<std::uint64_t> list_task_positions() {
  ThreadRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  std::vector<std::uint64_t> positions;
  for (const WatchedThread& thread : registry.threads) {
    if (load_atomically(thread.task->type) != nullptr) positions.push_back(load_atomically(thread.task->position));
  }
  return positions;
}

std::vector<BlockedTask> list_blocked_tasks() {
  ThreadRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  std::vector<BlockedTask> tasks;
  for (const WatchedThread& thread : registry.threads) {
    const RunningTask task = load_running_task(*thread.task);
    if (task.type == nullptr) continue;
    clockid_t clock = 0;
    timespec time{};
    if (!is_waiting_for_lock(thread.id) || pthread_getcpuclockid(thread.handle, &clock) != 0 ||
        clock_gettime(clock, &time) != 0) {
      continue;
    }
    tasks.push_back({describe_running_task(task), thread.id,
                     std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)});
  }
  return tasks;
}

std::optional<std::string> sample_blocked_threads() {
  std::set<pid_t> idle_ids;
  std::set<pid_t> task_ids;
  for (const std::scoped_lock lock(get_registry().mutex); const WatchedThread& thread : get_registry().threads) {
    (load_atomically(thread.task->type) == nullptr ? idle_ids : task_ids).insert(thread.id);
  }
  std::string sample;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error)) {
    const pid_t id = std::stoi(entry->path().filename());
    if (idle_ids.contains(id)) continue;
    const std::optional<FutexCall> call = read_futex_call(id);
    // A contended mutex of glibc has this state. A Python task repeats a timed lock until its turn comes.
    constexpr unsigned long contended_state = 2;
    if (call && call->timeout_address != 0 && call->value == contended_state && task_ids.contains(id)) continue;
    if (!call || call->timeout_address != 0 || (call->operation & FUTEX_PRIVATE_FLAG) == 0) return std::nullopt;
    std::ifstream status(entry->path() / "status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("voluntary_ctxt_switches")) sample += line;
    }
  }
  return sample;
}

bool is_any_task_running() {
  ThreadRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  return std::ranges::any_of(registry.threads,
                             [](WatchedThread& thread) { return load_running_task(*thread.task).type != nullptr; });
}

double sample_busy_fraction() {
  ThreadRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto busy_count = std::ranges::count_if(
      registry.threads, [](WatchedThread& thread) { return load_atomically(thread.task->type) != nullptr; });
  return static_cast<double>(busy_count) / static_cast<double>(std::max<std::size_t>(registry.threads.size(), 1));
}

std::optional<TaskSample> sample_longest_task(Duration now) {
  ThreadRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  std::optional<TaskSample> longest;
  for (WatchedThread& thread : registry.threads) {
    ActiveTask& active = *thread.task;
    const RunningTask task = load_running_task(active);
    const std::uint64_t start_count = load_atomically(active.start_count);
    if (std::exchange(thread.sampled_start_count, start_count) != start_count || task.type == nullptr) {
      thread.first_sample_time = now;
    } else if (const Duration duration = now - thread.first_sample_time; !longest || duration > longest->duration) {
      longest = {describe_running_task(task), duration};
    }
  }
  return longest;
}

}  // namespace reprise
