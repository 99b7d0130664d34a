// Searches the members of a structure for those that hold addresses.
#pragma once

#include <algorithm>
#include <cstddef>
#include <type_traits>
#include <utility>

namespace reprise::detail {

template <class Member>
using IsNoMember = std::false_type;

/// Converts to each type that is no aggregate, unless `IsExcluded`.
template <template <class> class IsExcluded, std::size_t Index>
struct MemberInitializer {
  template <class Member>
  requires(!std::is_aggregate_v<Member> && !IsExcluded<Member>::value) operator Member() const;  // NOLINT(*-explicit-*)
};

/// Brace elision reaches the members of nested aggregates and arrays.
template <class T, template <class> class IsExcluded, std::size_t... Indices>
constexpr bool accepts_members(std::index_sequence<Indices...> /*indices*/) {
  return requires { T{MemberInitializer<IsExcluded, Indices>{}...}; };
}

/// Returns the number of members of `T`, limited to the range from `Min` to `Max`.
template <class T, std::size_t Min, std::size_t Max>
constexpr std::size_t count_members() {
  constexpr std::size_t middle = (Min + Max + 1) / 2;
  if constexpr (Min == Max) {
    return Min;
  } else if constexpr (accepts_members<T, IsNoMember>(std::make_index_sequence<middle>())) {
    return count_members<T, middle, Max>();
  } else {
    return count_members<T, Min, middle - 1>();
  }
}

/// Whether the aggregate `T` has a member, at any depth, for which `IsAddress` holds. It cannot see private members.
template <class T, template <class> class IsAddress>
constexpr bool has_address_member() {
  if constexpr (std::is_aggregate_v<T> && alignof(T) >= alignof(void*)) {
    constexpr std::size_t max_member_count = 1024;  // Bounds the time of compilation.
    constexpr std::make_index_sequence<count_members<T, 0, std::min(sizeof(T), max_member_count)>()> indices;
    return accepts_members<T, IsNoMember>(indices) && !accepts_members<T, IsAddress>(indices);
  } else {
    return false;
  }
}

}  // namespace reprise::detail
