#include "files/server/checkpoint_outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "files/server/file_backups.hpp"
#include "files/server/later_outputs.hpp"
#include "files/server/output_history.hpp"
#include "files/server/system_files.hpp"
#include "files/server/version_retention.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

/// In an entry. It is missing if the output is on another file system, or on a nearly full one.
constexpr const char* content_name = "content";
/// In an entry of a checkpoint that was ahead of the run, which may have removed the real file.
constexpr const char* ahead_flag_name = "was-ahead";
/// In an entry without content. The program has ended that version, so the real file is no longer an output.
constexpr const char* program_flag_name = "changed-by-program";
/// In an entry. The real file may never have been that version, so its absence is no removal by the user.
constexpr const char* overtaken_flag_name = "was-overtaken";
/// In an entry without content. The path had no file, as after launches whose tasks were all skipped.
constexpr const char* absent_flag_name = "was-absent";
/// These are beside the checkpoints' directories. This is a symbolic link to a time in nanoseconds.
constexpr const char* first_publication_name = "first-publication";
/// See get_creation_link().
constexpr const char* creations_name = "creations";
/// A symbolic link to a position. Its modification time matters too.
constexpr const char* last_checkpoint_name = "last-checkpoint";
/// Holds the version at which a path was found left over.
constexpr const char* left_over_note_kind = "left-over";

constexpr const char* group_suffix = "/.zgroup";

/// A task stages its file elsewhere, or waits, if the disk has less to spare.
constexpr std::uint64_t reserved_bytes = std::uint64_t{256} << 20;

/// The note exists if `epoch` has begun a checkpoint with this journal.
std::string get_epoch_note_name(std::uint64_t epoch) { return fmt::format("checkpoint-epoch-{}", epoch); }

std::uint64_t measure_tree(const std::string& path) {
  const FileAttributes attributes = read_attributes(path);
  if (!attributes.is_directory()) return attributes.size;
  std::uint64_t size = 0;
  for (const auto& [name, kind] : read_directory(path)) size += measure_tree(fmt::format("{}/{}", path, name));
  return size;
}

/// The next version of the output must still fit.
bool has_space_to_keep(const std::string& path) {
  return measure_free_bytes(path) >= 2 * measure_tree(path) + reserved_bytes;
}

bool have_equal_trees(const std::string& path, const std::string& other_path) {
  const FileAttributes attributes = read_attributes(path);
  if (attributes.kind != read_attributes(other_path).kind) return false;
  if (!attributes.is_directory()) {
    return read_file_id(path) == read_file_id(other_path) ||
           (attributes.size == read_attributes(other_path).size && is_prefix_of(path, other_path));
  }
  const auto entries = read_directory(path);
  return entries == read_directory(other_path) && std::ranges::all_of(entries, [&](const auto& entry) {
           return have_equal_trees(path + '/' + entry.first, other_path + '/' + entry.first);
         });
}

void sync_tree(const Path& path) {
  if (!is_directory(path)) return sync_file(get_system_disk(), path);
  for (const Path& member : fs::directory_iterator(path)) sync_tree(member);
  get_system_disk().sync_directory(path);
}

/// Leaves nothing at `destination` if it fails.
bool duplicate_tree(const Path& source, const Path& destination, bool may_copy) {
  constexpr fs::copy_options options = fs::copy_options::recursive | fs::copy_options::copy_symlinks;
  std::error_code error;
  copy(source, destination, options | fs::copy_options::create_hard_links, error);
  if (std::error_code ignored; error && may_copy) {
    remove_all(destination, ignored);
    copy(source, destination, options, error);
    if (!error) sync_tree(destination);
  }
  if (std::error_code ignored; error) remove_all(destination, ignored);
  return !error;
}

std::uint64_t read_number(const Path& link) {
  std::error_code ignored;
  return std::strtoull(read_symlink(link, ignored).c_str(), nullptr, 10);
}

void write_number(const Path& link, std::uint64_t number) {
  std::error_code ignored;
  remove(link, ignored);
  create_symlink(std::to_string(number), link, ignored);
}

}  // namespace

CheckpointOutputs::CheckpointOutputs(FileView& view, RealFiles& real_files) : view_(view), real_files_(real_files) {
  real_files.prepare_removal = std::bind_front(&CheckpointOutputs::prepare_removal, this);
}

