#include "files/server/local_publications.hpp"

#include <fmt/format.h>

#include <sstream>

#include "files/output_change.hpp"
#include "files/server/copied_files.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr std::size_t max_publication_count = 16;
constexpr const char* first_final_note_name = "first-final-output";
constexpr const char* all_final_note_name = "all-final-outputs";

struct LocalPublication {
  std::uint64_t position = 0;
  std::uint64_t epoch = 0;
  std::uint64_t hash = 0;
};

/// A symbolic link whose text has the last LocalPublication of each epoch, beginning with that of the real file.
Path get_link(FileView& view, const std::string& path) {
  return view.get_journal().get_output_directory() / view.get_note_name("local", get_parent_path(path) + "/.") /
         view.get_note_name("path", path);
}

std::vector<LocalPublication> read_publications(const Path& link) {
  std::error_code ignored;
  std::istringstream text(read_symlink(link, ignored));
  std::vector<LocalPublication> publications;
  for (LocalPublication entry; text >> entry.position >> entry.epoch >> entry.hash;) publications.push_back(entry);
  return publications;
}

}  // namespace

// Without the note, a task that reads the output stops the run.
void note_local_output(FileView& view, const std::string& path, std::uint64_t position, std::uint64_t hash) {
  const Path link = get_link(view, path);
  std::error_code ignored;
  create_directories(link.parent_path(), ignored);
  if (position == max_position) return;
  std::vector<LocalPublication> publications = read_publications(link);
  std::erase_if(publications, [&](const LocalPublication& entry) { return entry.epoch == view.get_role().epoch; });
  publications.insert(publications.begin(), {position, view.get_role().epoch, hash});
  publications.resize(std::min(publications.size(), max_publication_count));
  std::string text;
  for (const LocalPublication& entry : publications)
    text += fmt::format("{} {} {} ", entry.position, entry.epoch, entry.hash);
  remove(link, ignored);
  create_symlink(text, link, ignored);
}

bool is_in_local_directory(FileView& view, const std::string& path) {
  return exists(get_link(view, path).parent_path());
}

bool has_local_version(FileView& view, const FileState& file, std::uint64_t position) {
  const std::vector<LocalPublication> publications = read_publications(get_link(view, file.first_path));
  view.get_journal().write_note(usage_note_name, 1);  // An extension of the run needs the links too.
  // Version 0.4.0 wrote no notes, so only the file itself shows that it has published the output here.
  if (publications.empty()) return view.get_records().precedes_upgrade(file.version - 1);
  // The points of an index launch have successive positions. A failed epoch or another branch may have published since.
  return std::ranges::any_of(publications, [&](const LocalPublication& entry) {
    return entry.position + 1 >= file.version && entry.position < position && entry.hash == publications.front().hash &&
           !view.get_records().is_of_other_branch(entry.position, entry.epoch);
  });
}

void require_final_output(FileView& view, const FileState& file) {
  if (!view.get_options().has_other_machines()) return;
  const std::string& path = file.first_path;
  const FileKind kind = read_attributes(path).kind;
  // Only the outputs of this epoch are sure to have left a note in a directory that the machines do not share.
  const bool is_shared = file.version > view.get_role().start_position && !is_in_local_directory(view, path);
  if (is_shared ? kind != FileKind::absent : kind == FileKind::regular && has_local_version(view, file, max_position))
    return;
  const std::optional<std::string> delivered_path = find_final_outputs(view);
  delivered_path ? view.get_journal().write_note(all_final_note_name, 1)
                 : view.get_journal().write_text_note(first_final_note_name, view.format_path(path));
  const std::string cause =
      fmt::format("code outside tasks uses the output {} after the runtime has ended", view.format_path(path));
  if (find_final_outputs(view) == delivered_path)
    throw Error(cause + ", and the journal of file versions cannot record that rank 0 must fetch it");
  throw RestartError(cause + ", so the program restarts to fetch it to the machine of rank 0");
}

std::optional<std::string> find_final_outputs(FileView& view) {
  if (!view.get_journal().is_created()) return std::nullopt;
  if (view.get_journal().read_note(all_final_note_name)) return "";
  const std::string path = view.get_journal().read_text_note(first_final_note_name);
  return path.empty() ? std::nullopt : std::optional(expand_path(path, view.get_options().working_directory));
}

bool is_store_part(const FileView& view, const std::string& path) {
  const std::size_t offset = path.rfind(part_suffix);
  if (!view.get_options().are_outputs_local || offset == std::string::npos || view.get_overlay().contains(path))
    return false;
  return view.get_usages().get_usage(path.substr(0, offset)).output.last_version != 0 &&
         read_attributes(path).kind != FileKind::regular;
}

void remove_store_part(const FileView& view, const FileState& file) {
  if (!view.get_options().are_outputs_local || !view.get_role().is_executing || file.source != FileSource::output ||
      !file.is_directory()) {
    return;
  }
  const std::string node_name = get_file_name(get_parent_path(view.get_options().backup_directory));
  std::error_code ignored;
  std::filesystem::remove_all(file.first_path + part_suffix + node_name.substr(node_name.rfind('-') + 1), ignored);
}

}  // namespace reprise::files
