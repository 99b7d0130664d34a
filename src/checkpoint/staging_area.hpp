#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "checkpoint/storage.hpp"

namespace reprise::storage {

struct StagedOutput {
  std::uint64_t position = 0;
  std::string staging_path;
  std::string final_path;
  std::uint64_t size = 0;  ///< Set by StagingArea::add_output.
};

/// The files that a node's tasks have written and that are not confirmed yet. Thread-safe.
class StagingArea {
 public:
  /// Removes the files of earlier epochs. `options` must outlive this object.
  StagingArea(Platform& platform, const StorageClientOptions& options);
  StagingArea(const StagingArea&) = delete;
  StagingArea& operator=(const StagingArea&) = delete;
  ~StagingArea();

  /// A failed write would end the run, so this avoids a disk that is nearly full, and blocks while all are full.
  std::string create_staging_path(const std::string& final_path);
  void add_output(StagedOutput output);
  /// Returns the outputs before `position`, in ascending order.
  std::vector<StagedOutput> take_outputs(std::uint64_t position);

 private:
  /// Returns an empty path if no directory has enough space.
  Path select_directory();
  /// Creates `directory` if necessary.
  std::uint64_t measure_free_bytes(const Path& directory);

  Platform& platform_;
  Disk& disk_;
  const StorageClientOptions& options_;
  Path fallback_directory_;
  std::atomic<std::uint64_t> file_count_ = 0;
  std::atomic<std::uint64_t> largest_file_bytes_ = 0;
  std::unique_ptr<Monitor> monitor_;
  std::multimap<std::uint64_t, StagedOutput> outputs_;  ///< Guarded by monitor_.
};

}  // namespace reprise::storage
