#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "forcing/source_file.hpp"
#include "platform/descriptor.hpp"
#include "reprise/error.hpp"

namespace reprise::forcing {

/// An error that may no longer occur once the files have been read again.
struct OutdatedSeriesError : Error {
  using Error::Error;
};

/// One chunk of a file, which is decoded once for all tiles and records in it. If the chunks of the process exceed a
/// limit in bytes, each keeps only its share of records, and is decoded again for the later ones. Thread-safe.
class CachedChunk {
 public:
  CachedChunk(std::shared_ptr<const SourceFile> file, std::size_t chunk);
  ~CachedChunk();

  /// Returns the scalars of `record` in this chunk, in the array's order, and records that the task at `position` uses
  /// them.
  std::shared_ptr<const char> use_bytes(std::size_t record, std::uint64_t position);
  /// For a task. Opens the file for read_ahead(). Returns false if that is unnecessary or fails.
  bool try_open_file();
  /// For any thread. Leaves a failure to use_bytes().
  void read_ahead();
  /// Whether the file has been written since use_bytes() or read_ahead().
  bool has_changed();

 private:
  Descriptor open_file(const std::string& name);
  /// Keeps a part of the decoded chunk `bytes` that has the record at `index` within it.
  void keep_records(std::string bytes, std::size_t index);
  [[nodiscard]] std::size_t get_record_bytes() const {
    return file_->array.get_chunk_bytes() / file_->array.chunk_shape[0];
  }

  const std::shared_ptr<const SourceFile> file_;
  const std::size_t chunk_;
  std::atomic<bool> is_requested_ = false;
  std::mutex mutex_;
  Descriptor descriptor_;
  std::optional<std::uint64_t> stamp_;
  std::shared_ptr<const std::string> bytes_;              ///< A result of extract_records(), or null.
  std::size_t first_index_ = 0;                           ///< Of its first record, within the chunk.
  std::map<std::size_t, std::uint64_t> first_positions_;  ///< By record.
};

}  // namespace reprise::forcing
