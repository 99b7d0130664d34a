#include "files/server/task_outputs.hpp"

#include <fmt/format.h>

#include "files/server/leftover_files.hpp"
#include "files/server/predicated_outputs.hpp"
#include "files/server/version_retention.hpp"

namespace reprise::files {
namespace {

constexpr std::size_t max_launch_time_count = 16384;
/// Of the clock from which a file system takes its times.
constexpr std::int64_t max_clock_tick_nanoseconds = 10'000'000;

std::string format_point_path(std::string path, std::uint64_t point_count, std::uint64_t point) {
  if (const std::size_t offset = path.find("{}"); point_count != 0 && offset != std::string::npos)
    path.replace(offset, 2, std::to_string(point));
  return path;
}

bool has_task_inputs_below(FileView& view, const std::string& directory) {
  return view.get_path_notes().has_task_inputs(directory) ||
         std::ranges::any_of(read_directory(directory), [&](const auto& entry) {
           return entry.second == FileKind::directory && has_task_inputs_below(view, directory + '/' + entry.first);
         });
}

/// Keeps the real `path` as an original that ends at `position`, except for the files that the journal has already.
void keep_real_tree(FileView& view, const std::string& path, std::uint64_t position) {
  if (view.get_journal().get_versions().contains(path)) return;
  KeptVersion original{read_attributes(path), path, 0, position, position};
  if (original.is_directory()) {
    for (const auto& [name, kind] : read_directory(path))
      keep_real_tree(view, fmt::format("{}/{}", path, name), position);
    original.is_complete = true;
  } else {
    original.content_name = view.get_journal().keep_content(path, view.format_path(path), KeepingMethod::link_or_copy);
  }
  view.get_journal().add_version(original);
}

/// Whether an earlier writer's program may have left a file at `path` whose mode an output must not inherit.
bool has_later_program_mode(FileView& view, const std::string& path) {
  return view.get_histories().has_program_file(path) &&
         read_attributes(path).mode != get_system_disk().get_default_mode();
}

/// Whether `write_time` precedes the task that has written `staging_path`, whose directory is created for that task.
bool is_backdated(const std::string& staging_path, std::int64_t write_time) {
  return write_time < std::min(read_change_time(staging_path), read_creation_time(get_parent_path(staging_path)));
}

}  // namespace

std::string TaskOutputs::resolve_program_links(const std::string& path, std::uint64_t point_count) {
  const std::size_t pattern_offset = point_count != 0 ? path.find("{}") : std::string::npos;
  const std::size_t length = pattern_offset != std::string::npos ? path.rfind('/', pattern_offset) : path.size();
  std::vector<FileState> links;
  const std::string target = view_.resolve_path(path.substr(0, length), true, internal_access, &links).path;
  // A link that the run has found may have another target on each machine.
  const bool has_program_link = std::ranges::count(links, FileSource::program, &FileState::source) != 0;
  return has_program_link ? target + path.substr(length) : "";
}

std::string TaskOutputs::declare_output(const std::string& path, std::uint64_t point_count, PathDeclaration::Kind kind,
                                        const Access& access) {
  const bool is_history = kind == PathDeclaration::Kind::history;
  const bool is_store = is_history || kind == PathDeclaration::Kind::output_store;
  const bool is_predicated = kind == PathDeclaration::Kind::predicated_output_file;
  has_histories_ |= is_history;
  if (is_history && role_.is_executing) view_.get_history_stores().restore_stores();
  OutputDeclaration output{path,          point_count, access.caller.position, is_store, false, access.caller.position,
                           is_predicated, is_history};
  output.visible_time = view_.create_visible_time(get_file_time(), view_.get_records().get_start_time());
  const std::string first_path = format_point_path(path, point_count, 0);
  // A refused launch has had the same positions.
  point_paths_.erase(point_paths_.lower_bound(output.position), point_paths_.end());
  check_enclosing_stores(output);
  fetch_enclosing_stores(first_path);
  bool is_visible = is_predicated;  // See CheckpointOutputs::keep_output().
  if (role_.is_writer()) {
    try {
      if (journal_.get_writer_epoch() < role_.epoch) editor_.get_real_files().check_epoch();
    } catch (const Error&) {  // A full disk matters only once a version must be kept.
    }
    const bool has_file = read_attributes(first_path).exists();
    is_visible |= has_file;
    output.is_new_path = !has_file && point_count == 0;
  }
  is_visible |= role_.are_outputs_synchronous && role_.is_executing;
  if (role_.is_executing && !usages_.get_entries().empty()) {
    // The paths of the other points matter only if the program has used one of them.
    const bool is_point_used = has_used_point(output);
    for (std::uint64_t point = 0; point < (is_point_used ? point_count : 1); ++point) {
      const std::string point_path = format_point_path(path, point_count, point);
      const std::string directory = view_.resolve_path(get_parent_path(point_path), true, internal_access).path;
      const std::string resolved_path = directory + '/' + get_file_name(point_path);
      editor_.get_directory_attributes().keep_time(directory);
      prepare_real_path(point_path, resolved_path, is_store, access);
      view_.get_path_notes().record_absent_directories(resolved_path, access.caller.position);
      is_visible |= is_point_used || usages_.contains(resolved_path) || overlay_.contains(resolved_path) ||
                    usages_.is_listed(directory) || editor_.may_be_forgotten(resolved_path);
    }
  } else if (role_.is_executing && !view_.get_options().are_outputs_local) {
    keep_directory_time(get_parent_path(first_path));
  }
  if (!is_visible && !declared_outputs_.empty() && declared_outputs_.back().path == path &&
      declared_outputs_.back().point_count == point_count && declared_outputs_.back().is_history == is_history) {
    declared_outputs_.back().position = output.position;
    declared_outputs_.back().visible_time = output.visible_time;
    declared_outputs_.back().is_new_path = false;
  } else if (!is_visible) {
    declared_outputs_.push_back(output);
  } else {
    add_declared_outputs();
    add_output(output, role_.is_writer());
  }
  if (role_.is_writer()) add_launch_time(output);
  // A fast-forward may end between the declaration of an output and its launch.
  if (!editor_.has_created_symlink() || (!role_.is_executing && output.position < role_.start_position)) return "";
  if (first_path != path) add_point_paths(output);
  return resolve_program_links(path, point_count);
}

void TaskOutputs::keep_directory_time(const std::string& directory) {
  if (std::exchange(last_directory_, directory) == directory) return;
  std::error_code error;
  const std::string path = std::filesystem::canonical(directory, error);
  if (const auto time = read_directory_time(path); time && path != view_.get_options().working_directory)
    view_.get_path_notes().record_first_time(path, *time);
}

void TaskOutputs::add_point_paths(const OutputDeclaration& output) {
  point_paths_.erase(point_paths_.begin(),
                     point_paths_.lower_bound(view_.get_task_states().get_oldest_task_position()));
  for (std::uint64_t point = 0; point < output.point_count; ++point) {
    std::string path = resolve_program_links(format_point_path(output.path, output.point_count, point), 0);
    if (!path.empty()) point_paths_[output.position + point] = std::move(path);
  }
  counters_.has_point_paths = !point_paths_.empty();
}

std::string TaskOutputs::get_point_path(std::uint64_t position) const {
  const auto path = point_paths_.find(position);
  return path != point_paths_.end() ? path->second : "";
}

void TaskOutputs::add_launch_time(const OutputDeclaration& output) {
  while (!launch_times_.empty() && launch_times_.back().end_position > output.position) launch_times_.pop_back();
  if (launch_times_.size() == max_launch_time_count) launch_times_.pop_front();
  launch_times_.push_back({output.position, output.position + std::max<std::uint64_t>(output.point_count, 1),
                           get_coarse_file_time(), get_file_time()});
}

std::int64_t TaskOutputs::find_output_time(const std::string& staging_path, std::uint64_t position) const {
  if (const std::int64_t time = read_modification_time(staging_path);
      time != 0 && (is_backdated(staging_path, time) || time > read_change_time(staging_path)))
    return time;
  const auto launch = std::ranges::upper_bound(launch_times_, position, {}, &LaunchTime::end_position);
  return launch != launch_times_.end() && launch->position <= position ? launch->time : 0;
}

void TaskOutputs::set_launch_time(const std::string& staging_path, std::uint64_t position) const {
  const auto launch = std::ranges::upper_bound(launch_times_, position, {}, &LaunchTime::end_position);
  if (launch == launch_times_.end() || launch->position > position) return;
  const std::int64_t write_time = read_modification_time(staging_path);
  // Another node may have run the task before rank 0 has reached its launch.
  const bool may_advance = !is_backdated(staging_path, write_time);
  // The status change shows the clock of the file system, which on another machine may differ from this one's.
  const std::int64_t min_change_time = get_coarse_file_time();
  const std::int64_t start_time = get_file_time();
  set_modification_time(staging_path, write_time);
  const std::int64_t change_time = read_change_time(staging_path);
  const std::int64_t end_time = get_file_time();
  std::int64_t min_time = launch->min_time;
  std::int64_t time = launch->time;
  if (change_time < min_change_time || change_time > end_time) {
    min_time += change_time - end_time - max_clock_tick_nanoseconds;
    time += change_time - start_time + max_clock_tick_nanoseconds;
  }
  if (write_time < min_time ? may_advance : write_time > time && write_time <= change_time)
    set_modification_time(staging_path, time);
}

void TaskOutputs::keep_store_of_tasks(const std::string& path, std::uint64_t position,
                                      bool may_have_readers_elsewhere) {
  if (!role_.has_rank_zero || !read_attributes(path).is_directory() || !journal_.is_created()) return;
  journal_.read_new_entries(path);
  if (journal_.get_versions().contains(path) || !(may_have_readers_elsewhere || has_task_inputs_below(view_, path)))
    return;
  editor_.get_real_files().check_epoch();
  keep_real_tree(view_, path, position);
  journal_.prepare_sync()();
}

void TaskOutputs::keep_absent_members(const std::string& path, const std::string& staging_path,
                                      std::uint64_t position) {
  const KeptVersion* original = journal_.find_version(path, 0);
  if (!role_.is_writer() || original == nullptr || !original->is_changed_by_program ||
      !read_attributes(path).is_directory())
    return;
  editor_.get_real_files().check_epoch();
  for (const auto& [name, kind] : read_directory(staging_path)) {
    const std::string member_path = Path(path) / name;
    keep_absent_members(member_path, Path(staging_path) / name, position);
    if (!read_attributes(member_path).exists() && !journal_.get_versions().contains(member_path))
      journal_.add_version({{}, member_path, 0, position, position});
  }
}

bool TaskOutputs::has_used_point(const OutputDeclaration& output) {
  const std::size_t offset = output.path.find("{}");
  if (output.point_count == 0 || offset == std::string::npos) return false;
  const std::string start = output.path.substr(0, offset);
  const std::string directory = view_.resolve_path(get_parent_path(start), true, internal_access).path;
  const std::string prefix = directory + '/' + get_file_name(start);
  // The number of a point starts with a digit.
  const auto has_point = [&](const auto& entries) {
    return entries.lower_bound(prefix + '0') != entries.lower_bound(prefix + char{'9' + 1});
  };
  // The journal has the uses of earlier epochs.
  return has_point(usages_.get_entries()) || has_point(overlay_.get_entries()) || has_point(journal_.get_versions()) ||
         usages_.is_listed(directory);
}

void TaskOutputs::check_enclosing_stores(const OutputDeclaration& output) {
  if (!role_.is_executing || role_.are_outputs_synchronous) return;
  std::string path = Path(output.path).lexically_normal();
  if (path.ends_with('/')) path.pop_back();
  for (std::string parent = get_parent_path(path); !parent.empty(); parent = get_parent_path(parent)) {
    if (store_paths_.contains(parent))
      throw OutputConflictError(fmt::format("the output {} is inside an earlier store", view_.format_path(path)));
  }
  if (output.is_store) store_paths_.insert(path);
}

// Without synchronous outputs, the task that stages a file inside a store restarts the run with them.
void TaskOutputs::fetch_enclosing_stores(const std::string& path) {
  if (!view_.get_options().are_outputs_local || !role_.is_writer() || !role_.are_outputs_synchronous) return;
  add_declared_outputs();
  Path directory;
  for (const Path& name : Path(view_.resolve_path(path, true, internal_access).path).parent_path()) {
    const FileState parent = view_.resolve_path(directory /= name, false, internal_access);
    if (parent.source == FileSource::output && overlay_.contains(parent.path))
      view_.get_output_resolver().get_requests().require_delivery(parent);
  }
}

void TaskOutputs::prepare_real_path(const std::string& path, const std::string& resolved_path, bool is_store,
                                    const Access& access) {
  VersionJournal& journal = journal_;
  const bool is_writer = role_.is_writer();
  std::uint64_t end_position = 0;
  bool is_obstructed = false;
  for (const std::string& whole_path : {path, resolved_path}) {
    for (std::string prefix = whole_path; !prefix.empty(); prefix = get_parent_path(prefix)) {
      end_position = std::max(end_position, editor_.get_end_position(prefix));
      if (!journal.get_versions().contains(prefix)) continue;
      if (is_writer) journal.clear_temporary_flag(prefix);  // A recovery does not write the output again.
      // A failed epoch may have left another kind of file.
      const FileKind kind = read_attributes(prefix).kind;
      // It may also have been killed while it removed a store, whose remainder an output must not replace.
      const std::string group_path = prefix + "/.zgroup";
      const bool is_partial_store = is_store && prefix == whole_path && kind == FileKind::directory &&
                                    journal.get_versions().contains(group_path) &&
                                    !read_attributes(group_path).exists() && !read_directory(prefix).empty() &&
                                    (view_.resolve_path(group_path, false, internal_access).exists() ||
                                     !view_.resolve_path(prefix, false, internal_access).exists());
      if (!is_partial_store && (kind == FileKind::absent ||
                                kind == (is_store || prefix != whole_path ? FileKind::directory : FileKind::regular) ||
                                kind == view_.resolve_path(prefix, false, internal_access).kind)) {
        continue;
      }
      if (is_writer) editor_.get_real_files().remove_tree(prefix);
      is_obstructed = true;
    }
  }
  if (is_writer && is_store) {
    for (const auto& [member_path, versions] : get_descendants(journal.get_versions(), resolved_path))
      journal.clear_temporary_flag(member_path);
  }
  // The writer claims the journal at the epoch's start position, and only then installs its fast-forward's changes.
  const auto follow_installation = [this](std::uint64_t position) {
    return position != 0 ? std::max(position, role_.start_position + 1) : 0;
  };
  end_position = follow_installation(end_position);
  if (const std::uint64_t position = follow_installation(editor_.get_end_position());
      is_writer && journal.get_writer_position() < position) {
    editor_.get_real_files().check_epoch();
    journal.set_writer_position(position);
  }
  const auto is_ready = [&] { return !is_obstructed && journal.get_writer_position() >= end_position; };
  if (is_writer || (is_ready() && (end_position == 0 || journal.get_writer_epoch() >= role_.epoch))) return;
  journal.read_new_entries(path);
  const bool has_writer = journal.get_writer_epoch() >= role_.epoch;
  // The nodes of one machine share the journal, however late its writer is.
  const std::uint64_t timeout =
      view_.get_options().has_other_machines() ? claim_timeout_milliseconds : progress_timeout_milliseconds;
  is_journal_private_ = !has_writer && (is_journal_private_ || access.waited_milliseconds >= timeout);
  if (has_writer ? !is_ready() && access.waited_milliseconds < progress_timeout_milliseconds : !is_journal_private_)
    throw RetryRequest{};
}

void TaskOutputs::add_declared_outputs() {
  for (const OutputDeclaration& output : std::exchange(declared_outputs_, {})) add_output(output, false);
  if (role_.has_rank_zero) view_.get_deferred_outputs().expand_tree({});
}

void TaskOutputs::publish_predicated_kinds(bool is_epoch_start) {
  if (!needs_kind_notes(view_)) return;
  add_declared_outputs();
  if (is_epoch_start) {
    for (const auto& [path, usage] : usages_.get_entries())
      if (usages_.has_predicated_output(path)) unpublished_kinds_.insert(path);
  }
  std::erase_if(unpublished_kinds_, [this](const std::string& path) { return publish_predicated_kind(view_, path); });
}

void TaskOutputs::keep_replaced_inputs() {
  add_declared_outputs();
  if (!role_.has_rank_zero) return;
  refuse_leftover_files(view_);
  if (view_.get_options().has_other_machines()) editor_.keep_absent_originals();
  for (const auto& [file, position] : replaced_inputs_) {
    // The installation may have added it already, but only for the checkpoints before the output.
    if (read_attributes(file.path) == file)
      keep_version(view_, file, {.end_position = position, .expiry_position = position, .is_permanent = true});
  }
  if (!std::exchange(replaced_inputs_, {}).empty()) journal_.prepare_sync()();
}

void TaskOutputs::separate_skipped_outputs() try {
  for (const auto& [path, usage] : usages_.get_entries()) {
    if (!usage.output.is_predicated || !journal_.get_versions().contains(path)) continue;
    if (const FileAttributes real = read_attributes(path); real.kind != FileKind::regular || real.link_count < 2)
      continue;
    editor_.get_real_files().check_epoch();
    journal_.separate_contents(path);
  }
} catch (const std::runtime_error&) {  // The disk has no space for the copy, and the link has the same content.
}

void TaskOutputs::separate_renamed_files() try {
  constexpr std::size_t max_file_count = 256;
  std::uint64_t remaining_bytes = std::uint64_t{256} << 20;
  std::multimap<std::uint64_t, std::string> paths_by_size;
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (change.first_path.empty() || change.first_path == path) continue;
    if (const FileAttributes real = read_attributes(path); real.kind == FileKind::regular && real.link_count > 1)
      paths_by_size.emplace(real.size, path);
  }
  std::size_t file_count = 0;
  for (const auto& [size, path] : paths_by_size) {
    if (size > remaining_bytes || ++file_count > max_file_count) break;
    remaining_bytes -= size;
    editor_.get_real_files().check_epoch();
    journal_.separate_contents(path);
  }
} catch (const std::runtime_error&) {  // As in separate_skipped_outputs().
}

