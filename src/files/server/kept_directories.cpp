#include "files/server/kept_directories.hpp"

#include <sys/stat.h>

#include "files/server/system_files.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

std::string get_rights_location(FileView& view, const std::string& path) {
  return view.get_journal().get_note_path(view.get_note_name("rights", path));
}

}  // namespace

void keep_directory_rights(FileView& view, const FileState& directory) {
  if (directory.is_kept || directory.source != FileSource::original) return;
  const std::string location = get_rights_location(view, directory.path);
  if (mkdir(location.c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_errno(errno);
  copy_access_rights(directory.path, location, directory.mode | S_IRWXU);
}

bool restore_directory_rights(FileView& view, const std::string& path, const std::string& destination,
                              mode_t added_mode) {
  const KeptVersion* original = view.get_journal().find_version(path, 0);
  if (original == nullptr || !original->is_directory() || !original->is_changed_by_program) return false;
  if (has_link_above(destination) || !read_attributes(destination).is_directory()) return true;
  const std::string location = get_rights_location(view, path);
  // A journal of 0.7.0 has only the mode.
  copy_access_rights(read_attributes(location).exists() ? location : destination, destination,
                     original->mode | added_mode);
  return true;
}

}  // namespace reprise::files
