#include "files/server/local_rights.hpp"

#include <sys/stat.h>

#include "files/server/system_files.hpp"

namespace reprise::files {

void LocalRights::record_replaced_file(const FileState& file, mode_t mode) {
  if (!view_.get_options().has_other_machines()) return;
  const bool is_real = file.is_versioned() && file.first_path == file.path &&
                       view_.get_usages().get_usage(file.path).modification != Modification::attributes;
  if (is_real) return;
  if (file.kind == FileKind::regular) {
    replaced_modes_[file.path] = mode;
  } else {
    replaced_modes_.erase(file.path);
  }
}

void LocalRights::prepare_publication(const std::string& path, const std::string& staging_path) {
  VersionJournal& journal = view_.get_journal();
  journal.read_new_entries({});
  if (view_.get_role().has_rank_zero || journal.get_writer_epoch() >= view_.get_role().epoch) return;
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory)) {
    directories_.copy_changed_rights(directory);
    output_directories_.insert(directory);
  }
  const auto replaced_mode = replaced_modes_.find(path);
  if (replaced_mode == replaced_modes_.end() || !read_attributes(staging_path).exists()) return;
  // The staged file takes the mode of the real one, unless its task has set one.
  if (read_attributes(path).kind == FileKind::regular) {
    chmod(path.c_str(), replaced_mode->second);
  } else if (read_attributes(staging_path).mode == get_system_disk().get_creation_mode(get_parent_path(path))) {
    chmod(staging_path.c_str(), replaced_mode->second);
  }
}

void LocalRights::change_mode(const FileState& file, mode_t mode) {
  const bool is_directory = file.is_directory() && file.source != FileSource::output;
  const std::string& path = is_directory ? file.path : file.first_path;
  if (!output_directories_.contains(is_directory ? path : get_parent_path(path)) || view_.get_role().has_rank_zero)
    return;
  // Later outputs need a writable directory.
  if (is_directory || file.source == FileSource::output) chmod(path.c_str(), mode | (is_directory ? S_IRWXU : S_IRUSR));
}

}  // namespace reprise::files
