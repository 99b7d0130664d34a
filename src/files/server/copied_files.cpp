#include "files/server/copied_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <span>

#include "files/server/file_backups.hpp"
#include "files/server/hard_links.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/writer_notes.hpp"
#include "identity/file_hash.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

constexpr std::uint64_t hashed_prefix_bytes = 4096;
/// Of all originals together. Each checkpoint stores them again, and each node reads them in a recovery.
constexpr std::uint64_t max_recorded_bytes = std::uint64_t{4} << 20;
constexpr const char* prefix_note_kind = "prefix";
constexpr std::size_t max_mapping_count = PATH_MAX / sizeof(Mapping) - 1;
/// For up to this many replaced files, a request for each is cheaper than a list of the process's descriptors.
constexpr std::size_t max_unfiltered_count = 4;

/// Returns nothing if the file is unreadable or shorter than `size`.
std::optional<std::uint64_t> hash_prefix(const std::string& location, std::uint64_t size) {
  const Descriptor file(open(location.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 || read_attributes(file).size < size) return std::nullopt;
  const std::uint64_t byte_count = std::min(size, hashed_prefix_bytes);
  return hash_file_range(file.get(), size - byte_count, byte_count, 0);
}

/// Whether the members of a project can read the checkpoints in `directory`, but not the file `location` at `path`.
bool is_hidden_from_project(const std::string& directory, const std::string& path, const std::string& location) {
  struct stat project {};
  if (!is_shared_directory(directory) || (get_system_disk().get_creation_mode(directory) & S_IRGRP) == 0 ||
      stat(directory.c_str(), &project) != 0)
    return false;
  const auto denies = [&](const std::string& entry, mode_t permission) {
    struct stat status {};
    stat(entry.c_str(), &status);
    return (status.st_mode & (status.st_gid == project.st_gid ? permission << 3U : permission)) == 0;
  };
  for (std::string parent = get_parent_path(path); !is_within(directory, parent); parent = get_parent_path(parent)) {
    if (denies(parent, S_IXOTH)) return true;
  }
  return denies(location, S_IROTH);
}

[[noreturn]] void refuse_prefix(const std::string& name, std::uint64_t size) {
  throw Error(
      fmt::format("the run has appended to {}, which had {} bytes on the machine of rank 0 and differs on this one. "
                  "Resume on that machine, or give this one the same bytes and pass --resume",
                  name, size));
}

}  // namespace

void CopiedFiles::add_reader(const FileState& file, const Descriptor& reader) {
  const std::uint64_t key = view_.get_content_key(file);
  const std::string descriptor_path = get_descriptor_path(reader);
  const FileId id = read_file_id(descriptor_path);
  const std::string location = std::filesystem::read_symlink(descriptor_path);
  const auto [first, last] = readers_.equal_range(key);
  if (std::none_of(first, last,
                   [&](const auto& entry) { return entry.second.file.id == id && entry.second.location == location; }))
    readers_.emplace(key, Reader{{id, read_attributes(reader).modification_time}, location});
}

void CopiedFiles::check_task_readers(const FileState& file, const Access& access) {
  const auto [first, last] = readers_.equal_range(view_.get_content_key(file));
  for (auto reader = first; reader != last; ++reader)
    editor_.get_task_reads().add_change(reader->second.file.id, access.caller.position);
}

void CopiedFiles::keep_inode(const FileState& original) {
  if (original.source != FileSource::original) return;
  const std::string inode_path = journal_.get_inode_path(original.inode);
  if (original.link_count > 1 || has_kept_inode(original)) refuse_other_links(view_, original, inode_path);
  if (!is_owned(original.location) && read_attributes(original.location).inode == original.inode)
    std::ignore = link(original.location.c_str(), inode_path.c_str());
}

bool CopiedFiles::has_kept_inode(const FileState& original) {
  const std::string inode_path = journal_.get_inode_path(original.inode);
  // Another file system may have a file with the same inode number.
  return read_attributes(inode_path).exists() &&
         view_.get_file_system_key(inode_path) == view_.get_file_system_key(original.first_path);
}

void CopiedFiles::keep_inodes() {
  for (const auto& [key, original] : copies_) {
    if (original.source == FileSource::original) keep_inode(view_.find_original(original.first_path));
  }
}

