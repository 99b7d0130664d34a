#include "output/output_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <exception>
#include <set>
#include <system_error>

#include "files/output_change.hpp"
#include "files/protocol.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

/// The subdirectory of a staging directory that holds a published store between the two renames that replace it.
constexpr std::string_view replaced_directory_name = "replaced";
/// What a staged or replaced store is renamed to before it loses a file, so that no part of it can be published.
constexpr std::string_view removed_name = "removed";

/// Returns the path of one of the names above in the staging `directory`.
Path get_reserved_path(const Path& directory, std::string_view name) {
  const bool is_visible = directory.filename().native().starts_with(visible_staging_prefix);
  return directory / fmt::format("{}{}", is_visible ? visible_staging_prefix : files::hidden_name_prefix, name);
}

/// A directory that exists if the mode of the file `staging_path` has been set, even if to the default one.
Path get_mode_marker(const Path& staging_path) {
  return staging_path.parent_path() / ".reprise-modes" / staging_path.filename();
}

bool is_metadata(std::string_view name) { return name == ".zarray" || name == ".zattrs" || name == ".zmetadata"; }

/// Whether `path` is a directory that has only metadata and chunks.
bool is_array(Disk& disk, const Path& path) {
  // A directory of separate arrays, such as a.zarr and b.zarr, has no .zgroup either.
  if (!disk.get_status(path).is_directory || path.native().ends_with(".zarr")) return false;
  return std::ranges::all_of(disk.list_directory(path), [&](const std::string& member) {
    const bool is_chunk = member.find_first_not_of("0123456789.") == std::string::npos;
    return (is_chunk || is_metadata(member)) && !disk.get_status(path / member).is_directory;
  });
}

/// Whether `path` is what remains of a store whose removal a failure has interrupted: it has only metadata and chunks.
/// A user's directory of arrays looks the same, so a group's metadata or the extension .zarr must show a store.
bool is_partial_store(Disk& disk, const Path& path) {
  bool is_store = path.extension() == ".zarr";
  for (const std::string& name : disk.list_directory(path)) {
    if (is_metadata(name) && name != ".zarray") {
      is_store = true;
    } else if (!is_array(disk, path / name)) {
      return false;
    }
  }
  return is_store;
}

/// Whether `path` holds the chunks that one node has written of a store.
bool is_store_part(Disk& disk, const Path& path) {
  const std::string extension = path.extension();
  if (!extension.starts_with(files::part_suffix) || !disk.get_status(path).is_directory ||
      extension.find_first_not_of("0123456789", std::strlen(files::part_suffix)) != std::string::npos) {
    return false;
  }
  const std::vector<std::string> names = disk.list_directory(path);
  return !names.empty() && std::ranges::all_of(names, [&](const std::string& name) {
    return name == ".zgroup" || is_metadata(name) || is_array(disk, path / name);
  });
}

/// Under OutputLocation::local, a store exists only in parts, and its path holds just the outputs inside it.
bool is_uncollected_store(Disk& disk, const Path& path) {
  const auto is_inner_part = [&](const std::string& name) {
    return name.starts_with(files::hidden_name_prefix) || is_store_part(disk, path / name);
  };
  const auto is_own_part = [&](const std::string& name) {
    return Path(name).stem() == path.filename() && is_store_part(disk, path.parent_path() / name);
  };
  return std::ranges::all_of(disk.list_directory(path), is_inner_part) ||
         std::ranges::any_of(disk.list_directory(path.parent_path()), is_own_part);
}

bool is_replaceable_by_store(Disk& disk, const Path& path) {
  try {
    // Another node may be replacing the store, and removing the files of the old one.
    return !disk.exists(path) || disk.exists(path / ".zgroup") || disk.list_directory(path).empty() ||
           is_partial_store(disk, path) || is_uncollected_store(disk, path) || disk.exists(path / ".zgroup");
  } catch (const std::system_error& error) {
    return error.code() == std::errc::no_such_file_or_directory;
  }
}

