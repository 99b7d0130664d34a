#include "network/shared_memory_channels.hpp"

#include <algorithm>
#include <cstring>

namespace reprise {
namespace {

/// Keeps a fast writer from holding the reader in one poll. It exceeds the capacity of a ring.
constexpr std::size_t max_bytes_per_poll = sizeof(Ring);

}  // namespace

SharedMemoryChannels::SharedMemoryChannels(Platform& platform, std::size_t node_count,
                                           std::function<void(std::uint32_t)> wake_writer)
    : inbox_(platform, node_count), wake_writer_(std::move(wake_writer)), outputs_(node_count) {}

bool SharedMemoryChannels::attach_writer(std::uint32_t destination, std::string_view offer, std::uint32_t own_index) {
  detach_writer(destination);
  std::optional<RemoteInbox> inbox = RemoteInbox::attach(offer, own_index);
  if (!inbox) return false;
  const RingWriter ring(inbox->get_ring());
  outputs_[destination] = std::make_unique<Output>(Output{*std::move(inbox), ring, ByteQueue(pool_)});
  return true;
}

void SharedMemoryChannels::detach_writer(std::uint32_t destination) {
  const std::unique_ptr<Output> output = std::move(outputs_[destination]);
  if (!output) return;
  queued_bytes_ -= output->queue.get_size();
  std::erase(blocked_outputs_, output.get());
  std::erase(written_outputs_, output.get());
}

void SharedMemoryChannels::attach_reader(std::uint32_t source) {
  const std::shared_ptr<Ring> memory = inbox_.map_ring(source);
  inputs_.push_back({source, memory, RingReader(*memory), ByteQueue(pool_)});
}

void SharedMemoryChannels::send_parts(std::uint32_t destination, std::span<const std::string_view> parts) {
  Output& output = *outputs_[destination];
  PartReader reader(parts);
  do {
    const std::size_t size = std::min(reader.get_size(), max_reserved_bytes);
    const bool is_last = size == reader.get_size();
    if (char* data = output.queue.get_size() == 0 ? output.ring.reserve(size) : nullptr) {
      reader.read({data, size});
      publish_record(output, size, is_last);
      continue;
    }
    if (output.queue.get_size() == 0) block_output(output, size);
    const QueuedFragment fragment{static_cast<std::uint32_t>(size), is_last ? 1U : 0U};
    output.queue.append({reinterpret_cast<const char*>(&fragment), sizeof fragment});
    reader.read(output.queue.reserve(size));
    output.queue.commit(size);
    queued_bytes_ += sizeof fragment + size;
  } while (reader.get_size() > 0);
}

std::span<char> SharedMemoryChannels::reserve(std::uint32_t destination, std::size_t size) {
  Output& output = *outputs_[destination];
  if (output.queue.get_size() > 0) return {};
  if (char* data = output.ring.reserve(size)) return {data, size};
  block_output(output, size);
  return {};
}

bool SharedMemoryChannels::poll(const Transport::FrameHandler& handler) {
  bool has_progressed = std::erase_if(blocked_outputs_, [this](Output* output) { return flush_queue(*output); }) > 0;
  for (Input& input : inputs_) {
    if (input.ring.has_record()) has_progressed |= deliver_frames(input, handler);
  }
  if (!written_outputs_.empty()) send_missed_wakeups();
  return has_progressed;
}

bool SharedMemoryChannels::begin_sleep() {
  send_missed_wakeups();
  for (Input& input : inputs_) input.ring.publish_position();
  inbox_.set_sleeping(true);
  for (Output* output : blocked_outputs_) {
    output->ring.request_space();
    if (output->ring.reserve(*output->blocked_size) != nullptr) return false;
  }
  return std::none_of(inputs_.begin(), inputs_.end(), [](const Input& input) { return input.ring.has_record(); });
}

// A fence here would stall each frame until its cache lines are written. Without it, a reader that falls asleep at this
// very moment is missed, so the next poll checks again.
void SharedMemoryChannels::publish_record(Output& output, std::size_t size, bool is_last_fragment) {
  output.ring.commit(size, is_last_fragment);
  if (output.inbox.is_owner_sleeping()) output.inbox.wake_owner();
  if (!std::exchange(output.may_need_wakeup, true)) written_outputs_.push_back(&output);
}

void SharedMemoryChannels::send_missed_wakeups() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (Output* output : written_outputs_) {
    output->may_need_wakeup = false;
    if (output->inbox.is_owner_sleeping() && !output->ring.is_drained()) output->inbox.wake_owner();
    output->ring.prefetch_next_record();  // After the fence, so that it does not delay the frames.
  }
  written_outputs_.clear();
}

void SharedMemoryChannels::block_output(Output& output, std::size_t size) {
  if (!std::exchange(output.blocked_size, size)) blocked_outputs_.push_back(&output);
}

bool SharedMemoryChannels::flush_queue(Output& output) {
  while (output.queue.get_size() > 0) {
    QueuedFragment fragment{};
    std::memcpy(&fragment, output.queue.get_bytes().data(), sizeof fragment);
    output.blocked_size = fragment.size;
    char* data = output.ring.reserve(fragment.size);
    if (data == nullptr) return false;
    output.queue.get_bytes().copy(data, fragment.size, sizeof fragment);
    publish_record(output, fragment.size, fragment.is_last != 0);
    output.queue.consume(sizeof fragment + fragment.size);
    queued_bytes_ -= sizeof fragment + fragment.size;
    output.blocked_size.reset();
  }
  output.queue.release_if_empty();
  if (output.blocked_size && output.ring.reserve(*output.blocked_size) == nullptr) return false;
  output.blocked_size.reset();
  return true;
}

bool SharedMemoryChannels::deliver_frames(Input& input, const Transport::FrameHandler& handler) {
  bool has_delivered = false;
  for (std::size_t byte_count = 0; byte_count < max_bytes_per_poll;) {
    const std::optional<RingReader::Record> record = input.ring.pop_record();
    if (input.ring.take_space_request()) wake_writer_(input.source);
    if (!record) break;
    std::string_view frame = record->data;
    byte_count += Ring::get_record_bytes(frame.size());
    const bool is_fragmented = !record->is_last_fragment || input.fragments.get_size() > 0;
    if (is_fragmented) {
      input.fragments.append(frame);
      if (!record->is_last_fragment) continue;
      frame = input.fragments.get_bytes();
      input.fragments.consume(frame.size());
    }
    handler(input.source, frame);
    has_delivered = true;
    if (is_fragmented) input.fragments.release_if_empty();
  }
  return has_delivered;
}

}  // namespace reprise