void CopiedFiles::add_copy(const FileState& original, bool is_truncated, const Access& access) {
  const std::uint64_t key = view_.get_content_key(original);
  const bool is_original = original.source == FileSource::original;
  overlay_.set_copied_key(original.path, key);
  const std::string location = overlay_.copy_entry(original.path).location;
  copies_[key] = original;
  if (const auto hash = is_original && !is_truncated ? hash_prefix(location, original.size) : std::nullopt) {
    prefixes_[view_.format_path(original.first_path)] = {original.size, *hash};
    keys_with_prefix_.insert(key);
    ++counters_.record_count;
  }
  const auto [first, last] = readers_.equal_range(key);
  replaced_readers_.insert(replaced_readers_.end(), first, last);
  readers_.erase(first, last);
  counters_.replacement_count = replaced_readers_.size();

  if (linked_keys_.erase(key) == 0) return;
  std::set<std::string> paths{original.first_path};
  for (const auto& [path, other_change] : overlay_.get_entries()) {
    if (other_change.first_path == original.first_path && other_change.version == original.version) paths.insert(path);
  }
  for (const std::string& path : paths) {
    const FileState file = view_.resolve_path(path, false, internal_access);
    if (file.is_versioned() && file.first_path == original.first_path && file.version == original.version)
      editor_.link_entry(find_copy(key), file, access);
  }
}

std::vector<std::string> CopiedFiles::list_paths(std::uint64_t key) const {
  std::vector<std::string> paths;
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (change.copied_key == key) paths.push_back(path);
  }
  return paths;
}

FileState CopiedFiles::find_copy(std::uint64_t key) {
  const std::string& first_path = copies_.at(key).path;
  const OverlayEntry* change = overlay_.find_entry(first_path);
  const std::vector<std::string> paths =
      change != nullptr && change->copied_key == key ? std::vector{first_path} : list_paths(key);
  return paths.empty() ? FileState{} : view_.resolve_path(paths.front(), false, internal_access);
}

void CopiedFiles::add_link(const FileState& file) {
  linked_keys_.insert(view_.get_content_key(file));
  linked_inodes_.emplace(file.inode, file.modification_time);
}

std::uint64_t CopiedFiles::count_links(const FileState& file) const {
  if (!file.is_versioned() || file.kind != FileKind::regular) return 0;
  const bool is_linked = linked_keys_.contains(view_.get_content_key(file));
  if (file.source == FileSource::original) {
    if (!is_linked) return file.link_count;
    const auto has_file = [&](const auto& entry) {
      return entry.second.source == FileSource::original && entry.second.first_path == file.first_path;
    };
    return file.link_count + std::ranges::count_if(overlay_.get_entries(), has_file) -
           (overlay_.contains(file.first_path) ? 1 : 0);
  }
  if (is_linked) return editor_.get_output_history().count_paths(file);
  return linked_inodes_.contains({file.inode, file.modification_time}) ? 0 : 1;
}

std::vector<Mapping> CopiedFiles::select_mappings(const std::vector<MappedFile>& mapped_files, const Reader& reader) {
  std::vector<Mapping> mappings;
  for (const MappedFile& file : mapped_files) {
    // The device in /proc may not be that of stat(). NFS renames a replaced file that is open.
    if (!file.is_writable && file.inode == reader.file.id.second &&
        (file.path.starts_with(reader.location) || get_file_name(file.path).starts_with(".nfs"))) {
      mappings.push_back({file.address, file.size, file.offset});
    }
  }
  return mappings;
}

void CopiedFiles::refuse_other_mappings(pid_t root_pid, pid_t caller_pid) {
  const auto new_readers =
      std::span(replaced_readers_).subspan(std::exchange(checked_count_, replaced_readers_.size()));
  if (new_readers.empty()) return;
  for (std::vector<pid_t> pids{root_pid}; !pids.empty();) {
    const pid_t pid = pids.back();
    pids.pop_back();
    std::ranges::copy(list_child_pids(pid), std::back_inserter(pids));
    if (pid == caller_pid) continue;
    const std::vector<MappedFile> mapped_files = list_shared_mappings(pid);
    for (const auto& [key, reader] : new_readers) {
      if (select_mappings(mapped_files, reader).empty()) continue;
      throw Error(
          fmt::format("code outside tasks writes to {}, which another process of the program has mapped. Unmap "
                      "it first, or write a new file and rename it",
                      view_.format_path(copies_.at(key).path)));
    }
  }
}

