#include "execution/chain_runner.hpp"

#include "execution/scheduler.hpp"

namespace reprise {
namespace {

/// The rows of a longer chain would leave the cache before the front returns to them.
constexpr std::size_t max_chain_length = 32;
/// The chained tasks of a tile that are searched for the next write-discard of a value.
constexpr int max_search_length = 256;

/// A chain does not end between a write and a last use that are at most this many tasks apart.
constexpr std::size_t max_short_lifetime = 4;

const Tile* find_padded_tile(const AccessType& type) {
  return type.shape != nullptr ? static_cast<const PaddedView*>(type.shape)->ghost_slice.tile : nullptr;
}

/// May be true of an operation that does not use `tile`, which has ghost cells.
bool may_use_tile(const OperationPlan& plan, const Tile* tile) {
  if (plan.kind == OperationKind::snapshot) return true;
  if (plan.kind != OperationKind::task) return plan.slice->tile == nullptr || plan.slice->tile->field == tile->field;
  return plan.has_flat_grid_view ||
         std::ranges::any_of(std::span(plan.access_types, plan.access_count), [&](const AccessType& type) {
           const Tile* other = find_padded_tile(type);
           return other != nullptr && other->field == tile->field;
         });
}

bool discards_tile(const Operation& task, const Tile* tile) {
  return task.record->predicate_count == 0 &&
         std::ranges::any_of(std::span(task.plan->access_types, task.plan->access_count), [&](const AccessType& type) {
           return type.privilege == Privilege::write_discard && find_padded_tile(type) == tile;
         });
}

}  // namespace

ChainRunner::ChainRunner(std::span<const Operation> ring, std::size_t worker_count, std::size_t strip_bytes)
    : ring_(ring.data()), ring_mask_(ring.size() - 1) {
  while (workers_.size() < worker_count) workers_.push_back({Wavefront(strip_bytes)});
}

ChainRunner::Link& ChainRunner::get_link(const Operation& task) { return links_[&task - ring_]; }

void ChainRunner::link_task(const Operation& task, std::uint64_t first_operation) {
  if (links_.empty()) links_ = std::vector<Link>(ring_mask_ + 1);
  Link& link = get_link(task);
  link.next.store(nullptr, std::memory_order_relaxed);
  link.is_open.store(false, std::memory_order_relaxed);
  link.has_run = false;
  for (const std::uint32_t distance : task.get_distances()) {
    if (distance > task.index - first_operation) return;
    const Operation& previous = ring_[(task.index - distance) & ring_mask_];
    if (previous.plan->is_chained &&
        detail::encode_placement(previous.plan->placement) == detail::encode_placement(task.plan->placement)) {
      return get_link(previous).next.store(&task, std::memory_order_release);
    }
  }
}

bool ChainRunner::has_outside_predecessor(const Operation& task, const Chain& chain,
                                          absl::FunctionRef<bool(std::uint64_t)> is_selected) const {
  return std::ranges::any_of(task.get_distances(), [&](std::uint32_t distance) {
    const std::uint64_t index = task.index - distance;
    return !ring_[index & ring_mask_].is_finished() &&
           !std::ranges::binary_search(chain, index, {}, &Operation::index) && is_selected(index);
  });
}

// An operation outside the chain that uses the value is unfinished, since it follows `writer`. So are its successors,
// and the last of those that uses the tile is a direct predecessor of the write-discard. The uses of a compiled
// fragment have no edges, so the links end there, and no later write-discard is found.
bool ChainRunner::is_temporary(const Operation& writer, const Tile* tile, const Chain& chain) {
  const Operation* task = get_next(writer);
  for (int count = 0; task != nullptr && count < max_search_length; ++count, task = get_next(*task)) {
    if (!discards_tile(*task, tile)) continue;
    // The plan of an operation before `writer` may be freed at any time.
    return !has_outside_predecessor(*task, chain, [&](std::uint64_t index) {
      return index > writer.index && may_use_tile(*ring_[index & ring_mask_].plan, tile);
    });
  }
  return false;
}

std::size_t ChainRunner::find_lifetime(const Operation& writer, const Tile* tile) {
  std::size_t lifetime = 0;
  const Operation* task = get_next(writer);
  for (int distance = 1; distance <= max_search_length && lifetime <= max_short_lifetime; ++distance) {
    if (task == nullptr) return lifetime != 0 ? lifetime : distance;
    if (discards_tile(*task, tile)) break;
    const std::span types(task->plan->access_types, task->plan->access_count);
    if (std::ranges::find(types, tile, find_padded_tile) != types.end()) lifetime = distance;
    task = get_next(*task);
  }
  return lifetime;
}

void ChainRunner::shorten_chain(Chain& chain) {
  std::size_t end = chain.size();
  for (std::size_t index = end; index-- != 0 && index + max_short_lifetime >= end;) {
    for (const AccessType& type : std::span(chain[index]->plan->access_types, chain[index]->plan->access_count)) {
      if (type.privilege != Privilege::write_discard) continue;
      const std::size_t lifetime = find_lifetime(*chain[index], find_padded_tile(type));
      if (lifetime <= max_short_lifetime && index + lifetime >= end) end = index;
    }
  }
  if (end != 0) chain.resize(end);
}

bool ChainRunner::run_chain(const Operation& task, std::size_t worker_index, absl::FunctionRef<void()> after_strip) {
  if (has_run(task)) return true;
  Chain& chain = workers_[worker_index].chain;
  chain.assign(1, &task);
  for (const Operation* next = get_next(task); next != nullptr && chain.size() < max_chain_length;
       next = get_next(*next)) {
    if (!get_link(*next).is_open.load(std::memory_order_acquire) ||
        has_outside_predecessor(*next, chain, [](std::uint64_t) { return true; })) {
      break;
    }
    chain.push_back(next);
  }
  shorten_chain(chain);
  if (chain.size() == 1) return false;
  Wavefront& wavefront = workers_[worker_index].wavefront;
  wavefront.clear_tasks();
  for (const Operation* member : chain) {
    get_link(*member).has_run = true;
    const TaskContext context = OperationRunner::create_context(*member);
    if (skip_task(*member->plan->task, context)) continue;
    wavefront.add_task(*member->plan->task, context, member->position, member->plan->is_index, [&](std::size_t access) {
      return is_temporary(*member, find_padded_tile(context.access_types[access]), chain);
    });
  }
  wavefront.run_tasks(after_strip);
  return true;
}

}  // namespace reprise
