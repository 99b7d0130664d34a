#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace reprise::history {

inline constexpr double no_time = std::numeric_limits<double>::lowest();

/// Identifies a record of a history by its content, and links it to the record before it.
///
/// The records that a run appends to a path form generations. A new one begins when the program has removed or renamed
/// the store. The first record of a generation may follow records that the run has found or copied.
struct RecordStamp {
  double time = no_time;
  std::uint64_t hash = 0;           ///< The sum of hash_member() over the record's files.
  double previous_time = no_time;   ///< Of the preceding record of its generation.
  double protected_time = no_time;  ///< The records up to this time were in the store before the generation's first.
  std::uint64_t previous_hash = 0;  ///< Of the preceding record in the store, or 0 if there is none.
  bool is_path_cleared = false;     ///< Of a first record: the program has removed or replaced what its path had.
  bool is_legacy = false;           ///< Reprise 0.7.0 has written it, without the two members above and an AppendLog.

  [[nodiscard]] bool is_first() const { return previous_time == no_time; }
  /// Whether a store that begins with this record is incomplete.
  [[nodiscard]] bool has_predecessor() const {
    return !is_first() || (is_legacy ? protected_time != no_time && protected_time < time : previous_hash != 0);
  }
  /// Makes this the stamp of the record after `previous`.
  void link_to(const RecordStamp& previous) {
    previous_time = previous.time;
    previous_hash = previous.hash;
    protected_time = previous.protected_time;
  }
};

/// `name` is that of a file of the record in a store that has no other record.
std::uint64_t hash_member(std::string_view name, std::string_view bytes);

std::string encode_stamp(const RecordStamp& stamp);
/// Throws Error if `bytes` are malformed.
RecordStamp decode_stamp(std::string_view bytes);

}  // namespace reprise::history