void CheckpointOutputs::examine_checkpoints() {
  if (std::exchange(examined_epoch_, role_.epoch) == role_.epoch) return;
  examination_time_ = get_coarse_file_time();
  checkpoints_ahead_.clear();
  journal_.read_new_entries({});
  for (const CheckpointKey checkpoint : list_checkpoints()) {
    if (is_ahead(checkpoint)) checkpoints_ahead_.insert(checkpoint);
  }
}

bool CheckpointOutputs::is_ahead(CheckpointKey checkpoint) {
  return checkpoint.epoch != role_.epoch && !journal_.get_epoch_tree().is_ancestor(checkpoint, get_start());
}

Path CheckpointOutputs::get_directory(CheckpointKey checkpoint) {
  const std::string suffix = checkpoint.epoch != 0 ? fmt::format("-{}", checkpoint.epoch) : "";
  return journal_.get_output_directory() / (std::to_string(checkpoint.position) + suffix);
}

Path CheckpointOutputs::get_entry(CheckpointKey checkpoint, const std::string& path) {
  return get_directory(checkpoint) / view_.get_note_name("path", path);
}

Path CheckpointOutputs::get_creation_link(const std::string& path) {
  return journal_.get_output_directory() / creations_name / view_.get_note_name("path", path);
}

bool CheckpointOutputs::is_created_after(CheckpointKey checkpoint, const std::string& path) {
  return read_number(get_creation_link(path)) > checkpoint.epoch;
}

std::vector<CheckpointKey> CheckpointOutputs::list_checkpoints() {
  std::vector<CheckpointKey> checkpoints;
  for (const auto& [name, kind] : read_directory(journal_.get_output_directory())) {
    if (kind != FileKind::directory || std::isdigit(name.front()) == 0) continue;
    const std::size_t separator = name.find('-');
    checkpoints.push_back({std::stoull(name), separator != std::string::npos ? std::stoull(&name[separator + 1]) : 0});
  }
  return checkpoints;
}

bool CheckpointOutputs::is_from_other_machine(CheckpointKey checkpoint) try {
  if (!options_.has_other_machines() || options_.are_outputs_local || checkpoint.epoch == 0 ||
      checkpoint.position > role_.start_position) {
    return false;
  }
  return !journal_.is_created() || !journal_.read_note(get_epoch_note_name(checkpoint.epoch));
} catch (const std::runtime_error&) {  // As in add_checkpoint().
  return false;
}

bool CheckpointOutputs::is_original_of_takeover(const std::string& path) {
  return has_checkpoint_of_other_machine_ && is_within(path, options_.working_directory) &&
         !view_.get_histories().is_published(path);
}

void CheckpointOutputs::add_missing_output(const std::string& path, std::uint64_t size, std::uint32_t mode) {
  const OverlayEntry* change = overlay_.find_entry(path);
  const bool is_ended = change != nullptr && change->source != FileSource::output;
  if (!options_.has_other_machines() || is_ended) return;
  lost_paths_.insert(path);
  output_resolver_.add_missing_output(path, {.mode = mode, .size = size});
  // Every store has this member, so a copy or a rename of one stops at it.
  output_resolver_.add_missing_output(path + group_suffix, {.size = unknown_size});
}

void CheckpointOutputs::add_empty_entry(CheckpointKey checkpoint, const std::string& path) {
  journal_.try_write_note(usage_note_name, 1);
  create_directories(get_entry(checkpoint, path));
}

