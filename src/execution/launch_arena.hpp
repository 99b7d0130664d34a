#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "messaging/execution_state.hpp"
#include "stream/future_state.hpp"
#include "stream/size_estimate.hpp"

namespace reprise {

/// Owns the launch records, and keeps them, their futures and their closures alive until their operations have
/// finished.
class LaunchArena {
 public:
  LaunchArena(detail::IssueState& state, std::size_t max_record_count) : state_(state), records_(max_record_count) {
    state_.record_cursor = records_.data();
  }

  /// Gives the launch path a new block of at least `size` bytes.
  void add_block(std::size_t size);
  /// The memory lives as long as the records of the unreleased fragment.
  std::byte* allocate(std::size_t size) { return state_.allocate(detail::round_up_to_words(size)); }
  template <class T>
  std::span<T> allocate_array(std::size_t count) {
    const std::span array(reinterpret_cast<T*>(allocate(count * sizeof(T))), count);
    std::uninitialized_value_construct(array.begin(), array.end());
    return array;
  }
  /// Makes later allocations share no cache line with earlier ones, which other threads are about to read.
  void end_cache_line();
  void hold_futures(const detail::LaunchRecord& record);
  /// `index` is among the local launches of the unreleased fragment.
  [[nodiscard]] const detail::LaunchRecord* get_record(std::size_t index) const { return records_[index]; }
  /// Ends the fragment. Its records are freed once all operations issued so far have finished.
  void retire_records(ExecutionState& execution) {
    state_.record_cursor = records_.data();
    if (!full_blocks_.empty() || fragment_future_count_ != 0 || !state_.closures.empty())
      schedule_deallocation(execution);
  }

 private:
  struct Block {
    std::shared_ptr<std::byte[]> memory;  // NOLINT(modernize-avoid-c-arrays)
    std::size_t size = 0;
  };

  void hold_future(FutureState& future);
  void schedule_deallocation(ExecutionState& execution);

  detail::IssueState& state_;
  std::vector<detail::LaunchRecord*> records_;
  Block block_;
  std::vector<Block> full_blocks_;
  std::deque<FutureReference> held_futures_;
  SizeEstimate value_size_;
  std::size_t fragment_future_bytes_ = 0;
  std::size_t fragment_future_count_ = 0;  ///< The unreleased fragment's entries at the end of `held_futures_`.
};

}  // namespace reprise
