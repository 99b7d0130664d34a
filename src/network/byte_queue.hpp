#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace reprise {

/// Keeps a bounded number of unused buffers, so that steady traffic allocates nothing and idle connections hold
/// nothing.
class QueueBufferPool {
 public:
  struct Buffer {
    std::unique_ptr<char[]> bytes;  ///< Uninitialized, so that unused pages cost no memory.
    std::size_t capacity = 0;
  };

  Buffer acquire_buffer(std::size_t min_capacity);
  void release_buffer(Buffer buffer);

 private:
  std::vector<Buffer> buffers_;  ///< The most recently used one is last.
  std::size_t total_capacity_ = 0;
};

/// Reads the concatenation of `parts`, which must outlive it.
class PartReader {
 public:
  explicit PartReader(std::span<const std::string_view> parts) : next_part_(parts.data()) {
    for (const std::string_view part : parts) size_ += part.size();
  }

  /// The number of unread bytes.
  [[nodiscard]] std::size_t get_size() const { return size_; }
  void read(std::span<char> buffer) {
    while (!buffer.empty()) buffer = buffer.subspan(take_bytes(buffer.size()).copy(buffer.data(), buffer.size()));
  }

 private:
  std::string_view take_bytes(std::size_t max_size) {
    if (part_.empty()) part_ = *next_part_++;
    const std::string_view bytes = part_.substr(0, max_size);
    part_.remove_prefix(bytes.size());
    size_ -= bytes.size();
    return bytes;
  }

  const std::string_view* next_part_;
  std::string_view part_;
  std::size_t size_ = 0;
};

/// A contiguous FIFO of bytes, whose buffer comes from a pool.
class ByteQueue {
 public:
  explicit ByteQueue(QueueBufferPool& pool) : pool_(&pool) {}

  /// Returns `size` bytes after the end of the queue. Invalidates earlier views.
  std::span<char> reserve(std::size_t size) {
    if (end_ + size > buffer_.capacity) make_space(size);
    return {buffer_.bytes.get() + end_, size};
  }
  /// Appends the first `size` reserved bytes.
  void commit(std::size_t size) { end_ += size; }
  void append(std::string_view bytes) { commit(bytes.copy(reserve(bytes.size()).data(), bytes.size())); }
  /// Views of the consumed bytes stay valid until reserve() or release_if_empty().
  void consume(std::size_t size) { start_ += size; }
  void release_if_empty();
  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.bytes.get() + start_, get_size()}; }
  [[nodiscard]] std::span<char> get_mutable_bytes() { return {buffer_.bytes.get() + start_, get_size()}; }
  [[nodiscard]] std::size_t get_size() const { return end_ - start_; }

 private:
  void make_space(std::size_t size);

  QueueBufferPool* pool_;
  QueueBufferPool::Buffer buffer_;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
};

}  // namespace reprise
