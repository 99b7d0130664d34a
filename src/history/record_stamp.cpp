#include "history/record_stamp.hpp"

#include <xxhash.h>

#include <cstddef>

#include "reprise/error.hpp"

namespace reprise::history {
namespace {

constexpr std::size_t legacy_stamp_bytes = offsetof(RecordStamp, previous_hash);
constexpr std::size_t stamp_bytes = offsetof(RecordStamp, is_legacy);

}  // namespace

std::uint64_t hash_member(std::string_view name, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(name.data(), name.size()));
}

std::string encode_stamp(const RecordStamp& stamp) {
  return {reinterpret_cast<const char*>(&stamp), stamp.is_legacy ? legacy_stamp_bytes : stamp_bytes};
}

RecordStamp decode_stamp(std::string_view bytes) {
  RecordStamp stamp{.is_legacy = bytes.size() == legacy_stamp_bytes};
  if (!stamp.is_legacy && bytes.size() != stamp_bytes) throw Error("the stamp of a history record is malformed");
  bytes.copy(reinterpret_cast<char*>(&stamp), bytes.size());
  return stamp;
}

}  // namespace reprise::history
