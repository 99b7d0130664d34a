#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "data/bytes.hpp"

namespace reprise {

struct DictionaryEntry {
  std::uint64_t id = 0;  ///< Unique; 0 if the entry is not in a dictionary.
  std::uint64_t hash = 0;
  std::size_t bytes = 0;
  std::uint64_t hit_count = 0;
  // In the dictionary's time, which counts occurrences of all sequences. 0 stands for none.
  std::uint64_t last_use_time = 0;
  std::uint64_t previous_use_time = 0;
};

/// Refers to a dictionary entry until that is evicted.
template <class Entry>
class EntryReference {
 public:
  EntryReference() = default;
  explicit EntryReference(Entry& entry) : entry_(&entry), id_(entry.id) {}
  [[nodiscard]] Entry* get() const { return id_ != 0 && entry_->id == id_ ? entry_ : nullptr; }
  [[gnu::always_inline]] void prefetch() const { prefetch_memory(entry_, sizeof(Entry)); }
  bool operator==(const EntryReference& other) const { return id_ == other.id_; }

 private:
  Entry* entry_ = nullptr;
  std::uint64_t id_ = 0;
};

/// A bounded set of recurring sequences, whose contents are a pure function of the calls. A hash only finds
/// candidates: `Entry::has_same_content` decides.
///
/// A sequence is admitted at its first occurrence, on probation, as long as earlier admissions have paid off. Otherwise
/// only its hash is kept, and it is admitted when that recurs. So a stream that never repeats soon stops allocating.
///
/// In a full dictionary, a sequence replaces only entries that were not used since its own previous occurrence. So the
/// stored part of a period that exceeds the capacity stays, where LRU would evict each entry before it recurs.
template <class Entry>
class Dictionary {
 public:
  /// `on_evict` is called before an entry is reset.
  Dictionary(std::size_t capacity_bytes, std::size_t probation_bytes, std::function<void(Entry&)> on_evict)
      : capacity_bytes_(capacity_bytes),
        probation_limit_(probation_bytes),
        credit_(probation_bytes),
        on_evict_(std::move(on_evict)) {}

  /// Returns the stored entry equal to `candidate`, which may be a new copy of it, or null if it is not admitted.
  Entry* find_or_admit(const Entry& candidate) {
    if (const auto bucket = entries_by_hash_.find(candidate.hash); bucket != entries_by_hash_.end()) {
      for (Entry* entry : bucket->second) {
        if (!entry->has_same_content(candidate)) continue;
        record_hit(*entry);
        return entry;
      }
      if (bucket->second.size() >= max_bucket_size) evict(*bucket->second.front());
    }
    const std::uint64_t previous_use_time = exchange_seen_time(candidate.hash, ++time_);
    const bool has_recurred = previous_use_time != 0;
    if (candidate.bytes > capacity_bytes_ || (!has_recurred && credit_ < candidate.bytes)) return nullptr;
    if (!make_room(candidate.bytes, previous_use_time)) return nullptr;
    Entry& entry = insert(candidate);
    entry.previous_use_time = previous_use_time;
    if (!has_recurred) start_probation(entry);
    return entry.id != 0 ? &entry : nullptr;
  }

  void record_hit(Entry& entry) {
    ++entry.hit_count;
    entry.previous_use_time = std::exchange(entry.last_use_time, ++time_);
    credit_ = std::min(probation_limit_, credit_ + entry.bytes / 4);
  }

  template <class Predicate>
  void evict_if(const Predicate& is_obsolete) {
    for (Entry& entry : entries_) {
      if (entry.id != 0 && is_obsolete(entry)) evict(entry);
    }
  }

  /// Includes free entries, whose id is 0.
  std::deque<Entry>& get_entries() { return entries_; }

 private:
  static constexpr std::size_t max_bucket_size = 64;
  static constexpr int max_spared_count = 8;

  struct SeenHash {
    std::uint32_t fingerprint;  ///< 0 if the slot is empty.
    std::uint32_t time;         ///< The low bits.
  };

  /// Evicts entries that were last used before `time_limit` until `bytes` are free. Returns whether they are.
  bool make_room(std::size_t bytes, std::uint64_t time_limit) {
    for (int spared_count = 0; bytes_ + bytes > capacity_bytes_;) {
      Entry& victim = entries_[clock_hand_++ % entries_.size()];
      if (victim.id == 0) continue;
      if (victim.last_use_time < time_limit) {
        evict(victim);
      } else if (++spared_count == max_spared_count) {
        return false;
      }
    }
    return true;
  }

  Entry& insert(const Entry& candidate) {
    if (free_entries_.empty()) free_entries_.push_back(&entries_.emplace_back());
    Entry& entry = *free_entries_.back();
    free_entries_.pop_back();
    entry = candidate;
    entry.id = ++insertion_count_;
    entry.last_use_time = time_;
    bytes_ += entry.bytes;
    entries_by_hash_[entry.hash].push_back(&entry);
    return entry;
  }

  void start_probation(Entry& entry) {
    credit_ -= entry.bytes;
    probation_bytes_ += entry.bytes;
    probation_.emplace_back(EntryReference(entry), entry.bytes);
    while (probation_bytes_ > probation_limit_) {
      const auto [reference, bytes] = probation_.front();
      probation_.pop_front();
      probation_bytes_ -= bytes;
      if (Entry* oldest = reference.get(); oldest != nullptr && oldest->hit_count == 0) evict(*oldest);
    }
  }

  void evict(Entry& entry) {
    on_evict_(entry);
    auto& bucket = entries_by_hash_[entry.hash];
    bucket.erase(std::find(bucket.begin(), bucket.end(), &entry));
    if (bucket.empty()) entries_by_hash_.erase(entry.hash);
    bytes_ -= entry.bytes;
    entry = Entry();
    free_entries_.push_back(&entry);
  }

  /// Returns when `hash` was last passed, or 0.
  std::uint64_t exchange_seen_time(std::uint64_t hash, std::uint64_t time) {
    std::array<SeenHash, 4>& bucket = seen_hashes_[hash % seen_hashes_.size()];
    const SeenHash seen{static_cast<std::uint32_t>(hash >> 32) | 1, static_cast<std::uint32_t>(time)};
    for (SeenHash& slot : bucket) {
      if (slot.fingerprint != seen.fingerprint && slot.fingerprint != 0) continue;
      const SeenHash previous = std::exchange(slot, seen);
      return previous.fingerprint == 0 ? 0 : time - (seen.time - previous.time);
    }
    // Replacing the oldest would lose every hash of a long period before it recurs.
    bucket[(time ^ hash >> 40) % bucket.size()] = seen;
    return 0;
  }

  std::size_t capacity_bytes_;
  std::size_t probation_limit_;
  std::size_t credit_;
  std::function<void(Entry&)> on_evict_;
  std::deque<Entry> entries_;
  std::vector<Entry*> free_entries_;
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<Entry*, 1>> entries_by_hash_;
  std::deque<std::pair<EntryReference<Entry>, std::size_t>> probation_;
  /// One bucket for each 2 KiB of capacity, and so several times more hashes than the dictionary has entries.
  std::vector<std::array<SeenHash, 4>> seen_hashes_ = decltype(seen_hashes_)(capacity_bytes_ / 2048 + 1);
  std::size_t bytes_ = 0;
  std::size_t probation_bytes_ = 0;
  std::uint64_t time_ = 0;
  std::uint64_t clock_hand_ = 0;
  std::uint64_t insertion_count_ = 0;
};

}  // namespace reprise