void CheckpointOutputs::add_checkpoint(CheckpointKey checkpoint, bool is_resumed) try {
  first_checkpoint_position_ = std::min(first_checkpoint_position_, checkpoint.position);
  const bool is_foreign = is_resumed && is_from_other_machine(checkpoint);
  if (!journal_.is_created() && (!is_foreign || usages_.get_entries().empty())) return;
  examine_checkpoints();
  const std::uint64_t position = checkpoint.position;
  std::error_code ignored;
  const Path directory = get_directory(checkpoint);
  // A resume before the call that has requested a checkpoint starts one position earlier.
  if (is_resumed && checkpoint == get_start() && !exists(directory, ignored))
    duplicate_tree(get_directory({position + 1, checkpoint.epoch}), directory, false);
  if (!is_resumed) {
    begun_position_ = position;
    journal_.try_write_note(get_epoch_note_name(checkpoint.epoch), 1);
    remove_all(directory, ignored);
    // The claim records which branch the checkpoint continues.
    if (role_.is_writer() && journal_.get_writer_epoch() != 0) real_files_.check_epoch();
  }
  create_directories(directory, ignored);
  if (is_ahead(checkpoint)) checkpoints_ahead_.insert(checkpoint);
  if (is_foreign && !is_ahead(checkpoint)) {
    has_checkpoint_of_other_machine_ = true;
    // Only the other journal has the versions that were replaced before this epoch's checkpoint.
    for (const auto& [path, usage] : usages_.get_entries()) {
      if (usage.output.first_version <= position && position < usage.output.last_version &&
          usage.output.last_version <= role_.start_position)
        add_empty_entry(checkpoint, path);
    }
  }
  if (is_resumed) return;
  const Path link = directory.parent_path() / last_checkpoint_name;
  write_number(link, std::max(position, read_number(link)));
} catch (const std::runtime_error&) {  // Without a usable journal, a resume takes the real files.
} catch (const RetryRequest&) {        // A later epoch has a writer.
}

void CheckpointOutputs::release_checkpoints(std::span<const CheckpointKey> kept_checkpoints) {
  if (!role_.is_writer() || !journal_.is_created()) return;
  for (const CheckpointKey checkpoint : list_checkpoints()) {
    const bool is_pending =
        checkpoint.epoch > role_.epoch ||
        (checkpoint.epoch == role_.epoch && checkpoint.position >= kept_checkpoints.front().position);
    if (is_pending || std::ranges::count(kept_checkpoints, checkpoint) != 0) continue;
    remove_all(get_directory(checkpoint));
    checkpoints_ahead_.erase(checkpoint);
  }
}

bool CheckpointOutputs::is_published_by_run(const std::string& path) {
  const Path link = journal_.get_output_directory() / first_publication_name;
  const auto start_time = static_cast<std::int64_t>(read_number(link));
  const FileAttributes file = read_attributes(path);
  if (!file.exists() || (!is_symlink(link) && role_.start_position == 0)) return false;
  if (file.modification_time >= start_time) return true;
  // The first outputs were written before that time, and renamed after it. The journal's link to an original changes
  // its status too.
  const KeptVersion* original = journal_.find_version(path, 0);
  struct stat status {};
  return (original == nullptr || original->version != 0 || file != *original) && lstat(path.c_str(), &status) == 0 &&
         status.st_ctim.tv_sec * nanoseconds_per_second + status.st_ctim.tv_nsec >= start_time;
}

void CheckpointOutputs::keep_output(const std::string& path, const std::string& replacement,
                                    const std::function<bool(CheckpointKey)>& is_concerned) try {
  const bool is_output = is_published_by_run(path);
  const std::uint64_t first_version = usages_.get_usage(path).output.first_version;
  // After skipped launches, a checkpoint has the original or no file. Under `local`, another machine may have one.
  if (!is_output && (!usages_.has_predicated_output(path) || options_.are_outputs_local)) return;
  std::vector<CheckpointKey> checkpoints = list_checkpoints();
  std::erase_if(checkpoints, [&](CheckpointKey checkpoint) {
    return !is_concerned(checkpoint) || exists(get_entry(checkpoint, path)) ||
           (is_output ? is_created_after(checkpoint, path) : checkpoint.position < first_version);
  });
  const bool is_absent = !read_attributes(path).exists();
  if (checkpoints.empty() || (!is_absent && have_equal_trees(path, replacement))) return;
  journal_.try_write_note(usage_note_name, 1);
  const bool has_space = !is_absent && has_space_to_keep(path);
  Path source = path;
  for (const CheckpointKey checkpoint : checkpoints) {
    const Path new_entry = journal_.get_output_directory() / fmt::format("new-{}", role_.epoch);
    remove_all(new_entry);
    create_directory(new_entry);
    // An earlier checkpoint needs its version only if the program reads it. A later one may never write it again.
    const bool is_needed = checkpoints_ahead_.contains(checkpoint);
    const bool is_kept = (has_space || is_needed) && duplicate_tree(source, new_entry / content_name, is_needed);
    if (is_needed) create_directory(new_entry / ahead_flag_name);
    if (is_absent) create_directory(new_entry / absent_flag_name);
    rename(new_entry, get_entry(checkpoint, path));
    if (is_kept) source = get_entry(checkpoint, path) / content_name;
  }
} catch (const std::runtime_error&) {  // The disk is full, or the file is not readable.
}

