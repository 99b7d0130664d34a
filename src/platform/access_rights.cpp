#include "platform/access_rights.hpp"

#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <string_view>
#include <tuple>

namespace reprise {
namespace {

constexpr const char* access_acl_name = "system.posix_acl_access";
constexpr const char* default_acl_name = "system.posix_acl_default";

/// Returns a `st_mode` of 0 if `path` is missing.
struct stat read_entry_status(const std::string& path) {
  struct stat status {};
  (path.starts_with("/proc/self/fd/") ? stat : lstat)(path.c_str(), &status);
  return status;
}

/// Returns an empty text if `path` lacks the attribute.
std::string read_extended_attribute(const std::string& path, const char* name) {
  std::string value(std::max<ssize_t>(0, getxattr(path.c_str(), name, nullptr, 0)), '\0');
  if (!value.empty()) value.resize(std::max<ssize_t>(0, getxattr(path.c_str(), name, value.data(), value.size())));
  return value;
}

bool supports_acls(const std::string& path) {
  return getxattr(path.c_str(), access_acl_name, nullptr, 0) >= 0 || errno != EOPNOTSUPP;
}

/// Removes the ACL `name` if `acl` is empty. Returns whether `path` has `acl` afterwards.
bool write_acl(const std::string& path, const char* name, const std::string& acl) {
  if (!acl.empty()) return setxattr(path.c_str(), name, acl.data(), acl.size(), 0) == 0;
  return removexattr(path.c_str(), name) == 0 || errno == ENODATA || errno == EOPNOTSUPP;
}

/// Calls `visit` for each entry of `acl`, and stores the changes that it makes.
template <class Visitor>
void visit_acl_entries(std::string& acl, const Visitor& visit) {
  posix_acl_xattr_entry entry{};
  for (std::size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof entry <= acl.size();
       offset += sizeof entry) {
    std::memcpy(&entry, &acl[offset], sizeof entry);
    visit(entry);
    std::memcpy(&acl[offset], &entry, sizeof entry);
  }
}

/// Removes the permissions that `mode` lacks from the entries of `acl` that stand for a mode, and returns that mode.
mode_t restrict_acl(std::string& acl, mode_t mode) {
  int group_tag = ACL_GROUP_OBJ;
  visit_acl_entries(acl, [&](const posix_acl_xattr_entry& entry) {
    if (le16toh(entry.e_tag) == ACL_MASK) group_tag = ACL_MASK;
  });
  mode_t result = mode & ~ACCESSPERMS;
  visit_acl_entries(acl, [&](posix_acl_xattr_entry& entry) {
    const int tag = le16toh(entry.e_tag);
    if (tag != ACL_USER_OBJ && tag != group_tag && tag != ACL_OTHER) return;
    const unsigned shift = tag == ACL_USER_OBJ ? 6 : tag == ACL_OTHER ? 0 : 3;
    const mode_t permissions = le16toh(entry.e_perm) & (mode >> shift) & S_IRWXO;
    entry.e_perm = htole16(permissions);
    result |= permissions << shift;
  });
  return result;
}

struct AccessRights {
  gid_t group = 0;
  mode_t mode = 0;
  std::string access_acl;
  std::string default_acl;
};

/// No step gives anyone a permission that neither the old nor the new `rights` give.
void apply_access_rights(const std::string& path, const struct stat& status, AccessRights rights) {
  const auto restrict_group = [&] { rights.mode &= ~S_IRWXG | (rights.mode << 3U); };
  if (status.st_gid != rights.group) {
    if ((status.st_mode & S_IRWXG) != 0) chmod(path.c_str(), status.st_mode & ALLPERMS & ~S_IRWXG);
    if (chown(path.c_str(), static_cast<uid_t>(-1), rights.group) != 0) restrict_group();
  }
  restrict_acl(rights.access_acl, rights.mode);
  if (!write_acl(path, access_acl_name, rights.access_acl)) restrict_group();
  if (S_ISDIR(status.st_mode)) write_acl(path, default_acl_name, rights.default_acl);
  chmod(path.c_str(), rights.mode);
}

}  // namespace

mode_t compute_creation_mode(const std::string& directory, mode_t mode, mode_t mask) {
  std::string acl = read_extended_attribute(directory + "/.", default_acl_name);
  return acl.empty() ? mode & ~mask : restrict_acl(acl, mode);
}

bool is_shared_directory(const std::string& directory) {
  return (read_entry_status(directory + '/').st_mode & S_ISGID) != 0 ||
         !read_extended_attribute(directory + '/', default_acl_name).empty();
}

void inherit_access_rights(const std::string& directory, const std::string& path, mode_t mode, mode_t mask) {
  const struct stat parent = read_entry_status(directory + '/');
  const struct stat status = read_entry_status(path);
  if (status.st_mode == 0 || S_ISLNK(status.st_mode)) return;
  const bool has_parent_group = (parent.st_mode & S_ISGID) != 0;
  if (S_ISDIR(status.st_mode)) mode = (mode & (ACCESSPERMS | S_ISVTX)) | (parent.st_mode & S_ISGID);
  const std::string default_acl = read_extended_attribute(directory + '/', default_acl_name);
  std::string acl = default_acl;
  mode = acl.empty() ? mode & ~mask : restrict_acl(acl, mode);
  apply_access_rights(path, status, {has_parent_group ? parent.st_gid : getegid(), mode & ALLPERMS, acl, default_acl});
}

void copy_access_rights(const std::string& source, const std::string& destination, std::optional<mode_t> mode) {
  const struct stat source_status = read_entry_status(source);
  const struct stat status = read_entry_status(destination);
  const bool is_directory = S_ISDIR(status.st_mode);
  if (is_directory ? !S_ISDIR(source_status.st_mode) : !S_ISREG(status.st_mode) || !S_ISREG(source_status.st_mode))
    return;
  const std::string& acl_source = supports_acls(source) ? source : destination;
  apply_access_rights(destination, status,
                      {source_status.st_gid, mode.value_or(source_status.st_mode & ALLPERMS),
                       read_extended_attribute(acl_source, access_acl_name),
                       is_directory ? read_extended_attribute(acl_source, default_acl_name) : ""});
}

void copy_extended_attributes(const std::string& source, const std::string& destination) {
  const struct stat status = read_entry_status(source);
  if (!S_ISREG(status.st_mode) || !S_ISREG(read_entry_status(destination).st_mode)) return;
  if (geteuid() == 0) std::ignore = chown(destination.c_str(), status.st_uid, static_cast<gid_t>(-1));
  std::string names(std::max<ssize_t>(0, listxattr(source.c_str(), nullptr, 0)), '\0');
  if (!names.empty()) listxattr(source.c_str(), names.data(), names.size());
  for (const char* name = names.c_str(); *name != '\0'; name += std::strlen(name) + 1) {
    if (std::string_view(name) == access_acl_name) continue;
    const std::string value = read_extended_attribute(source, name);
    setxattr(destination.c_str(), name, value.data(), value.size(), 0);
  }
}

}  // namespace reprise
