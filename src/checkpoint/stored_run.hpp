#pragma once

#include "checkpoint/format.hpp"
#include "platform/disk.hpp"

namespace reprise::storage {

/// Reads the checkpoints of a run from this machine's files, without agents and without changing anything. Failures
/// are thrown as Error.
class StoredRun {
 public:
  /// `directory` is a run directory, one node's directory, or a shared checkpoint directory.
  explicit StoredRun(Path directory);

  [[nodiscard]] const CommitRecord& get_record() const { return record_; }
  /// `index` is in list_checkpoints().
  [[nodiscard]] Manifest read_manifest(std::uint32_t index) const;
  /// When the checkpoint with `manifest` was saved.
  [[nodiscard]] std::filesystem::file_time_type get_time(const Manifest& manifest) const;
  [[nodiscard]] std::string read_blob(std::span<const Block> blocks) const;

 private:
  /// Returns the first `read_copy(directory)` that does not throw. Directories may have moved between nodes.
  template <class Function>
  auto read_any_copy(const Pack& pack, const Function& read_copy) const;

  Path directory_;
  std::vector<Path> pack_directories_;
  CommitRecord record_;
  Manifest manifest_;
  PackTable packs_;
};

}  // namespace reprise::storage
