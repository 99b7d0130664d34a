#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <vector>

#include "data/object_pool.hpp"

namespace reprise {

/// Gives equal entries the same key, so that a temporary that is created again matches the traces of its predecessor.
/// A key passes through these states, always as a pure function of the calls:
///   pinned -> retained (unpinned, but found again by intern) -> retired (never found again, still readable)
///   -> quarantined (freed; recorded launches may still hold the key) -> free.
/// An entry that has not recurred is retained only while such guesses pay off, so that entries which are used once
/// leave the memory and the processor's cache to the others. `Entry` has `hash`, operator== and get_weight(). Key 0 is
/// never used.
template <class Entry>
class InternTable {
 public:
  /// `max_credit` is the weight of new entries that are retained although none recurs.
  explicit InternTable(std::size_t max_credit) : max_credit_(max_credit) {}

  const Entry& operator[](std::uint32_t key) const { return nodes_[key]->entry; }
  Entry& operator[](std::uint32_t key) { return nodes_[key]->entry; }
  [[nodiscard]] bool contains(std::uint32_t key) const { return nodes_[key] != nullptr; }
  [[nodiscard]] bool is_retired(std::uint32_t key) const {
    return !contains(key) || (nodes_[key]->pin_count == 0 && !nodes_[key]->is_linked());
  }

  /// Pins and returns the key of `entry`, and whether the key is new.
  std::pair<std::uint32_t, bool> intern(Entry&& entry) {
    auto& candidates = keys_by_hash_[entry.hash];
    for (const std::uint32_t key : candidates) {
      if (!(nodes_[key]->entry == entry)) continue;
      nodes_[key]->is_worth_retaining = true;
      if (nodes_[key]->pin_count == 0) credit_ += std::min(max_credit_ - credit_, entry.get_weight());
      return {pin(key), false};
    }
    if (free_keys_.empty()) {
      free_keys_.push_back(static_cast<std::uint32_t>(nodes_.size()));
      nodes_.emplace_back();
    }
    const std::uint32_t key = free_keys_.back();
    free_keys_.pop_back();
    candidates.push_back(key);
    pinned_weight_ += entry.get_weight();
    const auto fingerprint = static_cast<std::uint16_t>(entry.hash >> 48);
    const bool has_recurred = std::exchange(seen_hashes_[entry.hash % seen_hashes_.size()], fingerprint) == fingerprint;
    nodes_[key].reset(new Node{{}, {}, key, has_recurred, 1, std::move(entry)});
    return {key, true};
  }

  std::uint32_t pin(std::uint32_t key) {
    Node& node = *nodes_[key];
    if (node.pin_count++ == 0) {
      retained_.erase(retained_.iterator_to(node));
      retained_weight_ -= node.entry.get_weight();
      pinned_weight_ += node.entry.get_weight();
    }
    return key;
  }

  void unpin(std::uint32_t key) {
    Node& node = *nodes_[key];
    if (--node.pin_count != 0) return;
    if (!node.is_worth_retaining && credit_ != 0) {
      credit_ -= std::min(credit_, node.entry.get_weight());
      node.is_worth_retaining = true;
    }
    retained_.insert(node.is_worth_retaining ? retained_.end() : retained_.begin(), node);
    retained_weight_ += node.entry.get_weight();
    pinned_weight_ -= node.entry.get_weight();
  }

  /// Retires the oldest retained entries until the others weigh at most `weight_limit`. Calls `on_retire(entry)`.
  template <class Callback>
  void trim(std::size_t weight_limit, const Callback& on_retire) {
    while (!retained_.empty() && (retained_weight_ > weight_limit || !retained_.front().is_worth_retaining)) {
      const std::uint32_t key = retained_.front().key;
      const Entry& entry = retained_.front().entry;
      retained_.pop_front();
      retained_weight_ -= entry.get_weight();
      retired_weight_ += entry.get_weight();
      auto& candidates = keys_by_hash_[entry.hash];
      candidates.erase(std::find(candidates.begin(), candidates.end(), key));
      if (candidates.empty()) keys_by_hash_.erase(entry.hash);
      retired_keys_.push_back(key);
      on_retire(entry);
    }
  }

  /// Forgets which entries have recurred. No entry may be retained.
  void reset_recurrences() {
    credit_ = max_credit_;
    std::ranges::fill(seen_hashes_, 0);
    for (const auto& node : nodes_) {
      if (node) node->is_worth_retaining = true;
    }
  }

  /// Calls `update(entry)` for each entry, which may change its weight. All must be pinned.
  template <class Callback>
  void update_weights(const Callback& update) {
    pinned_weight_ = 0;
    for (const auto& node : nodes_) {
      if (!node) continue;
      update(node->entry);
      pinned_weight_ += node->entry.get_weight();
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
  struct Node : boost::intrusive::list_base_hook<>, Pooled<Node> {
    std::uint32_t key;
    bool is_worth_retaining;
    std::uint64_t pin_count;
    Entry entry;
  };

  std::size_t max_credit_;
  std::size_t credit_ = max_credit_;
  std::vector<std::uint16_t> seen_hashes_ = std::vector<std::uint16_t>(1 << 15);
  std::vector<std::unique_ptr<Node>> nodes_ = std::vector<std::unique_ptr<Node>>(1);
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<std::uint32_t, 1>> keys_by_hash_;
  boost::intrusive::list<Node> retained_;  ///< In the order in which they will be retired.
  std::vector<std::uint32_t> retired_keys_;
  std::vector<std::uint32_t> quarantined_keys_;
  std::vector<std::uint32_t> free_keys_;
  std::size_t pinned_weight_ = 0;
  std::size_t retained_weight_ = 0;
  std::size_t retired_weight_ = 0;
};

}  // namespace reprise
