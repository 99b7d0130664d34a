#include "stream/future_state.hpp"

#include "stream/stream.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "data/bytes.hpp"
#include "reprise/detail/issue_state.hpp"
#include "reprise/detail/values.hpp"

namespace reprise {
namespace {

/// The key and the size of the value.
using EntryHeader = std::array<std::uint64_t, 2>;

}  // namespace

std::string FutureState::describe_overflow() const {
  return std::string("a sum reduction overflows: the total is out of range for the ") +
         (type.scalar == ScalarType::int64 ? "64" : "32") + "-bit integers of its futures; return a wider type";
}

void FutureState::throw_missing() const {
  throw Error(
      "cannot continue the resumed run, because the program has changed: it uses the future of stream position " +
      std::to_string(position) + ", which the checkpoint lacks");
}

void FutureState::set_ready() {
  std::atomic_ref(is_ready).store(true, std::memory_order_release);  // The workers of a compiled fragment poll it.
  if (waiters.empty()) return;
  for (const auto& waiter : std::exchange(waiters, {})) waiter();
}

void FutureState::add_result(std::uint64_t task_position, std::string_view result) {
  if (is_list) {
    append_entry(value, task_position, result);
    if (--pending_point_count != 0) return;
  } else {
    value = result;
  }
  set_ready();
}

void FutureState::append_entries(std::string& entries, std::uint64_t key) const {
  if (is_list) {
    entries += value;
  } else {
    append_entry(entries, key, value);
  }
}

void FutureState::call_when_ready(std::function<void()> waiter) {
  if (is_ready) {
    waiter();
  } else {
    waiters.push_back(std::move(waiter));
  }
}

void detail::release_future(FutureHeader* future) noexcept {
  FutureState& state = get_state(future);
  constexpr std::size_t max_logged_bytes = std::size_t{64} << 10;  // A larger value is not worth saving twice.
  std::optional<ServiceLock::Guard> guard;
  if (state.is_linked()) {
    guard.emplace(state.stream->service_lock);
    if (!state.is_logged || state.value.size() <= max_logged_bytes) state.stream->released_futures.emplace_back(state);
  }
  state.unlink();
  state.has_handle = false;
  if (state.reference_count == 0) delete &state;
}

FutureReference::~FutureReference() {
  if (state_ != nullptr && --state_->reference_count == 0 && !state_->has_handle) delete state_;
}

void append_entry(std::string& entries, std::uint64_t key, std::string_view value) {
  const EntryHeader header{key, value.size()};
  entries.append(view_bytes(header)).append(value);
}

ValueEntry take_entry(std::string_view& entries) {
  if (entries.size() < sizeof(EntryHeader)) throw Error("a list of future values is truncated");
  const auto [key, size] = detail::load_value<EntryHeader>(entries.data());
  entries.remove_prefix(sizeof(EntryHeader));
  if (entries.size() < size) throw Error("a list of future values is truncated");
  return {key, std::exchange(entries, entries.substr(size)).substr(0, size)};
}

void erase_entries(std::string& entries, const std::function<bool(const ValueEntry&)>& should_erase) {
  std::size_t kept_size = 0;
  for (std::string_view remainder = entries; !remainder.empty();) {
    const char* begin = remainder.data();
    if (should_erase(take_entry(remainder))) continue;
    const std::size_t size = remainder.data() - begin;
    std::string::traits_type::move(&entries[kept_size], begin, size);
    kept_size += size;
  }
  entries.resize(kept_size);
}

std::vector<ValueEntry> parse_entries(std::string_view entries) {
  std::vector<ValueEntry> parsed;
  parsed.reserve(std::min<std::size_t>(entries.size() / sizeof(EntryHeader), 32));
  while (!entries.empty()) parsed.push_back(take_entry(entries));
  std::sort(parsed.begin(), parsed.end(), [](const auto& left, const auto& right) { return left.key < right.key; });
  return parsed;
}

std::span<const std::byte> TaskContext::get_arguments() const {
  return {record->get_arguments(), record->argument_size};
}

std::size_t TaskContext::get_future_count() const { return record->future_count - record->predicate_count; }

std::span<const std::byte> TaskContext::get_future_value(std::size_t index) const {
  if (index >= get_future_count()) {
    throw Error("future index " + std::to_string(index) + " is out of range for a launch with " +
                std::to_string(get_future_count()) + " futures");
  }
  const FutureState& future = get_state(record->get_futures()[index]);
  future.check_overflow();
  return std::as_bytes(std::span(future.value));
}

void TaskContext::set_result(std::span<const std::byte> bytes) const { result->assign(view_elements(bytes)); }

}  // namespace reprise
