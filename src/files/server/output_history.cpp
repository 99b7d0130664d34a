#include "files/server/output_history.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr int max_member_depth = 2;
constexpr std::size_t removal_checks_per_checkpoint = 256;

}  // namespace

bool OutputHistory::holds_output(const std::string& path) const {
  if (has_link(path)) return true;
  const auto entry = entries_.find(path);
  const std::uint64_t change_position = entry != entries_.end() ? entry->second.change.position : 0;
  std::string prefix = path;
  for (int depth = 0; depth <= max_member_depth && !prefix.empty(); ++depth, prefix = get_parent_path(prefix)) {
    if (view_.get_usages().get_usage(prefix).output.last_version > change_position) return true;
  }
  return false;
}

void OutputHistory::remove_link(Entry& entry) {
  if (!entry.source) return;
  const auto source = sources_.find(*entry.source);
  if (--source->second.link_count == 0) sources_.erase(source);
  entry = {{entry.change.path, entry.change.position}};
}

bool OutputHistory::has_link(const std::string& path) const {
  const auto entry = entries_.find(path);
  return entry != entries_.end() && entry->second.source;
}

std::uint64_t OutputHistory::count_paths(const FileState& file) const {
  const auto source = sources_.find({file.first_path, file.version});
  const std::uint64_t link_count = source != sources_.end() ? source->second.link_count : 0;
  try {
    const FileState first = view_.resolve_path(file.first_path, false, internal_access);
    // After a skipped launch, the first path has the same file as another version.
    const bool is_same_file = first.version == file.version || (first.inode == file.inode && first == file);
    return link_count + (is_same_file && !has_link(first.path) ? 1 : 0);
  } catch (const std::system_error&) {  // The first path has become a loop of symbolic links.
    return link_count;
  }
}

void OutputHistory::add_new_change(OutputChange change) {
  if (!role_.is_writer()) return;
  new_changes_.push_back(std::move(change));
  counters_.has_output_changes = true;
}

OutputChange OutputHistory::describe_launch(const std::string& path, std::uint64_t position) const {
  return {.path = path, .position = position, .short_path = view_.format_path(path), .is_launch = true};
}

// Only the catalog learns whether the task runs.
void OutputHistory::record_launch(const std::string& path, OverlayEntry& previous, const OverlayEntry& launch) {
  const std::uint64_t position = launch.version - 1;
  const auto entry = entries_.find(path);
  const Entry link = entry != entries_.end() ? entry->second : Entry{};
  const bool is_renamed_original = previous.source == FileSource::original;
  if (view_.get_options().has_other_machines() && !launch.is_history &&
      (link.source || is_renamed_original || previous.was_original || !previous.location.empty())) {
    add_new_change(describe_launch(path, position));
    HiddenFile& file = hidden_files_[path] = {link.source ? sources_.at(*link.source).content : nullptr, position};
    if (role_.is_writer()) file.real_attributes = read_attributes(path);
    if (previous.location == path) previous.location.clear();
    if (!file.content) file.content = std::make_shared<HiddenContent>(std::exchange(previous, {}), link.change);
  }
  if (entry != entries_.end()) remove_link(entry->second);
  for (auto& [member_path, member] : get_descendants(entries_, path)) remove_link(member);
}

void OutputHistory::record_mode(const FileState& file, mode_t mode, std::uint64_t position) {
  // In a fast-forward, this machine may lack the file, and still become the writer.
  if (file.source != FileSource::output || (file.exists() && file.kind != FileKind::regular)) return;
  OutputChange change = has_link(file.path) ? entries_.at(file.path).change : OutputChange{"", 0, file.path, position};
  change.new_mode = S_IFREG | mode;
  change.location.clear();
  const auto entry = mode_changes_.insert_or_assign({file.first_path, file.version}, change).first;
  // The earlier versions of that path remain only through their links.
  for (auto earlier = mode_changes_.lower_bound({file.first_path, 0}); earlier != entry;)
    earlier = sources_.contains(earlier->first) ? std::next(earlier) : mode_changes_.erase(earlier);
  add_new_change(std::move(change));
}

void OutputHistory::prepare_link(const FileState& file) {
  const auto hidden = hidden_files_.find(file.path);
  if (hidden == hidden_files_.end() || file.source != FileSource::output || !role_.is_writer()) return;
  const std::optional<FileAttributes>& real = hidden->second.real_attributes;
  if (real && real->inode == file.inode && real->modification_time == file.modification_time)
    view_.get_records().record_skipped_version(file.version);
}

void OutputHistory::record_change(const std::string& path, OverlayEntry& previous, const OverlayEntry& change,
                                  std::uint64_t position) {
  const bool is_output = change.source == FileSource::output;
  const SourceKey key{change.first_path, change.version};
  if (is_output && change.first_path == path && !sources_.contains(key)) return record_launch(path, previous, change);
  hidden_files_.erase(path);
  if (!is_output && !holds_output(path)) return;
  Entry new_entry{{path, position}};
  new_entry.change.is_removal = change.kind == FileKind::absent;
  if (is_output) {
    const auto [element, is_first_link] = sources_.try_emplace(key, Source{position});
    Source& source = element->second;
    ++source.link_count;
    if (const auto hidden = hidden_files_.find(change.first_path);
        is_first_link && hidden != hidden_files_.end() &&
        view_.get_records().get_writer_records().skipped_versions.contains(change.version))
      source.content = hidden->second.content;
    new_entry = {{path, position, source.content ? source.content->link.source_path : change.first_path,
                  source.content ? source.content->link.source_position : source.position, view_.format_path(path)},
                 key};
  }
  Entry& entry = entries_[path];
  remove_link(entry);
  entry = std::move(new_entry);
  add_new_change(entry.change);
}

