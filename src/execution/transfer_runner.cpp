#include "execution/transfer_runner.hpp"

#include "execution/scheduler.hpp"
#include "messaging/relay.hpp"

namespace reprise {
namespace {

/// Precedes each message in the buffer of a receive that has several.
struct PartHeader {
  const TileSlice* slice;
};

/// Returns null unless `slice` is one block of memory.
std::byte* find_contiguous_memory(const TileSlice& slice) {
  return slice.segments.is_contiguous() ? slice.segments.get_block().data() : nullptr;
}

}  // namespace

void TransferRunner::run_transfer(Operation& operation) {
  if (profiler_ != nullptr) profiler_->record_start(operation.index, 0);
  bool is_finished = true;
  if (operation.plan->kind == OperationKind::receive) {
    scatter_buffered_messages(operation);
  } else {
    operation.plan->for_each_part([&](const TransferPart& part) { is_finished &= send_part(operation, part); });
  }
  if (profiler_ != nullptr) profiler_->record_end(operation.index);
  if (is_finished) scheduler_.finish_operation(operation);
}

bool TransferRunner::send_part(const Operation& operation, const TransferPart& part) {
  const TileSlice& slice = *part.slice;
  const std::uint64_t position = operation.position + part.position_offset;
  const Messenger::Transfer transfer{.destination = part.peer,
                                     .header = {{position, part.tag}, slice.byte_count},
                                     .deadline = {position, operation.get_round()},
                                     .memory = find_contiguous_memory(slice),
                                     .operation = operation.index};
  if (const auto relay = find_wide_access_relay(layout_, part.peer, part.tag, slice.tile->field->tile_count))
    messenger_.get_outbox().offer_relay(part.peer, *relay);
  return messenger_.send_transfer(transfer, [&slice](char* bytes) { gather_segments(slice.segments, bytes); });
}

void TransferRunner::buffer_message(const Operation& operation, const TileSlice& slice, Payload payload) {
  std::string& buffer = scheduler_.get_message(operation.index);
  BufferPool& pool = messenger_.get_buffer_pool();
  if (operation.plan->joined_part_count == 0) {
    // Any worker may run a fold, so its buffer cannot return to the pool.
    const bool is_pooled = operation.plan->kind != OperationKind::fold && payload.buffer == nullptr;
    buffer = is_pooled ? pool.copy_bytes(payload.bytes) : payload.take_string();
    return;
  }
  if (buffer.empty()) {
    buffer = pool.take_buffer((operation.plan->joined_part_count + 1) * sizeof(PartHeader) +
                              operation.plan->count_slice_bytes());
    buffer.clear();
  }
  buffer.append(view_bytes(PartHeader{&slice})).append(payload.bytes);
}

void TransferRunner::scatter_buffered_messages(const Operation& operation) {
  std::string buffer = std::exchange(scheduler_.get_message(operation.index), {});
  const bool is_joined = operation.plan->joined_part_count != 0;
  for (const char* bytes = buffer.data(); bytes != buffer.data() + buffer.size();) {
    const TileSlice* slice = operation.plan->slice;
    if (is_joined) slice = detail::load_value<PartHeader>(std::exchange(bytes, bytes + sizeof(PartHeader))).slice;
    scatter_segments(slice->segments, std::exchange(bytes, bytes + slice->byte_count));
  }
  messenger_.get_buffer_pool().return_buffer(std::move(buffer));
}

void TransferRunner::receive_transfer(std::uint64_t index, const TileSlice& slice, Payload payload) {
  Operation& operation = scheduler_.get_operation(index);
  const bool is_fold = operation.plan->kind == OperationKind::fold;
  const bool is_skipped_fold = is_fold && payload.bytes.size() == sizeof(FloatEnvironment);
  if (!is_skipped_fold && payload.bytes.size() != slice.byte_count + (is_fold ? sizeof(FloatEnvironment) : 0)) {
    throw_divergence(layout_.node_index, payload.source, operation.position);
  }
  if (profiler_ != nullptr) profiler_->record_gate(index);
  const bool is_last = --operation.gate_count == 0;
  if (is_fold || !scheduler_.has_finished_predecessors(operation)) {
    buffer_message(operation, slice, payload);
    if (is_last) scheduler_.activate(operation);
    return;
  }
  if (profiler_ != nullptr) profiler_->record_start(index, 0);
  scatter_segments(slice.segments, payload.bytes.data());
  if (!is_last) return;
  if (operation.plan->joined_part_count != 0 && !scheduler_.get_message(index).empty())
    scatter_buffered_messages(operation);
  if (profiler_ != nullptr) profiler_->record_end(index);
  scheduler_.finish_operation(operation);
}

std::byte* TransferRunner::find_destination(std::uint64_t index, std::size_t size) {
  const Operation& operation = scheduler_.get_operation(index);
  const OperationPlan& plan = *operation.plan;
  const bool is_ready = plan.kind == OperationKind::receive && plan.joined_part_count == 0 &&
                        scheduler_.has_finished_predecessors(operation);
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
