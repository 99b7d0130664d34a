#include "files/server/attribute_changes.hpp"

#include <fcntl.h>

namespace reprise::files {
namespace {

bool is_concerned(const FileState& file) { return file.is_versioned() && file.kind == FileKind::regular; }

/// Whether `file.location` is a copy of the real file, which an output of the failed epoch may have replaced.
bool is_copy_of_real_file(const FileState& file) try {
  return have_equal_content(open_path(file.path, O_RDONLY), open_path(file.location, O_RDONLY));
} catch (const std::system_error& error) {
  // The program cannot see the content of a file that it has made unreadable.
  return error.code() == std::errc::permission_denied;
}

}  // namespace

void pin_visible_time(FileView& view, const std::string& path, std::int64_t real_time) {
  const OverlayEntry* change = view.get_overlay().find_entry(path);
  if (change == nullptr) return;
  const VisibleTime time = view.add_last_write(change->visible_time, read_attributes(change->location).inode);
  view.get_overlay().set_visible_time(path, {time.translate_time(real_time), real_time, real_time});
}

const FileAttributes* AttributeChanges::find_first_attributes(const FileState& file) const {
  const FirstAttributes* first = journal_.find_first_attributes(view_.get_content_key(file));
  if (file.source != FileSource::original)
    return first != nullptr ? first : journal_.find_first_attributes(view_.get_legacy_output_key(file));
  // The keys in a journal of 0.4.0 do not include the file system.
  if (first == nullptr) first = journal_.find_first_attributes(compute_inode_key(file));
  return first != nullptr && view_.get_file_system_key(first->path) == view_.get_file_system_key(file.first_path)
             ? first
             : nullptr;
}

const std::string* AttributeChanges::find_placeholder(const FileState& file) {
  // A listing in a fast-forward creates placeholders for the members of a store, whose records may lack attributes.
  if (file.source == FileSource::output && file.kind == FileKind::regular && file.size != unknown_size)
    editor_.get_private_files().update_placeholder(view_.get_content_key(file), file);
  if (!is_concerned(file)) return nullptr;
  const std::uint64_t key = view_.get_content_key(file);
  const FileAttributes* first = find_first_attributes(file);
  if (first == nullptr || real_keys_.contains(key)) return editor_.get_private_files().find_pinned_placeholder(key);
  return &editor_.get_private_files().get_placeholder(
      key, file, {file.kind, first->mode, file.size, first->modification_time}, true);
}

FileAttributes AttributeChanges::get_attributes(const FileState& file) {
  if (const std::string* placeholder = find_placeholder(file)) return read_attributes(*placeholder);
  const bool is_changed =
      is_concerned(file) && real_keys_.contains(view_.get_content_key(file)) && !file.location.empty();
  return is_changed ? read_attributes(locate_changed_file(file).location) : static_cast<const FileAttributes&>(file);
}

FileState AttributeChanges::locate_changed_file(FileState file) {
  if (!is_concerned(file) || !real_keys_.contains(view_.get_content_key(file))) return file;
  // The journal may have a copy, and an earlier writer may have replaced the real file.
  const FileAttributes real = read_attributes(file.path);
  if (real.kind != file.kind || real.size != file.size) return file;
  const FileId real_id = read_file_id(file.path);
  const FileId kept_id = read_file_id(file.location);
  const bool is_same_device = real_id.first == kept_id.first;
  // A resume gives a restored output another inode.
  const bool may_be_copy =
      !is_same_device || (file.source == FileSource::output && has_kept_content(file) && real_id != kept_id);
  if ((is_same_device && real.inode == file.inode) || (may_be_copy && is_copy_of_real_file(file)))
    file.location = file.path;
  return file;
}

bool AttributeChanges::has_changed_since(const FileState& file, std::uint64_t position) const {
  if (change_positions_.empty() || !is_concerned(file)) return false;
  const auto change = change_positions_.find(view_.get_content_key(file));
  return change != change_positions_.end() && change->second > position;
}

std::string AttributeChanges::prepare_change(const FileState& file, const Access& access) {
  const std::uint64_t key = view_.get_content_key(file);
  const FileAttributes attributes = get_attributes(file);
  if (access.caller.scope == Scope::program &&
      view_.get_task_states().get_oldest_task_position() < access.caller.position)
    change_positions_[key] = access.caller.position;
  pin_visible_time(view_, file.path, attributes.modification_time);
  view_.get_usages().set_modification(file.first_path, Modification::attributes);
  has_changed_outputs_ |= file.source == FileSource::output;
  if (!view_.get_role().is_writer() || file.location.empty())
    return editor_.get_private_files().get_placeholder(key, file, attributes, true);
  editor_.get_real_files().check_epoch();
  if (find_first_attributes(file) == nullptr) journal_.add_first_attributes(file.first_path, key, attributes);
  editor_.get_private_files().remove_placeholder(key);
  real_keys_.insert(key);
  std::string location = locate_changed_file(file).location;
  if (read_attributes(location) != attributes) set_attributes(location, attributes);
  return location;
}

void AttributeChanges::install_changes() {
  std::set<std::string> paths;
  for (const auto& [path, usage] : view_.get_usages().get_entries()) {
    if (usage.modification == Modification::attributes) paths.insert(path);
  }
  for (const auto& [path, change] : view_.get_overlay().get_entries()) {
    if (!change.first_path.empty() && change.first_path != path) paths.insert(path);
  }
  for (const std::string& path : paths) {
    if (const FileState file = view_.resolve_path(path, false, internal_access); find_placeholder(file) != nullptr)
      prepare_change(file, internal_access);
  }
}

}  // namespace reprise::files