void CheckpointOutputs::prepare_publication(const std::string& path, const std::string& staging_path,
                                            const Publication& publication) try {
  if (!journal_.is_created() && !options_.are_outputs_local) return;
  const std::uint64_t position = publication.position;
  const bool was_lost = lost_paths_.erase(path) != 0;
  output_resolver_.remove_missing_output(path);
  output_resolver_.remove_missing_output(path + group_suffix);
  examine_checkpoints();
  for (const CheckpointKey checkpoint : was_lost ? list_checkpoints() : std::vector<CheckpointKey>()) {
    if (checkpoint.position <= position && !is_ahead(checkpoint)) add_empty_entry(checkpoint, path);
  }
  std::error_code ignored;
  if (const Path link = journal_.get_output_directory() / first_publication_name;
      !std::exchange(has_published_, true) && !is_symlink(link, ignored)) {
    create_directory(link.parent_path(), ignored);
    write_number(link, 0);
    // The epoch's start by the clock of the file system. A resumed run may have older outputs.
    if (role_.start_position == 0)
      write_number(link, read_attributes(link).modification_time - (get_file_time() - role_.start_time));
  }
  if (!checkpoints_ahead_.empty() && position >= role_.start_position && !read_attributes(path).exists()) {
    create_directory(get_creation_link(path).parent_path(), ignored);
    write_number(get_creation_link(path), role_.epoch);
  }
  keep_output(path, staging_path, [&](CheckpointKey checkpoint) {
    return checkpoint.position <= position || checkpoints_ahead_.contains(checkpoint);
  });
  // A branch from an earlier checkpoint needs the list of created outputs.
  if (first_checkpoint_position_ <= position && !journal_.read_note(usage_note_name))
    journal_.try_write_note(usage_note_name, 1);
  view_.get_histories().add_publication(path, staging_path, publication);
  if (options_.are_outputs_local) return;
  publication_log_.add_output(
      path, staging_path, {position, role_.epoch},
      publication.kind == PublicationKind::delivered ? std::nullopt : std::optional(publication.hash));
} catch (const FullDiskError&) {
  throw;                               // Without its history, the output would count as a file of the user.
} catch (const std::runtime_error&) {  // As in add_checkpoint().
}

void CheckpointOutputs::keep_overtaken_output(const std::string& path, const std::string& staging_path,
                                              std::uint64_t position, std::uint64_t end_position) try {
  if (!journal_.is_created()) return;
  examine_checkpoints();
  for (const CheckpointKey checkpoint : list_checkpoints()) {
    if (checkpoint.position <= position || checkpoint.position > end_position || is_ahead(checkpoint)) continue;
    const Path entry = get_entry(checkpoint, path);
    if (exists(entry / program_flag_name)) continue;
    journal_.try_write_note(usage_note_name, 1);
    remove_all(entry);
    create_directories(entry / overtaken_flag_name);
    const Path new_content = entry / overtaken_flag_name / content_name;
    if (!staging_path.empty() && has_space_to_keep(staging_path) && duplicate_tree(staging_path, new_content, false))
      rename(new_content, entry / content_name);
  }
} catch (const std::runtime_error&) {  // As in add_checkpoint().
}

void CheckpointOutputs::mark_program_change(std::string path) {
  if (!role_.is_writer()) return;
  while (!path.empty() && !overlay_.contains(path)) path = get_parent_path(path);
  if (path.empty()) return;
  const OverlayEntry& change = overlay_.get_entries().at(path);
  if (change.source != FileSource::output || change.first_path != path) return;
  publication_log_.end_output(path);
  if (change.version > std::max(role_.start_position, begun_position_)) return;
  for (const CheckpointKey checkpoint : list_checkpoints()) {
    if (checkpoint.position >= change.version && !checkpoints_ahead_.contains(checkpoint) &&
        !exists(get_entry(checkpoint, path)))
      create_directories(get_entry(checkpoint, path) / program_flag_name);
  }
}

void CheckpointOutputs::keep_skipped_output(const std::string& path) {
  const OverlayEntry* output = overlay_.find_declared_output(path);
  if (!role_.is_writer() || output == nullptr || output->version <= role_.start_position ||
      !usages_.get_usage(path).output.is_predicated)
    return;
  keep_output(path, "", [&](CheckpointKey checkpoint) {
    return checkpoint.position < output->version && !checkpoints_ahead_.contains(checkpoint);
  });
}

