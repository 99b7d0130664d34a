#include "files/server/output_history.hpp"

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr int max_member_depth = 2;

}  // namespace

bool OutputHistory::holds_output(const std::string& path) const {
  if (has_link(path)) return true;
  const auto entry = entries_.find(path);
  const std::uint64_t change_position = entry != entries_.end() ? entry->second.change.position : 0;
  std::string prefix = path;
  for (int depth = 0; depth <= max_member_depth && !prefix.empty(); ++depth, prefix = get_parent_path(prefix)) {
    const auto usage = view_.usages.find(prefix);
    if (usage != view_.usages.end() && usage->second.output_version > change_position) return true;
  }
  return false;
}

void OutputHistory::remove_link(Entry& entry) {
  if (entry.source_version == 0) return;
  const auto source = sources_.find({entry.change.source_path, entry.source_version});
  if (--source->second.link_count == 0) sources_.erase(source);
  entry = {{entry.change.path, entry.change.position}};
}

bool OutputHistory::has_link(const std::string& path) const {
  const auto entry = entries_.find(path);
  return entry != entries_.end() && entry->second.source_version != 0;
}

void OutputHistory::add_new_change(OutputChange change) {
  if (!view_.role.is_writer()) return;
  new_changes_.push_back(std::move(change));
  counters_.has_output_changes = true;
}

// Only the catalog learns whether the task runs.
void OutputHistory::record_launch(const std::string& path, FileView::Change& previous, std::uint64_t position) {
  if (const auto entry = entries_.find(path); entry != entries_.end()) remove_link(entry->second);
  for (auto& [member_path, entry] : get_descendants(entries_, path)) remove_link(entry);
  if (previous.location.empty() || view_.options.writer_notes == nullptr) return;
  add_new_change({.path = path, .position = position, .short_path = view_.format_path(path), .is_launch = true});
  if (previous.location != path) hidden_files_[path] = {std::exchange(previous, {})};
}

void OutputHistory::record_change(const std::string& path, FileView::Change& previous, const FileView::Change& change,
                                  std::uint64_t position) {
  const bool is_output = change.source == FileSource::output;
  if (is_output && change.first_path == path && !sources_.contains({path, change.version}))
    return record_launch(path, previous, change.version - 1);
  if (const auto hidden = hidden_files_.extract(path)) unlink(hidden.mapped().change.location.c_str());
  if (!is_output && !holds_output(path)) return;
  Entry new_entry{{path, position}};
  if (is_output) {
    Source& source = sources_.try_emplace({change.first_path, change.version}, Source{position}).first->second;
    ++source.link_count;
    new_entry = {{path, position, change.first_path, source.position, view_.format_path(path)}, change.version};
  }
  Entry& entry = entries_[path];
  remove_link(entry);
  entry = std::move(new_entry);
  add_new_change(entry.change);
}

bool OutputHistory::needs_restoration(const Entry& link) try {
  if (has_kept_content(view_.resolve_path(link.change.path, false, internal_access))) return false;
  // A version that still has the path of its launch is restored there.
  const FileState first = view_.resolve_path(link.change.source_path, false, internal_access);
  return first.source != FileSource::output || first.version != link.source_version ||
         (entries_.contains(first.path) && entries_.at(first.path).change.position >= link.source_version);
} catch (const std::system_error&) {  // The first path has become a loop of symbolic links.
  return true;
}

std::vector<OutputChange> OutputHistory::list_changes() {
  take_new_changes();
  std::vector<OutputChange> changes;
  for (auto& [path, entry] : entries_) {
    if (entry.source_version != 0)
      entry.change.location = needs_restoration(entry) ? private_files_.allocate_location() : "";
    changes.push_back(entry.change);
  }
  for (auto& [path, file] : hidden_files_) {
    file.marker_location = private_files_.allocate_location();
    changes.push_back({.path = path, .location = file.marker_location, .is_launch = true});
  }
  return changes;
}

std::vector<OutputChange> OutputHistory::take_new_changes() {
  counters_.has_output_changes = false;
  return std::exchange(new_changes_, {});
}

void OutputHistory::save_final_changes() const try {
  if (!view_.role.is_writer() || entries_.empty()) return;
  std::vector<OutputChange> changes;
  for (const auto& [path, entry] : entries_) changes.push_back(entry.change);
  write_file_atomically(get_system_disk(), Path(view_.options.backup_directory).parent_path() / final_changes_name,
                        encode_message_pack({{"epoch", view_.role.epoch}, {"changes", changes}}),
                        OpenMode::replace_private);
} catch (const std::system_error&) {  // The disk is full, and only `reprise collect` needs the file.
}

std::string OutputHistory::take_restored_file(const std::string& path) {
  const auto entry = entries_.find(path);
  const std::string location = entry != entries_.end() ? std::exchange(entry->second.change.location, {}) : "";
  return !location.empty() && read_attributes(location).exists() ? location : "";
}

void OutputHistory::install_hidden_files(const std::function<void(const std::string&, FileView::Change&)>& install) {
  for (auto& [path, file] : std::exchange(hidden_files_, {})) {
    if (unlink(file.marker_location.c_str()) == 0) install(path, file.change);
    unlink(file.change.location.c_str());
  }
}

}  // namespace reprise::files
