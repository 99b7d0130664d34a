#include "stream/combination.hpp"

#include <fmt/format.h>

#include "reprise/detail/issue_state.hpp"
#include "reprise/error.hpp"

namespace reprise {

std::uint64_t hash_combination(std::optional<Reduction> reduction, const std::vector<detail::FutureHeader*>& futures) {
  std::uint64_t hash = reduction ? static_cast<std::uint64_t>(*reduction) + 1 : 0;
  for (const detail::FutureHeader* future : futures) hash = detail::mix_hash(hash, future->position);
  return hash;
}

std::string combine_entries(std::optional<Reduction> reduction, ElementType type, std::string_view entries) {
  std::string result;
  if (!reduction) result.reserve(entries.size());
  for (const ValueEntry& entry : parse_entries(entries)) {
    if (!reduction || result.empty()) {
      result += entry.value;
    } else if (entry.value.size() == result.size()) {
      fold_values(*reduction, type.scalar, std::as_writable_bytes(std::span(result)), entry.value.data());
    } else {
      throw Error(fmt::format("a reduction received values of {} and {} bytes", result.size(), entry.value.size()));
    }
  }
  // A single NaN becomes the canonical one too.
  if (reduction && reduction != Reduction::sum) {
    fold_values(*reduction, type.scalar, std::as_writable_bytes(std::span(result)), result.data());
  }
  return result;
}

}  // namespace reprise
