#include "output/delivery_pool.hpp"

#include <mutex>

namespace reprise::output {
namespace {

/// A job mostly waits for a new connection or a busy holder. With this many, the core of node 0 is the limit.
constexpr std::size_t max_worker_count = 12;

}  // namespace

void DeliveryPool::submit_job(Job job) {
  const std::scoped_lock lock(*monitor_);
  jobs_.push_back(std::move(job));
  if (workers_.size() < std::min(++unfinished_job_count_, max_worker_count) && !is_cancelled_) {
    Worker& worker = workers_.emplace_back(context_);
    worker.thread.submit_job([this, &worker] { run_jobs(worker.store); });
  }
  monitor_->notify_all();
}

void DeliveryPool::finish_jobs() {
  const std::scoped_lock lock(*monitor_);
  monitor_->wait([this] { return is_cancelled_ || unfinished_job_count_ == 0; });
  if (is_cancelled_) throw storage::Cancelled{};
}

void DeliveryPool::cancel() {
  const std::scoped_lock lock(*monitor_);
  is_cancelled_ = true;
  for (Worker& worker : workers_) worker.store.cancel();
  monitor_->notify_all();
}

void DeliveryPool::run_jobs(storage::ReplicatedStore& store) {
  std::unique_lock lock(*monitor_);
  while (true) {
    monitor_->wait([&] { return is_cancelled_ || !jobs_.empty(); });
    if (is_cancelled_) return;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job(store);
    lock.lock();
    if (--unfinished_job_count_ == 0) monitor_->notify_all();
  }
}

}  // namespace reprise::output
