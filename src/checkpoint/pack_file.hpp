// Pack files in one directory. Every failure, a checksum mismatch included, is thrown as a std::runtime_error.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "checkpoint/format.hpp"
#include "platform/disk.hpp"

namespace reprise::storage {

inline constexpr std::size_t pack_header_bytes = 64;

std::string format_pack_header(const Pack& pack);

/// Receives one pack in a temporary file. Destroying an incomplete upload removes that file.
class PackUpload {
 public:
  /// `token` must differ between uploads that overlap in time.
  PackUpload(Disk& disk, const Path& directory, Pack pack, std::string_view token);
  PackUpload(const PackUpload&) = delete;
  PackUpload& operator=(const PackUpload&) = delete;
  ~PackUpload();

  /// `offset` must be the number of bytes appended so far. Returns true once the pack is complete and durable.
  bool append_chunk(std::uint64_t offset, std::string_view bytes);

 private:
  Disk& disk_;
  Pack pack_;
  Path final_path_;
  Path temporary_path_;
  std::unique_ptr<File> file_;
  UncachedWriter writer_;
  ChecksumBuilder checksum_builder_;
  std::uint64_t received_bytes_ = 0;
};

/// Makes the complete, synced and private file `source` the durable copy of `pack` in `directory`.
void adopt_pack(Disk& disk, const Path& directory, const Pack& pack, const Path& source);

/// Opens `pack`, and checks its header and size.
std::unique_ptr<File> open_pack(Disk& disk, const Path& directory, const Pack& pack);
/// Checks the content of a file that open_pack() returned.
void verify_pack(File& file, const Pack& pack);
/// Returns the concatenation of `blocks`, which must match their checksums.
std::string read_blocks(File& file, std::span<const Block> blocks);
/// Returns at most max_block_bytes of the pack's content from `offset`, unverified.
std::string read_chunk(File& file, std::uint64_t offset);

/// Returns the epoch and the position in the name of a pack or of an upload, or nothing for any other name.
std::optional<CommitRecord> parse_pack_file_name(const std::string& name);
/// Removes the packs and uploads that are not newer than `record`, except those whose file name is referenced.
void remove_superseded_packs(Disk& disk, const Path& directory, const CommitRecord& record,
                             const std::function<bool(const std::string& name)>& is_referenced);

}  // namespace reprise::storage
