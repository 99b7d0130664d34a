#include "checkpoint/job_queue.hpp"

#include <mutex>

#include "checkpoint/storage_channel.hpp"

namespace reprise::storage {

JobQueue::JobQueue(Platform& platform, FailureHandler handle_failure)
    : handle_failure_(std::move(handle_failure)),
      monitor_(platform.create_monitor()),
      thread_(platform.start_thread([this] { run_jobs(); })) {}

JobQueue::~JobQueue() {
  const std::scoped_lock lock(*monitor_);
  is_stopping_ = true;
  monitor_->notify_all();
}

void JobQueue::submit_job(std::function<void()> job) {
  const std::scoped_lock lock(*monitor_);
  jobs_.push_back(std::move(job));
  monitor_->notify_all();
}

void JobQueue::run_jobs() {
  while (true) {
    std::unique_lock lock(*monitor_);
    monitor_->wait([this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    const auto job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::optional<std::runtime_error> failure;
    try {
      job();
    } catch (const Cancelled&) {
      return;
    } catch (const std::exception& error) {
      failure.emplace(error.what());
    }
    if (failure) handle_failure_(*failure);
  }
}

}  // namespace reprise::storage
