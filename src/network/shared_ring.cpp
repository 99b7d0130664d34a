#include "network/shared_ring.hpp"

namespace reprise {

std::optional<RingReader::Record> RingReader::pop_record() {
  while (true) {
    const std::uint64_t header = ring_->get_header(offset_).load(std::memory_order_acquire);
    const auto kind = static_cast<Ring::Kind>(header & 0xff);
    const std::size_t argument = header >> 8;
    if (kind == Ring::absent) return std::nullopt;
    if (kind != Ring::jump) {
      const std::size_t offset = std::exchange(offset_, offset_ + Ring::get_record_bytes(argument));
      ++record_count_;
      const std::size_t prefetch_end = std::min(offset_, offset + Ring::prefetch_bytes);
      for (std::size_t line = offset + Ring::line_bytes; line < prefetch_end; line += Ring::line_bytes)
        __builtin_prefetch(ring_->get_data(line));
      __builtin_prefetch(ring_->get_data(offset_));
      return Record{{ring_->get_data(offset), argument}, kind == Ring::last_fragment};
    }
    offset_ = Ring::get_segment_offset(argument);
    ring_->read_jump_count = ++jump_count_;
    has_space_request_ |= ring_->is_space_requested && ring_->is_space_requested.exchange(false);
  }
}

#ifdef __x86_64__
[[gnu::target("prfchw")]]  // Otherwise the compiler emits a prefetch for reading.
#endif
void RingWriter::prefetch_next_record() const {
  constexpr std::size_t max_prefetched_bytes = 4096;
  const std::size_t end =
      std::min(end_offset_, offset_ + Ring::line_bytes + std::min(last_record_bytes_, max_prefetched_bytes));
  for (std::size_t line = offset_ + Ring::line_bytes; line < end; line += Ring::line_bytes)
    __builtin_prefetch(ring_->get_data(line), 1);
}

bool RingWriter::switch_segment(std::size_t record_bytes) {
  const std::uint64_t read_jump_count = ring_->read_jump_count;
  for (std::size_t segment = 0; segment < Ring::segment_count; ++segment) {
    const std::size_t offset = Ring::get_segment_offset(segment);
    const std::size_t end_offset = Ring::get_segment_offset(segment + 1);
    if (release_counts_[segment] > read_jump_count || offset + record_bytes >= end_offset) continue;
    ring_->get_header(offset).store(Ring::absent, std::memory_order_relaxed);
    ring_->get_header(offset_).store(segment << 8 | Ring::jump, std::memory_order_release);
    release_counts_[segment] = ++jump_count_ + 1;
    offset_ = offset;
    end_offset_ = end_offset;
    return true;
  }
  return false;
}

}  // namespace reprise