void TaskOutputs::add_parent_directories(const std::string& path, const OutputDeclaration& output) {
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory)) {
    const FileState parent = view_.resolve_path(directory, false, internal_access);
    // A fast-forward hides an original that the checkpoint records as absent.
    const bool is_hidden = !role_.is_executing && parent.source == FileSource::original &&
                           view_.get_records().was_absent(directory, output.position);
    if (parent.exists() && !is_hidden) break;
    // An enclosing store may not be published yet, or only on another machine.
    if (const OverlayEntry* change = overlay_.find_entry(directory);
        change != nullptr && change->source == FileSource::output && change->kind == FileKind::directory) {
      break;
    }
    editor_.keep_before_output(parent, output.first_position);
    overlay_.set_entry(directory,
                       {.kind = FileKind::directory, .end_position = overlay_.copy_entry(directory).end_position});
  }
}

void TaskOutputs::add_usage(const FileState& file, const OutputDeclaration& output, std::uint64_t task_position,
                            bool needs_original) {
  usages_.add_output(file,
                     {.first_version = output.first_position + 1,
                      .last_version = output.position + 1,
                      .task_position = task_position,
                      .is_predicated = output.is_predicated,
                      .is_creation = output.is_new_path && file.source == FileSource::original},
                     needs_original);
  if (usages_.has_predicated_output(file.path) && needs_kind_notes(view_)) unpublished_kinds_.insert(file.path);
}

