#include "cli/collected_files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <set>

#include "cluster/agent_config.hpp"
#include "files/server/system_files.hpp"
#include "output/output_copies.hpp"

namespace reprise::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CollectedFile, first_path, position, checkpoint_position, stamp, is_restored_once,
                                   pack_epoch)

namespace {

namespace fs = std::filesystem;
using storage::OutputRecord;

std::string read_stamp(const std::string& path) {
  const files::FileAttributes file = files::read_attributes(path);
  return fmt::format("{} {} {} {}", file.inode, file.mode, file.size, file.modification_time);
}

std::uint64_t get_pack_epoch(const OutputRecord& record) {
  return record.packs.empty() ? 0 : record.packs.front().id.epoch;
}

}  // namespace

CollectedFiles::CollectedFiles(const Path& run_directory, std::string run_id, std::uint64_t checkpoint_position)
    : list_path_(run_directory / cluster::collected_files_name),
      run_id_(std::move(run_id)),
      checkpoint_position_(checkpoint_position) {
  try {
    const nlohmann::json document = decode_message_pack(read_file(disk_, list_path_));
    if (document.at("run_id") != run_id_) return;
    files_ = document.at("files").get<Files>();
    history_epoch_ = document.value("history_epoch", std::uint64_t{0});
  } catch (const std::exception&) {  // Without an intact list, all files are restored and none is removed.
  }
}

bool CollectedFiles::is_restored_once(const OutputRecord& record) const {
  if (files_.empty()) return false;
  const Path path = disk_.resolve_path(record.path);
  const auto file = files_.find(record.is_directory() ? path / ".zgroup" : path);
  return file != files_.end() && file->second.is_restored_once && file->second.position == record.position &&
         file->second.pack_epoch == get_pack_epoch(record);
}

bool CollectedFiles::has_other_file(const Path& path, std::int64_t min_time) const {
  const std::string file_path = disk_.resolve_path(fs::is_directory(path) ? path / ".zgroup" : path);
  const auto file = files_.find(file_path);
  const files::FileAttributes attributes = files::read_attributes(file_path);
  return attributes.exists() && attributes.modification_time >= min_time &&
         (file == files_.end() || file->second.stamp != read_stamp(file_path));
}

void CollectedFiles::visit_sources(
    std::span<const files::OutputChange> changes,
    const std::function<void(const files::OutputChange&, const std::string& path)>& visit) const {
  std::multimap<std::pair<std::string, std::uint64_t>, std::string> paths;  // By first path and version.
  for (const auto& [path, file] : files_) paths.insert({{file.first_path, file.position + 1}, path});
  for (const files::OutputChange& change : changes) {
    if (change.source_version == 0) continue;
    // The points of an index launch have successive positions.
    const std::pair last_key{change.source_path, change.source_position};
    for (auto entry = paths.lower_bound({change.source_path, change.source_version});
         entry != paths.end() && entry->first <= last_key; ++entry) {
      if (read_stamp(entry->second) == files_.at(entry->second).stamp) visit(change, entry->second);
    }
  }
}

void CollectedFiles::apply_changes(std::span<const files::OutputChange> changes,
                                   std::span<const OutputRecord> restored_files, const Path& backup_directory) {
  std::set<std::string> restored_paths;
  for (const OutputRecord& record : restored_files) restored_paths.insert(disk_.resolve_path(record.path));
  const auto is_new = [&](const files::OutputChange& change, const std::string& path) {
    const auto file = files_.find(path);
    return file != files_.end() && change.position >= file->second.checkpoint_position &&
           file->second.checkpoint_position != checkpoint_position_ && !restored_paths.contains(change.path) &&
           read_stamp(path) == file->second.stamp;
  };
  // A rotation gives one file the name of another, so each gets a hidden name first.
  const auto get_hidden_path = [](const Path& path) {
    return path.parent_path() / fmt::format("{}link-{:x}", files::hidden_name_prefix, hash_value(path));
  };
  std::map<std::string, std::string> sources;  // By the path of the link.
  visit_sources(changes, [&](const files::OutputChange& change, const std::string& path) {
    if (change.new_mode == 0) {
      sources[change.path] = path;
    } else if (CollectedFile& file = files_.at(path); file.checkpoint_position != checkpoint_position_) {
      disk_.set_mode(path, change.new_mode & ALLPERMS);
      file.stamp = read_stamp(path);
    }
  });
  Files links;
  for (const files::OutputChange& change : changes) {
    const auto source = sources.find(change.path);
    if (source == sources.end() || !is_new(change, source->second) ||
        (files::read_attributes(change.path).exists() && !is_new(change, change.path)))
      continue;
    const Path hidden_path = get_hidden_path(change.path);
    create_directories(disk_, hidden_path.parent_path());
    disk_.remove(hidden_path);
    files::link_or_copy_file(source->second, hidden_path, change.path);
    files::sync_regular_file(hidden_path);
    links[change.path] = files_.at(source->second);
  }
  std::set<std::string> emptied_directories;
  for (const files::OutputChange& change : changes) {
    if (!is_new(change, change.path)) continue;
    output::back_up_output(disk_, change.path, backup_directory);
    disk_.remove(change.path);
    files_.erase(change.path);
    emptied_directories.insert(files::get_parent_path(change.path));
  }
  for (auto& [path, file] : links) {
    disk_.rename(get_hidden_path(path), path);
    file.checkpoint_position = checkpoint_position_;
    file.stamp = read_stamp(path);
    files_[path] = std::move(file);
  }
  // The directories of a store have changes too, which precede those of their files.
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    if (!emptied_directories.contains(change->path)) continue;
    disk_.remove_empty_directory(change->path);
    emptied_directories.insert(files::get_parent_path(change->path));
  }
}

void CollectedFiles::add_output(const OutputRecord& record, const Path& first_path, bool is_restored_once) {
  const auto add_file = [&](const std::string& path, const std::string& resolved_first_path) {
    files_[path] = {resolved_first_path, record.position,  checkpoint_position_,
                    read_stamp(path),    is_restored_once, get_pack_epoch(record)};
  };
  const Path path = disk_.resolve_path(record.path);
  if (!record.is_directory()) return add_file(path, disk_.resolve_path(first_path));
  for (const fs::directory_entry& member : fs::recursive_directory_iterator(path)) {
    const std::string name = member.path().lexically_relative(path);
    if (member.is_regular_file() && !std::ranges::binary_search(record.replaced_members, name))
      add_file(member.path(), member.path());
  }
}

void CollectedFiles::save_list() const try {
  if (files_.empty() && history_epoch_ == 0) return disk_.remove(list_path_);
  create_directories(disk_, list_path_.parent_path());
  write_file_atomically(
      disk_, list_path_,
      encode_message_pack({{"run_id", run_id_}, {"files", files_}, {"history_epoch", history_epoch_}}),
      OpenMode::replace_private);
} catch (const std::system_error&) {  // On a full disk, the copies must still be released.
}

}  // namespace reprise::cli
