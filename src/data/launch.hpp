// Reads the words of a launch, whose layout is in reprise/detail/issue_state.hpp.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>

#include "data/registry.hpp"
#include "reprise/detail/issue_state.hpp"

namespace reprise {

struct AccessWord {
  std::uint64_t word;
  [[nodiscard]] std::uint32_t get_field_key() const {
    return static_cast<std::uint32_t>(word >> detail::field_key_shift);
  }
  [[nodiscard]] std::uint32_t get_subset_key() const { return word & ((1U << detail::privilege_shift) - 1); }
  [[nodiscard]] Privilege get_privilege() const { return static_cast<Privilege>(word >> detail::privilege_shift & 15); }
  [[nodiscard]] bool is_read_only() const { return get_privilege() == Privilege::read; }
};

struct Action {
  std::uint64_t word;
  [[nodiscard]] bool is_local() const { return (word & detail::action_is_local) != 0; }
  [[nodiscard]] bool is_last() const { return (word & detail::action_is_last) != 0; }
  /// The node that runs a single launch.
  [[nodiscard]] std::uint32_t get_owner() const {
    return static_cast<std::uint32_t>(word & ((1U << detail::position_offset_shift) - 1)) >> detail::owner_shift;
  }
  /// The launch's stream position relative to the start of its fragment.
  [[nodiscard]] std::uint64_t get_position_offset() const { return word >> detail::position_offset_shift; }
};

class LaunchView {
 public:
  explicit LaunchView(const std::uint64_t* words) : words_(words) {}

  [[nodiscard]] const TaskType& get_task() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the header packs the address with the launch's shape.
    return *reinterpret_cast<const TaskType*>(words_[0] & ((std::uint64_t{1} << detail::form_shift) - 1));
  }
  [[nodiscard]] detail::Form get_form() const { return static_cast<detail::Form>(words_[0] >> detail::form_shift & 3); }
  [[nodiscard]] bool is_index() const { return get_form() == detail::Form::index; }
  [[nodiscard]] bool has_output() const { return (words_[0] >> detail::output_shift & 1) != 0; }
  [[nodiscard]] std::uint64_t get_form_value() const { return get_form() == detail::Form::single ? 0 : words_[1]; }
  [[nodiscard]] Placement get_placement() const {
    return {static_cast<std::uint32_t>(words_[1]), static_cast<std::uint32_t>(words_[1] >> 32)};
  }
  [[nodiscard]] std::uint64_t get_point_count() const { return is_index() ? words_[1] : 1; }
  /// Stream positions that the launch occupies: one for each point, and at least one.
  [[nodiscard]] std::uint64_t get_position_count() const { return std::max<std::uint64_t>(get_point_count(), 1); }
  [[nodiscard]] std::size_t get_access_count() const { return words_[0] >> detail::access_count_shift; }
  [[nodiscard]] AccessWord get_access(std::size_t index) const { return {words_[get_access_offset() + index]}; }
  /// The words that identify the launch: all but the action.
  [[nodiscard]] std::span<const std::uint64_t> get_words() const {
    return {words_, get_access_offset() + get_access_count()};
  }
  [[nodiscard]] Action get_action() const { return {words_[get_words().size()]}; }
  [[nodiscard]] const std::uint64_t* get_next() const { return words_ + get_words().size() + 1; }

 private:
  [[nodiscard]] std::size_t get_access_offset() const { return get_form() == detail::Form::single ? 1 : 2; }
  const std::uint64_t* words_;
};

/// Calls `visit(LaunchView)` for each launch of `words`.
template <class Visitor>
void for_each_launch(std::span<const std::uint64_t> words, const Visitor& visit) {
  for (const std::uint64_t* cursor = words.data(); cursor != words.data() + words.size();) {
    const LaunchView launch(cursor);
    cursor = launch.get_next();
    visit(launch);
  }
}

/// Hashes everything that analysis depends on. The result holds no address, key or node index.
std::uint64_t compute_token(const Registry& registry, LaunchView launch);

/// What a sequence of launches adds to the stream.
struct LaunchTotals {
  std::uint64_t position_count = 0;
  std::uint64_t task_count = 0;
  /// A polynomial hash of the tokens: the launches turn digest d into d * digest_factor + digest. The digest of a
  /// stream therefore does not depend on where it was cut.
  std::uint64_t digest = 0;
  std::uint64_t digest_factor = 1;
  std::uint64_t code_digest = 0;  ///< As `digest`, of the TaskCodeKeys.

  /// Returns the token of `launch`.
  std::uint64_t add_launch(const Registry& registry, LaunchView launch) {
    const std::uint64_t token = compute_token(registry, launch);
    constexpr std::uint64_t base = 0x9fb21c651e98df25;
    position_count += launch.get_position_count();
    if (!launch.get_task().is_internal) task_count += launch.get_point_count();
    digest = digest * base + token;
    code_digest = code_digest * base + detail::mix_hash(0, registry.task_code_keys.get_key(launch.get_task()));
    digest_factor *= base;
    return token;
  }
};

/// Throws Error if `launch` is misuse of the API. `accesses` are the handles that it was encoded from.
void validate_launch(const Registry& registry, LaunchView launch, std::span<const DynamicAccess> accesses,
                     CallSite site);

/// "task NAME at FILE:LINE", or the equivalent for a call that the runtime turns into a task.
std::string describe_task(const TaskType& task, CallSite site);

}  // namespace reprise
