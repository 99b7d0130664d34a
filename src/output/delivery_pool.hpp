#pragma once

#include <deque>
#include <functional>
#include <list>

#include "checkpoint/replicated_store.hpp"
#include "output/output_context.hpp"

namespace reprise::output {

/// The threads of node 0 that fetch replicated files. They compete with its tasks, so that the balancer moves tiles to
/// other nodes. Thread-safe.
class DeliveryPool {
 public:
  using Job = std::function<void(storage::ReplicatedStore& store)>;

  explicit DeliveryPool(OutputContext& context) : context_(context), monitor_(context.platform.create_monitor()) {}

  void submit_job(Job job);
  /// Blocks until all jobs have finished, those that they submit included.
  void finish_jobs();
  /// Must be called before the destructor.
  void cancel();

 private:
  struct Worker {
    explicit Worker(OutputContext& context)
        : store(context.platform, context.options), thread(context.platform, context.handle_failure) {}
    storage::ReplicatedStore store;
    storage::JobQueue thread;
  };

  void run_jobs(storage::ReplicatedStore& store);

  OutputContext& context_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::deque<Job> jobs_;
  std::size_t unfinished_job_count_ = 0;
  bool is_cancelled_ = false;
  std::list<Worker> workers_;
};

}  // namespace reprise::output
