#include "output/temporary_directories.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <system_error>
#include <utility>

#include "checkpoint/temporary_files.hpp"
#include "files/server_link.hpp"
#include "output/output_files.hpp"

namespace reprise::output {
namespace {

/// Holds one file for each temporary directory, whose content is its path, a null character and the run directory.
/// Version 0.4.0 wrote only the path.
constexpr const char* list_directory_name = "temporary-directories";
constexpr std::size_t max_listed_path_count = 256;
constexpr int max_attempt_count = 1000;

std::string format_hash(const std::string& text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

/// Returns nothing unless `name` is that of a temporary directory.
std::optional<std::uint64_t> parse_epoch(const std::string& name) {
  if (!name.starts_with(".reprise-") || !name.ends_with(".tmp")) return std::nullopt;
  return std::strtoull(name.c_str() + name.rfind('-') + 1, nullptr, 10);
}

Path get_run_directory(Disk& disk, const Path& list_directory) {
  return disk.resolve_path(list_directory.parent_path().parent_path());
}

bool is_missing_path_error(const std::system_error& error) {
  return error.code() == std::errc::no_such_file_or_directory || error.code().value() == ESTALE;
}

}  // namespace

TemporaryDirectories::TemporaryDirectories(Platform& platform, const Path& node_directory, const std::string& run_id,
                                           std::uint64_t epoch, std::uint64_t epoch_token,
                                           const std::vector<std::string>& lineage_ids)
    : platform_(platform),
      disk_(platform.get_disk()),
      list_directory_(node_directory / list_directory_name),
      name_prefix_(fmt::format(".reprise-{}-", format_hash(run_id))),
      epoch_(epoch),
      epoch_token_(fmt::format("{:016x}", epoch_token)),
      monitor_(platform.create_monitor()) {
  std::ranges::transform(lineage_ids, std::back_inserter(lineage_hashes_), format_hash);
}

std::string TemporaryDirectories::format_name(const std::string& token) const {
  return fmt::format("{}{}-{}-{}.tmp", name_prefix_, lineage_hashes_.back(), token, epoch_);
}

Path TemporaryDirectories::get_staging_path(const Path& target, std::uint64_t position,
                                            const std::string& suffix) const {
  return get_path(target.parent_path()) / fmt::format("{}-{}{}", format_hash(target.filename()), position, suffix) /
         target.filename();
}

void TemporaryDirectories::add_to_list(const Path& path) {
  if (listed_paths_.contains(path)) return;
  try {
    disk_.create_private_directory(list_directory_);
    write_file(disk_, list_directory_ / format_hash(path),
               path.native() + '\0' + get_run_directory(disk_, list_directory_).native());
    listed_paths_.insert(path);
    unsynced_paths_.push_back(path);
  } catch (const std::system_error&) {  // A full disk must not stop the output to another disk.
  }
}

void TemporaryDirectories::create_entry(const Path& entry) {
  const Path path = entry.parent_path();
  const std::scoped_lock lock(*monitor_);
  add_to_list(path);
  // Any node removes the temporary directory when it finds it empty.
  for (int attempt = 1;; ++attempt) {
    try {
      if (!disk_.exists(path.parent_path())) {
        files::prepare_output_directory(path.parent_path());
        create_directories(disk_, path.parent_path());
      }
      disk_.create_private_directory(path);
      disk_.create_private_directory(entry);
      // Another user may have created `path` between these calls. With the entry in it, it can no longer be removed.
      return disk_.create_private_directory(path);
    } catch (const std::system_error& error) {
      if (!is_missing_path_error(error) || attempt == max_attempt_count) throw;
    }
  }
}

void TemporaryDirectories::remove_entry(const Path& entry) {
  storage::try_remove(disk_, entry);
  disk_.remove_empty_directory(entry.parent_path());
}

Path TemporaryDirectories::create_probe(const Path& directory) {
  Path path = directory / format_name(storage::generate_token(platform_));
  const std::scoped_lock lock(*monitor_);
  add_to_list(path);
  disk_.create_private_directory(path);
  return path;
}

std::vector<Path> TemporaryDirectories::list_older_directories(const Path& directory) const {
  std::vector<Path> paths;
  for (const std::string& name : disk_.list_directory(directory)) {
    if (parse_epoch(name).value_or(epoch_) >= epoch_) continue;
    const auto is_in_name = [&](const std::string& hash) { return name.find(hash) != std::string::npos; };
    if (name.starts_with(name_prefix_) || std::ranges::any_of(lineage_hashes_, is_in_name))
      paths.push_back(directory / name);
  }
  return paths;
}

void TemporaryDirectories::sync_list() {
  try {
    std::unique_lock lock(*monitor_);
    if (listed_paths_.size() > max_listed_path_count) {
      std::erase_if(listed_paths_, [this](const Path& path) {
        if (disk_.exists(path)) return false;
        disk_.remove(list_directory_ / format_hash(path));
        std::erase(unsynced_paths_, path);
        return true;
      });
    }
    const std::vector<Path> paths = std::exchange(unsynced_paths_, {});
    lock.unlock();
    for (const Path& path : paths) sync_file(disk_, list_directory_ / format_hash(path));
    if (paths.empty()) return;
    disk_.sync_directory(list_directory_);
    disk_.sync_directory(list_directory_.parent_path());
  } catch (const std::system_error&) {  // As in add_to_list().
  }
}

bool remove_temporary_directory(Disk& disk, const Path& path) {
  for (int attempt = 0; attempt < max_attempt_count && disk.exists(path); ++attempt) {
    try {
      for (const std::string& entry : disk.list_directory(path)) {
        if (disk.get_status(path / entry).is_directory) {
          remove_staging_directory(disk, path / entry, path.parent_path());
        } else {
          disk.remove(path / entry);
        }
      }
      disk.remove_empty_directory(path);
      break;
    } catch (const std::system_error& error) {  // Other nodes may be removing the same directory.
      if (!is_missing_path_error(error) && error.code() != std::errc::directory_not_empty) throw;
    }
  }
  return !disk.exists(path);
}

void remove_listed_directories(Disk& disk, const Path& node_directory, std::uint64_t end_epoch) {
  const Path list_directory = node_directory / list_directory_name;
  std::vector<std::string> names;
  try {
    names = disk.list_directory(list_directory);
  } catch (const std::system_error&) {  // Most nodes have no list.
  }
  for (const std::string& name : names) {
    try {
      const std::string entry = read_file(disk, list_directory / name);
      const Path path = entry.substr(0, entry.find('\0'));
      const Path owner = entry.substr(std::min(path.native().size() + 1, entry.size()));
      // If the owner no longer exists, the run directory has been moved.
      const bool is_copy = !owner.empty() && owner != get_run_directory(disk, list_directory) && disk.exists(owner);
      if (is_copy ||
          (parse_epoch(path.filename()).value_or(end_epoch) < end_epoch && remove_temporary_directory(disk, path))) {
        disk.remove(list_directory / name);
      }
    } catch (const std::system_error&) {  // The next call tries again.
    }
  }
}

}  // namespace reprise::output
