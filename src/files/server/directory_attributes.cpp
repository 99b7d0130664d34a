#include "files/server/directory_attributes.hpp"

#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "files/server/kept_directories.hpp"
#include "files/server/system_files.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

/// Gives the real directory `path` the rights of its `proxy`, and leaves it writable.
void apply_proxy_rights(const std::string& proxy, const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
  const mode_t mode = read_attributes(proxy).mode | S_IRWXU;
  // A proxy cannot have a group of which this user is no member.
  if (geteuid() != 0 && status.st_gid != getegid() && group_member(status.st_gid) == 0) {
    chmod(path.c_str(), mode);
  } else {
    copy_access_rights(proxy, path, mode);
  }
}

}  // namespace

std::uint64_t DirectoryAttributes::get_key(const std::string& path) const {
  const std::string name = view_.format_path(path + "/.");
  return XXH3_64bits(name.data(), name.size());
}

// The journal's entries precede the changes, so they are read after the real directory.
const std::string& DirectoryAttributes::get_proxy(const FileState& directory) {
  const std::string& path = directory.path;
  if (const std::string* proxy = private_files_.find_proxy(path)) return *proxy;
  const std::string& proxy = private_files_.get_proxy(path, directory.mode | S_IRWXU);
  std::optional<std::int64_t> time;
  if (directory.source == FileSource::original) {
    const int error = access(path.c_str(), W_OK) != 0 ? errno : 0;
    time = read_directory_time(path);
    if (const auto first_time = view_.get_path_notes().find_first_time(path)) time = first_time;
    journal_.read_new_entries(path);
    const FileAttributes* first = journal_.find_first_attributes(get_key(path));
    mode_t mode = first != nullptr ? first->mode : directory.mode;
    // A proxy belongs to this user, whose permissions must therefore be the owner's.
    if (error == EROFS || !is_owned(path)) mode = error == EROFS || error == EACCES ? 0555 : mode | S_IRWXU;
    if (!restore_directory_rights(view_, path, proxy) && !has_link_above(path)) copy_access_rights(path, proxy);
    chmod(proxy.c_str(), mode);
    original_proxies_.insert(proxy);
  } else if (directory.source == FileSource::output) {
    copy_access_rights(path, proxy, directory.mode | S_IRWXU);
  } else if (directory.source == FileSource::program) {  // It is above an output.
    const pid_t pid = view_.get_issuing_pid();
    inherit_rights(path, proxy, ACCESSPERMS, read_creation_mask(pid != 0 ? pid : getpid()) & ~S_IRWXU);
  }
  if (const auto entry = times_.find(path); entry != times_.end()) time = entry->second;
  if (time) set_modification_time(proxy, *time);
  return proxy;
}

void DirectoryAttributes::inherit_rights(const std::string& path, const std::string& location, mode_t mode,
                                         mode_t mask) {
  const FileState parent = view_.resolve_path(get_parent_path(path) + '/', true, internal_access);
  const bool has_proxy = parent.is_directory() && parent.source != FileSource::direct;
  inherit_access_rights(has_proxy ? get_proxy(parent) : parent.path, location, mode, mask);
  // The file system of the proxy may have no ACLs.
  if (parent.source != FileSource::original || changed_proxies_.contains(get_proxy(parent))) return;
  const mode_t excluded_bits = ACCESSPERMS & ~compute_creation_mode(parent.path, ACCESSPERMS, 0);
  if (const mode_t own_mode = read_attributes(location).mode; (own_mode & excluded_bits) != 0)
    chmod(location.c_str(), own_mode & ~excluded_bits);
}

void DirectoryAttributes::create_directory(const std::string& path, mode_t mode, mode_t mask) {
  if (!view_.get_role().is_writer()) return inherit_rights(path, private_files_.get_proxy(path, S_IRWXU), mode, mask);
  const std::string parent = get_parent_path(path);
  real_files_.check_epoch();
  real_files_.create_parent_directories(path);
  const FileAttributes real = read_attributes(path);
  const mode_t creation_mode = compute_creation_mode(parent, mode & ALLPERMS, mask);
  real_files_.create_directory(path, creation_mode);
  if (!real.is_directory()) return complete_creation_mode(path, creation_mode);
  // A failed epoch or the task of a later launch has created it, or such files have kept a removed one in place.
  if (overlay_.contains(path) || view_.get_path_notes().has_rights_change(path)) {
    inherit_access_rights(parent, path, mode, mask);
  } else if (const mode_t excess_bits = real.mode & (S_IRWXG | S_IRWXO) & ~creation_mode; excess_bits != 0) {
    chmod(path.c_str(), real.mode & ~excess_bits);
  }
}

void DirectoryAttributes::copy_real_rights(const FileState& directory, const std::string& destination) {
  const bool is_real = !has_link_above(directory.path) && read_attributes(directory.path).is_directory();
  copy_access_rights(is_real ? directory.path : get_proxy(directory), destination);
}

void DirectoryAttributes::copy_changed_rights(const std::string& path) {
  const std::string* proxy = private_files_.find_proxy(path);
  if (proxy != nullptr && (overlay_.contains(path) || changed_proxies_.contains(*proxy)))
    apply_proxy_rights(*proxy, path);
}

