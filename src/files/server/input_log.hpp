#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "files/server/content_hashes.hpp"

namespace reprise::files {

/// The inputs that the epochs of one invocation have read. A recovery repeats code whose lines are already printed, and
/// whose inputs no checkpoint has yet. The log is not synced, and ends at the first error of its disk.
class InputLog {
 public:
  struct Options {
    std::string directory{};                          ///< This node's, with one file for each epoch.
    std::vector<std::string> readable_directories{};  ///< Those of the nodes that see the same files, and this one's.
  };

  InputLog(Options options, const ViewRole& role) : options_(std::move(options)), role_(role) {}

  void add_read(const std::string& path, const Fingerprint& fingerprint) { append_entry(path, fingerprint); }
  /// A task changes `path`, so find_read() returns nothing for it in later epochs.
  void exclude_path(const std::string& path) { append_entry(path, std::nullopt); }
  /// What an earlier epoch has read at `path`.
  std::optional<Fingerprint> find_read(const std::string& path);
  /// The paths for which find_read() has a result.
  std::vector<std::string> list_read_paths();

 private:
  void load_earlier_epochs();
  void append_entry(const std::string& path, const std::optional<Fingerprint>& fingerprint);
  void load_entries(const std::string& log_path);

  const Options options_;
  const ViewRole& role_;
  Descriptor file_;
  std::uint64_t file_epoch_ = 0;
  std::map<std::string, std::optional<Fingerprint>> earlier_reads_;
  std::uint64_t end_epoch_ = 0;  ///< `earlier_reads_` covers the epochs before this one.
};

}  // namespace reprise::files
