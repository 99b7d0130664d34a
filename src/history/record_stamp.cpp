#include "history/record_stamp.hpp"

#include <xxhash.h>

#include <cstring>

#include "reprise/error.hpp"

namespace reprise::history {

std::uint64_t hash_member(std::string_view name, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(name.data(), name.size()));
}

std::string encode_stamp(const RecordStamp& stamp) { return {reinterpret_cast<const char*>(&stamp), sizeof(stamp)}; }

RecordStamp decode_stamp(std::string_view bytes) {
  RecordStamp stamp;
  if (bytes.size() != sizeof(stamp)) throw Error("the stamp of a history record is malformed");
  std::memcpy(&stamp, bytes.data(), sizeof(stamp));
  return stamp;
}

}  // namespace reprise::history
