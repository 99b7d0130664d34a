#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "platform/platform.hpp"

namespace reprise::storage {

/// Runs jobs in order on one background thread. Thread-safe.
class JobQueue {
 public:
  using FailureHandler = std::function<void(const std::exception& error)>;

  /// A job that throws Cancelled ends the thread. After another exception, `handle_failure` runs and so do later jobs.
  JobQueue(Platform& platform, FailureHandler handle_failure);
  /// Waits for the running job, and discards the others.
  ~JobQueue();

  void submit_job(std::function<void()> job);
  Duration get_cpu_time() { return thread_->get_cpu_time(); }

 private:
  void run_jobs();

  FailureHandler handle_failure_;
  std::unique_ptr<Monitor> monitor_;
  std::deque<std::function<void()>> jobs_;
  bool is_stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace reprise::storage
