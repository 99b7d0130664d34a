#include "files/server/local_publications.hpp"

#include "files/output_change.hpp"

namespace reprise::files {
namespace {

/// A symbolic link to a position.
Path get_link(FileView& view, const std::string& path) {
  return view.journal.get_output_directory() / view.get_note_name("local", get_parent_path(path) + "/.") /
         view.get_note_name("path", path);
}

}  // namespace

// Without the note, a task that reads the output stops the run.
void note_local_output(FileView& view, const std::string& path, std::uint64_t position) {
  const Path link = get_link(view, path);
  std::error_code ignored;
  create_directories(link.parent_path(), ignored);
  if (position == max_position) return;
  remove(link, ignored);
  create_symlink(std::to_string(position), link, ignored);
}

bool is_in_local_directory(FileView& view, const std::string& path) {
  return exists(get_link(view, path).parent_path());
}

bool has_local_version(FileView& view, const FileState& file, std::uint64_t position) {
  std::error_code error;
  const std::uint64_t task_position =
      std::strtoull(read_symlink(get_link(view, file.first_path), error).c_str(), nullptr, 10);
  view.journal.write_note(usage_note_name, 1);  // An extension of the run needs the links too.
  // The points of an index launch have successive positions. A failed epoch may have published a later version.
  return !error && task_position + 1 >= file.version && task_position < position;
}

void remove_store_part(const FileView& view, const FileState& file) {
  if (!view.options.are_outputs_local || !view.role.is_executing || file.source != FileSource::output ||
      !file.is_directory()) {
    return;
  }
  const std::string node_name = get_file_name(get_parent_path(view.options.backup_directory));
  std::error_code ignored;
  std::filesystem::remove_all(file.first_path + part_suffix + node_name.substr(node_name.rfind('-') + 1), ignored);
}

}  // namespace reprise::files
