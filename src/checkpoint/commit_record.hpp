#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "checkpoint/checkpoint_service.hpp"

namespace reprise {

/// Names one complete checkpoint. Records are ordered by (epoch, id.position): see is_newer().
struct CommitRecord {
  std::uint64_t epoch = 0;  ///< The epoch that wrote the checkpoint.
  CheckpointId id;
  std::string manifest_location;  ///< Opaque: the manifest's checksums and holders, a few hundred bytes.
};

/// Acknowledging a record deletes the data of every record that is older in this order, even at a higher position.
bool is_newer(const CommitRecord& record, const CommitRecord& other);

/// Returns one line of ASCII JSON with a format version and a checksum.
std::string encode_commit_record(const CommitRecord& record);
/// Returns nothing if `text` is truncated or corrupt. Throws Error if it is intact and has an unknown format version.
std::optional<CommitRecord> decode_commit_record(std::string_view text);

}  // namespace reprise
