#include "identity/pinned_code.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <random>
#include <thread>

#include "identity/audit/pin_variable.hpp"
#include "identity/file_hash.hpp"

namespace reprise {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* audit_library_name = "libreprise-audit.so";
constexpr const char* first_code_name = "components";
constexpr const char* temporary_extension = ".pinning";
constexpr const char* hash_extension = ".pinned-hash";
/// Checkpoints need the space more.
constexpr std::uint64_t reserved_disk_bytes = std::uint64_t{256} << 20;
constexpr auto copy_timeout = 5s;

Path get_copy_path(const Path& directory, const Path& path) {
  return directory / get_original_path(directory, path).relative_path();
}

/// The path of a loaded file may contain "." and "..". For those, create_directories() of libstdc++ 12 crashes if
/// another process creates the directory during the call.
void create_parent_directories(const Path& path) {
  Path directory;
  std::error_code error;
  for (const Path& name : path.parent_path()) create_directory(directory /= name, error);
}

/// The originals may be in a private directory.
void create_pin_directory(const Path& directory) {
  create_parent_directories(directory);
  if (mkdir(directory.c_str(), S_IRWXU) != 0) chmod(directory.c_str(), S_IRWXU);
}

/// Creates `target` atomically through `write`, unless it exists. The first process to finish wins.
void create_once(const Path& target, const std::function<void(const Path&)>& write) {
  const Path temporary_path = fmt::format("{}.{:x}{}", target.string(), std::random_device()(), temporary_extension);
  std::error_code error;
  try {
    write(temporary_path);
    create_hard_link(temporary_path, target);
  } catch (const std::system_error&) {  // Another process was faster, or the disk is full.
  }
  remove(temporary_path, error);
}

Path get_hash_path(const Path& copy) { return copy.string() + hash_extension; }

std::string format_file_hash(const Path& path) { return fmt::format("{:016x}", hash_file(path).value_or(0)); }

/// Removes the copies that differ from their hashes. The original is then loaded, and refused if it has changed.
void remove_damaged_copies(const std::vector<Path>& copies) {
  for (const Path& copy : copies) {
    std::string hash;
    std::ifstream(get_hash_path(copy)) >> hash;
    std::error_code error;
    if (is_symlink(copy, error) || hash == format_file_hash(copy)) continue;
    remove(copy, error);
    remove(get_hash_path(copy), error);
  }
}

/// Includes the aliases and the audit library.
std::vector<Path> list_copies(const Path& directory) {
  std::vector<Path> copies;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const Path& path = entry->path();
    if (path.extension() == temporary_extension) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file(error) && path.extension() != hash_extension &&
               path != directory / first_code_name) {
      copies.push_back(path);
    }
  }
  return copies;
}

void copy_once(const Path& source, const Path& target) {
  std::error_code error;
  create_parent_directories(target);
  struct statvfs disk {};
  if (exists(target, error) || statvfs(target.parent_path().c_str(), &disk) != 0 || (disk.f_flag & ST_NOEXEC) != 0 ||
      disk.f_bavail * disk.f_frsize < reserved_disk_bytes + file_size(source, error)) {
    return;
  }
  // All nodes get here at once, and one copy is enough unless its process has died.
  const Path marker = target.string() + temporary_extension;
  const auto deadline = std::chrono::steady_clock::now() + (create_directory(marker, error) ? 0s : copy_timeout);
  while (!exists(target, error) && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(50ms);
  if (!exists(target, error)) {
    create_once(target, [&](const Path& path) {
      const auto modification_time = last_write_time(source);
      copy_file(source, path);
      last_write_time(path, modification_time);
      sync_file(get_system_disk(), path);
      if (last_write_time(source) != modification_time) return void(remove(path));
      create_once(get_hash_path(target), [&](const Path& hash_path) {
        write_file(get_system_disk(), hash_path, format_file_hash(path));
        sync_file(get_system_disk(), hash_path);
      });
    });
  }
  remove(marker, error);
}

bool is_private_copy(const Path& path) {
  return std::adjacent_find(path.begin(), path.end(), [](const Path& parent, const Path& name) {
           return parent.native().starts_with("node-") && name == private_files_directory_name;
         }) != path.end();
}

bool is_unchanged(const Path& original, const Path& copy) {
  std::error_code error;
  return file_size(original, error) == file_size(copy, error) &&
         (last_write_time(original, error) == last_write_time(copy, error) || hash_file(original) == hash_file(copy));
}

}  // namespace

