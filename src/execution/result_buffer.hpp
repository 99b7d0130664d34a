#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "analysis/worker_schedule.hpp"
#include "data/float_environment.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// The results of one index launch of a compiled fragment. Each worker that needs their reduction folds them itself, in
/// point order, so a reduction costs one exchange of cache lines and no work of the issuing thread.
class alignas(64) ResultBuffer {
 public:
  /// `list` must outlive the call of complete_futures(). `fragment_index` counts the compiled fragments.
  ResultBuffer(std::shared_ptr<ResultLayout> layout, FutureState& list, std::uint64_t fragment_index);
  ResultBuffer(const ResultBuffer&) = delete;
  ResultBuffer& operator=(const ResultBuffer&) = delete;
  ~ResultBuffer();

  /// Makes `result` the reduction of the values, unless they have one already. No launch may have taken `result`.
  bool attach_reduction(Reduction reduction, FutureState& result);
  /// Sets the values of the list and of its reduction. All points must have finished. `addresses` is scratch memory.
  void complete_futures(std::vector<const char*>& addresses);

  // The workers may call the following functions.

  [[nodiscard]] std::uint64_t get_fragment_index() const { return fragment_index_; }
  [[nodiscard]] std::size_t get_worker_count() const { return layout_->stamp_offsets.size(); }
  [[nodiscard]] char* get_address(std::uint32_t offset) const { return memory_ + offset; }
  void set_stamp(std::uint32_t offset) { get_stamp(offset).store(fragment_index_ + 1, std::memory_order_release); }
  [[nodiscard]] bool is_complete() const {
    bool is_complete = true;  // Without an early exit, the cache misses overlap.
    for (const std::uint32_t offset : layout_->stamp_offsets)
      is_complete &= get_stamp(offset).load(std::memory_order_acquire) == fragment_index_ + 1;
    return is_complete;
  }
  /// Requires is_complete() and a reduction. `addresses` is scratch memory.
  [[nodiscard]] std::string fold_results(std::vector<const char*>& addresses) const;

 private:
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_stamp(std::uint32_t offset) const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(get_address(offset)));
  }

  // The workers read only the first cache line.
  std::shared_ptr<ResultLayout> layout_;
  char* memory_;
  std::uint64_t fragment_index_;
  std::uint32_t value_bytes_;
  ScalarType scalar_;
  Reduction reduction_ = Reduction::sum;
  FloatEnvironment environment_{};

  alignas(64) std::vector<ResultLine> lines_;
  FutureState* list_;  ///< Null after complete_futures().
  std::optional<FutureReference> result_;
};

}  // namespace reprise
