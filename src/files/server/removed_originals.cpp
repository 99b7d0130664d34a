#include "files/server/removed_originals.hpp"

#include <fmt/format.h>

#include "files/server/file_backups.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// By itself, this names a note that exists if there is any other of this kind.
constexpr const char* note_kind = "removed";

/// A later file at `path` has another name.
std::string get_note_name(const FileView& view, const std::string& path, const FileAttributes& file) {
  return view.get_note_name(fmt::format("{}-{}", note_kind, file.is_directory() ? 0 : file.modification_time), path);
}

void remove_noted_tree(FileView& view, RealFiles& real_files, const std::string& path) {
  const FileAttributes file = read_attributes(path);
  if (file.is_directory()) {
    for (const auto& [name, kind] : read_directory(path))
      remove_noted_tree(view, real_files, fmt::format("{}/{}", path, name));
    const auto change = view.changes.find(path);
    if (change != view.changes.end() && change->second.kind == FileKind::directory) return;
  }
  const std::optional<std::uint64_t> position = view.journal.read_note(get_note_name(view, path, file));
  if (!file.exists() || !position || *position > view.role.start_position) return;
  real_files.check_epoch();
  back_up_file(view, path);
  real_files.remove_file(path);
}

}  // namespace

void note_removed_original(FileView& view, const FileState& file, std::uint64_t position) {
  // The program may have archived a file that it has read, which the fast-forward does not repeat either.
  if (view.options.writer_notes == nullptr || view.role.has_rank_zero || file.source != FileSource::original ||
      file.is_kept || file.first_path != file.path || view.usages[file.path].is_read) {
    return;
  }
  view.journal.write_note(get_note_name(view, file.path, file), position);
  view.journal.write_note(note_kind, 1);
}

void remove_noted_originals(FileView& view, RealFiles& real_files) {
  if (view.options.writer_notes == nullptr || !view.journal.read_note(note_kind)) return;
  for (const auto& [path, usage] : view.usages) {
    try {
      if (view.records.was_absent(path, 0)) remove_noted_tree(view, real_files, path);
    } catch (const std::system_error&) {  // The program's own call would have left the file too.
    }
  }
}

}  // namespace reprise::files
