#include "execution/transfer_runner.hpp"

#include "execution/scheduler.hpp"

namespace reprise {
namespace {

/// Returns null unless `slice` is one block of memory.
std::byte* find_contiguous_memory(const TileSlice& slice) {
  return slice.segments.is_contiguous() ? slice.segments.get_block().data() : nullptr;
}

}  // namespace

void TransferRunner::run_transfer(Operation& operation) {
  if (operation.plan->kind == OperationKind::receive) {
    std::string message = std::move(scheduler_.get_message(operation.index));
    scatter_message(operation, message);
    messenger_.get_buffer_pool().return_buffer(std::move(message));
    return;
  }
  if (profiler_ != nullptr) profiler_->record_start(operation.index, 0);
  const bool is_finished = send_slice(operation);
  if (profiler_ != nullptr) profiler_->record_end(operation.index);
  if (is_finished) scheduler_.finish_operation(operation);
}

bool TransferRunner::send_slice(const Operation& operation) {
  const OperationPlan& plan = *operation.plan;
  const TileSlice& slice = *plan.slice;
  const Messenger::Transfer transfer{.destination = plan.peer,
                                     .header = {{operation.position, plan.tag}, slice.byte_count},
                                     .deadline = {operation.position, operation.get_round()},
                                     .memory = find_contiguous_memory(slice),
                                     .operation = operation.index};
  return messenger_.send_transfer(transfer, [&slice](char* bytes) { gather_segments(slice.segments, bytes); });
}

void TransferRunner::scatter_message(Operation& operation, std::string_view bytes) {
  if (profiler_ != nullptr) profiler_->record_start(operation.index, 0);
  scatter_segments(operation.plan->slice->segments, bytes.data());
  if (profiler_ != nullptr) profiler_->record_end(operation.index);
  scheduler_.finish_operation(operation);
}

void TransferRunner::receive_transfer(std::uint64_t index, Payload payload) {
  Operation& operation = scheduler_.get_operation(index);
  const OperationPlan& plan = *operation.plan;
  const bool is_fold = plan.kind == OperationKind::fold;
  if (payload.bytes.size() != plan.slice->byte_count + (is_fold ? sizeof(FloatEnvironment) : 0)) {
    throw_divergence(layout_.node_index, plan.peer, operation.position);
  }
  if (profiler_ != nullptr) profiler_->record_gate(index);
  if (!is_fold && scheduler_.has_finished_predecessors(operation)) return scatter_message(operation, payload.bytes);
  // Any worker may run a fold, so its buffer cannot return to the pool.
  scheduler_.get_message(index) = is_fold || payload.buffer != nullptr
                                      ? payload.take_string()
                                      : messenger_.get_buffer_pool().copy_bytes(payload.bytes);
  scheduler_.activate(operation);
}

std::byte* TransferRunner::find_destination(std::uint64_t index, std::size_t size) {
  const Operation& operation = scheduler_.get_operation(index);
  const OperationPlan& plan = *operation.plan;
  const bool is_ready = plan.kind == OperationKind::receive && scheduler_.has_finished_predecessors(operation);
  return is_ready && size == plan.slice->byte_count ? find_contiguous_memory(*plan.slice) : nullptr;
}

void TransferRunner::finish_transfer(std::uint64_t index) {
  Operation& operation = scheduler_.get_operation(index);
  if (profiler_ != nullptr && operation.plan->kind == OperationKind::receive) {
    profiler_->record_gate(index);
    profiler_->record_start(index, 0);
    profiler_->record_end(index);
  }
  scheduler_.finish_operation(operation);
}

}  // namespace reprise
