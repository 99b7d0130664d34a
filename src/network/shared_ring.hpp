// A single-producer, single-consumer queue of contiguous records in shared memory.
//
// A record starts on a cache line, with a header word that is 0 until the record is complete, so the reader polls the
// line that holds the data. The memory is divided into segments, and a jump record leads from one to the next. The
// writer takes the first free segment that is large enough, so it touches only the pages that its backlog needs, and
// the reader publishes its progress only at jumps.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "network/transport.hpp"

namespace reprise {

/// Zero bytes are the initial state.
struct Ring {
  static constexpr std::size_t small_segment_count = 2;
  static constexpr std::size_t small_segment_bytes = std::size_t{8} << 10;
  static constexpr std::size_t segment_count = small_segment_count + 8;
  static constexpr std::size_t large_segment_bytes = std::size_t{68} << 10;
  static constexpr std::size_t line_bytes = 64;
  static constexpr std::size_t prefetch_bytes = 7 * line_bytes;
  static constexpr std::size_t header_bytes = sizeof(std::uint64_t);

  /// The low byte of a header. The rest is the size of the data, or the segment of a jump.
  enum Kind : std::uint8_t { absent, last_fragment, fragment, jump };

  static constexpr std::size_t get_segment_offset(std::size_t segment) {
    return segment <= small_segment_count
               ? segment * small_segment_bytes
               : small_segment_count * small_segment_bytes + (segment - small_segment_count) * large_segment_bytes;
  }
  static constexpr std::size_t get_record_bytes(std::size_t data_size) {
    return (header_bytes + data_size + line_bytes - 1) & ~(line_bytes - 1);
  }
  std::atomic_ref<std::uint64_t> get_header(std::size_t offset) {
    return std::atomic_ref(words[offset / header_bytes]);
  }
  char* get_data(std::size_t offset) { return reinterpret_cast<char*>(words.data()) + offset + header_bytes; }

  // These two are stored and loaded in sequentially consistent order, so that no request is missed.
  std::atomic<std::uint64_t> read_jump_count;
  std::atomic<bool> is_space_requested;
  std::atomic<std::uint64_t> read_record_count;  ///< As of the reader's last sleep.
  alignas(2 * line_bytes) std::array<std::uint64_t, (small_segment_count * small_segment_bytes +
                                                     (segment_count - small_segment_count) * large_segment_bytes) /
                                                        header_bytes> words;
};
static_assert(Ring::get_record_bytes(max_reserved_bytes) < Ring::large_segment_bytes);

class RingReader {
 public:
  struct Record {
    std::string_view data;
    bool is_last_fragment = true;
  };

  explicit RingReader(Ring& ring) : ring_(&ring) {}

  [[nodiscard]] bool has_record() const { return ring_->get_header(offset_).load() != Ring::absent; }
  /// The record is valid until the next call.
  std::optional<Record> pop_record();
  void publish_position() { ring_->read_record_count.store(record_count_, std::memory_order_relaxed); }
  /// Returns true once if the writer has requested space and has some now. The caller must then wake the writer.
  bool take_space_request() { return std::exchange(has_space_request_, false); }

 private:
  Ring* ring_;
  std::size_t offset_ = 0;
  std::uint64_t jump_count_ = 0;
  std::uint64_t record_count_ = 0;
  bool has_space_request_ = false;
};

class RingWriter {
 public:
  explicit RingWriter(Ring& ring) : ring_(&ring) {}

  /// Returns null if the ring has no space for `size` bytes, which are at most max_reserved_bytes.
  char* reserve(std::size_t size) {
    const std::size_t record_bytes = Ring::get_record_bytes(size);
    return offset_ + record_bytes < end_offset_ || switch_segment(record_bytes) ? ring_->get_data(offset_) : nullptr;
  }
  /// Publishes the first `size` bytes of the last reservation.
  void commit(std::size_t size, bool is_last_fragment = true) {
    ++record_count_;
    last_record_bytes_ = Ring::get_record_bytes(size);
    const std::size_t offset = std::exchange(offset_, offset_ + last_record_bytes_);
    ring_->get_header(offset_).store(Ring::absent, std::memory_order_relaxed);
    ring_->get_header(offset).store(size << 8 | (is_last_fragment ? Ring::last_fragment : Ring::fragment),
                                    std::memory_order_release);
  }
  /// Takes the cache lines for another record like the last one from the reader, apart from the line that it polls.
  void prefetch_next_record() const;
  /// Whether the reader has published a position after the last record.
  [[nodiscard]] bool is_drained() const {
    return ring_->read_record_count.load(std::memory_order_relaxed) == record_count_;
  }
  /// Call before the last attempt to reserve that precedes a sleep.
  void request_space() { ring_->is_space_requested = true; }

 private:
  bool switch_segment(std::size_t record_bytes);

  Ring* ring_;
  std::size_t offset_ = 0;
  std::size_t end_offset_ = Ring::get_segment_offset(1);
  std::uint64_t jump_count_ = 0;
  std::uint64_t record_count_ = 0;
  std::size_t last_record_bytes_ = 0;
  /// A segment is free once the reader has passed this many jumps.
  std::array<std::uint64_t, Ring::segment_count> release_counts_{1};
};

}  // namespace reprise
