#include "network/framing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>

#include "network/transport.hpp"

namespace reprise {
namespace {

constexpr std::size_t header_bytes = sizeof(std::uint32_t);
constexpr unsigned type_shift = 24;
constexpr std::uint32_t size_mask = (1U << type_shift) - 1;
constexpr std::size_t min_buffer_bytes = std::size_t{16} << 10;
constexpr std::size_t max_retained_bytes = std::size_t{256} << 10;
static_assert(max_frame_bytes <= size_mask);

}  // namespace

FrameHeader::FrameHeader(Frame frame) {
  if (frame.data.size() > max_frame_bytes) {
    throw std::length_error(
        fmt::format("a frame of {} bytes exceeds max_frame_bytes ({})", frame.data.size(), max_frame_bytes));
  }
  bytes_ = std::bit_cast<decltype(bytes_)>(static_cast<std::uint32_t>(frame.data.size()) | std::uint32_t{frame.type}
                                                                                               << type_shift);
}

void SendQueue::append(std::string_view head, std::string_view tail, std::size_t skip_count) {
  const std::size_t head_skip_count = std::min(skip_count, head.size());
  bytes_.append(head.substr(head_skip_count)).append(tail.substr(skip_count - head_skip_count));
}

void SendQueue::consume(std::size_t byte_count) {
  start_ += byte_count;
  if (start_ < get_size()) return;
  bytes_.erase(0, start_);
  start_ = 0;
  if (bytes_.empty() && bytes_.capacity() > max_retained_bytes) bytes_.shrink_to_fit();
}

std::span<char> FrameReader::prepare_buffer(bool should_read_ahead) {
  const std::size_t pending_bytes = end_ - start_;
  const std::size_t preferred_capacity = std::clamp(should_read_ahead && end_ == capacity_ ? 2 * capacity_ : capacity_,
                                                    min_buffer_bytes, max_retained_bytes);
  const std::size_t capacity = std::max(preferred_capacity, header_bytes + (get_header() & size_mask));
  if (capacity != capacity_) {
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(buffer_.get() + start_, pending_bytes, buffer.get());
    buffer_ = std::move(buffer);
    capacity_ = capacity;
  } else if (start_ != 0) {
    std::memmove(buffer_.get(), buffer_.get() + start_, pending_bytes);
  }
  start_ = 0;
  end_ = pending_bytes;
  return {buffer_.get() + end_, capacity_ - end_};
}

std::optional<Frame> FrameReader::pop_frame() {
  const std::uint32_t header = get_header();
  const std::size_t size = header & size_mask;
  if (end_ - start_ < header_bytes + size) return std::nullopt;
  start_ += header_bytes + size;
  return Frame{static_cast<std::uint8_t>(header >> type_shift), {buffer_.get() + start_ - size, size}};
}

bool FrameReader::is_oversized() const { return (get_header() & size_mask) > max_frame_bytes; }

std::uint32_t FrameReader::get_header() const {
  std::uint32_t header = 0;
  if (end_ - start_ >= header_bytes) std::memcpy(&header, buffer_.get() + start_, header_bytes);
  return header;
}

}  // namespace reprise
