#include "stream/combination.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "reprise/detail/issue_state.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_piece_bytes = std::size_t{4} << 20;
constexpr std::size_t min_discarded_bytes = std::size_t{32} << 20;

/// Frees the memory of the whole pages among the `size` bytes at `address`.
void discard_pages(void* address, std::size_t size) {
  const std::size_t page_bytes = getpagesize();
  if (std::align(page_bytes, page_bytes, address, size) != nullptr)
    madvise(address, size - size % page_bytes, MADV_DONTNEED);
}

std::string concatenate_entries(std::string entries) {
  std::string result;
  result.reserve(entries.size());
  for (const ValueEntry& entry : parse_entries(entries)) {
    for (std::string_view value = entry.value; !value.empty();) {
      const std::string_view piece = value.substr(0, max_piece_bytes);
      result += piece;
      // The allocator reuses smaller buffers, whose pages would then fault again.
      if (entries.size() >= min_discarded_bytes) discard_pages(&entries[piece.data() - entries.data()], piece.size());
      value.remove_prefix(piece.size());
    }
  }
  return result;
}

}  // namespace

std::uint64_t hash_combination(std::optional<Reduction> reduction, std::span<detail::FutureHeader* const> futures) {
  std::uint64_t hash = reduction ? static_cast<std::uint64_t>(*reduction) + 1 : 0;
  for (const detail::FutureHeader* future : futures) hash = detail::mix_hash(hash, future->position);
  return hash;
}

std::string fold_sequence(Reduction reduction, ScalarType scalar, std::size_t size,
                          std::span<const char* const> values) {
  std::string result(values.front(), size);
  // A minimum or maximum folds the first value into itself, so that a single NaN becomes the canonical one too.
  const std::span operands = values.subspan(reduction == Reduction::sum ? 1 : 0);
  if (!fold_arrays(reduction, scalar, std::as_writable_bytes(std::span(result)), operands))
    return std::string(FutureState::overflow_marker);
  return result;
}

std::string combine_entries(std::optional<Reduction> reduction, ElementType type, std::string entries) {
  if (!reduction) return concatenate_entries(std::move(entries));
  std::vector<const char*> values;
  std::size_t size = 0;
  for (const ValueEntry& entry : parse_entries(entries)) {
    if (entry.value.empty()) continue;
    if (size != 0 && entry.value.size() != size)
      throw Error(fmt::format("a reduction received values of {} and {} bytes", size, entry.value.size()));
    size = entry.value.size();
    values.push_back(entry.value.data());
  }
  return values.empty() ? std::string() : fold_sequence(*reduction, type.scalar, size, values);
}

void copy_read_result(std::string_view value, std::span<std::byte> destination) {
  if (value.size() != destination.size())
    throw Error(fmt::format("internal error: a read of {} bytes has a result of {}", destination.size(), value.size()));
  value.copy(reinterpret_cast<char*>(destination.data()), value.size());
}

}  // namespace reprise