std::optional<CopiedFiles::Replacement> CopiedFiles::find_replacement(pid_t pid, std::uint64_t first_index) {
  const bool should_filter = first_index + max_unfiltered_count < replaced_readers_.size();
  const auto open_files = should_filter ? list_open_files(pid, pid) : std::vector<OpenFile>();
  const std::vector<MappedFile> mapped_files = list_shared_mappings(pid);
  for (std::uint64_t index = first_index; index < replaced_readers_.size(); ++index) {
    const auto& [key, reader] = replaced_readers_[index];
    std::vector<Mapping> mappings = select_mappings(mapped_files, reader);
    if (should_filter && mappings.empty() && std::ranges::count(open_files, reader.file.id, &OpenFile::id) == 0)
      continue;
    const FileState copy = find_copy(key);
    if (!copy.exists()) continue;
    if (mappings.size() > max_mapping_count) {
      throw Error(fmt::format("code outside tasks writes to {} while it has more than {} read-only mappings",
                              view_.format_path(copy.path), max_mapping_count));
    }
    Replacement replacement{reader.file, index, open_location(copy, O_RDONLY), std::move(mappings)};
    if (role_.is_writer()) editor_.get_real_files().check_epoch();
    return replacement;
  }
  return std::nullopt;
}

void CopiedFiles::add_continued_file(const FileState& file) {
  if (!options_.has_other_machines() || !role_.is_writer() || file.source != FileSource::original) return;
  const std::string name = view_.format_path(file.first_path);
  const WriterRecords::Prefix prefix{file.size, file.size == 0 ? 0 : hash_prefix(file.location, file.size).value_or(0)};
  verify_published_prefix(name, prefix);
  publish_prefix(name, prefix);
}

void CopiedFiles::verify_continued_file(const FileState& file, int flags, const Access& access) {
  if (!options_.has_other_machines()) return;
  // Otherwise an earlier writer has opened the file, and add_continued_file() knows more.
  if (!options_.writer_notes->find_note(view_.get_note_name(prefix_note_kind, file.first_path)))
    original_sizes_.verify_size(file, flags, access);
}

void CopiedFiles::publish_prefix(const std::string& name, const WriterRecords::Prefix& prefix) {
  options_.writer_notes->publish_note(view_.get_note_name(prefix_note_kind, name), role_.epoch,
                                      {journal_.get_token(), prefix.size, prefix.hash, prefix.is_retained});
}

void CopiedFiles::verify_published_prefix(const std::string& name, const WriterRecords::Prefix& prefix) {
  const auto note = options_.writer_notes->find_note(view_.get_note_name(prefix_note_kind, name));
  if (!note || note->at(0) == journal_.get_token()) return;
  const WriterRecords::Prefix expected{note->at(1), note->at(2), note->at(3)};
  if (expected.is_retained && (prefix.size != expected.size || prefix.hash != expected.hash))
    reject_original(name, expected);
}

void CopiedFiles::record_content(const std::string& path, WriterRecords::Prefix& prefix) {
  if (prefix.content.size() == prefix.size || recorded_bytes_ + prefix.size > max_recorded_bytes) return;
  const FileState original = view_.find_original(path);
  if (!has_kept_content(original) || !is_on_local_file_system(get_parent_path(path) + '/') ||
      original.size != prefix.size || hash_prefix(original.location, prefix.size) != prefix.hash) {
    return;
  }
  // The journal is beside the checkpoints if those have a directory of their own.
  for (const std::string& directory : {options_.run_directory, get_parent_path(options_.journal_parent_directory)}) {
    if (is_hidden_from_project(directory, path, original.location)) return;
  }
  prefix.content = read_bytes(open_path(original.location, O_RDONLY));
  prefix.content.resize(prefix.size);
  prefix.mode = original.mode;
  prefix.modification_time = original.modification_time;
  recorded_bytes_ += prefix.size;
  ++counters_.record_count;
}

void CopiedFiles::restore_original(const std::string& name, const WriterRecords::Prefix& prefix) {
  const std::string path = expand_path(name, options_.working_directory);
  editor_.get_real_files().check_epoch();
  if (journal_.get_versions().contains(path)) return;
  // With equal attributes, this machine's file would count as the restored original.
  if (read_attributes(path).kind == FileKind::regular && !has_link_above(path)) {
    back_up_file(view_, path);
    editor_.get_real_files().remove_file(path);
  }
  KeptVersion original{{FileKind::regular, prefix.mode, prefix.size, prefix.modification_time}, path};
  const std::string location = editor_.get_private_files().allocate_location();
  write_file_atomically(get_system_disk(), location, prefix.content, OpenMode::replace_private);
  set_attributes(location, original);
  original.content_name = journal_.keep_content(location, name, KeepingMethod::copy);
  static_cast<FileAttributes&>(original) = read_attributes(journal_.get_content_path(original));
  original.end_position = 0;
  original.is_permanent = original.is_changed_by_program = true;
  journal_.add_version(original);
  journal_.prepare_sync()();
}

