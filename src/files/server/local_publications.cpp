#include "files/server/local_publications.hpp"

#include <fmt/format.h>

#include "files/output_change.hpp"
#include "files/server/copied_files.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr const char* first_final_note_name = "first-final-output";
constexpr const char* all_final_note_name = "all-final-outputs";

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

}  // namespace

void prepare_local_publication(FileView& view, const std::string& path, const std::string& staging_path,
                               std::uint64_t position) {
  if (!read_attributes(staging_path).exists()) return;  // Another node of this machine has superseded it.
  if (!view.get_histories().find_local_creation(path)) keep_renamed_original(view, path, read_attributes(path));
  view.get_histories().add_publication(path, staging_path, {PublicationKind::local, position});
}

void require_final_output(FileView& view, const FileState& file) {
  if (!view.get_options().has_other_machines()) return;
  const std::string& path = file.first_path;
  const FileKind kind = read_attributes(path).kind;
  // Only the outputs of this epoch are sure to have left a note in a directory that the machines do not share.
  const bool is_shared =
      file.version > view.get_role().start_position && !view.get_histories().is_in_local_directory(path);
  if (is_shared ? kind != FileKind::absent
                : kind == FileKind::regular && view.get_histories().has_local_version(file, max_position))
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