void CheckpointOutputs::prepare_removal(std::string path) try {
  examine_checkpoints();
  if (get_file_name(path).starts_with(hidden_name_prefix)) return;
  mark_program_change(path);
  keep_skipped_output(path);
  if (checkpoints_ahead_.empty()) return;
  const auto is_store = [](const std::string& directory) { return read_attributes(directory + group_suffix).exists(); };
  for (const std::string& directory : {get_parent_path(path), get_parent_path(get_parent_path(path))}) {
    if (is_store(directory)) path = directory;
  }
  const FileAttributes file = read_attributes(path);
  if (file.is_directory() && !is_store(path)) {
    for (const auto& [name, kind] : read_directory(path)) prepare_removal(fmt::format("{}/{}", path, name));
  } else if (file.kind != FileKind::symlink && file.modification_time < examination_time_) {
    keep_output(path, "", [this](CheckpointKey checkpoint) { return checkpoints_ahead_.contains(checkpoint); });
  }
} catch (const std::runtime_error&) {  // As in add_checkpoint().
}

bool CheckpointOutputs::is_left_over(const std::string& path, std::uint64_t version) {
  if (!options_.has_other_machines() || options_.are_outputs_local || !is_within(path, options_.working_directory))
    return false;
  const FileAttributes file = read_attributes(path);
  if (!file.exists()) return false;
  // The note outlasts this machine's next checkpoint, but not a new file at the path.
  const std::string note_name =
      view_.get_note_name(fmt::format("{}-{}-{}", left_over_note_kind, version, file.modification_time), path);
  const Path link = journal_.get_output_directory() / last_checkpoint_name;
  if (read_number(link) < version && file.modification_time <= read_attributes(link).modification_time)
    journal_.write_note(note_name, 1);
  return journal_.read_note(note_name).has_value();
}

bool CheckpointOutputs::may_have_outdated_outputs() {
  if (!journal_.is_created()) return false;
  const Path link = journal_.get_output_directory() / last_checkpoint_name;
  if (options_.has_other_machines() && is_symlink(link) && read_number(link) < role_.start_position)
    journal_.write_note(left_over_note_kind, 1);
  return journal_.read_note(left_over_note_kind) || !read_directory(get_directory(get_start())).empty() ||
         exists(journal_.get_output_directory() / creations_name);
}

bool CheckpointOutputs::may_race_with_program() {
  const auto [position, epoch] = get_start();
  // See add_checkpoint() for the next position.
  if (!journal_.is_created() ||
      (!is_from_other_machine(get_start()) && read_directory(get_directory({position, epoch})).empty() &&
       read_directory(get_directory({position + 1, epoch})).empty())) {
    return false;
  }
  journal_.read_new_entries({});
  return std::ranges::any_of(journal_.get_versions(), [](const auto& entry) {
    return !entry.second.empty() && entry.second.rbegin()->first != 0;
  });
}

std::vector<OutputChange> CheckpointOutputs::list_outdated_outputs() {
  lost_paths_.clear();
  output_resolver_.clear_missing_outputs();
  std::vector<OutputChange> outputs;
  if (!may_have_outdated_outputs()) return outputs;
  journal_.read_new_entries({});
  const std::set<std::string> removed_paths = journal_.list_removed_outputs(role_.start_position);
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (change.source != FileSource::output || change.first_path != path) continue;
    // Otherwise a missing file is one that the user has removed.
    const Path entry = get_entry(get_start(), path);
    if (exists(entry)) view_.get_histories().forget_content(path);  // The entry tells which version the path has.
    if (exists(entry / program_flag_name)) continue;
    if (exists(entry) ? exists(entry / ahead_flag_name) || exists(entry / overtaken_flag_name) ||
                            removed_paths.contains(path) || read_attributes(path).exists()
                      : is_left_over(path, change.version) ||
                            (is_created_after(get_start(), path) && read_attributes(path).exists())) {
      // The program may have launched a later version already.
      outputs.push_back({path, change.version <= role_.start_position ? change.version - 1 : 0});
      if (exists(entry / ahead_flag_name) && (exists(entry / content_name) || exists(entry / absent_flag_name)))
        outputs.back().location = entry / content_name;
    }
  }
  return outputs;
}

