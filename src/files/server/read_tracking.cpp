#include "files/server/read_tracking.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "files/server/version_retention.hpp"

namespace reprise::files {
namespace {

/// `file` may seem original only because this process lacks the journal of the writer that has changed it. Then this
/// throws Error if `is_required`, and otherwise sets the uncertain path.
void check_original(FileView& view, const FileState& file, bool is_required) {
  if (!view.is_input(file) || file.is_kept || !file.exists() || file.location != file.first_path ||
      !view.get_journal().is_changed_by_other_writer(file.first_path))
    return;
  view.set_uncertain_path(file.path);
  if (!is_required || file.is_directory()) return;
  throw Error(
      fmt::format("rank 0 may already have changed {}, whose directory the nodes share although their working "
                  "directories differ. Start the run in a directory that all nodes share",
                  file.first_path));
}

}  // namespace

void record_lookup(FileView& view, const FileState& file, const Access& access) {
  if (access.caller.scope == Scope::program && !access.caller.is_untracked) {
    view.get_task_file_uses().record_use(file, Dependence::existence, access.caller.position);
    // A fast-forward hides a file that the program has missed, up to the position at which it has found it.
    if (file.source == FileSource::task && file.kind == FileKind::regular && view.get_records().is_missed(file.path))
      view.get_records().record_lookup({file, file.path, FileSource::original, file.path, file.path}, access.caller);
  }
  if (!file.is_versioned() || file.kind == FileKind::fifo || access.caller.scope == Scope::runtime) return;
  if (file.may_exist_elsewhere) {
    throw Error(
        fmt::format("code outside tasks looks up {}, which may be an output that only another machine has. "
                    "Start the run in a directory that all nodes share, or use load_fields or a task's result",
                    view.format_path(file.path)));
  }
  if (view.get_task_states().find_state(file.path, access.caller) != nullptr)
    view.get_path_notes().record_absence(file);
  view.get_usages().add_dependence(file, Dependence::existence, access.caller.scope);
  check_original(view, file, view.get_role().is_writer());
  if (access.caller.is_untracked) {
    // The usage of these files makes the writer keep their store, if an output replaces that.
    const bool is_group_metadata = file.path.ends_with("/.zgroup") || file.path.ends_with("/zarr.json");
    if (view.is_input(file) && !file.is_directory() && !(is_group_metadata && file.exists()))
      view.get_untracked_paths().add_entry({file.first_path, view.get_content_key(file), read_file_id(file.location)});
    return;
  }
  // The runtime's own tasks create the directories of outputs.
  if (!view.is_input(file) || (access.caller.is_internal && file.is_directory())) return;
  view.get_records().record_lookup(file, access.caller);
  if (access.caller.scope == Scope::program) view.get_later_changes().record_lookup(file, access.caller.position);
}

FileState require_content(FileView& view, FileState file, const Access& access) {
  const bool is_program = access.caller.scope == Scope::program;
  if (is_program && !file.location.empty())
    view.get_task_file_uses().record_use(file, Dependence::content, access.caller.position);
  // Only then does the writer keep each version, for this task and for its repeats.
  view.get_output_resolver().require_synchronous_outputs(file, access);
  if (file.is_versioned()) view.get_usages().add_dependence(file, Dependence::content, access.caller.scope);
  if (file.is_versioned() && is_program && view.get_role().is_writer() && view.find_kept_version(file) != nullptr) {
    const bool is_real = read_file_id(file.location) == read_file_id(file.path) && !file.location.empty();
    keep_version(view, file, {.is_permanent = true});
    file.location = is_real ? file.path : view.get_journal().get_content_path(*view.find_kept_version(file));
  } else if (file.source == FileSource::output && is_program) {
    if (const KeptVersion* kept = view.find_kept_version(file); kept == nullptr || !kept->is_permanent)
      view.get_output_resolver().wait_for_writer(file, access);
  }
  if (!file.location.empty()) return file;
  // A longer run goes on where the earlier one has ended, before a digest shows that the checkpoint does not match.
  if (file.source == FileSource::output && is_program && !view.get_role().is_executing) {
    throw ChangedInputError(
        fmt::format("the program reads the output file {}, whose version at that point this machine has not kept",
                    view.format_path(file.path)));
  }
  if (file.source == FileSource::output && is_program) {
    throw Error(
        fmt::format("code outside tasks reads the output file {}, which needs a working directory that all "
                    "nodes share; use load_fields or a task's result instead",
                    view.format_path(file.path)));
  }
  throw Error(fmt::format("{} reads a version of {} that the run has replaced and not kept",
                          is_program ? "the program" : "a task", view.format_path(file.path)));
}

FileState record_read(FileView& view, const FileState& file, const Access& access, InputUse use) {
  check_original(view, file, true);
  FileState located_file = require_content(view, file, access);
  if (!view.is_input(located_file) || access.caller.is_untracked) return located_file;
  view.get_records().record_read(located_file, access.caller, use);
  if (access.caller.scope != Scope::program) return located_file;
  view.get_records().record_link(located_file, access.caller.position);
  if (use == InputUse::read)
    view.get_later_changes().record_opening(located_file, view.get_records().get_fingerprint(file.first_path));
  return located_file;
}

}  // namespace reprise::files
