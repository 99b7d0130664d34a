#include "execution/launch_arena.hpp"

#include "execution/spin_lock.hpp"

namespace reprise {
namespace {

constexpr std::size_t min_block_bytes = std::size_t{32} << 10;

}  // namespace

void LaunchArena::add_block(std::size_t size) {
  if (block_.memory) full_blocks_.push_back(std::exchange(block_, {}));
  block_.size = std::max(size, min_block_bytes);
  block_.memory.reset(new std::byte[block_.size]);
  state_.arena_cursor = block_.memory.get();
  state_.arena_end = state_.arena_cursor + block_.size;
}

void LaunchArena::end_cache_line() {
  constexpr std::size_t line_bytes = 64, prefetch_bytes = 8 * line_bytes;
  std::byte*& cursor = state_.arena_cursor;
  const std::size_t padding = -reinterpret_cast<std::uintptr_t>(cursor) % line_bytes;
  cursor += std::min<std::size_t>(padding, state_.arena_end - cursor);
  // The workers have read a reused block.
  for (std::size_t offset = 0; offset < std::min<std::size_t>(prefetch_bytes, state_.arena_end - cursor);
       offset += line_bytes)
    prefetch_for_writing(cursor + offset);
}

inline void LaunchArena::hold_future(FutureState& future) {
  held_futures_.emplace_back(future);
  if (!std::exchange(future.is_counted, true))
    fragment_future_bytes_ += future.type.size != 0 ? future.type.size : value_size_.get_bytes();
}

void LaunchArena::hold_futures(const detail::LaunchRecord& record) {
  if (record.result != nullptr) hold_future(get_state(record.result));
  for (detail::FutureHeader* future : record.get_futures()) hold_future(get_state(future));
  fragment_future_count_ += record.get_futures().size() + (record.result != nullptr ? 1 : 0);
}

void LaunchArena::schedule_deallocation(ExecutionState& execution) {
  for (Block& block : full_blocks_) execution.call_when_retired([memory = std::move(block.memory)] {}, block.size);
  full_blocks_.clear();
  if (!state_.closures.empty()) execution.call_when_retired([closures = std::exchange(state_.closures, {})] {}, 0);
  if (fragment_future_count_ == 0) return;
  const auto release_futures = [this, count = std::exchange(fragment_future_count_, 0)] {
    for (std::size_t index = 0; index < count; ++index) {
      if (const FutureState& future = *held_futures_.front(); future.type.size == 0)
        value_size_.add_sample(future.value.size());
      held_futures_.pop_front();
    }
  };
  execution.call_when_retired(release_futures, std::exchange(fragment_future_bytes_, 0));
}

}  // namespace reprise
