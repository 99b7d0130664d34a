// Copies of a run's code, from which a recovery starts the program if the originals have been rebuilt or removed.
//
// A pin directory mirrors absolute paths: the copy of /a/b is DIRECTORY/a/b. The processes of a machine, or of a shared
// file system, use one directory together. Pinning is best effort: without a copy, changed code is refused.
#pragma once

#include <string>
#include <vector>

#include "identity/program_identity.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"

namespace reprise {

/// In the run directory. It holds one pin directory for each invocation.
inline constexpr const char* pinned_code_directory_name = "pinned-code";

/// In the directory of a node. It holds the copies that code outside tasks writes, which end with their process.
inline constexpr const char* private_files_directory_name = "private-files";

/// Returns the path of which `path` is the copy, or `path` itself if it is outside `directory`.
Path get_original_path(const Path& directory, const Path& path);
/// The path of this process's executable, or of the file whose pinned copy that is.
Path get_original_executable();
/// Returns the file that the dynamic loader of this process opens for `path`.
Path get_loaded_path(const Path& directory, const Path& path);
/// Copies `source` as the content of the absolute `path`, unless that is pinned already or a private copy. A recovery
/// writes the latter again, at another path.
void pin_file(const Path& directory, const Path& path, const Path& source);
/// Records that the absolute path `alias` leads to the pinned `path` through symbolic links.
void pin_alias(const Path& directory, const Path& alias, const Path& path);
/// Copies the library that redirects the dynamic loader, which is installed beside `runtime_library`.
void pin_audit_library(const Path& directory, const Path& runtime_library);
/// The first call for `directory` saves `components`. Later calls throw Error if theirs differ.
void check_first_code(const Path& directory, const ComponentHashes& components);

/// How to start a program so that it runs the pinned code. Everything is empty while no original has changed.
struct PinnedCommand {
  std::vector<std::string> changed_paths;
  std::string executable;              ///< Replaces the file that the command names, if not empty.
  std::vector<std::string> variables;  ///< NAME=VALUE.
  Descriptor audit_library;            ///< `variables` may name it, so it must stay open while the program runs.
};
/// Removes the copies that it would need but finds damaged.
PinnedCommand plan_pinned_command(const Path& directory, const Path& executable);

}  // namespace reprise