void TaskOutputs::prepare_replaced_file(const FileState& file, const OutputDeclaration& output,
                                        bool should_keep_versions) {
  // The view has only the path of an output that is not published yet.
  if (should_keep_versions && !output.is_store && journal_.get_recent_epochs().size() > 1 && !file.is_directory() &&
      (file.is_kept || (file.source != FileSource::output &&
                        (output.is_predicated || !view_.get_histories().is_of_other_branch(file.path) ||
                         has_later_program_mode(view_, file.path))))) {
    editor_.restore_real_file(file, attributes_.get_attributes(file).mode, output.is_predicated);
  }
  if (view_.get_options().are_outputs_local && !output.is_store)
    editor_.get_local_rights().record_replaced_file(file, attributes_.get_attributes(file).mode);
  if (should_keep_versions && output.is_store && file.source == FileSource::program)
    view_.get_path_notes().record_store(file.path);
}

std::string TaskOutputs::resolve_deferrable_pattern(const OutputDeclaration& output) {
  const std::size_t offset = output.path.find("{}");
  if (role_.has_rank_zero || output.is_store || output.point_count < 2 || offset == std::string::npos ||
      offset < output.path.rfind('/') || has_used_point(output))
    return "";
  const FileState directory = view_.resolve_path(get_parent_path(output.path), true, internal_access);
  if (directory.source == FileSource::direct || directory.source == FileSource::output ||
      directory.path.find("{}") != std::string::npos)
    return "";
  std::string pattern = directory.path + '/' + get_file_name(output.path);
  // The program may use the target of a link without the path of its point.
  for (std::uint64_t point = 0; point < output.point_count; ++point) {
    if (read_attributes(format_point_path(pattern, output.point_count, point)).kind == FileKind::symlink) return "";
  }
  return pattern;
}

