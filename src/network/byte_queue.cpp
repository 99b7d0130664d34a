#include "network/byte_queue.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace reprise {
namespace {

constexpr std::size_t min_buffer_bytes = 4096;
constexpr std::size_t max_pooled_buffer_count = 32;
constexpr std::size_t max_pooled_bytes = std::size_t{32} << 20;

}  // namespace

QueueBufferPool::Buffer QueueBufferPool::acquire_buffer(std::size_t min_capacity) {
  for (auto entry = buffers_.end(); entry != buffers_.begin();) {
    if ((--entry)->capacity < min_capacity) continue;
    Buffer buffer = std::move(*entry);
    buffers_.erase(entry);
    total_capacity_ -= buffer.capacity;
    return buffer;
  }
  const std::size_t capacity = std::bit_ceil(std::max(min_capacity, min_buffer_bytes));
  return {std::make_unique_for_overwrite<char[]>(capacity), capacity};
}

void QueueBufferPool::release_buffer(Buffer buffer) {
  if (buffer.capacity == 0) return;
  total_capacity_ += buffer.capacity;
  buffers_.push_back(std::move(buffer));
  while (buffers_.size() > max_pooled_buffer_count || total_capacity_ > max_pooled_bytes) {
    total_capacity_ -= buffers_.front().capacity;
    buffers_.erase(buffers_.begin());
  }
}

void ByteQueue::release_if_empty() {
  if (start_ != end_) return;
  start_ = end_ = 0;
  pool_->release_buffer(std::exchange(buffer_, {}));
}

void ByteQueue::make_space(std::size_t size) {
  const std::string_view bytes = get_bytes();
  // Moving no more bytes than were consumed keeps the cost of each byte constant.
  if (bytes.size() <= start_ && bytes.size() + size <= buffer_.capacity) {
    std::memcpy(buffer_.bytes.get(), bytes.data(), bytes.size());
  } else {
    QueueBufferPool::Buffer buffer = pool_->acquire_buffer(bytes.size() + std::max(size, bytes.size() / 2));
    bytes.copy(buffer.bytes.get(), bytes.size());
    pool_->release_buffer(std::exchange(buffer_, std::move(buffer)));
  }
  start_ = 0;
  end_ = bytes.size();
}

}  // namespace reprise
