#include "files/server/removed_originals.hpp"

#include <fmt/format.h>

#include "files/server/copied_files.hpp"
#include "files/server/file_backups.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// By itself, this names a note that exists if there is any other of this kind.
constexpr const char* note_kind = "removed";
/// By itself, this names the position of the first trial's checkpoint. Later look-ups start no trial, since a loop that
/// uses a new path in each step would restart the follower at each checkpoint.
constexpr const char* trial_note_kind = "trial";

/// Whether the real file `path` is known not to be a result of this run, which may be ahead of the process.
bool precedes_run(FileView& view, const std::string& path) {
  return view.options.writer_notes != nullptr && view.journal.is_linked() && view.journal.get_writer_epoch() == 0 &&
         !view.records.has_resumes() && is_within(path, view.options.working_directory) &&
         read_file_id(get_parent_path(path)).first == read_file_id(view.options.working_directory).first &&
         read_change_time(path) < read_creation_time(view.journal.get_output_directory().parent_path());
}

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

bool add_trial_path(FileView& view, const std::string& path, const Access& access) {
  if (view.trial_paths.contains(path)) return true;
  if (!view.role.is_follower || !precedes_run(view, path)) return false;
  view.journal.write_note(trial_note_kind, view.role.start_position);
  const std::string name = view.get_note_name(trial_note_kind, path);
  if (view.journal.read_note(trial_note_kind) <= access.caller.position || view.journal.read_note(name)) return false;
  view.journal.write_note(name, 1);
  return view.journal.read_note(name) && view.trial_paths.insert(path).second;  // The disk may be full.
}

std::string describe_trial(const FileView& view) {
  return fmt::format("the standby restarts, because it has seen {}, which the checkpoint records as absent",
                     view.format_path(*view.trial_paths.begin()));
}

void check_trial(const FileView& view, Operation operation) {
  if (view.trial_paths.empty() || (operation != Operation::expect_records && operation != Operation::start_execution &&
                                   operation != Operation::list_output_changes)) {
    return;
  }
  throw RestartError(describe_trial(view));
}

void note_removed_original(FileView& view, const FileState& file, std::uint64_t position) {
  // The program may have archived a file that it has read, which the fast-forward does not repeat either.
  if (view.options.writer_notes == nullptr || view.role.has_rank_zero || file.source != FileSource::original ||
      file.is_kept || file.first_path != file.path || view.usages[file.path].is_read ||
      (!view.trial_paths.empty() && !precedes_run(view, file.path))) {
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
