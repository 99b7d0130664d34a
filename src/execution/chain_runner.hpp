#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "analysis/recording.hpp"
#include "execution/wavefront.hpp"

namespace reprise {

struct Operation;

/// Runs a ready splittable task together with its *chain*: the next such tasks of its tile, as far as they wait only
/// for one another. It finds them among the issued operations, so their launches have been compared, and any snapshot,
/// transfer or other task that must come between them is a predecessor that ends the chain.
class ChainRunner {
 public:
  ChainRunner(std::span<const Operation> ring, std::size_t worker_count, std::size_t strip_bytes);

  /// The issuing thread calls this for each task with OperationPlan::is_chained, before it activates the task. It
  /// links no task before `first_operation`, which must be a value of Scheduler::get_first_linked_operation().
  void link_task(const Operation& task, std::uint64_t first_operation);
  /// It calls this once the futures of that task have arrived.
  void open_gate(const Operation& task) { get_link(task).is_open.store(true, std::memory_order_release); }

  /// Whether `task`, whose predecessors have finished, has run in the chain of one of them.
  [[nodiscard]] bool has_run(const Operation& task) { return get_link(task).has_run; }
  /// Runs the chain that the ready `task` starts, but finishes no operation. Returns false if `task` must run by
  /// itself.
  bool run_chain(const Operation& task, std::size_t worker_index, absl::FunctionRef<void()> after_strip);

 private:
  struct Link {
    std::atomic<const Operation*> next = nullptr;  ///< The next chained task of the tile.
    std::atomic<bool> is_open = false;
    bool has_run = false;
  };
  using Chain = std::vector<const Operation*>;  ///< In program order.
  struct alignas(64) Worker {
    Wavefront wavefront;
    Chain chain{};
  };

  Link& get_link(const Operation& task);
  const Operation* get_next(const Operation& task) { return get_link(task).next.load(std::memory_order_acquire); }
  /// Whether `is_selected` holds for an unfinished predecessor of `task` that is not in `chain`.
  [[nodiscard]] bool has_outside_predecessor(const Operation& task, const Chain& chain,
                                             absl::FunctionRef<bool(std::uint64_t index)> is_selected) const;
  /// Whether only `chain` can observe the value that its task `writer` gives to `tile`: a write-discard has been issued
  /// that replaces the value, and no other operation uses the tile before that.
  bool is_temporary(const Operation& writer, const Tile* tile, const Chain& chain);
  /// The distance in chained tasks from `writer` to the last use of its value of `tile`. A long one is a lower bound.
  std::size_t find_lifetime(const Operation& writer, const Tile* tile);
  /// Leaves to the next chain those last tasks whose values can be temporary only there.
  void shorten_chain(Chain& chain);

  const Operation* ring_;
  std::size_t ring_mask_;
  std::vector<Link> links_;  ///< Parallel to the ring, from the first chained task on.
  std::deque<Worker> workers_;
};

}  // namespace reprise
