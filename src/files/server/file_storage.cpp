#include "files/server/file_storage.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "files/server/file_backups.hpp"
#include "files/server/kept_directories.hpp"
#include "files/server/system_files.hpp"
#include "files/server/version_retention.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t min_free_bytes = std::uint64_t{1} << 20;
constexpr std::size_t max_placeholder_count = 8;
constexpr std::size_t max_removed_proxy_count = 4096;

[[noreturn]] void throw_creation_error(const std::string& location, int error) {
  throw_disk_error(error, fmt::format("cannot create {}: {}", location, std::strerror(error)));
}

/// Gives `location` the group and the ACL of the original or output `file`, which `cp -p` passes on, and `mode`.
void copy_version_rights(const FileState& file, const std::string& location, mode_t mode) {
  const std::array sources{file.location, file.path, file.first_path};
  const auto source = std::ranges::find_if(
      sources, [](const std::string& path) { return read_attributes(path).kind == FileKind::regular; });
  source != sources.end() ? copy_access_rights(*source, location, mode)
                          : inherit_access_rights(get_parent_path(file.first_path), location, mode, 0);
  chmod(location.c_str(), mode);
}

}  // namespace

void PrivateFiles::remove_files() {
  std::error_code error;
  fs::remove_all(directory_, error);
}

std::string PrivateFiles::allocate_location() {
  if (std::error_code error; location_count_ == 0) {
    fs::create_directories(get_parent_path(directory_), error);
    if (is_space_error(error.value())) throw_creation_error(directory_, error.value());
    if (mkdir(directory_.c_str(), 0700) != 0) throw_creation_error(directory_, errno);
  }
  return fmt::format("{}/{}", directory_, ++location_count_);
}

const std::string& PrivateFiles::get_proxy(const std::string& path, mode_t mode) {
  if (const std::string* proxy = find_proxy(path)) return *proxy;
  const std::string proxy = allocate_location();
  if (mkdir(proxy.c_str(), mode) != 0) throw_creation_error(proxy, errno);
  paths_by_proxy_[proxy] = path;
  return proxies_[path] = proxy;
}

const std::string* PrivateFiles::find_proxy(const std::string& path) const {
  const auto proxy = proxies_.find(path);
  return proxy == proxies_.end() ? nullptr : &proxy->second;
}

void PrivateFiles::rename_proxy(const std::string& old_path, const std::string& new_path) {
  const auto directory = entered_directories_.extract(old_path);
  auto entry = proxies_.extract(old_path);
  if (!entry.empty()) remove_proxy(new_path);
  if (!directory.empty()) {
    entered_directories_[new_path] = directory.mapped();
    entered_paths_[directory.mapped()] = new_path;
  }
  if (entry.empty()) return;
  paths_by_proxy_[entry.mapped()] = new_path;
  proxies_[new_path] = entry.mapped();
}

void PrivateFiles::add_entered_directory(const std::string& path) {
  const FileId id = read_file_id(path);
  if (const auto previous = entered_directories_.find(path); previous != entered_directories_.end())
    entered_paths_.erase(previous->second);
  entered_directories_[path] = id;
  entered_paths_[id] = path;
}

const std::string* PrivateFiles::find_entered_directory(FileId id) const {
  const auto path = entered_paths_.find(id);
  return path == entered_paths_.end() ? nullptr : &path->second;
}

void PrivateFiles::remove_proxy(const std::string& path) {
  if (const auto directory = entered_directories_.extract(path); !directory.empty())
    entered_paths_.erase(directory.mapped());
  if (auto entry = proxies_.extract(path); !entry.empty()) {
    rmdir(entry.mapped().c_str());
    paths_by_proxy_.erase(entry.mapped());
    if (removed_proxies_.size() == max_removed_proxy_count) removed_proxies_.pop_front();
    removed_proxies_.emplace_back(entry.mapped(), path);
  }
}

const std::string* PrivateFiles::find_removed_directory(const std::string& location) const {
  if (!is_within(location, directory_) || paths_by_proxy_.contains(location)) return nullptr;
  const auto entry = std::ranges::find(removed_proxies_, location, &std::pair<std::string, std::string>::first);
  return entry != removed_proxies_.end() ? &entry->second : nullptr;
}

std::string PrivateFiles::translate_proxy(const std::string& location) const {
  const auto path = paths_by_proxy_.find(location);
  return path == paths_by_proxy_.end() ? location : path->second;
}

const std::string& PrivateFiles::get_placeholder(std::uint64_t key, const FileState& source, const FileAttributes& file,
                                                 bool should_pin) {
  if (!placeholders_.contains(key)) {
    for (; recent_keys_.size() >= max_placeholder_count; recent_keys_.pop_front()) {
      const auto oldest = placeholders_.find(recent_keys_.front());
      if (oldest != placeholders_.end() && !oldest->second.is_pinned && !oldest->second.is_awaited)
        remove_placeholder(oldest->first);
    }
    const std::string location = allocate_location();
    create_placeholder(location, file);
    copy_version_rights(source, location, file.mode);
    placeholders_[key] = {location, file};
    recent_keys_.push_back(key);
  }
  Placeholder& placeholder = placeholders_[key];
  placeholder.is_pinned |= should_pin;
  return placeholder.location;
}

void PrivateFiles::update_placeholder(std::uint64_t key, const FileAttributes& file) {
  const auto entry = placeholders_.find(key);
  if (entry == placeholders_.end()) return;
  Placeholder& placeholder = entry->second;
  if (placeholder.is_pinned || placeholder.is_filled || placeholder.attributes == file) return;
  chmod(placeholder.location.c_str(), S_IRUSR | S_IWUSR);
  create_placeholder(placeholder.location, file);
  placeholder.attributes = file;
}

