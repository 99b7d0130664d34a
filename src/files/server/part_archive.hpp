#pragma once

#include <string>
#include <vector>

#include "files/input_part.hpp"

namespace reprise::files {

/// An append-only hash table of InputPart in a directory, with one file for each bucket. The processes of one machine
/// may append concurrently. It is not synced, and an incomplete entry does not count. Failures are thrown as Error.
class PartArchive {
 public:
  static constexpr std::size_t bucket_count = 256;

  explicit PartArchive(std::string directory) : directory_(std::move(directory)) {}

  void append_part(const InputPart& part) const;
  /// Returns the entries with the path and the name of `part`, in their order.
  [[nodiscard]] std::vector<InputPart> find_entries(const InputPart& part) const;
  [[nodiscard]] std::vector<InputPart> read_bucket(std::size_t bucket) const;
  [[nodiscard]] const std::string& get_directory() const { return directory_; }

 private:
  /// Returns the entries whose line starts with `prefix`.
  [[nodiscard]] std::vector<InputPart> read_entries(std::size_t bucket, const std::string& prefix) const;

  std::string directory_;
};

}  // namespace reprise::files
