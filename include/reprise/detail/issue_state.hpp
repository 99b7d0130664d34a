// The inline part of a launch: exact comparison with the predicted launch, and capture of the arguments.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "reprise/data.hpp"
#include "reprise/detail/float_environment.hpp"
#include "reprise/detail/values.hpp"
#include "reprise/error.hpp"
#include "reprise/future.hpp"
#include "reprise/task.hpp"

#define REPRISE_INLINE [[gnu::always_inline]] inline

namespace reprise::detail {

class Frontend;

constexpr std::uint64_t mix_hash(std::uint64_t hash, std::uint64_t value) {
  constexpr std::uint64_t factor = 0xe7037ed1a0b428db;
  const std::uint64_t input = (hash + 0x9e3779b97f4a7c15) ^ value;
#ifdef __x86_64__
  // GCC may pass a 128-bit product through the stack, and this chain of multiplications bounds the launch rate.
  if (!std::is_constant_evaluated()) {
    std::uint64_t low = input;
    std::uint64_t high = 0;
    __asm__("mulq %2" : "+a"(low), "=d"(high) : "r"(factor) : "cc");
    return low ^ high;
  }
#endif
  const __uint128_t product = static_cast<__uint128_t>(input) * factor;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}
std::uint64_t hash_bytes(std::span<const std::byte> bytes);

constexpr std::size_t round_up_to_words(std::size_t size) { return (size + 7) & ~std::size_t{7}; }

// A launch is stored as 64-bit words: a header, a form value unless the form is single, one word for each access, and
// an action. All but the action are compared. The action is derived from them, and says what this node does next.

enum class Form : std::uint8_t { single, placed, index };
inline constexpr std::size_t max_access_count = 8191, max_parameter_count = 64;
/// A launch with larger arguments ends its fragment, since arguments count against the window only from then on.
inline constexpr std::size_t max_buffered_argument_bytes = std::size_t{64} << 10;
inline constexpr int form_shift = 48, output_shift = 50, access_count_shift = 51;
static_assert(std::endian::native == std::endian::little);
inline constexpr int field_key_shift = 32, privilege_shift = 28;
inline constexpr std::uint64_t action_is_local = 1, action_is_last = 2;
inline constexpr int owner_shift = 2, position_offset_shift = 24;

inline std::uint64_t encode_header(const TaskType& task, Form form, bool has_output, std::size_t access_count) {
  return reinterpret_cast<std::uintptr_t>(&task) | static_cast<std::uint64_t>(form) << form_shift |
         static_cast<std::uint64_t>(has_output) << output_shift | std::uint64_t{access_count} << access_count_shift;
}
constexpr std::uint64_t encode_placement(Placement placement) {
  return std::uint64_t{placement.tile_count} << 32 | placement.tile;
}

REPRISE_INLINE std::uint64_t pack_handle(const Handle& handle) { return std::bit_cast<std::uint64_t>(handle); }

/// A DynamicAccess with each handle as one integer, which the compiler keeps in one register.
struct PackedAccess {
  std::uint64_t field;
  std::uint64_t subset;
  Privilege privilege;
};
REPRISE_INLINE PackedAccess pack_access(const DynamicAccess& access) {
  return {pack_handle(access.field), pack_handle(access.subset), access.privilege};
}

/// Maps handles to keys. Equal keys mean equal contents, and key 0 means that the handle is not live.
struct KeyTable {
  /// For each slot, its latest handle XOR its key. So one XOR with a handle both checks the generation and gives the
  /// key.
  const std::uint64_t* entries = nullptr;
  std::uint64_t mask = 0;

  /// The key, with bits above the low 32 set if the generation differs.
  [[nodiscard]] std::uint64_t decode(std::uint64_t handle) const { return entries[handle & mask] ^ handle; }
  [[nodiscard]] std::uint32_t find_key(Handle handle) const {
    const std::uint64_t key = decode(pack_handle(handle));
    return handle.slot <= mask && key >> 32 == 0 ? static_cast<std::uint32_t>(key) : 0;
  }
};

/// Precedes the LaunchRecord of a predicated launch in memory, and follows its default result.
struct PredicateRecord {
  double threshold;
  std::size_t default_size;

