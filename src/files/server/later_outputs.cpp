#include "files/server/later_outputs.hpp"

#include <fmt/format.h>

#include "files/server/directory_listing.hpp"
#include "files/server/output_history.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr const char* directory_note_kind = "created-directory";

[[noreturn]] void refuse_legacy_resume(const std::string& use) {
  throw Error(
      fmt::format("cannot resume: the program {}, and Reprise 0.4, which has started this run, kept no record of its "
                  "later outputs. Write the checkpoint's fields to a store with `reprise export`, and start a new run "
                  "that reads them with load_fields",
                  use));
}

}  // namespace

bool is_later_local_output(FileView& view, const std::string& path) {
  return view.get_options().has_other_machines() &&
         view.get_histories().find_local_creation(path) >= view.get_skipped_position();
}

void note_output_directories(FileView& view, std::string directory) {
  if (!view.get_journal().is_created()) return;
  view.get_journal().read_new_entries({});
  for (; !directory.empty() && !read_attributes(directory).exists(); directory = get_parent_path(directory)) {
    // The program may have removed an original at that path.
    if (!view.get_journal().get_versions().contains(directory))
      view.get_journal().write_note(view.get_note_name(directory_note_kind, directory), 1);
  }
}

bool is_later_directory(FileView& view, const std::string& path) {
  const PathUsage& usage = view.get_usages().use_path(path);
  return view.get_skipped_position() == 0 && !usage.is_above_output && !usage.was_real_directory &&
         view.get_journal().read_note(view.get_note_name(directory_note_kind, path)) &&
         list_entries(view, {{FileKind::directory}, path, FileSource::original, path, path}, internal_access).empty();
}

// A `mkdir -p` before the resume leaves no trace, and a program may ignore the failure of its open(2).
void refuse_file_in_later_directory(FileView& view, const std::string& path) {
  if (!view.get_role().is_executing || !view.get_records().is_resume()) return;
  const FileState directory = view.resolve_path(get_parent_path(path), true, internal_access);
  if (directory.exists() || directory.source != FileSource::original ||
      !read_attributes(directory.path).is_directory() || !is_later_directory(view, directory.path))
    return;
  throw Error(
      fmt::format("the program creates {}, but its directory exists only for an output after the checkpoint. Create "
                  "that directory in the program, or put a file into it before the resume",
                  view.format_path(path)));
}

void check_legacy_read(FileView& view, const std::string& path) {
  if (!view.get_records().is_legacy_branch()) return;
  const FileState file = view.resolve_path(path, true, internal_access);
  if (file.source != FileSource::output || file.is_directory() ||
      !view.get_records().precedes_upgrade(file.version - 1))
    return;
  // A read has made its version permanent. Other content in the journal may be a link of the later version.
  if (has_kept_content(file) && view.find_kept_version(file)->is_permanent) return;
  refuse_legacy_resume(fmt::format("reads the output {}, which may be a later version", view.format_path(file.path)));
}

void check_legacy_listing(FileView& view, const FileState& directory, const std::set<std::string>& original_names) {
  if (!view.get_records().precedes_upgrade(0) || directory.source == FileSource::output) return;
  const bool is_local = view.get_options().are_outputs_local && view.get_options().has_other_machines();
  const std::set<std::string>* first_names = view.get_journal().find_listing(directory.path, 0);
  // A fast-forward repeats the listings in the journal, which only the machine of rank 0 has.
  if (view.get_role().is_executing ? !is_local && !view.get_records().is_legacy_branch()
                                   : !is_local || first_names != nullptr)
    return;
  const auto changes = view.get_overlay().list_descendants(directory.path);
  const bool has_outputs = std::any_of(changes.begin(), changes.end(), [&](const auto& entry) {
    return entry.second.source == FileSource::output && get_parent_path(entry.first) == directory.path;
  });
  // Python's importer lists the directories of modules.
  if (std::ranges::any_of(original_names, is_python_entry)
          ? !is_local || !has_outputs
          : !has_outputs && !(is_local && is_within(directory.path, view.get_options().working_directory)))
    return;
  for (const std::string& name : original_names) {
    if (first_names != nullptr && first_names->contains(name)) continue;
    refuse_legacy_resume(
        fmt::format("lists {}, which may be a later output", view.format_path(directory.path + '/' + name)));
  }
}

// A resolution of the whole path would call is_later_directory(), which lists `directory` again.
bool is_later_entry(FileView& view, const FileState& directory, const std::string& name) {
  const std::string path = directory.path + '/' + name;
  return !view.get_overlay().contains(path) && is_later_local_output(view, path) &&
         !view.resolve_entry(directory, name, internal_access).exists();
}

}  // namespace reprise::files
