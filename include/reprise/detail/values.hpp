// Conversion between C++ values and the bytes that the runtime stores, hashes and sends.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "reprise/data.hpp"
#include "reprise/detail/member_search.hpp"
#include "reprise/error.hpp"
#include "reprise/future.hpp"

namespace reprise::detail {

template <class T>
inline constexpr bool is_vector = false;
template <class T>
inline constexpr bool is_vector<std::vector<T>> = true;
template <class T>
concept ResizableSequence = requires(T sequence, typename T::value_type element) {
  sequence.push_back(element);
};
template <class T>
concept FixedSequence = std::is_array_v<T> || requires {
  std::tuple_size<T>::value;
};

template <class T>
concept PlainValue = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>;
template <class T>
concept CellView = requires(const T& view, void (*visit)(std::span<const std::byte>)) {
  view.for_each_block(visit);
};
/// Its bytes are the address of its values.
template <class T>
concept IndirectView = CellView<T> ||(std::ranges::contiguous_range<T>&& std::ranges::borrowed_range<T>);

template <class T>
using IsView = std::bool_constant<IndirectView<T>>;
template <class T>
using IsViewOrPointer = std::bool_constant<IndirectView<T> || std::is_pointer_v<T>>;

/// Whether `T` is a range of IndirectViews, at any depth.
template <class T>
constexpr bool has_indirect_elements() {
  if constexpr (std::ranges::contiguous_range<const T>) {
    using Element = std::ranges::range_value_t<T>;
    return IndirectView<Element> || has_indirect_elements<Element>();
  }
  return false;
}

template <class T>
inline constexpr bool may_have_padding =
    !std::has_unique_object_representations_v<T> && scalar_type_of<T> == ScalarType::none;

/// Copies `value` with its padding zeroed, so that equal values give equal bytes on every node.
template <PlainValue T>
void store_value(void* destination, T value) {
#if __has_builtin(__builtin_clear_padding)
  if constexpr (may_have_padding<T>) __builtin_clear_padding(&value);
#endif
  std::memcpy(destination, &value, sizeof(T));
}

template <class T>
T load_value(const void* source) {
  std::array<std::byte, sizeof(T)> bytes;
  std::memcpy(bytes.data(), source, sizeof(T));
  return std::bit_cast<T>(bytes);
}

/// The bytes of an array, with padding zeroed.
template <PlainValue T>
class ArrayBytes {
 public:
  explicit ArrayBytes(std::span<const T> values = {}) : values_(values) {
    if constexpr (may_have_padding<T>) {
      copy_.resize(values.size_bytes());
      for (std::size_t index = 0; index < values.size(); ++index) store_value(&copy_[index * sizeof(T)], values[index]);
    }
  }
  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return may_have_padding<T> ? std::span<const std::byte>(copy_) : std::as_bytes(values_);
  }

 private:
  std::span<const T> values_;
  std::vector<std::byte> copy_;
};

template <class T>
T decode_result(std::string_view bytes) {
  if constexpr (is_vector<T>) {
    T values(bytes.size() / sizeof(typename T::value_type));
    if (!bytes.empty()) std::memcpy(static_cast<void*>(values.data()), bytes.data(), bytes.size());
    return values;
  } else {
    return load_value<T>(bytes.data());
  }
}

/// The concatenation of values of type T.
template <class T>
using Gathered = std::conditional_t<is_vector<T>, T, std::vector<T>>;

template <class T>
std::vector<FutureHeader*> get_headers(const std::vector<T>& futures) {
  std::vector<FutureHeader*> headers(futures.size());
  for (std::size_t index = 0; index < futures.size(); ++index) headers[index] = futures[index].get_header();
  return headers;
}

template <class T>
inline constexpr bool has_assignable_elements =
    std::is_same_v<decltype(*std::declval<T&>().begin()), typename T::value_type&>;

