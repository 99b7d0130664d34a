#include "checkpoint/output_fence.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <system_error>
#include <utility>

#include "checkpoint/temporary_files.hpp"

namespace reprise::storage {
namespace {

/// Returns false if an older publisher has created a file in `directory` during its removal.
bool remove_contended_directory(Disk& disk, const Path& directory) {
  try {
    disk.remove(directory);
    return true;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::directory_not_empty) throw;
    return false;
  }
}

}  // namespace

void OutputFence::exclude_older_epochs(const Path& directory) {
  if (exclusive_directories_.contains(directory)) return;
  create_directories(disk_, directory);  // Its creator may have crashed before the fsync.
  if (!std::exchange(is_epoch_confirmed_, true)) store_.check_epoch();
  for (const std::string& name : disk_.list_directory(directory)) {
    const std::uint64_t epoch = std::strtoull(name.c_str() + (name.rfind('-') + 1), nullptr, 10);
    if (epoch >= options_.epoch || name != format_temporary_name(epoch)) continue;
    store_.retry_until_success(fmt::format("the removal of {}", (directory / name).string()), [&] {
      return Reply{remove_contended_directory(disk_, directory / name), "another process writes to it"};
    });
  }
  exclusive_directories_.insert(directory);
}

Path OutputFence::prepare_temporary_path(const Path& directory) {
  const Path temporary_directory = directory / format_temporary_name(options_.epoch);
  if (!temporary_directories_.contains(temporary_directory) || !disk_.exists(temporary_directory)) {
    if (!disk_.exists(directory)) create_directories(disk_, directory);
    disk_.create_directory(temporary_directory);
    temporary_directories_[temporary_directory] = true;
    store_.check_epoch();  // It returns or ends the thread, so an unconfirmed directory is never used.
    is_epoch_confirmed_ = true;
  }
  temporary_directories_[temporary_directory] = true;
  exclude_older_epochs(directory);
  return temporary_directory / "file";
}

void OutputFence::remove_unused_directories() {
  for (auto entry = temporary_directories_.begin(); entry != temporary_directories_.end();) {
    if (std::exchange(entry->second, false)) {
      ++entry;
    } else {
      try_remove(disk_, entry->first);
      entry = temporary_directories_.erase(entry);
    }
  }
}

void OutputFence::remove_all_directories() {
  for (const auto& [directory, is_used] : std::exchange(temporary_directories_, {})) try_remove(disk_, directory);
}

std::string OutputFence::format_temporary_name(std::uint64_t epoch) const {
  return fmt::format(".reprise-{:016x}-{}.tmp", compute_checksum(options_.credentials.run_id)[0], epoch);
}

}  // namespace reprise::storage
