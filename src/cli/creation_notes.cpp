#include "cli/creation_notes.hpp"

#include "files/server/later_outputs.hpp"
#include "files/server/local_publications.hpp"
#include "output/output_copies.hpp"

namespace reprise::cli {
namespace {

files::ViewOptions create_view_options(const RunLocation& location, const std::string& run_id,
                                       const Path& working_directory) {
  const Path parent = location.checkpoint_directory.empty() ? location.run_directory : location.checkpoint_directory;
  files::ViewOptions options;
  options.working_directory = working_directory;
  options.journal_parent_directory = weakly_canonical(parent) / files::journal_directory_name;
  options.history_id = run_id;
  options.are_outputs_local = true;
  return options;
}

}  // namespace

CreationNotes::CreationNotes(const RunLocation& location, const std::string& run_id, const Path& working_directory)
    : view_(create_view_options(location, run_id, working_directory), *counters_) {}

CreationNotes::~CreationNotes() {
  if (has_journal_)
    files::unlink_journals(view_.get_options().journal_parent_directory, view_.get_options().working_directory);
}

void CreationNotes::note_directories(const Path& path) {
  const std::scoped_lock lock(mutex_);
  if (has_journal_) files::note_output_directories(view_, path.parent_path());
}

void CreationNotes::note_output(const Path& path, const Path& staging_path, std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  if (has_journal_) files::prepare_local_publication(view_, path, staging_path, position);
}

void CreationNotes::set_output_time(const Path& path, const storage::OutputRecord& record) {
  if (record.modification_time == 0 || record.is_directory() || !has_output(path)) return;
  const std::scoped_lock lock(mutex_);
  view_.get_histories().add_publication(path, path,
                                        {.kind = files::PublicationKind::local,
                                         .position = record.position,
                                         .modification_time = static_cast<std::int64_t>(record.modification_time)});
  output::set_recorded_time(record, path);
}

bool CreationNotes::has_output_before(const Path& path, std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  return has_journal_ && view_.get_histories().is_in_local_directory(path) &&
         view_.get_histories().find_task_position(path).value_or(position) < position;
}

bool CreationNotes::has_output(const Path& path) {
  const std::scoped_lock lock(mutex_);
  return has_journal_ && view_.get_histories().is_in_local_directory(path) &&
         view_.get_histories().find_local_creation(path);
}

}  // namespace reprise::cli
