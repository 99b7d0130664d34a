#include "output/output_links.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "checkpoint/temporary_files.hpp"

namespace reprise::output {
namespace {

namespace fs = std::filesystem;

/// An attempt fails if another process replaces the link or removes the output directory meanwhile.
constexpr int max_restore_attempts = 20;

/// Returns the size of a file or of all files in a directory, or nothing if `path` is missing.
std::optional<std::uint64_t> measure_size(const Path& path) {
  try {
    if (!is_directory(path)) return file_size(path);
    std::uint64_t size = 0;
    for (const auto& entry : fs::recursive_directory_iterator(path))
      size += entry.is_directory() ? 0 : entry.file_size();
    return size;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

/// Links the files of `source` that `destination` lacks.
void link_tree(const Path& source, const Path& destination) {
  if (is_directory(source)) {
    create_directory(destination, source);
    for (const auto& entry : fs::directory_iterator(source)) link_tree(entry, destination / entry.path().filename());
  } else if (!exists(destination)) {
    create_hard_link(source, destination);
  }
}

/// Whether every file of `target` is the same inode as its counterpart in `link`.
bool is_same_version(const Path& target, const Path& link) {
  if (!is_directory(target)) return exists(link) && equivalent(target, link);
  return std::all_of(fs::directory_iterator(target), fs::directory_iterator(),
                     [&](const Path& path) { return is_same_version(path, link / path.filename()); });
}

bool restore_from_link(const Path& target, const Path& link) {
  const std::uint64_t size = std::strtoull(link.filename().c_str(), nullptr, 10);
  const bool is_link_intact = measure_size(link) >= size;
  if (exists(target)) {
    if (measure_size(target) >= size || !is_same_version(target, link)) return true;
    if (is_link_intact) link_tree(link, target);
    return is_link_intact;
  }
  if (!is_link_intact) return false;
  Disk& disk = get_system_disk();
  if (!exists(target.parent_path())) create_directories(disk, target.parent_path());
  if (is_directory(link)) {
    const Path temporary_path = link.parent_path() / storage::generate_token(get_system_platform());
    link_tree(link, temporary_path);
    rename(temporary_path, target);
  } else {
    link_tree(link, target);
  }
  disk.sync_directory(target.parent_path());
  return true;
}

}  // namespace

Path OutputLinks::get_record_path(const Path& target) const {
  return directory_ / fmt::format("record-{:016x}", XXH3_64bits(target.c_str(), target.native().size()));
}

void OutputLinks::create_directory() const {
  std::error_code error;
  fs::create_directory(directory_, error);
}

bool OutputLinks::add_link(const Path& target, bool should_replace) const {
  std::error_code error;
  const Path record = get_record_path(target);
  const Path previous_link = read_symlink(record, error);
  if (!previous_link.empty() && !should_replace) return true;
  const auto size = measure_size(target);
  if (!size) return false;
  const std::string name = fmt::format("{}-{}", *size, storage::generate_token(get_system_platform()));
  Path link;
  // The second candidate is beside the output directory, for a run directory on another file system.
  for (const Path& parent : {directory_, target.parent_path().parent_path() / get_external_name()}) {
    link = parent / name;
    try {
      get_system_disk().create_private_directory(parent);
      link_tree(target, link);
      if (measure_size(link) != size)
        throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory));
      break;
    } catch (const std::system_error& failure) {
      remove_all(link, error);
      if (parent != directory_) remove(parent, error);
      // `target` is being replaced or removed.
      if (failure.code() == std::errc::no_such_file_or_directory) return false;
    }
  }
  const Path new_record = should_replace ? directory_ / (name + ".new") : record;
  // A short target fits into the inode, and needs no disk block.
  create_symlink(link.parent_path() == directory_ ? link.filename() : link, new_record, error);
  if (!error && should_replace) rename(new_record, record, error);
  if (const Path unused_link = error ? link : previous_link; !unused_link.empty())
    remove_all(directory_ / unused_link, error);
  return true;
}

bool OutputLinks::restore_output(const Path& target) const {
  const Path record = get_record_path(target);
  for (int attempt = 0; attempt < max_restore_attempts; ++attempt) {
    try {
      if (!is_symlink(record) || restore_from_link(target, directory_ / read_symlink(record))) return true;
    } catch (const std::system_error&) {  // See max_restore_attempts.
    }
  }
  return false;
}

void OutputLinks::remove_link(const Path& target) const {
  std::error_code error;
  const Path link = directory_ / read_symlink(get_record_path(target), error);
  if (!error && remove(get_record_path(target), error)) remove_all(link, error);
}

void OutputLinks::remove_links() const {
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    const Path parent = read_symlink(entry->path(), error).parent_path();
    if (parent.filename() == get_external_name()) remove_all(parent, error);
  }
  remove_all(directory_, error);
}

}  // namespace reprise::output
