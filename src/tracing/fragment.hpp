// The two units of repetition. Their `compiled` and `no_effect_version` members are this node's own; the rest is equal
// on every node, apart from addresses and the owners in the actions.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "analysis/recording.hpp"
#include "data/launch.hpp"
#include "tracing/dictionary.hpp"

namespace reprise {

struct FragmentUsage;
struct Trace;

/// A short sequence of launches: the unit of analysis, verification and fall-back.
struct Fragment : DictionaryEntry, LaunchTotals {
  std::vector<std::uint64_t> words;  ///< The launches, then a zero word, which no launch matches.
  std::uint64_t last_token = 0;
  bool ends_with_output = false;
  /// A call has ended it, so its last launch has action_is_last, and releases it without waiting for that call.
  bool anticipates_call = false;
  bool has_missed_call = false;     ///< It once anticipated a call that did not follow.
  std::uint32_t owner_version = 0;  ///< The Tracer's when it last wrote the owners into the actions.
  // These three belong to the StreamRecorder. Its counters are here so that a replay touches no further cache line.
  FragmentUsage* usage = nullptr;
  std::uint64_t replay_count = 0;
  std::uint64_t last_position = 0;

  EntryReference<Fragment> successor;  ///< What followed it last time.
  EntryReference<Trace> trace;         ///< The most frequent trace that starts with it.

  /// While this equals the share's watch version, the fragment is known to do nothing on this node.
  std::uint64_t no_effect_version = ~std::uint64_t{0};
  /// One recording for each state of the copies on entry, the most recently used first.
  absl::InlinedVector<std::shared_ptr<Recording>, 1> compiled;

  [[nodiscard]] std::span<const std::uint64_t> get_launches() const { return {words.data(), words.size() - 1}; }
  /// Ignores the owners and `anticipates_call`.
  [[nodiscard]] bool has_same_content(const Fragment& other) const;
};

/// The dependences among consecutive recordings, and their schedule, resolved once.
struct TraceLinks {
  std::vector<std::uint64_t> recording_ids;
  DependenceGraph links;
  TraceSchedule schedule{std::vector<TraceSchedule::Entry>(links.offsets.size() - 1)};

  [[nodiscard]] std::size_t get_bytes() const { return links.get_bytes() + std::span(schedule.entries).size_bytes(); }
};

/// A long sequence of fragments. It predicts each next fragment, and its links replace most look-ups in the histories.
struct Trace : DictionaryEntry {
  /// Another trace that shares the first `index` fragments of this one.
  struct Branch {
    std::size_t index = 0;
    EntryReference<Trace> trace;
  };
  std::vector<EntryReference<Fragment>> fragments;
  std::vector<Branch> branches;  ///< Where earlier occurrences left this trace.

  std::shared_ptr<TraceLinks> compiled;
  std::uint64_t last_recordings_hash = 0;  ///< Of the recordings that its last occurrence used.

  [[nodiscard]] bool has_same_content(const Trace& other) const { return fragments == other.fragments; }
};

}  // namespace reprise