bool OutputHistory::needs_restoration(const Entry& link) try {
  if (has_kept_content(view_.resolve_path(link.change.path, false, internal_access))) return false;
  if (sources_.at(link.source.value()).content) return true;
  // A version that still has the path of its launch is restored there.
  const auto& [first_path, version] = link.source.value();
  const FileState first = view_.resolve_path(first_path, false, internal_access);
  return first.source != FileSource::output || first.version != version ||
         (entries_.contains(first.path) && entries_.at(first.path).change.position >= version);
} catch (const std::system_error&) {  // The first path has become a loop of symbolic links.
  return true;
}

std::vector<OutputChange> OutputHistory::list_changes() {
  take_new_changes();
  std::vector<OutputChange> changes;
  for (auto& [path, entry] : entries_) {
    if (entry.source) entry.change.location = needs_restoration(entry) ? private_files_.allocate_location() : "";
    changes.push_back(entry.change);
  }
  for (auto& [path, file] : hidden_files_) {
    // A fast-forward may end between the declaration of an output and its launch.
    if (file.position >= role_.start_position) changes.push_back(describe_launch(path, file.position));
    file.marker_location = private_files_.allocate_location();
    const OutputChange& link = file.content->link;
    changes.push_back({path, file.position, link.source_path, link.source_position, view_.format_path(path),
                       file.marker_location, true});
  }
  for (const auto& [key, change] : mode_changes_) changes.push_back(change);
  return changes;
}

std::vector<OutputChange> OutputHistory::take_new_changes() {
  counters_.has_output_changes = false;
  return std::exchange(new_changes_, {});
}

void OutputHistory::expire_removed_outputs(std::uint64_t acknowledged_position) {
  if (!role_.is_writer()) return;
  auto entry = entries_.lower_bound(removal_check_cursor_);
  for (std::size_t count = 0; entry != entries_.end() && count < removal_checks_per_checkpoint; ++entry, ++count) {
    const auto& [change, source] = entry->second;
    if (!source || change.position >= acknowledged_position) continue;
    const KeptVersion* kept = view_.get_journal().find_version(source->first, source->second);
    if (kept == nullptr || kept->version != source->second || kept->is_permanent ||
        kept->expiry_position != max_position || read_attributes(change.path).exists() ||
        read_attributes(view_.get_journal().get_content_path(*kept)).link_count != 1) {
      continue;
    }
    KeptVersion expiring = *kept;
    expiring.expiry_position = change.position;
    view_.get_journal().add_version(expiring);
  }
  removal_check_cursor_ = entry != entries_.end() ? entry->first : "";
}

void OutputHistory::save_final_changes() const try {
  if (!role_.is_writer() || (entries_.empty() && mode_changes_.empty())) return;
  std::vector<OutputChange> changes;
  for (const auto& [path, entry] : entries_) {
    // A launch has followed that change, so the final checkpoint knows what the path holds.
    if (hidden_files_.contains(path)) continue;
    changes.push_back(entry.change);
    if (entry.source) changes.back().source_version = entry.source->second;
  }
  for (const auto& [key, change] : mode_changes_) {
    changes.push_back({.path = "",
                       .source_path = change.source_path,
                       .source_position = change.source_position,
                       .new_mode = change.new_mode,
                       .source_version = key.second});
  }
  const std::string suffix = view_.get_options().are_outputs_local ? "-" + std::to_string(role_.epoch) : "";
  write_file_atomically(
      get_system_disk(), Path(view_.get_options().backup_directory).parent_path() / (final_changes_name + suffix),
      encode_message_pack(
          {{"epoch", role_.epoch}, {"directory", view_.get_options().working_directory}, {"changes", changes}}),
      OpenMode::replace_private);
} catch (const std::system_error&) {  // The disk is full, and only `reprise collect` needs the file.
}

std::string OutputHistory::locate_content(const HiddenContent& content) {
  const OverlayEntry& change = content.change;
  return change.source == FileSource::original ? view_.find_original(change.first_path).location : change.location;
}

std::string OutputHistory::take_restored_file(const std::string& path) {
  const auto entry = entries_.find(path);
  if (entry == entries_.end() || !entry->second.source) return "";
  const std::string location = std::exchange(entry->second.change.location, {});
  if (location.empty()) return "";
  if (const auto& content = sources_.at(*entry->second.source).content) {
    if (const std::string source = locate_content(*content); read_attributes(source).exists())
      link_or_copy_file(source, location, view_.format_path(path));
  }
  return read_attributes(location).exists() ? location : "";
}

void OutputHistory::install_hidden_files(const std::function<void(const std::string&, OverlayEntry&)>& install) {
  for (auto entry = hidden_files_.begin(); entry != hidden_files_.end();) {
    auto& [path, file] = *entry;
    const std::string marker_location = std::exchange(file.marker_location, {});
    const absl::Cleanup cleanup = [&] { unlink(marker_location.c_str()); };
    if (!read_attributes(marker_location).exists()) {
      entry = hidden_files_.erase(entry);
      continue;
    }
    if (!file.real_attributes) {
      OverlayEntry change = file.content->change;
      change.location = file.content->link.source_path.empty() ? locate_content(*file.content) : marker_location;
      if (change.was_original || read_attributes(change.location).exists()) install(path, change);
      file.real_attributes = view_.resolve_path(path, false, internal_access);
    }
    ++entry;
  }
}

}  // namespace reprise::files
