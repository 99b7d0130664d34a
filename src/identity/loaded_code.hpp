#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "identity/code_file.hpp"
#include "identity/program_identity.hpp"
#include "platform/clock.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"

namespace reprise {

/// The executable and the shared libraries of this process. Thread-safe.
///
/// Overwriting a loaded library in place, as `cp` does, would change the code under the running tasks. A read lease
/// holds the writer back until the process has ended itself, and the recovery uses the pinned copy.
class LoadedCode {
 public:
  explicit LoadedCode(Path pin_directory) : directory_(std::move(pin_directory)) {}

  /// Returns the objects that were loaded since the last call.
  ComponentHashes scan_objects();
  /// Returns the file names of the program's libraries that scan_objects() has found unloaded since the last call.
  std::vector<std::string> take_unloaded_names();
  /// The library that the loader calls `path` is a result of the run, so it is neither compared nor pinned.
  void add_generated_library(const std::string& path);
  /// Returns a loaded file that a process wants to open for writing, or that has no lease and was modified.
  std::optional<Path> find_overwritten_file();
  /// Pins the objects that scan_objects() has found since the last call, except those of the system. The calling thread
  /// receives SIGURG when a writer waits for one of their leases.
  void pin_objects();
  /// The files that a writer can change at any time, such as those of another user.
  std::vector<CodeFile> list_unleased_files();

 private:
  struct Object {
    Path path;
    Descriptor file;  ///< Not open for a library of the system, or if the file was replaced before the scan.
    CodeFile initial_state;
    std::atomic<bool> has_lease = false;
    std::string loaded_name;  ///< Its file name, if that names a ComponentKind::loaded_code.
  };

  const Path directory_;
  std::mutex mutex_;
  std::uint64_t loader_event_count_ = 0;
  std::map<std::pair<std::uintptr_t, std::string>, std::shared_ptr<Object>> objects_;  ///< By address and name.
  std::map<std::string, Path> paths_;  ///< Of the first object with each file name.
  std::vector<std::shared_ptr<Object>> unpinned_objects_;
  std::set<std::string> generated_paths_;
  std::vector<std::string> unloaded_names_;
};

struct CodeWatchHandlers {
  std::function<void(const std::string& message)> on_conflict;  ///< The code differs from the run's. Must not return.
  std::function<void(const Path& path)> on_overwrite;           ///< The process gets SIGKILL after it returns.
  std::function<void(const std::vector<CodeFile>&)> on_unleased_files;  ///< Called whenever that list has changed.
};

/// Returns the identity of this process, and starts a thread that pins its code in `pin_directory` for as long as the
/// process lives.
std::shared_ptr<ProgramIdentity> watch_process_identity(ProgramIdentity::Options options, const Path& pin_directory,
                                                        const CodeWatchHandlers& handlers);

}  // namespace reprise
