#include "files/server/later_outputs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "files/server/directory_listing.hpp"
#include "files/server/output_history.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr const char* directory_note_kind = "created-directory";

/// A symbolic link whose text has the position of the first task, and the modification times of the last two versions.
/// The user's own file at `path` has another time.
Path get_creation_link(FileView& view, const std::string& path) {
  return view.get_journal().get_output_directory() / "local-creations" / view.get_note_name("path", path);
}

/// A local output replaces `original`, which only the writer has really renamed or linked. This machine needs it if
/// it gets rank 0. No writer uses its journal, so the entry is of epoch 0.
void keep_renamed_original(FileView& view, const std::string& path, const FileAttributes& original) {
  const auto is_other_name = [&](const auto& entry) {
    return entry.second.source == FileSource::original && entry.second.first_path == path;
  };
  if (view.get_role().has_rank_zero || original.kind != FileKind::regular ||
      std::ranges::none_of(view.get_overlay().get_entries(), is_other_name))
    return;
  view.get_journal().read_new_entries(path);
  if (view.get_journal().get_writer_epoch() != 0 || view.get_journal().get_versions().contains(path)) return;
  KeptVersion version{original, path, 0, 0, 0, true};
  version.content_name = view.get_journal().keep_content(path, view.format_path(path), KeepingMethod::link_or_copy);
  view.get_journal().add_version(version);
  view.get_journal().prepare_sync()();
}

[[noreturn]] void refuse_legacy_resume(const std::string& use) {
  throw Error(
      fmt::format("cannot resume: the program {}, and Reprise 0.4, which has started this run, kept no record of its "
                  "later outputs. Write the checkpoint's fields to a store with `reprise export`, and start a new run "
                  "that reads them with load_fields",
                  use));
}

}  // namespace

std::optional<std::uint64_t> find_creation_position(FileView& view, const std::string& path) {
  std::error_code ignored;
  std::istringstream text(read_symlink(get_creation_link(view, path), ignored));
  std::uint64_t position = 0;
  text >> position;
  for (std::int64_t time = 0; text >> time;) {
    if (matches_time(read_attributes(path).modification_time, time)) return position;
  }
  return std::nullopt;
}

void note_local_creation(FileView& view, const std::string& path, const std::string& staging_path,
                         std::uint64_t position, std::optional<std::int64_t> new_time) {
  const FileAttributes staged = read_attributes(staging_path);
  if (!staged.exists()) return;  // Another node of this machine has superseded it.
  const FileAttributes replaced = read_attributes(path);
  const std::optional<std::uint64_t> first_position = replaced.exists() ? find_creation_position(view, path) : position;
  if (!first_position) keep_renamed_original(view, path, replaced);
  if (!first_position || (!replaced.exists() && !view.get_options().are_outputs_local)) return;
  view.get_journal().write_note(usage_note_name, 1);  // An extension of the run needs the link too.
  const Path link = get_creation_link(view, path);
  const Path new_link = link.parent_path() / fmt::format("new-{}", getpid());
  std::error_code ignored;  // A full disk of the journal must not prevent a publication.
  create_directories(link.parent_path(), ignored);
  remove(new_link, ignored);
  create_symlink(fmt::format("{} {} {}", std::min(*first_position, position),
                             new_time.value_or(staged.modification_time), replaced.modification_time),
                 new_link, ignored);
  rename(new_link, link, ignored);
}

bool is_later_local_output(FileView& view, const std::string& path) {
  return view.get_options().has_other_machines() && find_creation_position(view, path) >= view.get_skipped_position();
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
