#pragma once

#include <deque>
#include <functional>
#include <list>

#include "checkpoint/replicated_store.hpp"
#include "output/output_context.hpp"

namespace reprise::output {

/// The threads of node 0 that fetch replicated files. They use the time that tasks leave idle, until the program waits
/// for them. Thread-safe.
class DeliveryPool {
 public:
  using Job = std::function<void(storage::ReplicatedStore& store)>;

  explicit DeliveryPool(OutputContext& context) : context_(context), monitor_(context.platform.create_monitor()) {}

  void submit_job(Job job);
  /// Blocks until all jobs have finished, those that they submit included.
  void finish_jobs();
  /// That of the threads, since the last call.
  Duration take_cpu_time();
  /// Must be called before the destructor.
  void cancel();

 private:
  struct Worker {
    explicit Worker(OutputContext& context)
        : store(context.platform, context.options), thread(context.platform, context.handle_failure) {}
    storage::ReplicatedStore store;
    storage::JobQueue thread;
  };

  /// Requires the lock.
  void start_workers(std::size_t total_count, bool is_background);
  void run_jobs(storage::ReplicatedStore& store, bool is_background);

  OutputContext& context_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::deque<Job> jobs_;
  std::size_t unfinished_job_count_ = 0;
  Duration taken_cpu_time_{0};
  bool is_urgent_ = false;
  bool is_cancelled_ = false;
  std::list<Worker> workers_;
};

}  // namespace reprise::output
