#include "platform/file_owner.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

namespace reprise {

bool belongs_to_other_user(const std::filesystem::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || status.st_uid == geteuid()) return false;
  // NFS with root_squash, CIFS and FAT give new entries another owner than their creator.
  std::string probe_path = path.parent_path() / ".reprise-owner-XXXXXX";
  if (mkdtemp(probe_path.data()) == nullptr) return true;
  struct stat probe_status {};
  const bool is_same_owner = lstat(probe_path.c_str(), &probe_status) == 0 && probe_status.st_uid == status.st_uid;
  rmdir(probe_path.c_str());
  return !is_same_owner;
}

}  // namespace reprise
