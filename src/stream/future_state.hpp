#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "data/object_pool.hpp"
#include "reprise/data.hpp"
#include "reprise/error.hpp"
#include "reprise/future.hpp"

namespace reprise {

class FutureReference;
class ResultBuffer;
struct Stream;

using FutureHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// One node's state of a future. It is freed when neither the program nor the runtime refers to it. Only the issuing
/// thread changes it; a task reads `value` after it is ready.
struct FutureState final : detail::FutureHeader, FutureHook, Pooled<FutureState> {
  /// The value of an integer sum that its type cannot represent. No number that can be reduced has one byte.
  static constexpr std::string_view overflow_marker = "!";

  ElementType type;
  /// Of a list or its reduction, while a compiled fragment has the values. Workers do not read this.
  ResultBuffer* result_buffer = nullptr;

  bool is_ready = false;     ///< `value` is complete on this node.
  bool is_expected = false;  ///< This node has arranged to receive the value from its owner.
  bool is_restored = false;  ///< Every node has loaded the value from a checkpoint.
  bool is_missing = false;   ///< The checkpoint lacks the value, because some node had destroyed its handle.
  bool is_logged = false;    ///< The program has waited for the value, so a fast-forward finds it in the wait log.
  /// Its reduction may omit nodes, whose digests are then not compared. The program must not see the value before that.
  bool is_unverified = false;
  bool has_handle = true;   ///< Unlike `handle_count`, it changes only under a ServiceLock::Guard.
  bool is_counted = false;  ///< A fragment has counted the value against the window of bytes.

  std::uint32_t owner = 0;  ///< The node that contributes the value of a future that is not a list.
  std::uint32_t reference_count = 0;
  std::uint64_t first_use_position = 0;  ///< If `is_used`: of its first consumer on any node.
  std::uint64_t point_count = 1;
  std::uint64_t pending_point_count = 0;  ///< Local points of a list that have not returned.
  std::string value;         ///< For a list: entries (see append_entry) of the local points, keyed by stream position.
  Stream* stream = nullptr;  ///< Valid while the future is among its live ones.
  absl::InlinedVector<std::function<void()>, 2> waiters;
  absl::InlinedVector<std::uint32_t, 2> destinations;  ///< Nodes to which the owner sends the value.

  /// Throws Error if `is_missing`.
  void check_usable() const {
    if (is_missing) throw_missing();
  }
  [[noreturn]] void throw_missing() const;
  [[nodiscard]] bool has_overflow() const {
    return value.size() == overflow_marker.size() && type.scalar != ScalarType::none;
  }
  [[nodiscard]] std::string describe_overflow() const;
  /// Throws Error if has_overflow().
  void check_overflow() const {
    if (has_overflow()) throw Error(describe_overflow());
  }
  /// Whether a reduction, a gather or a checkpoint takes `value` from the node `node_index`.
  [[nodiscard]] bool is_contributed_by(std::uint32_t node_index) const { return is_list || owner == node_index; }
  void record_use(std::uint64_t consumer_position) {
    if (!std::exchange(is_used, true)) first_use_position = consumer_position;
  }
  /// Marks the value as complete, and calls the waiters.
  void set_ready();
  /// Accepts the result of the task at `task_position`.
  void add_result(std::uint64_t task_position, std::string_view result);
  /// Appends the value under `key`, or the values of a list under their own keys.
  void append_entries(std::string& entries, std::uint64_t key) const;
  /// Calls `waiter` once the value is ready. The waiter must not own this future, which would then never be freed.
  void call_when_ready(std::function<void()> waiter);
};

/// The futures to which the program holds a handle, in creation order.
using FutureRegistry = boost::intrusive::list<FutureState, boost::intrusive::constant_time_size<false>>;

inline FutureState& get_state(detail::FutureHeader* header) { return *static_cast<FutureState*>(header); }

/// A reference held by the runtime. Unlike a handle, it does not make the future part of a checkpoint.
class FutureReference {
 public:
  explicit FutureReference(FutureState& state) : state_(&state) { ++state_->reference_count; }
  FutureReference(const FutureReference& other) : FutureReference(*other.state_) {}
  FutureReference(FutureReference&& other) noexcept : state_(std::exchange(other.state_, nullptr)) {}
  FutureReference& operator=(const FutureReference&) = delete;
  ~FutureReference();
  FutureState& operator*() const { return *state_; }
  FutureState* operator->() const { return state_; }

 private:
  FutureState* state_;
};

/// A sequence of (key, value) pairs in one string: the form in which values are gathered and saved.
struct ValueEntry {
  std::uint64_t key = 0;
  std::string_view value;
};
void append_entry(std::string& entries, std::uint64_t key, std::string_view value);
/// Removes the first entry of `entries`, and returns it.
ValueEntry take_entry(std::string_view& entries);
/// Removes the entries for which `should_erase` returns true, without a copy of the others.
void erase_entries(std::string& entries, const std::function<bool(const ValueEntry&)>& should_erase);
/// Returns the entries in ascending key order.
std::vector<ValueEntry> parse_entries(std::string_view entries);

}  // namespace reprise
