#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The file of the job's standard output gets the lines of rank 0 alone, and at any time. So the writer notes its size
/// at each of its first calls on that file, and the same call of another node sees that much.
class JobOutput {
 public:
  explicit JobOutput(FileView& view) : view_(view) {}

  /// Call once for each look-up or opening of the input `file` by code outside tasks. Returns the size and the time
  /// that the caller must see instead of the real ones. Throws RetryRequest until the writer has made that call.
  std::optional<Fingerprint> match_writer(const FileState& file, const Access& access);

 private:
  FileView& view_;
  std::uint64_t epoch_ = 0;
  std::uint64_t call_count_ = 0;  ///< In `epoch_`.
};

}  // namespace reprise::files
