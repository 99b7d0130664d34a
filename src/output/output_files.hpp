// File system operations on output files and directories. Failures are thrown as std::system_error unless stated.
#pragma once

#include <span>
#include <string>

#include "output/output_service.hpp"
#include "platform/disk.hpp"

namespace reprise::output {

/// Of a staging directory in a command of `main`. The file layer renames no directory to or from a hidden name.
inline constexpr std::string_view visible_staging_prefix = ".staging-";

/// Returns the absolute path at which `final_path` is published. Throws Error if that would destroy a special file, or
/// a directory that is no Zarr store.
Path resolve_output_path(Disk& disk, const std::string& final_path, bool is_directory);

/// Creates the file `name` in `directory`, and its subdirectories.
std::unique_ptr<File> create_member(Disk& disk, const Path& directory, const std::string& name);
/// Creates `directory` if it is missing. Syncs nothing.
void write_directory_part(Disk& disk, const Path& directory, const DirectoryPart& part);
/// Makes the files `names` durable within `directory`.
void sync_members(Disk& disk, const Path& directory, std::span<const std::string> names);
/// Makes all files durable within `directory`. Their write-back should have been started.
void sync_all_members(Disk& disk, const Path& directory);
std::uint64_t count_members(Disk& disk, const Path& directory);
/// Returns the nanoseconds since 1970, or 0 after a failure.
std::uint64_t read_modification_time(const Path& path);

/// Makes rename_output() keep the mode of `staging_path`.
void mark_explicit_mode(Disk& disk, const Path& staging_path);
/// Renames `source` to `target`. A file with the default mode takes that of the file which it replaces, as if it had
/// been written in place. So does a directory. A replaced directory ends up in the parent of `source`.
void rename_output(Disk& disk, const Path& source, const Path& target);
/// Removes `directory`, the parent of a `source` of rename_output() with a `target` in `output_directory`. If that call
/// has left the target missing, its previous version is restored. `directory` remains if another process adds to it.
void remove_staging_directory(Disk& disk, const Path& directory, const Path& output_directory);

[[noreturn]] void throw_publication_error(const std::string& path, const std::system_error& failure);

}  // namespace reprise::output