/// The variables of Runtime::register_loop_state. They are loaded in the order in which they were saved.
struct LoopState {
  CallSite site;
  std::string bytes{};
  std::vector<DynamicFuture> futures{};
  std::size_t counter_size = 0;  ///< The bytes of the first variable.
  std::size_t byte_offset = 0;
  std::size_t future_offset = 0;
  std::vector<std::pair<std::size_t, std::size_t>> variables{};  ///< The range of each within `bytes`, for errors.
  /// Compares two versions of `bytes`, if equal values can have different ones.
  bool (*are_values_equal)(std::string_view, std::string_view) = nullptr;
  /// Whether Reprise 0.4.0 or earlier has saved these `bytes`. Their run counts the calls that are not restorable too.
  bool (*has_legacy_format)(std::string_view bytes) = nullptr;
  bool is_restorable = true;  ///< If not, the iteration gets no mark, and a resume repeats it.
  std::int64_t step = -1;     ///< The first variable if that is an integer, for `reprise status`.
  /// The bounds of the spans and views. A jump restores their elements, and cannot make them refer to others.
  std::vector<const void*> view_bounds{};
  bool has_addresses = false;  ///< A structure among the variables has a pointer or a view, which no jump can restore.

  void end_variable() { variables.emplace_back(variables.empty() ? 0 : variables.back().second, bytes.size()); }

  template <class T>
  void save(const T& variable) {
    if constexpr (std::is_base_of_v<DynamicFuture, T>) {
      futures.push_back(variable);
    } else if constexpr (IndirectView<T>) {
      view_bounds.insert(view_bounds.end(), {variable.data(), variable.data() + variable.size()});
      if constexpr (has_assignable_elements<T>) {
        for (const auto& element : variable) save(element);
      }
    } else if constexpr (ResizableSequence<T>) {
      save(variable.size());
      for (const typename T::value_type& element : variable) save(element);
    } else if constexpr (PlainValue<T> && !has_indirect_elements<T>()) {
      has_addresses |= has_address_member<T, IsViewOrPointer>();
      bytes.resize(bytes.size() + sizeof(T));
      store_value(&bytes[bytes.size() - sizeof(T)], variable);
    } else {
      static_assert(FixedSequence<T>, "a loop variable must be a trivially copyable value, a future, or a sequence");
      for (const auto& element : variable) save(element);
    }
  }

  template <class T>
  void load(T& variable) {
    if constexpr (std::is_base_of_v<DynamicFuture, T>) {
      static_cast<DynamicFuture&>(variable) = futures.at(future_offset++);
    } else if constexpr (IndirectView<T>) {
      if constexpr (has_assignable_elements<T>) {
        for (auto& element : variable) load(element);
      }
    } else if constexpr (ResizableSequence<T>) {
      std::size_t size = 0;
      load(size);
      // The elements keep their addresses where possible, since the program may have pointers to them.
      if constexpr (has_assignable_elements<T> && requires { variable.resize(size); }) {
        variable.resize(size);
        for (auto& element : variable) load(element);
      } else {
        variable.clear();
        for (std::size_t index = 0; index < size; ++index) {
          typename T::value_type element{};
          load(element);
          variable.push_back(std::move(element));
        }
      }
    } else if constexpr (PlainValue<T> && !has_indirect_elements<T>()) {
      if (byte_offset + sizeof(T) > bytes.size()) throw Error("the loop state differs from that of the checkpoint");
      variable = load_value<T>(&bytes[std::exchange(byte_offset, byte_offset + sizeof(T))]);
    } else {
      for (auto& element : variable) load(element);
    }
  }
};

/// The first variable of Runtime::register_loop_state, which also captures the call site.
struct FirstLoopVariable {
  template <class T>
  FirstLoopVariable(T& variable, CallSite site = CallSite::get_current())
      : address(&variable),
        save([](LoopState& state, void* source) {
          state.save(*static_cast<T*>(source));
          if constexpr (std::is_integral_v<T>) state.step = static_cast<std::int64_t>(*static_cast<T*>(source));
        }),
        load([](LoopState& state, void* destination) { state.load(*static_cast<T*>(destination)); }),
        site(site) {}

  void* address;
  void (*save)(LoopState&, void*);
  void (*load)(LoopState&, void*);
  CallSite site;
};

}  // namespace reprise::detail
