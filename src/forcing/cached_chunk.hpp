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

/// One chunk of a file, which is decoded once for all tiles and records in it. Thread-safe.
class CachedChunk {
 public:
  CachedChunk(std::shared_ptr<const SourceFile> file, std::size_t chunk) : file_(std::move(file)), chunk_(chunk) {}

  /// Reads the chunk unless that is done, and records that the task at `position` uses the `record` in it.
  const std::string& use_bytes(std::size_t record, std::uint64_t position);
  /// For a task. Opens the file for read_ahead(). Returns false if that is unnecessary or fails.
  bool try_open_file();
  /// For any thread. Leaves a failure to use_bytes().
  void read_ahead();
  /// Whether the file has been written since use_bytes() or read_ahead().
  bool has_changed();

 private:
  Descriptor open_file(const std::string& name);

  const std::shared_ptr<const SourceFile> file_;
  const std::size_t chunk_;
  std::atomic<bool> is_requested_ = false;
  std::mutex mutex_;
  Descriptor descriptor_;
  std::optional<std::uint64_t> stamp_;
  std::optional<std::string> bytes_;
  std::map<std::size_t, std::uint64_t> first_positions_;  ///< By record.
};

}  // namespace reprise::forcing
