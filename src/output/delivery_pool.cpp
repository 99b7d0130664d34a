#include "output/delivery_pool.hpp"

#include <mutex>
#include <utility>

namespace reprise::output {
namespace {

// A thread cannot raise its priority again, so urgent jobs have threads of their own.
// A job mostly waits for a new connection or a busy holder. With this many, the core of node 0 is the limit.
constexpr std::size_t background_worker_count = 12;
constexpr std::size_t urgent_worker_count = 12;

}  // namespace

void DeliveryPool::submit_job(Job job) {
  const std::scoped_lock lock(*monitor_);
  start_workers(background_worker_count, true);
  jobs_.push_back(std::move(job));
  ++unfinished_job_count_;
  monitor_->notify_all();
}

void DeliveryPool::finish_jobs() {
  const std::scoped_lock lock(*monitor_);
  if (unfinished_job_count_ != 0) start_workers(background_worker_count + urgent_worker_count, false);
  is_urgent_ = true;
  monitor_->notify_all();
  monitor_->wait([this] { return is_cancelled_ || unfinished_job_count_ == 0; });
  is_urgent_ = false;
  if (is_cancelled_) throw storage::Cancelled{};
}

Duration DeliveryPool::take_cpu_time() {
  const std::scoped_lock lock(*monitor_);
  Duration cpu_time{0};
  for (Worker& worker : workers_) cpu_time += worker.thread.get_cpu_time();
  return cpu_time - std::exchange(taken_cpu_time_, cpu_time);
}

void DeliveryPool::cancel() {
  const std::scoped_lock lock(*monitor_);
  is_cancelled_ = true;
  for (Worker& worker : workers_) worker.store.cancel();
  monitor_->notify_all();
}

void DeliveryPool::start_workers(std::size_t total_count, bool is_background) {
  while (workers_.size() < total_count && !is_cancelled_) {
    Worker& worker = workers_.emplace_back(context_);
    worker.thread.submit_job([this, &worker, is_background] { run_jobs(worker.store, is_background); });
  }
}

void DeliveryPool::run_jobs(storage::ReplicatedStore& store, bool is_background) {
  if (is_background) context_.platform.lower_thread_priority();
  std::unique_lock lock(*monitor_);
  while (true) {
    monitor_->wait([&] { return is_cancelled_ || (!jobs_.empty() && is_urgent_ != is_background); });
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
