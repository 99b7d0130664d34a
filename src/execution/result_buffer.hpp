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

/// The stamp at `address` is 1 + the index of the last compiled fragment that has stored a worker's results there.
inline std::atomic_ref<std::uint64_t> get_result_stamp(char* address) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(address));
}

/// The reduction of the results of one index launch. Each worker that needs it folds them itself, in point order, so it
/// costs one exchange of cache lines. Workers get a copy of this, and so read nothing that the issuing thread changes.
struct BufferedReduction {
  const ResultLayout* layout = nullptr;
  char* memory = nullptr;
  std::uint64_t fragment_index = 0;  ///< Of the launch, among the compiled fragments.
  FloatEnvironment environment{};
  ElementType type{};
  Reduction reduction = Reduction::sum;

  [[nodiscard]] bool is_complete() const {
    bool is_complete = true;  // Without an early exit, the cache misses overlap.
    for (const std::uint32_t offset : layout->stamp_offsets)
      is_complete &= get_result_stamp(memory + offset).load(std::memory_order_acquire) == fragment_index + 1;
    return is_complete;
  }
  /// Requires is_complete(). `addresses` is scratch memory.
  [[nodiscard]] std::string fold_results(std::vector<const char*>& addresses) const;
};

/// Owns the results of one index launch of a compiled fragment. Only the issuing thread uses it.
class ResultBuffer {
 public:
  /// `list` must outlive the call of complete_futures().
  ResultBuffer(std::shared_ptr<ResultLayout> layout, FutureState& list, std::uint64_t fragment_index);
  ResultBuffer(const ResultBuffer&) = delete;
  ResultBuffer& operator=(const ResultBuffer&) = delete;
  ~ResultBuffer();

  /// Makes `result` the reduction of the values, unless they have one already. All points must be on this node.
  bool attach_reduction(Reduction reduction, FutureState& result);
  /// For a task of the fragment `fragment_index` that takes the result of attach_reduction().
  const BufferedReduction& add_reader(std::uint64_t fragment_index) {
    last_fragment_index_ = fragment_index;
    return reduction_;
  }
  /// Sets the values of the list and of its reduction. All points must have finished. `addresses` is scratch memory.
  void complete_futures(std::vector<const char*>& addresses);

  [[nodiscard]] bool is_complete() const { return reduction_.is_complete(); }
  [[nodiscard]] char* get_memory() const { return reduction_.memory; }
  [[nodiscard]] std::uint64_t get_fragment_index() const { return reduction_.fragment_index; }
  /// The last fragment that writes or reads the buffer.
  [[nodiscard]] std::uint64_t get_last_fragment_index() const { return last_fragment_index_; }

 private:
  std::shared_ptr<ResultLayout> layout_;
  std::vector<ResultLine> lines_;
  BufferedReduction reduction_;
  std::uint64_t last_fragment_index_;
  FutureState* list_;  ///< Null after complete_futures().
  std::optional<FutureReference> result_;
};

}  // namespace reprise
