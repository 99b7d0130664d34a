#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "reprise/error.hpp"
#include "tracing/fragment.hpp"

namespace reprise {

/// Applies the exits of replayed recordings to the copies, and in a loop defers them and reuses the checks of the
/// preconditions. Both take time for each tile.
///
/// An exit assigns fixed values to a fixed set of copies. So a cycle of recordings that has run twice in a row has left
/// the copies as it found them the second time, and it can run again.
class ExitLog {
 public:
  /// If `fragment` continues such a cycle, returns its recording, and defers the exit. Otherwise returns null.
  Recording* continue_cycle(const Fragment& fragment) {
    if (matched_count_ < period_ || get_entry(count_ - period_).fragment != &fragment) return nullptr;
    Recording& recording = *get_entry(count_ - period_).recording;
    if constexpr (verifies_preconditions) {
      update_copies();
      if (!recording.coherence.is_satisfied()) throw Error("the precondition of a recording in a cycle does not hold");
    }
    append_entry(fragment, recording);
    ++deferred_count_;
    return &recording;
  }
  /// Applies the deferred exits. Required before anything reads the validity of a copy.
  void update_copies() {
    // The last period overwrites what earlier ones have assigned.
    for (std::uint64_t count = std::min(std::exchange(deferred_count_, 0), period_); count != 0; --count)
      get_entry(count_ - count).recording->coherence.apply_exit();
  }
  /// For a recording whose precondition holds after update_copies(), and whose exit has just been applied.
  void add_exit(const Fragment& fragment, Recording& recording) {
    if (period_ != no_period && get_entry(count_ - period_).recording == &recording) {
      ++matched_count_;
    } else {
      const bool is_logged = recording.exit_index >= first_index_ && count_ - recording.exit_index < capacity;
      period_ = is_logged ? count_ - recording.exit_index : no_period;
      matched_count_ = 1;
    }
    append_entry(fragment, recording);
  }
  /// As update_copies(). Required before anything else adds, removes or changes a copy, or frees a recording.
  void clear() {
    update_copies();
    period_ = no_period;
    first_index_ = count_;
  }

 private:
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  static constexpr bool verifies_preconditions = true;
#else
  static constexpr bool verifies_preconditions = false;
#endif
  static constexpr std::uint64_t capacity = 1024;
  static constexpr std::uint64_t no_period = ~std::uint64_t{0};

  struct Entry {
    const Fragment* fragment = nullptr;
    Recording* recording = nullptr;
  };

  Entry& get_entry(std::uint64_t index) { return entries_[index % capacity]; }
  void append_entry(const Fragment& fragment, Recording& recording) {
    recording.exit_index = count_;
    get_entry(count_++) = {&fragment, &recording};
  }

  std::vector<Entry> entries_ = std::vector<Entry>(capacity);
  std::uint64_t count_ = 1;        ///< Index 0 is that of recordings which were never logged.
  std::uint64_t first_index_ = 1;  ///< Of the first entry since clear().
  std::uint64_t period_ = no_period;
  std::uint64_t matched_count_ = 0;  ///< The latest entries that equal the one `period_` before them.
  std::uint64_t deferred_count_ = 0;
};

}  // namespace reprise
