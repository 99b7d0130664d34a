// The launch paths that C and Fortran share, from the cheapest to the most general:
//
//   skip_remote_launch     a predicted single launch of another node, with numbers as arguments and no result
//   issue_scalar_launch    a single launch with numbers and futures as arguments
//   issue_general_launch   everything else
//
// Nodes choose differently between the first two, so both must have the same effect on the stream digest.
#pragma once

#include <cstddef>
#include <cstring>

#include "c/api_call.hpp"
#include "c/task.hpp"

namespace reprise::bindings {

// The low byte of reprise_access::privilege is DynamicAccess::privilege.
static_assert(sizeof(reprise_access) == sizeof(DynamicAccess) && std::endian::native == std::endian::little &&
              offsetof(reprise_access, privilege) == offsetof(DynamicAccess, privilege));

REPRISE_INLINE detail::AccessSpan convert_accesses(std::span<const reprise_access> accesses) {
  return {{reinterpret_cast<const DynamicAccess*>(accesses.data()), accesses.size()}};
}

/// Issues any launch. `output_path` and `site` replace the corresponding members of `options`.
void issue_general_launch(BindingState& state, const reprise_launch_options& options,
                          std::optional<std::string_view> output_path, CallSite site);

/// If `type` is a number, adds it to `hash`, calls `store(byte count, bits)` and returns true.
template <class Store>
REPRISE_INLINE bool add_number(reprise_type type, const void* data, std::uint64_t& hash, const Store& store) {
  std::uint64_t bits = 0;
  if (type == REPRISE_DOUBLE || type == REPRISE_INT64 || type == REPRISE_UINT64) [[likely]] {
    store(8, bits = detail::load_value<std::uint64_t>(data));
  } else if (type == REPRISE_INT32 || type == REPRISE_FLOAT || type == REPRISE_UINT32) {
    store(4, bits = detail::load_value<std::uint32_t>(data));
  } else {
    return false;
  }
  hash = detail::mix_hash(hash, bits);
  return true;
}

/// If the launch is predicted, remote and not the last of its fragment, does what detail::issue_launch would do and
/// returns true. Otherwise changes nothing. Out of line, it has enough registers although a Fortran caller must
/// keep its 14 arguments.
[[gnu::noinline]] inline bool match_remote_launch(const TaskType& task, detail::AccessSpan accesses,
                                                  std::uint64_t argument_hash) {
  const std::size_t count = accesses.get_count();
  if (active_task.type != nullptr || binding_state == nullptr || count > detail::max_access_count) return false;
  detail::IssueState& state = binding_state->issue_state;
  const std::uint64_t* expected = state.cursor;
  if (*expected++ != detail::encode_header(task, detail::Form::single, false, count) ||
      (expected[count] & (detail::action_is_local | detail::action_is_last)) != 0 || task.has_result ||
      !accesses.matches(state, expected))
    return false;
  state.accept_prediction(expected + count, 1);
  state.argument_digest = detail::mix_hash(state.argument_digest, argument_hash);
  return true;
}

/// `hash_arguments(add)` calls `add(type, data)` for each argument, and returns false as soon as that does.
template <class HashArguments>
REPRISE_INLINE bool skip_remote_launch(const reprise_task_type* task_type, std::span<const reprise_access> accesses,
                                       const HashArguments& hash_arguments) {
  std::uint64_t hash = 0;
  return task_type != nullptr && hash_arguments([&](reprise_type type, const void* data) {
           return add_number(type, data, hash, [](auto...) {});
         }) &&
         match_remote_launch(*reinterpret_cast<const TaskType*>(task_type), convert_accesses(accesses), hash);
}

/// Numbers and futures, as the `Arguments` of detail::issue_launch.
class ScalarArguments {
 public:
  static constexpr std::size_t capacity = 8;

  struct Storage {
    std::array<std::uint64_t, 2 * capacity> words;
    std::array<detail::FutureHeader*, capacity> futures;
  };
  /// The arrays are outside this object, so that the compiler keeps its members in registers.
  explicit ScalarArguments(Storage& storage) : words_(storage.words.data()), futures_(storage.futures.data()) {}

  /// Returns false unless `type` is a number or a future.
  REPRISE_INLINE bool add_scalar(const FutureTable& table, reprise_type type, const void* data) {
    if (type != REPRISE_FUTURE) [[likely]]
      return add_number(type, data, hash_, [&](std::uint64_t byte_count, std::uint64_t bits) {
        words_[word_count_++] = std::bit_cast<std::uint64_t>(ArgumentHeader{type, 0, byte_count});
        words_[word_count_++] = bits;
      });
    const TypedFuture& source = table.get_future(*static_cast<const reprise_future*>(data));
    words_[word_count_++] = std::bit_cast<std::uint64_t>(ArgumentHeader{get_c_type(source.type), 1, 0});
    futures_[future_count_++] = source.future.get_header();
    return true;
  }

  [[nodiscard]] std::span<detail::FutureHeader* const> get_futures() const { return {futures_, future_count_}; }
  [[nodiscard]] std::size_t get_size() const { return word_count_ * sizeof(std::uint64_t); }
  void update_digest(std::uint64_t& digest) const { digest = detail::mix_hash(digest, hash_); }
  void copy_to(std::byte* destination) const {
#pragma GCC unroll 16
    for (std::size_t index = 0; index < 2 * capacity; ++index) {
      if (index == word_count_) return;
      detail::store_value(destination + index * sizeof(std::uint64_t), words_[index]);
    }
  }

 private:
  std::uint64_t* words_;
  detail::FutureHeader** futures_;
  std::size_t word_count_ = 0;
  std::size_t future_count_ = 0;
  std::uint64_t hash_ = 0;
};

/// Whether issue_scalar_launch() accepts these. If not, issue_general_launch() issues the launch or refuses it.
REPRISE_INLINE bool is_scalar_launch_valid(const reprise_task_type* task, std::size_t access_count,
                                           const reprise_future* result) {
  return task != nullptr && access_count <= detail::max_access_count &&
         (result == nullptr || reinterpret_cast<const TaskType*>(task)->has_result);
}

REPRISE_INLINE void issue_scalar_launch(BindingState& state, const reprise_task_type* task_type,
                                        std::span<const reprise_access> accesses, const ScalarArguments& arguments,
                                        reprise_future* result, CallSite site) {
  const auto& task = *reinterpret_cast<const TaskType*>(task_type);
  DynamicFuture future = detail::issue_launch(state.issue_state, task, {.site = site}, convert_accesses(accesses),
                                              arguments.get_futures(), arguments);
  if (result != nullptr) state.futures.store_future({std::move(future), task.result_type}, *result);
}

}  // namespace reprise::bindings
