#include "files/server/file_storage.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t min_free_bytes = std::uint64_t{1} << 20;
constexpr std::size_t max_placeholder_count = 8;

}  // namespace

PrivateFiles::~PrivateFiles() {
  std::error_code error;
  fs::remove_all(directory_, error);
}

std::string PrivateFiles::allocate_location() {
  if (std::error_code error; location_count_ == 0) {
    fs::create_directories(get_parent_path(directory_), error);
    if (mkdir(directory_.c_str(), 0700) != 0)
      throw Error(fmt::format("cannot create {}: {}", directory_, std::strerror(errno)));
  }
  return fmt::format("{}/{}", directory_, ++location_count_);
}

const std::string& PrivateFiles::get_proxy(const std::string& path, mode_t mode) {
  if (const std::string* proxy = find_proxy(path)) return *proxy;
  const std::string proxy = allocate_location();
  if (mkdir(proxy.c_str(), mode) != 0) throw Error(fmt::format("cannot create {}: {}", proxy, std::strerror(errno)));
  paths_by_proxy_[proxy] = path;
  return proxies_[path] = proxy;
}

const std::string* PrivateFiles::find_proxy(const std::string& path) const {
  const auto proxy = proxies_.find(path);
  return proxy == proxies_.end() ? nullptr : &proxy->second;
}

void PrivateFiles::rename_proxy(const std::string& old_path, const std::string& new_path) {
  auto entry = proxies_.extract(old_path);
  if (entry.empty()) return;
  remove_proxy(new_path);
  paths_by_proxy_[entry.mapped()] = new_path;
  proxies_[new_path] = entry.mapped();
}

void PrivateFiles::remove_proxy(const std::string& path) {
  if (auto entry = proxies_.extract(path); !entry.empty()) {
    rmdir(entry.mapped().c_str());
    paths_by_proxy_.erase(entry.mapped());
  }
}

std::string PrivateFiles::translate_proxy(const std::string& location) const {
  const auto path = paths_by_proxy_.find(location);
  return path == paths_by_proxy_.end() ? location : path->second;
}

const std::string& PrivateFiles::get_placeholder(const FileState& file) {
  const std::pair version(file.first_path, file.version);
  const auto placeholder = std::ranges::find(placeholders_, version, &Placeholder::version);
  if (placeholder != placeholders_.end()) return placeholder->location;
  for (; placeholders_.size() >= max_placeholder_count; placeholders_.pop_front())
    unlink(placeholders_.front().location.c_str());
  const std::string location = allocate_location();
  create_placeholder(location, file);
  placeholders_.push_back({version, location});
  return placeholders_.back().location;
}

const std::string* PrivateFiles::fill_placeholder(const FileState& file) {
  const auto placeholder =
      std::ranges::find(placeholders_, std::pair(file.first_path, file.version), &Placeholder::version);
  if (placeholder == placeholders_.end() || !file.is_versioned()) return nullptr;
  if (!placeholder->is_filled) copy_file(file.location, placeholder->location, file.path);
  placeholder->is_filled = true;
  return &placeholder->location;
}

void PrivateFiles::check_free_space() {
  if (std::error_code error; has_copies()) has_been_full_ |= fs::space(directory_, error).available < min_free_bytes;
}

void PrivateFiles::require_complete_copies(const std::string& path) {
  check_free_space();
  if (has_been_full_)
    throw Error(fmt::format("cannot regenerate {}, because the disk of {} was full", path, directory_));
}

std::string RealFiles::allocate_location(const std::string& path) {
  check_epoch();
  const std::string directory = get_parent_path(path) + '/';
  fs::create_directories(directory);
  std::string location;
  for (const std::uint64_t epoch : journal_.get_recent_epochs()) {  // A failed writer may have left its file.
    location = fmt::format("{}{}new-{:x}-{}", directory, hidden_name_prefix, journal_.get_token(), epoch);
    unlink(location.c_str());
  }
  return location;
}

std::string RealFiles::move_into_fence(const std::string& location) {
  check_epoch();
  std::string fenced_location = journal_.get_fence_directory() + "/entry";
  if (rename(location.c_str(), fenced_location.c_str()) == 0) return fenced_location;
  check_epoch();
  return location;
}

void RealFiles::move_file(const std::string& location, const std::string& path) {
  fs::create_directories(get_parent_path(path) + '/');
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

void RealFiles::remove_file(const std::string& path) {
  const FileAttributes attributes = read_attributes(path);
  if (attributes.is_directory()) return remove_directory(path);
  if (attributes.exists()) fs::remove(move_into_fence(path));
}

void RealFiles::remove_tree(const std::string& path) { fs::remove_all(move_into_fence(path)); }

void RealFiles::create_directory(const std::string& path, mode_t mode) {
  check_epoch();
  if (read_attributes(path).is_directory()) return;
  remove_file(path);
  fs::create_directories(get_parent_path(path) + '/');
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) throw_errno(errno);
}

void RealFiles::remove_directory(const std::string& path) {
  check_epoch();
  if (rmdir(path.c_str()) != 0 && errno != ENOTEMPTY && errno != ENOENT && errno != ENOTDIR) throw_errno(errno);
}

}  // namespace reprise::files