  [[nodiscard]] std::span<const std::byte> get_default_result() const {
    return {reinterpret_cast<const std::byte*>(this) - round_up_to_words(default_size), default_size};
  }
};

/// What a local task needs besides its accesses. The futures, the arguments and the output path follow it in memory.
struct LaunchRecord {
  const char* file;
  std::uint32_t line;
  std::uint16_t future_count;
  std::uint16_t predicate_count;  ///< 1 if the last future is a predicate, and otherwise 0.
  FutureHeader* result;
  std::uint64_t future_mask;  ///< Bit `i` is set if by-value parameter `i` of a typed task is a future.
  std::size_t argument_size;
  FloatEnvironment float_environment = get_float_environment();

  [[nodiscard]] std::span<FutureHeader* const> get_futures() const {
    return {reinterpret_cast<FutureHeader* const*>(this + 1), future_count};
  }
  [[nodiscard]] const std::byte* get_arguments() const {
    return reinterpret_cast<const std::byte*>(this + 1) + future_count * sizeof(void*);
  }
  [[nodiscard]] const char* get_output_path() const {
    return reinterpret_cast<const char*>(get_arguments() + round_up_to_words(argument_size));
  }
};

struct IssueState {
  /// Returns `path` relative to the working directory at the runtime's start. The result is valid until the next call.
  static std::string_view rebase_output_path(std::string_view path);
  /// The next launch writes `path`. `point_count` is 0 unless it is an index launch.
  static void declare_output(const TaskType& task, std::string_view path, std::uint64_t point_count,
                             bool is_predicated);

  const std::uint64_t* cursor = nullptr;  ///< The predicted launch, or a zero word if there is none.
  /// For each field key, its live handle, or a value that is no handle. Several subset handles may share one key.
  const std::uint64_t* field_handles = nullptr;
  KeyTable subsets;
  std::uint64_t argument_digest = 0;                  ///< The part of the logical digest that tokens leave out.
  std::uint64_t local_action_mask = action_is_local;  ///< 0 while fast-forwarding, when no task needs a record.
  std::byte* arena_cursor = nullptr;
  std::byte* arena_end = nullptr;
  LaunchRecord** record_cursor = nullptr;  ///< End of the local records of the unreleased fragment.
  Frontend* frontend = nullptr;
  KeyTable fields;
  std::array<DynamicAccess, max_parameter_count> unmatched_accesses;
  std::vector<std::shared_ptr<const void>> closures;  ///< Of the local launches of the unreleased fragment.
  /// The stream position of the next launch. Other threads read it to order their file calls among the launches, and
  /// may outlive the runtime.
  static std::atomic<std::uint64_t> next_position;

  [[nodiscard]] std::uint64_t encode_access(const DynamicAccess& access) const {
    return std::uint64_t{fields.find_key(access.field)} << field_key_shift | subsets.find_key(access.subset) |
           static_cast<std::uint64_t>(access.privilege) << privilege_shift;
  }
  /// Whether both handles are live and the access encodes to `*word`.
  [[nodiscard]] REPRISE_INLINE bool is_same_access(const PackedAccess& access, const std::uint64_t* word) const {
    // Two loads of 32 bits take fewer instructions than splitting one of 64.
    const auto* halves = reinterpret_cast<const std::byte*>(word);
    const std::uint32_t privilege = static_cast<std::uint32_t>(access.privilege) << privilege_shift;
    return field_handles[load_value<std::uint32_t>(halves + field_key_shift / 8)] == access.field &&
           subsets.decode(access.subset) == (load_value<std::uint32_t>(halves) ^ privilege);
  }
  /// Advances past the predicted launch that ends with the word `action` and has `position_count` stream positions.
  REPRISE_INLINE void accept_prediction(const std::uint64_t* action, std::uint64_t position_count) {
    cursor = action + 1;
    next_position.store(next_position.load(std::memory_order_relaxed) + position_count, std::memory_order_relaxed);
  }
  REPRISE_INLINE std::byte* allocate(std::size_t size) {
    if (size > static_cast<std::size_t>(arena_end - arena_cursor)) [[unlikely]] {
      grow_arena(size);
    }
    return std::exchange(arena_cursor, arena_cursor + size);
  }

