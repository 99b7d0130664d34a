#include "files/server/directory_listing.hpp"

#include <fmt/format.h>

#include "files/server/later_outputs.hpp"
#include "files/server/local_publications.hpp"
#include "files/server/predicated_outputs.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

bool is_module_name(const std::string& path) {
  return path.ends_with(".py") || path.ends_with(".pyc") || path.ends_with(".so");
}

/// The kind that a launch has left at `path`. Returns nothing if the path must be resolved instead.
std::optional<FileKind> find_output_kind(FileView& view, const std::string& path, const Access& access) {
  const TaskState* state = view.get_task_states().find_state(path, access.caller);
  const OverlayEntry* change = view.get_overlay().find_entry(path);
  if (state == nullptr && change == nullptr) return std::nullopt;
  const auto get_fields = [&](const auto& file) {
    return std::tuple(file.source, file.kind, file.version, file.first_path == path);
  };
  const auto [source, kind, version, has_first_path] = state != nullptr ? get_fields(state->file) : get_fields(*change);
  if (source != FileSource::output || kind == FileKind::absent) return std::nullopt;
  if (access.caller.scope != Scope::task) return kind;
  if (access.caller.is_internal) return std::nullopt;
  // Python's importer lists the directory of the script, and ignores the files that are no modules.
  if (access.caller.is_import && kind == FileKind::regular && !is_module_name(path)) return kind;
  const bool is_predicated = has_first_path && view.get_usages().has_predicated_output(path, version);
  if (is_predicated && view.get_options().are_outputs_local && view.get_options().has_other_machines()) {
    throw Error(
        fmt::format("a task lists the directory of {}, whose predicated launch may have been skipped. Under "
                    "--output-location local, list it outside tasks, or give that output another directory",
                    view.format_path(path)));
  }
  // The resolution of a predicated output restarts the run with synchronous outputs.
  if (!view.get_role().are_outputs_synchronous) return is_predicated ? std::nullopt : std::optional(kind);
  // A look-up would stop the run on a machine that lacks the file, although the task may want only other entries.
  if (view.get_options().are_outputs_local || !view.get_output_resolver().has_separate_directory(version))
    return std::nullopt;
  return is_predicated ? find_predicated_kind(view, path, version) : kind;
}

bool is_declared_output(const FileView& view, const std::string& path, const Caller& caller) {
  const TaskState* state = view.get_task_states().find_state(path, caller);
  if (state == nullptr) return view.get_overlay().find_declared_output(path) != nullptr;
  return state->file.source == FileSource::output && state->file.first_path == path;
}

void repeat_listing(FileView& view, const FileState& directory, const Caller& caller,
                    std::set<std::string> original_names, std::map<std::string, FileKind>& entries) {
  const ViewRole& role = view.get_role();
  const Overlay& overlay = view.get_overlay();
  const std::uint64_t ordinal =
      caller.scope == Scope::program ? view.get_usages().add_program_listing(directory.path) : 0;
  if (directory.source == FileSource::output || directory.source == FileSource::task ||
      view.get_skipped_position() != 0 || directory.path == view.get_options().run_directory) {
    return;
  }
  const bool has_modules = std::ranges::any_of(original_names, is_python_entry);
  const std::set<std::string>* first_names = view.get_journal().find_listing(directory.path, ordinal);
  // The first run may have listed the directory of an output before or after its task had created it.
  const auto holds_changes = [&](const std::string& name) {
    const auto later_changes = overlay.list_descendants(directory.path + '/' + name);
    return later_changes.begin() != later_changes.end();
  };
  RepeatedInputs& repeated_inputs = view.get_records().get_repeated_inputs();
  const auto may_hide = [&](const std::string& name) {
    return !holds_changes(name) && !repeated_inputs.is_changed_by_run(directory.path + '/' + name);
  };
  if (caller.scope == Scope::program && !caller.is_import) {
    for (const std::string& name :
         view.get_later_changes().repeat_listing(directory.path, caller.position, original_names, may_hide)) {
      original_names.erase(name);
      entries.erase(name);
    }
  }
  repeated_inputs.repeat_listing(directory.path, caller, !role.is_executing && first_names != nullptr, holds_changes,
                                 original_names, entries);
  if (caller.scope == Scope::task) return;
  // A repeat makes the program's own changes again, so they need no new entry.
  const auto is_covered = [&](const std::string& name) {
    return original_names.contains(name) || overlay.contains(directory.path + '/' + name);
  };
  if (role.is_writer() && std::ranges::any_of(original_names, [&](const std::string& name) {
        return overlay.contains(directory.path + '/' + name);
      }))
    view.get_path_notes().record_listed_task_files(directory.path);
  if (role.is_writer() && (first_names == nullptr || !std::ranges::includes(*first_names, original_names) ||
                           !std::ranges::all_of(*first_names, is_covered))) {
    view.get_journal().claim_epoch(role.epoch, role.start_position);
    view.get_journal().add_listing(directory.path, ordinal, original_names);
  }
  if (role.is_executing || first_names == nullptr) return;
  for (const std::string& name : original_names) {
    const bool is_module = has_modules && (is_python_entry(name) || role.is_changed_input_accepted);
    if (!first_names->contains(name) && !holds_changes(name) && !is_module) entries.erase(name);
  }
  if (view.get_path_notes().has_listed_task_files(directory.path)) {
    // A later task may have removed one. A use of any missing file is still refused.
    for (const std::string& name : *first_names) {
      if (!overlay.contains(directory.path + '/' + name)) entries.try_emplace(name, FileKind::regular);
    }
    return;
  }
  if (has_modules) return;  // The importer lists the directory, and does not depend on its other entries.
  for (const std::string& name : *first_names) {
    // The journal of a former coordinator lacks the listings that followed the program's later changes.
    if (original_names.contains(name) || overlay.contains(directory.path + '/' + name) ||
        role.is_changed_input_accepted)
      continue;
    throw ChangedInputError(
        fmt::format("the run has listed {}, which is missing now. Restore it, or pass --accept-changed-program with "
                    "--resume or the same --resume-from",
                    view.format_path(directory.path + '/' + name)));
  }
}

}  // namespace