void TaskOutputs::add_output(const OutputDeclaration& output, bool should_keep_versions) try {
  OutputDeclaration deferred = output;
  deferred.path = resolve_deferrable_pattern(output);
  const bool is_pattern = output.path != format_point_path(output.path, output.point_count, 0);
  if (deferred.path.empty()) return add_points(output, 0, is_pattern ? output.point_count : 1, should_keep_versions);
  add_points(output, 0, 1, false);  // That adds the directories, and shows has_used_point() that the pattern is taken.
  view_.get_deferred_outputs().defer_outputs(deferred.path.substr(0, deferred.path.find("{}")), [this, deferred] {
    // The directory may have changed since the launch.
    const std::string directory = get_parent_path(deferred.path);
    const VisibleTime time = overlay_.copy_entry(directory).visible_time;
    add_points(deferred, 1, deferred.point_count, false);
    if (overlay_.contains(directory)) overlay_.set_visible_time(directory, time);
  });
} catch (const std::system_error&) {  // As in add_points().
}

void TaskOutputs::note_replaced_input(const FileState& file, bool is_noticeable, std::uint64_t position) {
  const PathUsage& usage = usages_.use_path(file.path);
  if (!usage.is_read_by_program) return;
  if (is_noticeable && !file.is_kept) replaced_inputs_.emplace_back(file, position);
  // The program has read the original, and has removed or replaced it.
  if (file.source != FileSource::program || usage.output.last_version != 0) return;
  const FileState original = view_.find_original(file.path);
  if (original.kind == FileKind::regular && !original.is_kept &&
      usages_.use_path(file.path).original_attributes == original)
    replaced_inputs_.emplace_back(original, position);
}

