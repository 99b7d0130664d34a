#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "checkpoint/format.hpp"

namespace reprise::storage {

/// The content of a pack until it is replicated. It is spooled in a file with the layout of a pack file, which becomes
/// the node's own copy. A small pack stays in memory, and so does whatever the disk refuses.
class PackContent {
 public:
  /// `spool_directory` is created if it is missing. Its parent must exist.
  PackContent(Platform& platform, Path spool_directory)
      : platform_(platform), spool_directory_(std::move(spool_directory)) {}
  PackContent(const PackContent&) = delete;
  PackContent& operator=(const PackContent&) = delete;
  ~PackContent();

  void append_bytes(std::string_view bytes);
  /// Call it once the content is complete, if its replication may be far off. Closes the spool file if such files hold
  /// a quarter of the descriptors that the process may have.
  void suspend_file();
  /// Must precede the calls below. Throws Error if the file that suspend_file() has closed is lost.
  void resume_file();
  [[nodiscard]] std::uint64_t get_size() const { return spooled_bytes_ + tail_.size(); }
  [[nodiscard]] Checksum get_checksum() const { return checksum_builder_.get_checksum(); }

  /// Returns between 1 and `buffer.size()` bytes from `offset`, which is less than get_size(). They need not be in
  /// `buffer`. Throws Error if the spool file is truncated.
  [[nodiscard]] std::string_view read_range(std::uint64_t offset, std::span<char> buffer) const;
  /// Throws Error if the spool file does not return what was appended.
  void verify_content(std::span<char> buffer) const;

  /// Completes the spool file as the file of `pack`, and starts its write-back. Returns false if there is no such file.
  bool finish_file(const Pack& pack);
  /// Makes the file of a successful finish_file() durable, and returns its path unless that fails.
  std::optional<Path> sync_file();

 private:
  /// Returns false if the disk is full or failing.
  bool spool_bytes(std::string_view bytes);
  [[noreturn]] void throw_corruption_error() const;

  Platform& platform_;
  Path spool_directory_;
  Path path_;                     ///< Set by the first attempt to create the file.
  std::unique_ptr<File> writer_;  ///< Null after a failure, and once the file is synced.
  std::unique_ptr<File> reader_;
  bool is_counted_ = false;  ///< Among the suspended files that are open.
  bool was_closed_ = false;
  std::uint64_t spooled_bytes_ = 0;
  std::string tail_;  ///< The content after the spooled bytes.
  ChecksumBuilder checksum_builder_;
};

}  // namespace reprise::storage
