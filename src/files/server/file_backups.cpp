#include "files/server/file_backups.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "files/server/publication_log.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_named_file_count = 5;

/// `name` is the path of `backup` below the directory of its epoch. Adds the names of the files that remain.
void prune_tree(const Path& backup, const Path& name, const Path& working_directory, std::set<std::string>& names) {
  if (is_directory(backup)) {
    for (const auto& [entry, kind] : read_directory(backup))
      prune_tree(backup / entry, name / entry, working_directory, names);
    rmdir(backup.c_str());
  } else if (is_prefix_of(backup, working_directory / name) || is_prefix_of(backup, "/" / name)) {
    unlink(backup.c_str());
  } else {
    names.insert(name);
  }
}

}  // namespace

void back_up_file(const FileView& view, const std::string& path, const std::string& replacement) try {
  const FileAttributes attributes = read_attributes(path);
  if (attributes.kind != FileKind::regular || has_link_above(path) || is_prefix_of(path, replacement)) return;
  const Path name = view.format_path(path);
  const Path backup =
      Path(view.get_options().backup_directory) / std::to_string(view.get_role().epoch) / name.relative_path();
  if (exists(backup)) return;
  mkdir(view.get_options().backup_directory.c_str(), 0700);  // The file may come from a private directory.
  fs::create_directories(backup.parent_path());
  (attributes.link_count == 1 ? link_or_copy_file : copy_file)(path, backup, name);
  sync_regular_file(backup);
} catch (const std::system_error& error) {
  throw Error(fmt::format("cannot keep {} before it is regenerated: {}", view.format_path(path), error.what()));
}

void back_up_tree(const FileView& view, const std::string& path, const std::string& replacement) {
  if (!read_attributes(path).is_directory()) return back_up_file(view, path, replacement);
  for (const auto& [name, kind] : read_directory(path)) {
    if (!name.starts_with(hidden_name_prefix))
      back_up_tree(view, Path(path) / name, replacement.empty() ? Path() : Path(replacement) / name);
  }
}

void back_up_abandoned_files(FileView& view, std::uint64_t final_epoch) {
  view.get_journal().read_new_entries({});
  if (view.get_journal().get_versions().empty() || view.get_journal().get_writer_epoch() >= final_epoch) return;
  if (!view.get_journal().is_linked() || view.get_journal().read_note(other_writer_note_name)) return;
  // Several agents of this machine may get here.
  const std::string note_name = fmt::format("abandoned-{}", view.get_journal().get_writer_epoch());
  view.get_journal().try_write_note(note_name, getpid());
  if (view.get_journal().read_note(note_name) != static_cast<std::uint64_t>(getpid())) return;
  const std::int64_t success_time = view.get_journal().read_last_success_time();
  remove_publication_log(view.get_journal());
  for (const auto& [path, versions] : view.get_journal().get_versions()) {
    // The final writer may share any other directory.
    if (!is_within(path, view.get_options().working_directory) || read_attributes(path).kind != FileKind::regular ||
        read_file_id(path).first != read_file_id(view.get_options().working_directory).first ||
        std::ranges::none_of(versions, [](const auto& entry) { return entry.second.is_changed_by_program; })) {
      continue;
    }
    // It is the result of an earlier command, which the final writer need not have repeated.
    if (success_time != 0 && read_attributes(path).modification_time <= success_time) continue;
    back_up_file(view, path);
    unlink(path.c_str());
  }
}

std::string prune_backups(const Path& backup_directory, const Path& working_directory) {
  std::set<std::string> names;
  for (const auto& [epoch, kind] : read_directory(backup_directory))
    prune_tree(backup_directory / epoch, {}, working_directory, names);
  rmdir(backup_directory.c_str());
  if (names.empty()) return "";
  const std::size_t named_count = std::min(names.size(), max_named_file_count);
  return fmt::format("the run has regenerated {}{}; the previous contents are in {}",
                     fmt::join(names.begin(), std::next(names.begin(), named_count), ", "),
                     names.size() > named_count ? fmt::format(" and {} more", names.size() - named_count) : "",
                     backup_directory.string());
}

}  // namespace reprise::files