void DirectoryAttributes::create_output_directories(const std::string& path) {
  if (path.empty() || read_attributes(path).exists()) return;
  const KeptVersion* original = journal_.find_version(path, 0);
  const bool is_removed =
      !overlay_.contains(path) && original != nullptr && original->is_directory() && original->is_changed_by_program;
  const bool has_proxy = view_.get_role().has_rank_zero && !view_.get_role().is_executing && overlay_.contains(path) &&
                         private_files_.find_proxy(path) != nullptr;
  create_output_directories(get_parent_path(path));
  if ((!is_removed && !has_proxy) || mkdir(path.c_str(), S_IRWXU) != 0) return;
  if (has_proxy) return copy_changed_rights(path);
  restore_directory_rights(view_, path, path, S_IRWXU);
}

void DirectoryAttributes::keep_time(const std::string& directory) {
  const bool is_first_change = !times_.contains(directory) && !overlay_.contains(directory);
  if (const auto time =
          is_first_change && view_.get_role().is_executing ? read_directory_time(directory) : std::nullopt)
    view_.get_path_notes().record_first_time(directory, *time);
  times_[directory] = get_file_time();
}

void DirectoryAttributes::prepare_mode_change(const FileState& directory) {
  if (!view_.get_role().is_writer()) {
    changed_proxies_.insert(get_proxy(directory));
    return;
  }
  real_files_.check_epoch();
  keep_time(directory.path);
  keep_mode(directory.path);
}

void DirectoryAttributes::keep_mode(const std::string& path) {
  const FileAttributes real = read_attributes(path);
  if (!real.is_directory() || journal_.find_first_attributes(get_key(path)) != nullptr) return;
  journal_.add_first_attributes(path, get_key(path),
                                has_replaced_original(path) ? *journal_.find_version(path, 0) : real);
}

bool DirectoryAttributes::has_replaced_original(const std::string& path) const {
  const KeptVersion* original = journal_.find_version(path, 0);
  return original != nullptr && original->is_directory() && overlay_.contains(path);
}

void DirectoryAttributes::forget_directory(const std::string& path) {
  times_.erase(path);
  if (const std::string* proxy = private_files_.find_proxy(path)) changed_proxies_.erase(*proxy);
}

void DirectoryAttributes::make_writable() {
  for (const auto& [path, versions] : journal_.get_versions()) {
    if (!overlay_.contains(path)) restore_directory_rights(view_, path, path);
  }
  for (const auto& [key, first] : journal_.get_first_attributes()) {
    if (key != get_key(first.path)) continue;
    final_modes_[first.path] = first.mode;
    if (const std::string* proxy = private_files_.find_proxy(first.path);
        proxy != nullptr &&
        (has_replaced_original(first.path) || (original_proxies_.contains(*proxy) && overlay_.contains(first.path))))
      changed_proxies_.insert(*proxy);
  }
  for (const std::string& proxy : changed_proxies_) {
    const std::string path = private_files_.translate_proxy(proxy);
    const FileAttributes real = read_attributes(path);
    if (path == proxy || (real.is_directory() && !is_owned(path))) continue;
    keep_mode(path);
    final_modes_[path] = read_attributes(proxy).mode;
    if (!has_link_above(path)) apply_proxy_rights(proxy, path);
  }
  for (const auto& [path, mode] : final_modes_) {
    if (!has_link_above(path) && read_attributes(path).is_directory()) chmod(path.c_str(), mode | S_IRWXU);
  }
}

void DirectoryAttributes::install_directory(const std::string& path) {
  const bool is_new = has_link_above(path) || !read_attributes(path).is_directory();
  // No earlier writer of this machine has created it, so it comes from a restored output or another job.
  const KeptVersion* original = journal_.find_version(path, 0);
  const bool is_foreign =
      original != nullptr && original->epoch == view_.get_role().epoch && private_files_.find_proxy(path) != nullptr;
  if (!is_new && !is_foreign && !view_.get_path_notes().has_rights_change(path)) {
    real_files_.check_epoch();
    // The program may have renamed a read-only directory.
    const mode_t mode = read_attributes(path).mode;
    if ((mode & S_IRWXU) != S_IRWXU && chmod(path.c_str(), mode | S_IRWXU) == 0) final_modes_.try_emplace(path, mode);
    return;
  }
  const std::string& proxy = get_proxy(view_.resolve_path(path, false, internal_access));
  real_files_.create_directory(path, S_IRWXU);
  apply_proxy_rights(proxy, path);
  final_modes_[path] = read_attributes(proxy).mode;
}

void DirectoryAttributes::install_modes() {
  const std::map<std::string, mode_t> modes = std::exchange(final_modes_, {});
  for (auto entry = modes.rbegin(); entry != modes.rend(); ++entry) {
    const auto& [path, mode] = *entry;
    if (!has_link_above(path) && read_attributes(path).is_directory()) chmod(path.c_str(), mode);
  }
}

}  // namespace reprise::files
