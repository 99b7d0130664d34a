#include "network/shared_memory_channels.hpp"

#include <algorithm>

namespace reprise {
namespace {

/// Enough to empty a full ring through the smallest frame buffer.
constexpr int max_reads_per_poll = 16;

}  // namespace

SharedMemoryChannels::SharedMemoryChannels(Platform& platform, std::size_t node_count,
                                           std::function<void(std::uint32_t)> wake_writer)
    : inbox_(platform, node_count), wake_writer_(std::move(wake_writer)) {
  for (std::size_t index = 0; index < node_count; ++index)
    outputs_.push_back({nullptr, ByteQueue(pool_), FrameEncoder()});
}

bool SharedMemoryChannels::attach_writer(std::uint32_t destination, std::string_view offer, std::uint32_t own_index) {
  outputs_[destination].ring = RingWriter::attach(offer, own_index);
  return outputs_[destination].ring != nullptr;
}

void SharedMemoryChannels::detach_writer(std::uint32_t destination) {
  queued_bytes_ -= outputs_[destination].queue.get_size();
  outputs_[destination] = {nullptr, ByteQueue(pool_), FrameEncoder()};
}

void SharedMemoryChannels::attach_reader(std::uint32_t source) {
  inputs_.push_back({source, inbox_.create_reader(source), FrameReader(pool_)});
}

bool SharedMemoryChannels::send(std::uint32_t destination, std::string_view frame) {
  Output& output = outputs_[destination];
  if (!output.ring) return false;
  const FrameHeader header = output.encoder.create_header({0, frame});
  const std::size_t written_bytes = output.queue.get_size() == 0 ? output.ring->write(header.get_bytes(), frame) : 0;
  if (const std::size_t remaining_bytes = sizeof header + frame.size() - written_bytes; remaining_bytes > 0) {
    const std::size_t header_byte_count = std::min(written_bytes, sizeof header);
    output.queue.append(header.get_bytes().substr(header_byte_count));
    output.queue.append(frame.substr(written_bytes - header_byte_count));
    queued_bytes_ += remaining_bytes;
  }
  return true;
}

bool SharedMemoryChannels::poll(const Transport::FrameHandler& handler) {
  bool has_delivered = false;
  const auto deliver_frames = [&](Input& input) {
    while (const auto frame = input.frames.pop_frame()) {
      handler(input.source, frame->data);
      has_delivered = true;
    }
  };
  if (queued_bytes_ > 0) flush_queues();
  for (Input& input : inputs_) {
    for (int read_count = 0; read_count < max_reads_per_poll && input.ring.has_bytes(); ++read_count) {
      deliver_frames(input);  // Frames remain if the handler has thrown.
      input.frames.commit(input.ring.read(input.frames.prepare_buffer()));
      if (input.ring.take_space_request()) wake_writer_(input.source);
      deliver_frames(input);
    }
  }
  return has_delivered;
}

bool SharedMemoryChannels::begin_sleep() {
  inbox_.set_sleeping(true);
  return std::none_of(inputs_.begin(), inputs_.end(), [](const Input& input) { return input.ring.has_bytes(); });
}

void SharedMemoryChannels::flush_queues() {
  for (Output& output : outputs_) {
    if (output.queue.get_size() == 0) continue;
    const std::size_t written_bytes = output.ring->write(output.queue.get_bytes(), {});
    output.queue.consume(written_bytes);
    output.queue.release_if_empty();
    queued_bytes_ -= written_bytes;
  }
}

}  // namespace reprise