std::map<std::string, FileKind> list_entries(FileView& view, const FileState& directory, const Access& access) {
  const ViewRole& role = view.get_role();
  const Overlay& overlay = view.get_overlay();
  view.get_deferred_outputs().expand_directory(directory.path);
  std::map<std::string, FileKind> entries;
  const bool is_complete = view.get_history_stores().enter_directory(directory, access);
  view.get_output_resolver().publish_store_members(directory, access);
  if (!is_complete) entries = read_directory(directory.path);
  view.get_output_resolver().add_store_members(directory, access, entries);
  // The writer may have removed a temporary file meanwhile, and its entry in the journal with it.
  const bool may_be_stale = view.get_journal().read_new_entries(directory.path);
  add_entry_names(overlay.get_entries(), directory.path, entries);
  const bool is_task = access.caller.scope == Scope::task;
  if (is_task) add_entry_names(view.get_task_states().get_states(), directory.path, entries);
  if (is_task && view.get_usages().add_task_listing(directory.path)) {
    for (const auto& [path, states] : get_descendants(view.get_task_states().get_states(), directory.path)) {
      if (get_parent_path(path) == directory.path) view.get_path_notes().record_absence(states.front().file);
    }
  }
  add_entry_names(view.get_journal().get_versions(), directory.path, entries);
  if (!view.get_private_bytecode_cache(directory).empty()) entries.erase(bytecode_cache_name);

  // Python's importer caches its listings, so rank 0 may never make this one.
  const bool has_modules = std::ranges::any_of(entries, [](const auto& entry) { return is_python_entry(entry.first); });
  std::set<std::string> original_names;
  for (auto& [name, kind] : entries) {
    const std::string path = directory.path + '/' + name;
    if (name.starts_with(hidden_name_prefix) || path == view.get_options().run_directory || is_store_part(view, path) ||
        (access.caller.should_omit_outputs && is_declared_output(view, path, access.caller)) ||
        is_later_entry(view, directory, name)) {
      kind = FileKind::absent;
    } else if (has_modules && view.get_output_resolver().is_published_for_reader(path, access)) {
      kind = overlay.get_entries().at(path).kind;
    } else if (may_be_stale || (is_task && role.epoch > 1) || kind == FileKind::absent || kind == FileKind::directory ||
               (!role.is_executing && view.get_records().was_absent(path, access.caller.position)) ||
               view.get_histories().is_of_other_branch(path)) {
      // Only the program can wait for an unpublished output.
      const auto declared_kind =
          access.caller.scope != Scope::program ? find_output_kind(view, path, access) : std::nullopt;
      kind = declared_kind ? *declared_kind : view.resolve_entry(directory, name, access).kind;
    }
    // A fast-forward runs no task, so their files are originals there.
    const bool is_original = !overlay.contains(path) || (!is_task && overlay.has_source(path, FileSource::task));
    if (kind != FileKind::absent && is_original && !view.is_direct(path)) original_names.insert(name);
  }
  std::erase_if(entries, [](const auto& entry) { return entry.second == FileKind::absent; });
  if (access.caller.scope == Scope::runtime || access.caller.is_untracked) return entries;
  check_legacy_listing(view, directory, original_names);
  repeat_listing(view, directory, access.caller, std::move(original_names), entries);
  return entries;
}

}  // namespace reprise::files