Path get_original_path(const Path& directory, const Path& path) {
  return path.native().starts_with(directory.native()) ? Path(path.native().substr(directory.native().size())) : path;
}

Path get_original_executable() {
  constexpr std::string_view deleted_suffix = " (deleted)";
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(deleted_suffix)) path.resize(path.size() - deleted_suffix.size());
  const char* directory = std::getenv(pin_directory_variable);
  return directory != nullptr ? get_original_path(directory, path) : Path(path);
}

Path get_loaded_path(const Path& directory, const Path& path) {
  const Path copy = get_copy_path(directory, path);
  return std::getenv(pin_directory_variable) != nullptr && access(copy.c_str(), R_OK) == 0 ? copy : path;
}

void pin_file(const Path& directory, const Path& path, const Path& source) {
  create_pin_directory(directory);
  if (!is_private_copy(path)) copy_once(source, get_copy_path(directory, path));
}

void pin_alias(const Path& directory, const Path& alias, const Path& path) {
  if (alias.lexically_normal() == path) return;
  std::error_code error;
  create_parent_directories(get_copy_path(directory, alias));
  create_symlink(get_copy_path(directory, path), get_copy_path(directory, alias), error);
}

void pin_audit_library(const Path& directory, const Path& runtime_library) {
  copy_once(runtime_library.parent_path() / audit_library_name, directory / audit_library_name);
}

void check_first_code(const Path& directory, const ComponentHashes& components) {
  const Path path = directory / first_code_name;
  ComponentHashes first_components;
  try {
    first_components = decode_components(read_file(get_system_disk(), path));
  } catch (const std::exception&) {
    create_pin_directory(directory);
    create_once(path, [&](const Path& temporary_path) {
      write_file(get_system_disk(), temporary_path, encode_components(components));
      sync_file(get_system_disk(), temporary_path);
    });
  }
  compare_components(first_components, components, "this process and the first one of the run");
}

PinnedCommand plan_pinned_command(const Path& directory, const Path& executable) {
  PinnedCommand command;
  std::error_code error;
  const Path executable_copy = get_copy_path(directory, absolute(executable));
  const auto is_changed = [&](const Path& copy) {
    return copy != directory / audit_library_name && !is_unchanged(get_original_path(directory, copy), copy);
  };
  // Once one original has changed, the program loads all copies.
  const std::vector<Path> copies = list_copies(directory);
  if (std::ranges::none_of(copies, is_changed)) return command;
  remove_damaged_copies(copies);
  for (const Path& copy : copies) {
    if (!exists(copy, error) || !is_changed(copy)) continue;
    command.changed_paths.push_back(get_original_path(directory, copy));
    if (equivalent(copy, executable_copy, error)) command.executable = executable_copy;
  }
  if (!command.changed_paths.empty() && exists(directory / audit_library_name, error)) {
    Path library = directory / audit_library_name;
    if (library.native().find(':') != std::string::npos) {  // That separates the entries of LD_AUDIT.
      command.audit_library = Descriptor(open(library.c_str(), O_PATH | O_CLOEXEC));
      library = fmt::format("/proc/{}/fd/{}", getpid(), command.audit_library.get());
    }
    command.variables = {fmt::format("LD_AUDIT={}", library.string()),
                         fmt::format("{}={}", pin_directory_variable, directory.string())};
  }
  return command;
}

}  // namespace reprise