void PrivateFiles::keep_until_filled(std::uint64_t key) {
  if (const auto entry = placeholders_.find(key); entry != placeholders_.end())
    entry->second.is_awaited = !entry->second.is_filled;
}

const std::string* PrivateFiles::find_pinned_placeholder(std::uint64_t key) const {
  const auto entry = placeholders_.find(key);
  return entry != placeholders_.end() && entry->second.is_pinned ? &entry->second.location : nullptr;
}

const std::string* PrivateFiles::fill_placeholder(std::uint64_t key, const FileState& file) {
  const auto entry = placeholders_.find(key);
  if (entry == placeholders_.end() || !file.is_versioned()) return nullptr;
  Placeholder& placeholder = entry->second;
  if (!placeholder.is_filled) {
    const FileAttributes attributes = read_attributes(placeholder.location);
    const Descriptor content = open_location(file, O_RDONLY);
    chmod(placeholder.location.c_str(), S_IRUSR | S_IWUSR);
    // The program may have changed the rights of a pinned one.
    copy_open_file(content, open_path(placeholder.location, O_WRONLY), file.path, !placeholder.is_pinned);
    set_attributes(placeholder.location, attributes);
    require_unchanged(file, read_attributes(content));
  }
  placeholder.is_filled = true;
  if (std::exchange(placeholder.is_awaited, false)) recent_keys_.push_back(key);
  return &placeholder.location;
}

void PrivateFiles::remove_placeholder(std::uint64_t key) {
  if (const auto entry = placeholders_.extract(key); !entry.empty()) unlink(entry.mapped().location.c_str());
}

void PrivateFiles::check_free_space() {
  if (std::error_code error; has_copies()) has_been_full_ |= fs::space(directory_, error).available < min_free_bytes;
}

void PrivateFiles::require_complete_copies(const std::string& path) {
  check_free_space();
  if (has_been_full_)
    throw FullDiskError(fmt::format("cannot regenerate {}, because the disk of {} was full", path, directory_));
}

void RealFiles::create_parent_directories(const std::string& path) {
  // A failed epoch may have replaced one by a file or a symbolic link.
  const std::string parent = get_parent_path(path);
  if (parent.empty() || (!has_link_above(parent) && read_attributes(parent).is_directory())) return;
  create_directory(parent, ACCESSPERMS);
  if (!view_.get_overlay().contains(parent)) restore_directory_rights(view_, parent, parent, S_IRWXU);
}

std::string RealFiles::allocate_location(const std::string& path) {
  check_epoch();
  const std::string directory = get_parent_path(path) + '/';
  create_parent_directories(path);
  mark_directory(path);
  std::string location;
  for (const std::uint64_t epoch : journal_.get_recent_epochs()) {  // A failed writer may have left its file.
    location = fmt::format("{}{}new-{:x}-{}", directory, hidden_name_prefix, journal_.get_token(), epoch);
    unlink(location.c_str());
  }
  // Another user has taken the name.
  if (read_attributes(location).exists()) location += fmt::format("-{:x}", std::random_device()());
  return location;
}

std::string RealFiles::move_into_fence(const std::string& location) {
  prepare_removal(location);
  check_epoch();
  std::string fenced_location = journal_.get_fence_directory() + "/entry";
  if (rename(location.c_str(), fenced_location.c_str()) == 0) return fenced_location;
  check_epoch();
  return location;
}

void RealFiles::move_file(const std::string& location, const std::string& path) {
  create_parent_directories(path);
  mark_directory(path);
  if (read_attributes(location).kind == FileKind::symlink && journal_.find_version(path, 0) == nullptr) {
    // Only outputs have had this path. A repeat of their launches must not follow the link.
    keep_version(view_, {{}, path, FileSource::original, "", path}, {.end_position = 0, .expiry_position = 0});
    journal_.prepare_sync()();
  }
  prepare_removal(path);
  const std::string fenced_location = move_into_fence(location);
  if (read_attributes(path).is_directory()) fs::remove_all(path);  // A failed epoch has left it.
  if (rename(fenced_location.c_str(), path.c_str()) == 0) {
    unlink(fenced_location.c_str());  // It remains if `path` was another link to the same file.
    return;
  }
  const int error = errno;
  rename(fenced_location.c_str(), location.c_str());
  check_epoch();
  throw_errno(error);
}

void RealFiles::move_copy(const std::string& location, const std::string& path) {
  if (read_attributes(path).exists()) sync_regular_file(location);
  move_file(location, path);
}

void RealFiles::remove_file(const std::string& path) {
  if (has_link_above(path)) return;  // The link has replaced the file's directory, and leads to other files.
  const FileAttributes attributes = read_attributes(path);
  if (attributes.is_directory()) return remove_directory(path);
  if (attributes.exists()) fs::remove(move_into_fence(path));
}

void RealFiles::remove_tree(const std::string& path) { fs::remove_all(move_into_fence(path)); }

void RealFiles::create_directory(const std::string& path, mode_t mode) {
  check_epoch();
  create_parent_directories(path);
  if (read_attributes(path).is_directory()) return;
  back_up_file(view_, path);
  remove_file(path);
  mark_directory(path);
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) throw_errno(errno);
}

void RealFiles::remove_directory(const std::string& path) {
  check_epoch();
  unlink(journal_.get_marker_path(path + '/').c_str());
  if (rmdir(path.c_str()) != 0 && errno != ENOTEMPTY && errno != ENOENT && errno != ENOTDIR) throw_errno(errno);
}

}  // namespace reprise::files
