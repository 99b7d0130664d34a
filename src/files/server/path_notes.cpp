#include "files/server/path_notes.hpp"

#include "files/server/file_view.hpp"

namespace reprise::files {
namespace {

constexpr const char* absence_note_kind = "absent";
constexpr const char* creation_note_kind = "task-creation";
constexpr const char* listing_note_kind = "task-listing";
constexpr const char* rights_note_kind = "rights-change";
constexpr const char* store_note_kind = "store";
constexpr const char* time_note_kind = "time";
constexpr const char* task_read_note_kind = "read";
constexpr const char* task_directory_note_kind = "task-directory";

}  // namespace

void PathNotes::write_note(std::string_view kind, const std::string& path, std::uint64_t value) {
  view_.get_journal().write_note(view_.get_note_name(kind, path), value);
}

std::optional<std::uint64_t> PathNotes::read_note(std::string_view kind, const std::string& path) {
  return view_.get_journal().read_note(view_.get_note_name(kind, path));
}

void PathNotes::record_absence(const FileState& file) {
  if (view_.get_role().is_executing && file.source == FileSource::original && !file.exists() &&
      file.first_path == file.path)
    write_note(absence_note_kind, file.path, view_.get_skipped_position());
}

void PathNotes::record_absent_directories(const std::string& path, std::uint64_t position) {
  const PathUsages& usages = view_.get_usages();
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory)) {
    const PathUsage& usage = usages.get_usage(directory);
    if ((usage.is_observed() || usages.is_listed(get_parent_path(directory))) &&
        usage.original_attributes == FileAttributes{} && absent_directories_.insert(directory).second) {
      if (view_.get_overlay().has_source(directory, FileSource::task))
        write_note(task_directory_note_kind, directory, 1);
      write_note(absence_note_kind, directory, position);
    }
  }
}

bool PathNotes::was_absent(const std::string& path) {
  return read_note(absence_note_kind, path) >= view_.get_skipped_position();
}

bool PathNotes::is_task_directory(const std::string& path) {
  return read_note(task_directory_note_kind, path).has_value();
}

void PathNotes::record_task_creation(const FileState& file) {
  if (file.source == FileSource::original && !file.exists() && view_.get_records().is_missed(file.path))
    write_note(creation_note_kind, file.path, 1);
}

bool PathNotes::is_created_by_task(const std::string& path) { return read_note(creation_note_kind, path).has_value(); }

void PathNotes::record_listed_task_files(const std::string& directory) {
  write_note(listing_note_kind, directory + "/.", 1);
}

bool PathNotes::has_listed_task_files(const std::string& directory) {
  return read_note(listing_note_kind, directory + "/.").has_value();
}

void PathNotes::record_store(const std::string& path) { write_note(store_note_kind, path, view_.get_role().epoch); }

bool PathNotes::may_hold_later_store(const std::string& path) {
  const std::uint64_t epoch = view_.get_role().epoch;
  return epoch > 1 && view_.get_skipped_position() == 0 && read_note(store_note_kind, path).value_or(epoch) < epoch;
}

void PathNotes::record_rights_change(const std::string& path) {
  if (view_.get_role().is_writer()) return write_note(rights_note_kind, path, 1);
  private_rights_changes_.insert(path);
}

bool PathNotes::has_rights_change(const std::string& path) {
  return private_rights_changes_.contains(path) || read_note(rights_note_kind, path).has_value();
}

void PathNotes::record_first_time(const std::string& directory, std::int64_t time) {
  view_.get_journal().try_write_note(view_.get_note_name(time_note_kind, directory + "/."), time);
}

std::optional<std::int64_t> PathNotes::find_first_time(const std::string& directory) {
  return read_note(time_note_kind, directory + "/.");
}

void PathNotes::record_task_inputs(const std::string& directory) {
  write_note(task_read_note_kind, directory + "/.", 1);
}

bool PathNotes::has_task_inputs(const std::string& directory) {
  const std::string group = get_chunk_group(directory);
  return read_note(task_read_note_kind, directory + "/.") ||
         (group != directory && read_note(task_read_note_kind, group + "/."));
}

std::string PathNotes::get_chunk_group(const std::string& directory) {
  const std::string parent = strip_chunk_directories(directory);
  return parent == directory ? directory : parent + "/0";
}

}  // namespace reprise::files
