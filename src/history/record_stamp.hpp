#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace reprise::history {

inline constexpr double no_time = std::numeric_limits<double>::lowest();

/// Identifies a record of a history, and its place among the records of its run.
struct RecordStamp {
  double time = no_time;
  std::uint64_t hash = 0;           ///< The sum of hash_member() over the record's files.
  double previous_time = no_time;   ///< Of the run's preceding record in this history.
  double protected_time = no_time;  ///< The records up to this time were in the store before the run's first one.
};

/// `name` is that of a file of the record in a store that has no other record.
std::uint64_t hash_member(std::string_view name, std::string_view bytes);

std::string encode_stamp(const RecordStamp& stamp);
/// Throws Error if `bytes` are malformed.
RecordStamp decode_stamp(std::string_view bytes);

}  // namespace reprise::history