void CopiedFiles::reject_original(const std::string& name, const WriterRecords::Prefix& expected) {
  const WriterRecords::Prefixes& prefixes = records_.get_writer_records().prefixes;
  if (!prefixes.contains(name) || prefixes.at(name).content.empty()) refuse_prefix(name, expected.size);
  // One restart serves all files.
  for (const auto& [other_name, prefix] : prefixes) {
    if (!prefix.content.empty() && !has_original(other_name, prefix)) restore_original(other_name, prefix);
  }
  if (!has_original(name, expected)) refuse_prefix(name, expected.size);
  throw RestartError(fmt::format("the program restarts with the checkpoint's earlier content of {}", name));
}

bool CopiedFiles::has_original(const std::string& name, const WriterRecords::Prefix& prefix) {
  const FileState original = view_.find_original(expand_path(name, options_.working_directory));
  return original.size == prefix.size &&
         (prefix.size == 0 || hash_prefix(original.location, prefix.size) == prefix.hash);
}

const WriterRecords::Prefixes& CopiedFiles::update_prefixes() {
  counters_.record_count += std::erase_if(keys_with_prefix_, [this](std::uint64_t key) {
    const std::string name = view_.format_path(copies_.at(key).first_path);
    WriterRecords::Prefix& prefix = prefixes_.at(name);
    prefix.is_retained = hash_prefix(find_copy(key).location, prefix.size) == prefix.hash;
    if (!prefix.is_retained && has_published_prefixes()) publish_prefix(name, prefix);
    if (!prefix.is_retained) recorded_bytes_ -= std::exchange(prefix.content, {}).size();
    if (prefix.is_retained && has_published_prefixes()) record_content(copies_.at(key).first_path, prefix);
    return !prefix.is_retained;
  });
  return prefixes_;
}

void CopiedFiles::verify_prefixes() {
  if (role_.is_changed_input_accepted && records_.is_resume()) return;
  const WriterRecords::Prefixes& expected_prefixes = records_.get_writer_records().prefixes;
  for (const auto& [name, prefix] : update_prefixes()) {
    if (prefix.is_retained && prefix.size != 0 && !expected_prefixes.contains(name) &&
        records_.was_absent(expand_path(name, options_.working_directory), 0)) {
      refuse_prefix(name, 0);
    }
  }
  for (const auto& [name, expected] : expected_prefixes) {
    const OverlayEntry* change = overlay_.find_entry(expand_path(name, options_.working_directory));
    if (!expected.is_retained || change == nullptr) continue;
    const auto entry = prefixes_.find(name);
    const WriterRecords::Prefix prefix = entry != prefixes_.end() ? entry->second : WriterRecords::Prefix{0, 0, false};
    // The program may only have renamed the original so far.
    if (entry == prefixes_.end() ? has_original(name, expected)
                                 : prefix.size == expected.size && prefix.hash == expected.hash) {
      continue;
    }
    // The program may have overwritten the original with the same bytes.
    if ((prefix.is_retained && prefix.size != 0) || hash_prefix(change->location, expected.size) != expected.hash)
      reject_original(name, expected);
  }
}

void CopiedFiles::restore_inodes() {
  for (const auto& [key, original] : copies_) {
    try {
      if (original.source == FileSource::original && has_kept_inode(original))
        restore_inode(key, journal_.get_inode_path(original.inode));
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot restore the owner of {}: {}", view_.format_path(original.path), error.what()));
    }
  }
}

void CopiedFiles::restore_inode(std::uint64_t key, const std::string& inode_path) {
  const FileState copy = find_copy(key);
  if (copy.kind != FileKind::regular) return;
  journal_.separate_contents(inode_path);
  overwrite_file(copy.location, inode_path);
  set_attributes(inode_path, copy);
  RealFiles& real_files = editor_.get_real_files();
  for (const std::string& path : list_paths(key)) {
    const std::string location = real_files.allocate_location(path);
    std::filesystem::create_hard_link(inode_path, location);
    real_files.move_file(location, path);
  }
}

}  // namespace reprise::files