  // Out-of-line parts of a launch.
  [[gnu::cold]] void grow_arena(std::size_t size) const;
  /// Validates a launch that was not predicted, appends it to the stream and returns its action.
  [[nodiscard, gnu::cold]] std::uint64_t append_launch(std::uint64_t header, std::uint64_t form_value,
                                                       std::span<const DynamicAccess> accesses, CallSite site) const;
  /// Refuses an empty future or a list, and sends one that an index launch needs to every node.
  [[gnu::cold]] void prepare_future(FutureHeader* future, const TaskType& task, CallSite site) const;
  void route_future(FutureHeader* future, std::uint64_t action, std::size_t ordinal) const;
  [[nodiscard]] FutureHeader* create_future(const TaskType& task, Form form, std::uint64_t form_value,
                                            std::uint64_t action) const;
  void hold_futures(const LaunchRecord& record) const;
  /// Returns `argument_digest`.
  [[nodiscard]] std::uint64_t end_fragment() const;
};

/// What a predicated launch has besides the predicate's future, which is the last of its futures.
struct PredicateOptions {
  double threshold = 0;
  std::span<const std::byte> default_result{};  ///< Empty stands for a zeroed result.

  void update_digest(std::uint64_t& digest) const {
    digest = mix_hash(digest, std::bit_cast<std::uint64_t>(threshold));
    if (!default_result.empty()) digest = mix_hash(digest, hash_bytes(default_result));
  }
  [[nodiscard]] std::size_t get_size() const {
    return round_up_to_words(default_result.size()) + sizeof(PredicateRecord);
  }
  void copy_to(std::byte* destination) const {
    if (!default_result.empty()) std::memcpy(destination, default_result.data(), default_result.size());
    new (destination + round_up_to_words(default_result.size())) PredicateRecord{threshold, default_result.size()};
  }
};

struct LaunchOptions {
  Form form = Form::single;
  std::uint64_t form_value = 0;  ///< The encoded placement, or the point count.
  bool has_output = false;
  std::string_view output_path{};
  std::uint64_t future_mask = 0;
  const PredicateOptions* predicate = nullptr;
  CallSite site;
};

/// The accesses of a launch whose access count is known only at run time.
struct AccessSpan {
  std::span<const DynamicAccess> accesses;

  [[nodiscard]] std::size_t get_count() const { return accesses.size(); }
  [[nodiscard]] REPRISE_INLINE bool matches(const IssueState& state, const std::uint64_t* words) const {
#pragma GCC unroll 4
    for (const DynamicAccess& access : accesses) {
      if (!state.is_same_access(pack_access(access), words++)) [[unlikely]]
        return false;
    }
    return true;
  }
  [[nodiscard]] std::span<const DynamicAccess> get_span(IssueState& /*state*/) const { return accesses; }
};

/// Compares a launch with the prediction, and returns its action. `Accesses` has the functions of AccessSpan.
template <class Accesses>
REPRISE_INLINE std::uint64_t match_launch(IssueState& state, const TaskType& task, const LaunchOptions& options,
                                          const Accesses& accesses) {
  const std::uint64_t header = encode_header(task, options.form, options.has_output, accesses.get_count());
  const std::uint64_t* expected = state.cursor;
  if (*expected++ == header && (options.form == Form::single || *expected++ == options.form_value) &&
      accesses.matches(state, expected)) [[likely]] {
    expected += accesses.get_count();
    state.accept_prediction(expected, options.form == Form::index ? std::max<std::uint64_t>(options.form_value, 1) : 1);
    return *expected;
  }
  return state.append_launch(header, options.form_value, accesses.get_span(state),
                             {options.site.file, options.site.line});
}

/// Issues one launch. `Arguments` has get_size(), update_digest(std::uint64_t&) and copy_to(std::byte*).
template <class Accesses, class Arguments>
REPRISE_INLINE DynamicFuture issue_launch(IssueState& state, const TaskType& task, const LaunchOptions& options,
                                          const Accesses& accesses, std::span<FutureHeader* const> futures,
                                          const Arguments& arguments) {
  for (FutureHeader* future : futures) {
    if (future == nullptr || future->is_list || (options.form == Form::index && !future->is_replicated)) [[unlikely]] {
      state.prepare_future(future, task, options.site);
    }
  }
  if (options.has_output) {
    IssueState::declare_output(task, options.output_path, options.form == Form::index ? options.form_value : 0,
                               options.predicate != nullptr);
  }
  // Every path ends by storing the digest, so in a loop of launches the compiler carries it in a register.
  std::uint64_t digest = state.argument_digest;
  std::uint64_t action = match_launch(state, task, options, accesses);
  if (arguments.get_size() > max_buffered_argument_bytes) action |= action_is_last;

  arguments.update_digest(digest);
  if (options.predicate != nullptr) options.predicate->update_digest(digest);
  if (options.has_output) digest = mix_hash(digest, hash_bytes(std::as_bytes(std::span(options.output_path))));
  for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
    FutureHeader& future = *futures[ordinal];
    digest = mix_hash(digest, future.position + options.future_mask);
    if (!future.is_replicated || !future.is_used) state.route_future(&future, action, ordinal);
  }
  DynamicFuture result(task.has_result ? state.create_future(task, options.form, options.form_value, action) : nullptr);

