#include "files/server/version_retention.hpp"

#include <unistd.h>

#include "files/server/directory_listing.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// A task of another node may be about to read a replaced file. One up to this size is copied if it cannot be linked.
constexpr std::uint64_t max_unread_kept_bytes = std::uint64_t{16} << 20;

}  // namespace

void keep_version(FileView& view, const FileState& file, const Retention& retention) {
  view.get_journal().claim_epoch(view.get_role().epoch, view.get_role().start_position);
  const KeptVersion* previous = view.find_kept_version(file);
  // A path without entries has not been replaced by a skipped launch.
  const bool has_entries = view.get_journal().get_versions().contains(file.first_path);
  KeptVersion kept = previous != nullptr ? *previous
                                         : KeptVersion{file, file.first_path,
                                                       has_entries ? view.get_lookup_position(file) : file.version};
  if (retention.end_position != max_position && file.path == file.first_path)
    kept.end_position = retention.end_position;
  kept.expiry_position = retention.expiry_position;
  kept.is_complete |= file.is_complete;
  kept.is_temporary = retention.is_temporary;
  kept.is_changed_by_program |= retention.is_changed_by_program;
  const PathUsage& usage = view.get_usages().use_path(file.first_path);
  std::string linked_path;
  if (file.source == FileSource::output && retention.is_permanent && !kept.is_permanent && !file.location.empty() &&
      file.kind == FileKind::regular) {
    // Compressors refuse a file that has a second link.
    linked_path = view.get_journal().get_content_path(kept);
    kept.content_name =
        view.get_journal().keep_content(file.location, view.format_path(file.path), KeepingMethod::copy);
  }
  kept.is_permanent |= retention.is_permanent || (file.source == FileSource::original && usage.is_read_by_program) ||
                       file.kind == FileKind::symlink;

  const bool is_replaced = retention.end_position != max_position;
  const bool is_original = file.source == FileSource::original;
  const std::string directory = get_parent_path(file.first_path);
  const bool may_be_read = usage.is_read() || (is_original ? view.get_path_notes().has_task_inputs(directory)
                                                           : view.get_role().are_outputs_synchronous);
  const bool is_required = retention.needs_content || kept.is_permanent || (is_replaced && may_be_read);
  const bool is_small = file.size <= max_unread_kept_bytes;
  // No task precedes position 0, where a program may clear a directory to make space.
  const bool may_be_read_later = is_replaced && is_original && retention.end_position != 0;
  const bool is_useful = is_replaced && (is_small ? is_original || retention.is_changed_by_program
                                                  : may_be_read_later && !retention.is_modified_in_place);
  const bool may_copy = is_required || (may_be_read_later && is_small && !view.get_usages().is_listed(directory) &&
                                        access(file.location.c_str(), R_OK) == 0);
  // A failed epoch may have replaced an unread output, and then renamed or removed its successor.
  const bool has_content =
      file.source == FileSource::output ? read_attributes(file.location).exists() : !file.location.empty();
  if (file.exists() && !file.is_directory() && kept.content_name.empty() && has_content && (is_required || is_useful)) {
    kept.content_name = view.get_journal().keep_content(file.location, view.format_path(file.path),
                                                        retention.is_modified_in_place ? KeepingMethod::copy
                                                        : may_copy                     ? KeepingMethod::link_or_copy
                                                                                       : KeepingMethod::link);
  }
  if (previous == nullptr || *previous != kept) view.get_journal().add_version(kept);
  if (!linked_path.empty()) unlink(linked_path.c_str());
}

void keep_tree(FileView& view, FileState file, const Retention& retention) {
  if (file.is_directory()) {
    for (const auto& [name, kind] : list_entries(view, file, internal_access))
      keep_tree(view, view.resolve_entry(file, name, internal_access), retention);
    file.is_complete = true;
  }
  if (file.is_versioned()) keep_version(view, file, retention);
}

}  // namespace reprise::files