void TaskOutputs::add_points(const OutputDeclaration& output, std::uint64_t first_point, std::uint64_t end_point,
                             bool should_keep_versions) try {
  const bool is_pattern = output.path != format_point_path(output.path, output.point_count, 0);
  bool is_observed = false;
  for (std::uint64_t point = first_point; point < end_point; ++point) {
    std::vector<FileState> links;
    const FileState file =
        view_.resolve_path(format_point_path(output.path, output.point_count, point), true, internal_access, &links);
    for (const FileState& link : links) usages_.set_linked_version(link.path, output.position + 1);
    if (file.source == FileSource::direct) continue;
    view_.get_deferred_outputs().expand_tree(file.path);
    prepare_replaced_file(file, output, should_keep_versions);
    const auto member_usages = get_descendants(usages_.get_entries(), file.path);
    const bool is_original = file.source == FileSource::original;
    const auto is_needed = [&](const PathUsage& usage) {
      return usage.is_observed() || (is_original && usage.modification == Modification::directory_entries);
    };
    const bool is_used = is_needed(usages_.use_path(file.path)) ||
                         (is_original && editor_.may_be_forgotten(file.path)) ||
                         std::ranges::any_of(member_usages, [&](const auto& entry) { return is_needed(entry.second); });
    // Other nodes read the other chunks of a store.
    const bool is_loaded = std::ranges::any_of(member_usages, [](const auto& entry) { return entry.second.is_read(); });
    // Only its inode has the attributes that the program has set.
    const bool has_changed_mode =
        file.source == FileSource::output && usages_.use_path(file.path).modification == Modification::attributes;
    const bool is_noticeable = file.source == FileSource::original &&
                               (file.kind == FileKind::regular || usages_.is_listed(get_parent_path(file.path)));
    // The tasks of any node may have read it.
    const bool is_task_input = role_.are_outputs_synchronous && file.source == FileSource::output;
    // A fast-forward has used the records of this version, whose real file the epoch may still be restoring.
    const bool is_pending = file.source == FileSource::output && !file.is_kept && !is_loaded &&
                            file.version > view_.get_output_resolver().get_published_position();
    const Retention retention{.end_position = output.position,
                              .expiry_position = output.position,
                              .needs_content = is_loaded || has_changed_mode};
    // The publisher takes the later records out of a history for a repeat, so its members matter only if they are used.
    const bool is_unentered_history =
        output.is_history && view_.get_history_stores().is_history(file.path) && !file.is_complete && !is_loaded;
    if (should_keep_versions && is_unentered_history) {
      if (file.is_kept) keep_version(view_, file, retention);
    } else if (should_keep_versions &&
               ((is_used && !is_pending) || is_noticeable || is_task_input || file.first_path != file.path)) {
      keep_tree(view_, file, retention);
    }
    is_observed |= is_noticeable && usages_.is_listed(get_parent_path(file.path));
    is_observed |= is_unentered_history ? file.is_kept : is_used || is_task_input;
    if (!should_keep_versions) note_replaced_input(file, is_noticeable, output.position);

    const std::uint64_t end_position = output.first_position + std::max<std::uint64_t>(output.point_count, 1);
    editor_.keep_before_output(file, end_position);
    for (const auto& [path, change] : overlay_.list_descendants(file.path))
      editor_.keep_before_output(view_.resolve_path(path, false, internal_access), end_position);
    // The program may have used the original before an earlier launch, or moved it with its directory.
    const std::uint64_t last_point =
        is_pattern || output.is_store || output.point_count == 0 ? point : output.point_count - 1;
    add_usage(file, output, output.position + last_point, is_used || is_noticeable || !is_original);
    if (!output.is_history) view_.get_history_stores().replace_store(file.path);
    output.is_history ? view_.get_history_stores().add_append(file.path) : overlay_.remove_descendants(file.path);
    add_parent_directories(file.path, output);
    // If the task is skipped, a new rank 0 must remove its own original, whichever file the program has removed.
    if (OverlayEntry removal = overlay_.copy_entry(file.path); output.is_predicated &&
                                                               overlay_.has_source(file.path, FileSource::program) &&
                                                               removal.kind == FileKind::absent) {
      removal.was_original = true;
      overlay_.set_entry(file.path, std::move(removal));
    }
    if (output.is_predicated && !is_original) view_.disable_visible_times();
    OverlayEntry change{FileSource::output, output.is_store ? FileKind::directory : FileKind::regular, "", file.path,
                        output.position + 1};
    change.visible_time = output.visible_time;
    change.is_history = output.is_history;
    editor_.set_change(file.path, std::move(change));
  }
  if (should_keep_versions && is_observed) journal_.prepare_sync()();
} catch (const std::system_error&) {  // The path is invalid, which the task reports.
}

}  // namespace reprise::files