void CheckpointOutputs::add_forgotten_outputs() {
  if (!is_from_other_machine(get_start())) return;
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (change.source == FileSource::output && change.first_path == path && change.version <= role_.start_position &&
        !usages_.has_predicated_output(path) && !read_attributes(path).exists())
      add_missing_output(path, unknown_size, 0);
  }
}

void CheckpointOutputs::add_content_to_journal(FileState file) {
  if (file.source != FileSource::output || file.version > role_.start_position || !file.is_kept) return;
  if (file.is_directory()) {
    for (const auto& [name, kind] : read_directory(file.path))
      add_content_to_journal(view_.resolve_entry(file, name, internal_access));
  } else if (file.location.empty() && read_attributes(file.path) == file) {
    file.location = file.path;
    keep_version(view_, file, {.needs_content = true});
  }
}

bool CheckpointOutputs::restore_output(const std::string& path) {
  if (!role_.has_rank_zero) return false;  // The epoch of the request has ended.
  examine_checkpoints();
  const Path content = get_entry(get_start(), path) / content_name;
  const bool was_absent = exists(content.parent_path() / absent_flag_name);
  if (!exists(content) && !was_absent) {
    lost_paths_.insert(path);
    return false;
  }
  try {
    const bool is_outdated = !have_equal_trees(content, path);
    if (is_outdated) keep_output(path, content, [&](CheckpointKey checkpoint) { return checkpoint != get_start(); });
    if (is_outdated) publication_log_.end_output(path);
    if (is_outdated && was_absent) {
      back_up_file(view_, path);
      real_files_.remove_file(path);
    } else if (is_outdated) {
      const Path location = real_files_.allocate_location(path);
      remove_all(location);
      if (!duplicate_tree(content, location, true)) throw_errno(ENOSPC);
      sync_tree(location);
      view_.get_histories().add_publication(path, location, {PublicationKind::restored, role_.start_position - 1});
      Disk& disk = get_system_disk();
      if (!is_directory(location) || !is_directory(Path(path)) || !disk.exchange(location, path))
        real_files_.move_file(location, path);
      disk.sync_directory(get_parent_path(path) + '/');
      remove_all(location);
    }
    remove(content.parent_path() / ahead_flag_name);
    add_content_to_journal(view_.resolve_path(path, false, internal_access));
    return true;
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot restore the checkpoint's version of the output file {}: {}",
                            view_.format_path(path), error.what()));
  }
}

void CheckpointOutputs::check_open(const std::string& path, int flags, const Access& access) {
  if ((flags & O_CREAT) != 0) refuse_file_in_later_directory(view_, path);
  if ((flags & (O_TRUNC | O_EXCL | O_PATH | O_DIRECTORY)) == 0) check_legacy_read(view_, path);
  // A library may open a file for reading and writing, and then replace it.
  const bool uses_content = (flags & (O_TRUNC | O_EXCL | O_PATH | O_DIRECTORY)) == 0 &&
                            ((flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0);
  const bool needs_comparison = role_.is_writer() && view_.get_records().is_resume() &&
                                !role_.is_changed_input_accepted && !options_.are_outputs_local;
  if ((lost_paths_.empty() && !needs_comparison) || !uses_content) return;
  const FileState file = view_.resolve_path(path, true, internal_access);
  if (file.source != FileSource::output || file.version > role_.start_position || has_kept_content(file)) return;
  const auto has_other_content = [&](const std::string& output_path) {
    const OverlayEntry* output = overlay_.find_declared_output(output_path);
    const auto changed_members = overlay_.list_descendants(output_path);
    // With `access`, the resolution waits for a restoration of the output.
    return needs_comparison && output != nullptr && output->version == file.version &&
           changed_members.begin() == changed_members.end() && view_.resolve_path(path, true, access).exists() &&
           view_.get_histories().has_other_content(output_path, usages_.use_path(output_path).output);
  };
  for (std::string prefix = file.first_path; !prefix.empty(); prefix = get_parent_path(prefix)) {
    if (!lost_paths_.contains(prefix) && !has_other_content(prefix)) continue;
    throw Error(
        fmt::format("the program reads the output {}, but the machine of rank 0 has another version of it "
                    "than the checkpoint, and the run has no copy",
                    view_.format_path(prefix)));
  }
}

}  // namespace reprise::files