// NFS and Lustre have no exchange, so `target` is missing for a moment. It never holds a partial directory.
void exchange_by_renames(Disk& disk, const Path& source, const Path& target) {
  const Path replaced_path = get_reserved_path(source.parent_path(), replaced_directory_name) / target.filename();
  disk.create_directory(replaced_path.parent_path());
  disk.rename(target, replaced_path);
  std::exception_ptr failure;
  try {
    disk.rename(source, target);
  } catch (const std::system_error&) {
    failure = std::current_exception();
  }
  disk.rename(replaced_path, failure ? target : source);
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

Path resolve_output_path(Disk& disk, const std::string& final_path, bool is_directory) {
  try {
    if (!is_directory) return disk.resolve_file(final_path);
    Path path = disk.resolve_path(final_path);
    if (is_replaceable_by_store(disk, path)) return path;
    throw Error(fmt::format("cannot publish '{}': {} exists and is not a Zarr store", final_path, path.string()));
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot publish output file '{}': {}", final_path, error.what()));
  }
}

std::unique_ptr<File> create_member(Disk& disk, const Path& directory, const std::string& name) {
  const Path path = directory / name;
  Path parent = directory;
  for (const Path& component : Path(name).parent_path()) disk.create_directory(parent /= component);
  return disk.open_file(path, OpenMode::replace);
}

void write_directory_part(Disk& disk, const Path& directory, const DirectoryPart& part) {
  disk.create_directory(directory);
  for (const DirectoryPart::File& member : part.files) {
    const auto file = create_member(disk, directory, member.name);
    file->write(0, member.bytes);
    if (member.padding_bytes != 0) file->truncate(member.bytes.size() + member.padding_bytes);
    file->close();
  }
}

void sync_members(Disk& disk, const Path& directory, std::span<const std::string> names) {
  std::set<Path> directories{directory};
  for (const std::string& name : names) {
    const auto file = disk.open_file(directory / name, OpenMode::read);
    file->start_sync();
    file->close();
    directories.insert((directory / name).parent_path());
  }
  for (const std::string& name : names) sync_file(disk, directory / name);
  for (const Path& path : directories) disk.sync_directory(path);
}

void sync_all_members(Disk& disk, const Path& directory) {
  for (const std::string& name : disk.list_directory(directory)) {
    const Path path = directory / name;
    disk.get_status(path).is_directory ? sync_all_members(disk, path) : sync_file(disk, path);
  }
  disk.sync_directory(directory);
}

std::uint64_t count_members(Disk& disk, const Path& directory) {
  std::uint64_t count = 0;
  for (const std::string& name : disk.list_directory(directory)) {
    count += disk.get_status(directory / name).is_directory ? disk.list_directory(directory / name).size() : 1;
  }
  return count;
}

std::uint64_t read_modification_time(const Path& path) {
  std::error_code error;
  const auto time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(path, error));
  return error ? 0 : std::chrono::nanoseconds(time.time_since_epoch()).count();
}

void mark_explicit_mode(Disk& disk, const Path& staging_path) {
  const Path marker = get_mode_marker(staging_path);
  disk.create_directory(marker.parent_path());
  disk.create_directory(marker);
}

void rename_output(Disk& disk, const Path& source, const Path& target) {
  if (!disk.exists(target)) return disk.rename(source, target);
  const FileStatus status = disk.get_status(source);
  if ((status.is_directory || status.mode == disk.get_status(target).mode ||
       status.mode == disk.get_creation_mode(source.parent_path())) &&
      !disk.exists(get_mode_marker(source))) {
    disk.copy_access_rights(target, source);
  }
  if (!status.is_directory) return disk.rename(source, target);
  if (!disk.exchange(source, target)) exchange_by_renames(disk, source, target);
}

void remove_staging_directory(Disk& disk, const Path& directory, const Path& output_directory) {
  const Path removed_path = get_reserved_path(directory, removed_name);
  const Path replaced_directory = get_reserved_path(directory, replaced_directory_name);
  const auto remove_atomically = [&](const Path& path) {
    disk.rename(path, removed_path);
    disk.remove(removed_path);
  };
  disk.remove(removed_path);
  for (const std::string& name : disk.list_directory(directory)) {
    if (name != replaced_directory.filename()) remove_atomically(directory / name);
  }
  if (disk.exists(replaced_directory)) {
    for (const std::string& name : disk.list_directory(replaced_directory)) {
      const bool is_replaced = disk.exists(output_directory / name);
      if (!is_replaced) disk.rename(replaced_directory / name, output_directory / name);
      disk.sync_directory(output_directory);
      if (is_replaced) remove_atomically(replaced_directory / name);
    }
    // Not recursively: a publisher of an older epoch may have moved a store there since the listing.
    disk.remove_empty_directory(replaced_directory);
  }
  disk.remove_empty_directory(directory);
}

void throw_publication_error(const std::string& path, const std::system_error& failure) {
  throw Error(fmt::format("cannot publish output file '{}': {}", path, failure.what()));
}

}  // namespace reprise::output