  if ((action & (action_is_local | action_is_last)) == 0) [[likely]] {
    state.argument_digest = digest;
    return result;
  }
  if ((action & state.local_action_mask) != 0) {
    const std::size_t argument_size = arguments.get_size();
    const std::string_view output_path = options.has_output ? IssueState::rebase_output_path(options.output_path) : "";
    const std::size_t path_size = options.has_output ? round_up_to_words(output_path.size() + 1) : 0;
    const std::size_t predicate_size = options.predicate != nullptr ? options.predicate->get_size() : 0;
    std::byte* memory = state.allocate(predicate_size + sizeof(LaunchRecord) + futures.size_bytes() +
                                       round_up_to_words(argument_size) + path_size);
    if (options.predicate != nullptr) options.predicate->copy_to(std::exchange(memory, memory + predicate_size));
    auto* record = new (memory) LaunchRecord{options.site.file,
                                             options.site.line,
                                             static_cast<std::uint16_t>(futures.size()),
                                             options.predicate != nullptr,
                                             result.get_header(),
                                             options.future_mask,
                                             argument_size};
    *state.record_cursor++ = record;
    memory += sizeof(LaunchRecord);
    for (FutureHeader* future : futures) {
      new (memory) FutureHeader*(future);
      memory += sizeof(void*);
    }
    arguments.copy_to(memory);
    if (options.has_output) {
      char* path = reinterpret_cast<char*>(memory + round_up_to_words(argument_size));
      path[output_path.copy(path, output_path.size())] = '\0';
    }
    if (task.has_result || !futures.empty()) state.hold_futures(*record);
  }
  state.argument_digest = digest;
  if ((action & action_is_last) != 0) [[unlikely]] {
    state.argument_digest = state.end_fragment();
  }
  return result;
}

/// Arguments that are already bytes.
struct ByteArguments {
  std::span<const std::byte> bytes;

  [[nodiscard]] std::size_t get_size() const { return bytes.size(); }
  REPRISE_INLINE void update_digest(std::uint64_t& digest) const {
    if (bytes.empty()) return;
    if (bytes.size() > 32 || bytes.size() % 4 != 0) {
      digest = mix_hash(digest, hash_bytes(bytes));
      return;
    }
    for (std::size_t offset = 0; offset < bytes.size(); offset += 4) {
      std::uint32_t word = 0;
      std::memcpy(&word, &bytes[offset], 4);
      digest = mix_hash(digest, word + (bytes.size() << 32));
    }
  }
  void copy_to(std::byte* destination) const {
    if (!bytes.empty()) std::memcpy(destination, bytes.data(), bytes.size());
  }
};

}  // namespace reprise::detail
