#pragma once

#include <cstdint>
#include <string>

namespace reprise {

/// Publishes the files that tasks declare. Failures are thrown as reprise::Error.
class OutputService {
 public:
  virtual ~OutputService() = default;
  /// Thread-safe. Returns the path, in an existing directory, at which the task at `position` creates its file.
  virtual std::string create_staging_path(std::uint64_t position, const std::string& final_path) = 0;
  /// Thread-safe. The task has returned, and `staging_path` exists or the task is in error.
  virtual void stage_output(std::uint64_t position, const std::string& staging_path, const std::string& final_path) = 0;
  /// Called on every node, with ascending values, once all tasks before `position` have finished everywhere and the
  /// digests agree. Their files may now be published. Of two files with one path, the later position wins.
  virtual void confirm_outputs(std::uint64_t position) = 0;
  /// Called on every node after the last confirm_outputs(). Blocks until all files are published.
  virtual void finish_outputs() = 0;
};

}  // namespace reprise
