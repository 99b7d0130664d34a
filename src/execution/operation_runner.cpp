#include "execution/operation_runner.hpp"

#include "data/reduction.hpp"
#include "diagnostics/finite_check.hpp"
#include "execution/spin_lock.hpp"
#include "stream/future_state.hpp"

namespace reprise {
namespace {

constexpr std::size_t staging_alignment = 16;
/// Otherwise every worker would keep a buffer of the largest view that it has ever staged.
constexpr std::size_t max_retained_staging_bytes = std::size_t{16} << 20;

/// A gather starts with a cache miss for the plan. The next tasks of a loop have the same accesses, and usually run
/// next on the same worker. Their plans must not be dereferenced, because the issuing thread may be changing them.
[[gnu::always_inline]] inline void prefetch_following_plans(const OperationPlan& plan, std::size_t access) {
  if (!plan.has_following_views) return;
  __builtin_prefetch(plan.views[access + std::size_t{2} * plan.access_count].data);
}

/// Gives each staged access its private buffer, filled with the elements or with the reduction's identity. Returns
/// whether the task changes one of them.
bool stage_views(const OperationPlan& plan, WorkerScratch& scratch) {
  const auto add_padding = [](std::size_t size) { return (size + staging_alignment - 1) & ~(staging_alignment - 1); };
  std::size_t total_bytes = 0;
  for (std::size_t access = 0; access < plan.access_count; ++access) {
    if (plan.get_staged_plan(access) != nullptr) total_bytes += add_padding(get_view_bytes(plan, access));
  }
  if (scratch.staging.size() < total_bytes) scratch.staging = std::vector<std::byte>(total_bytes);
  if (scratch.views.size() < plan.access_count) scratch.views.resize(plan.access_count);
  std::byte* buffer = scratch.staging.data();
  bool has_staged_output = false;
  for (std::size_t access = 0; access < plan.access_count; ++access) {
    DynamicView& view = scratch.views[access] = plan.views[access];
    if (!plan.is_staged(access)) continue;
    view = {buffer, view.size & ~OperationPlan::staged_flag};
    const AccessType& type = plan.access_types[access];
    if (const auto* padded = static_cast<const PaddedView*>(type.shape)) {
      static_cast<GhostFill*>(plan.views[access].data)->fill_ghost_cells();
      view.data = padded->memory.data();
      continue;
    }
    const std::size_t size = view.size * type.element.size;
    if (is_reduction(type.privilege)) {
      fill_identity(get_reduction(type.privilege), type.element.scalar, {buffer, size});
    } else {
      prefetch_following_plans(plan, access);
      gather_segments(plan.get_staged_plan(access)->view_segments, buffer);
    }
    has_staged_output = has_staged_output || type.privilege != Privilege::read;
    buffer += add_padding(size);
  }
  return has_staged_output;
}

}  // namespace

void OperationRunner::run_operation(const OperationInput& input, std::string& message, WorkerScratch& scratch) {
  const OperationPlan& plan = *input.plan;
  switch (plan.kind) {
    case OperationKind::task:
      run_task(input, scratch);
      return;
    case OperationKind::send:
    case OperationKind::receive:
      return;  // The TransferRunner performs these.
    case OperationKind::fill:
      return plan.ghost_fill->fill_ghost_cells();
    case OperationKind::snapshot: {
      TileKey key{plan.slice->tile->field->slot, plan.slice->tile->index};
      if (plan.slice->tile->field->has_ghost_cells && !plan.slice->segments.is_contiguous()) {
        std::string tile(plan.slice->byte_count, '\0');
        gather_segments(plan.slice->segments, tile.data());
        options_.checkpoints->save_tile(key, tile);
        return;
      }
      for_each_block(plan.slice->segments, [&](std::span<std::byte> tile) {
        options_.checkpoints->save_tile(key, view_elements(tile));
        ++key.tile;
      });
      return;
    }
    case OperationKind::fold: {
      if (message.size() == sizeof(FloatEnvironment)) break;  // The task was skipped.
      const char* operands = message.data();
      const FloatEnvironmentScope scope(detail::load_value<FloatEnvironment>(operands + plan.slice->byte_count));
      for_each_block(plan.slice->segments, [&](std::span<std::byte> block) {
        fold_values(plan.reduction, plan.slice->tile->field->type.scalar, block, operands);
        operands += block.size();
      });
      break;
    }
  }
  std::string().swap(message);
}

inline void OperationRunner::invoke_planned_task(const OperationInput& input, TaskContext& context) const {
  const OperationPlan& plan = *input.plan;
  if (plan.has_output) {
    invoke_output_task(*plan.task, context, plan.is_index, options_.outputs, input.position, options_.is_checked);
  } else {
    invoke_task(*plan.task, context, plan.is_index, options_.is_checked, plan.discards_ghost_cells);
  }
}

void OperationRunner::invoke_with_finite_check(const OperationInput& input, TaskContext& context) const {
  const OperationPlan& plan = *input.plan;
  const auto find_origin = [&plan](std::size_t access) {
    const AccessPlan& access_plan = plan.get_access_plan(access);
    return ViewOrigin{access_plan.field->slot, access_plan.checked_view->runs, &access_plan.checked_view->scan_state};
  };
  const FiniteTaskCheck check(*options_.finite_check, *plan.task, context, find_origin, input.position);
  invoke_planned_task(input, context);
  try {
    check.check_written_views();
  } catch (const Error&) {
    throw_task_error(*plan.task, context, plan.is_index);
  }
}

void OperationRunner::run_task(const OperationInput& input, WorkerScratch& scratch, char* result_address) {
  const OperationPlan& plan = *input.plan;
  const bool has_staged_output = stage_views(plan, scratch);
  TaskContext context = create_context(input);
  context.views = {scratch.views.data(), plan.access_count};
  context.result = &scratch.bytes;
  store_atomically(active_task.position, input.position);
  const bool is_skipped = skip_task(*plan.task, context);
  if (!is_skipped)
    options_.finite_check == nullptr ? invoke_planned_task(input, context) : invoke_with_finite_check(input, context);
  if (result_address != nullptr) {
    scratch.bytes.copy(result_address, plan.task->result_type.size);
  } else if (plan.task->has_result) {
    post_result({input.record->result, 0, {input.position, 0}}, scratch);
  }
  for (std::size_t access = 0; has_staged_output && access < plan.access_count; ++access) {
    const Privilege privilege = plan.access_types[access].privilege;
    if (plan.get_staged_plan(access) == nullptr || privilege == Privilege::read) continue;
    if (is_reduction(privilege)) {
      send_reduction(input, access, is_skipped, scratch);
    } else {
      scatter_segments(plan.get_staged_plan(access)->view_segments, scratch.views[access].data);
    }
  }
  if (scratch.staging.size() > max_retained_staging_bytes) scratch.staging = std::vector<std::byte>();
}

void OperationRunner::send_reduction(const OperationInput& input, std::size_t access, bool is_skipped,
                                     WorkerScratch& scratch) {
  const AccessPlan& plan = *input.plan->get_staged_plan(access);
  const auto* buffer = static_cast<const char*>(scratch.views[access].data);
  const std::size_t element_size = plan.field->type.size;
  for (std::size_t index = 0; index < plan.slices.size(); ++index) {
    scratch.bytes.clear();
    for (const IndexRange run : plan.layout->get_regions()[index].ordinals) {
      // Even a fold of the identity can change a NaN, a zero or a subnormal number.
      if (is_skipped) break;
      scratch.bytes.append(buffer + run.begin * element_size, run.get_size() * element_size);
    }
    scratch.bytes.append(view_bytes(input.record->float_environment));
    post_result(
        {nullptr, plan.slices[index].tile->home, {input.position, make_tag(MessageKind::update, access, index)}},
        scratch);
  }
}

void OperationRunner::post_result(Result result, WorkerScratch& scratch) {
  result.round = scratch.round;
  if (scratch.is_issuer) {
    deliver_result(result, scratch.bytes);
    return;
  }
  {
    Mailbox& mailbox = mailboxes_[scratch.worker_index];
    const SpinGuard<true> guard(mailbox.is_locked);
    mailbox.results.emplace_back(result, std::move(scratch.bytes));
    mailbox.has_results.store(true);
  }
  notify_issuer_();
}

void OperationRunner::deliver_posted_results() {
  for (Mailbox& mailbox : mailboxes_) {
    if (!mailbox.has_results.load()) continue;
    {
      const SpinGuard<true> guard(mailbox.is_locked);
      delivered_results_.swap(mailbox.results);
      mailbox.has_results.store(false, std::memory_order_relaxed);
    }
    for (auto& [result, bytes] : delivered_results_) deliver_result(result, bytes);
    delivered_positions_[&mailbox - mailboxes_.data()] = delivered_results_.back().first.key.position;
    delivered_results_.clear();
  }
}

void OperationRunner::deliver_result(const Result& result, std::string& bytes) {
  if (result.future != nullptr && !result.future->is_list && bytes.size() >= min_large_payload_bytes) {
    get_state(result.future).value = std::exchange(bytes, {});
    get_state(result.future).set_ready();
  } else if (result.future != nullptr) {
    get_state(result.future).add_result(result.key.position, bytes);
  } else {
    messenger_.send(result.destination, result.key, bytes, {result.key.position, result.round});
  }
}

}  // namespace reprise
