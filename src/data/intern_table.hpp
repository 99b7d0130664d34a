#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

namespace reprise {

/// Gives equal entries the same key, so that a temporary that is created again matches the traces of its predecessor.
/// A key passes through these states, always as a pure function of the calls:
///   pinned -> retained (unpinned, but found again by intern) -> retired (never found again, still readable)
///   -> quarantined (freed; recorded launches may still hold the key) -> free.
/// `Entry` has `hash`, operator== and get_weight(). Key 0 is never used.
template <class Entry>
class InternTable {
 public:
  const Entry& operator[](std::uint32_t key) const { return nodes_[key]->entry; }
  Entry& operator[](std::uint32_t key) { return nodes_[key]->entry; }
  [[nodiscard]] bool contains(std::uint32_t key) const { return nodes_[key] != nullptr; }

  /// Pins and returns the key of `entry`, and whether the key is new.
  std::pair<std::uint32_t, bool> intern(Entry entry) {
    auto& candidates = keys_by_hash_[entry.hash];
    for (const std::uint32_t key : candidates) {
      if (nodes_[key]->entry == entry) return {pin(key), false};
    }
    if (free_keys_.empty()) {
      free_keys_.push_back(static_cast<std::uint32_t>(nodes_.size()));
      nodes_.emplace_back();
    }
    const std::uint32_t key = free_keys_.back();
    free_keys_.pop_back();
    candidates.push_back(key);
    pinned_weight_ += entry.get_weight();
    nodes_[key] = std::make_unique<Node>(Node{std::move(entry), 1, {}});
    return {key, true};
  }

  std::uint32_t pin(std::uint32_t key) {
    Node& node = *nodes_[key];
    if (node.pin_count++ == 0) {
      retained_keys_.erase(node.retention);
      retained_weight_ -= node.entry.get_weight();
      pinned_weight_ += node.entry.get_weight();
    }
    return key;
  }

  void unpin(std::uint32_t key) {
    Node& node = *nodes_[key];
    if (--node.pin_count != 0) return;
    node.retention = retained_keys_.insert(retained_keys_.end(), key);
    retained_weight_ += node.entry.get_weight();
    pinned_weight_ -= node.entry.get_weight();
  }

  /// Retires the oldest retained entries until the others weigh at most `weight_limit`. Calls `on_retire(entry)`.
  template <class Callback>
  void trim(std::size_t weight_limit, const Callback& on_retire) {
    while (retained_weight_ > weight_limit) {
      const std::uint32_t key = retained_keys_.front();
      const Entry& entry = nodes_[key]->entry;
      retained_keys_.pop_front();
      retained_weight_ -= entry.get_weight();
      retired_weight_ += entry.get_weight();
      auto& candidates = keys_by_hash_[entry.hash];
      candidates.erase(std::find(candidates.begin(), candidates.end(), key));
      if (candidates.empty()) keys_by_hash_.erase(entry.hash);
      retired_keys_.push_back(key);
      on_retire(entry);
    }
  }

  /// Frees the retired entries, and returns their keys.
  std::vector<std::uint32_t> quarantine_retired_keys() {
    for (const std::uint32_t key : retired_keys_) nodes_[key].reset();
    quarantined_keys_.insert(quarantined_keys_.end(), retired_keys_.begin(), retired_keys_.end());
    retired_weight_ = 0;
    return std::exchange(retired_keys_, {});
  }

  /// Allowed once no recorded launch holds a quarantined key.
  void free_quarantined_keys() {
    free_keys_.insert(free_keys_.end(), quarantined_keys_.begin(), quarantined_keys_.end());
    quarantined_keys_.clear();
  }

  [[nodiscard]] std::size_t get_pinned_weight() const { return pinned_weight_; }
  [[nodiscard]] std::size_t get_retired_weight() const { return retired_weight_; }
  [[nodiscard]] std::size_t get_quarantined_count() const { return quarantined_keys_.size(); }

 private:
  struct Node {
    Entry entry;
    std::uint64_t pin_count;
    std::list<std::uint32_t>::iterator retention;
  };

  std::vector<std::unique_ptr<Node>> nodes_ = std::vector<std::unique_ptr<Node>>(1);
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<std::uint32_t, 1>> keys_by_hash_;
  std::list<std::uint32_t> retained_keys_;
  std::vector<std::uint32_t> retired_keys_;
  std::vector<std::uint32_t> quarantined_keys_;
  std::vector<std::uint32_t> free_keys_;
  std::size_t pinned_weight_ = 0;
  std::size_t retained_weight_ = 0;
  std::size_t retired_weight_ = 0;
};

}  // namespace reprise
