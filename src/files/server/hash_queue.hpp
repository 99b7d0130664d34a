#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "platform/platform.hpp"

namespace reprise::files {

/// Runs the jobs that hash whole files, in their order, so that no request blocks the server. The thread starts with
/// the first job. The destructor stops the running job, and drops the others.
class HashQueue {
 public:
  enum class Priority : std::uint8_t { normal, low };
  using Job = std::packaged_task<std::uint64_t(const std::stop_token&)>;
  using Hash = std::shared_future<std::uint64_t>;

  explicit HashQueue(Priority priority) : priority_(priority) {}

  Hash add_job(Job job) {
    const std::scoped_lock lock(mutex_);
    if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { run_jobs(stop); });
    has_jobs_.notify_one();
    return jobs_.emplace_back(std::move(job)).get_future();
  }
  std::size_t count_waiting_jobs() {
    const std::scoped_lock lock(mutex_);
    return jobs_.size();
  }

 private:
  void run_jobs(const std::stop_token& stop) {
    if (priority_ == Priority::low) get_system_platform().lower_thread_priority();
    std::unique_lock lock(mutex_);
    while (has_jobs_.wait(lock, stop, [this] { return !jobs_.empty(); }) && !stop.stop_requested()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job(stop);
      lock.lock();
    }
  }

  const Priority priority_;
  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

inline bool is_ready(const HashQueue::Hash& hash) {
  return hash.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace reprise::files
