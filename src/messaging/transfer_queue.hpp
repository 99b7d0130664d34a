#pragma once

#include <algorithm>
#include <vector>

#include "messaging/message.hpp"

namespace reprise {

/// The transfers that are expected from one source, in program order. They mostly arrive in that order too, so matching
/// one takes a single comparison.
class TransferQueue {
 public:
  struct Entry {
    MessageKey key;
    std::uint64_t operation;  ///< no_operation once it has arrived.
    const TileSlice* slice;
  };

  /// `entry.key.position` must not be below that of an earlier entry.
  void push_entry(Entry entry) {
    if (entries_.size() == entries_.capacity() && 2 * first_ >= entries_.size()) {
      entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(first_));
      next_ = first_ = 0;
    }
    entries_.push_back(entry);
  }

  /// The result is null if `key` is not expected, and valid until the next push_entry().
  Entry* find_entry(MessageKey key) {
    const auto is_match = [key](const Entry& entry) { return entry.key == key && entry.operation != no_operation; };
    if (next_ < entries_.size() && is_match(entries_[next_])) [[likely]] {
      return &entries_[next_];
    }
    // An exponential search, because most of the queue is for later steps, and not in the cache.
    const auto first = entries_.begin() + static_cast<std::ptrdiff_t>(first_);
    std::ptrdiff_t count = 4;
    while (count < entries_.end() - first && first[count].key.position < key.position) count *= 4;
    auto entry = std::partition_point(first, first + std::min(count, entries_.end() - first),
                                      [key](const Entry& other) { return other.key.position < key.position; });
    for (; entry != entries_.end() && entry->key.position == key.position; ++entry) {
      if (is_match(*entry)) return &*entry;
    }
    return nullptr;
  }

  /// Returns its operation.
  std::uint64_t remove_entry(Entry& entry) {
    const std::uint64_t operation = std::exchange(entry.operation, no_operation);
    while (first_ < entries_.size() && entries_[first_].operation == no_operation) ++first_;
    next_ = std::max<std::size_t>(first_, &entry - entries_.data() + 1);
    return operation;
  }

  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return first_ < entries_.size() ? entries_[first_].key.position : no_position;
  }

 private:
  std::vector<Entry> entries_;
  std::size_t first_ = 0;  ///< The entries before it have arrived.
  std::size_t next_ = 0;   ///< Follows the last entry that arrived.
};

}  // namespace reprise
