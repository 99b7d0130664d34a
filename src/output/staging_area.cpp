#include "output/staging_area.hpp"

#include <fmt/format.h>

#include <mutex>
#include <optional>
#include <system_error>

#include "checkpoint/replicated_store.hpp"
#include "checkpoint/temporary_files.hpp"
#include "files/output_change.hpp"
#include "files/server_link.hpp"
#include "output/output_copies.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

using Location = StagedOutput::Location;

constexpr Duration space_poll_interval = std::chrono::seconds(1);
constexpr std::size_t max_pattern_count = 1024;

/// Files whose paths differ only in their numbers usually have similar sizes.
std::string remove_digits(std::string path) {
  std::erase_if(path, [](char character) { return character >= '0' && character <= '9'; });
  return path;
}

}  // namespace

StagingArea::StagingArea(OutputContext& context)
    : context_(context),
      fallback_directory_(context.directories.get_path(context.options.fallback_staging_parent) /
                          std::to_string(context.options.node_index)),
      monitor_(context.platform.create_monitor()) {
  storage::try_remove(context.disk, context.options.staging_directory);
}

StagingArea::~StagingArea() { context_.directories.remove_entry(fallback_directory_); }

std::string StagingArea::create_staging_path(std::uint64_t position, const std::string& final_path) {
  StagedOutput output{position, final_path};
  const auto [similar_bytes, largest_bytes] = estimate_size(final_path);
  select_location(output, similar_bytes, largest_bytes);
  const std::scoped_lock lock(*monitor_);
  outputs_.insert_or_assign({position, output.staging_path}, output);
  return output.staging_path;
}

std::pair<std::uint64_t, std::uint64_t> StagingArea::estimate_size(const std::string& final_path) {
  const std::scoped_lock lock(*monitor_);
  const auto size = sizes_by_pattern_.find(remove_digits(final_path));
  return {size != sizes_by_pattern_.end() ? size->second : std::min(largest_file_bytes_, storage::reserved_disk_bytes),
          largest_file_bytes_};
}

bool StagingArea::try_stage_in_node_directory(StagedOutput& output, std::uint64_t expected_bytes) {
  const Path directory = select_node_directory(expected_bytes);
  if (directory.empty()) return false;
  const Path entry = directory / fmt::format("{}-{}", context_.options.epoch, output.position);
  try {
    context_.disk.create_directory(entry);
  } catch (const std::system_error& error) {
    if (!storage::is_out_of_space(error)) throw;
    return false;
  }
  // A library may choose a format by the file's name, or store the name in the file.
  output.staging_path = entry / (output.point_count != 0 ? "store" : Path(output.final_path).filename());
  return true;
}

void StagingArea::select_location(StagedOutput& output, std::uint64_t required_bytes, std::uint64_t preferred_bytes) {
  StorageObserver& observer = *context_.options.observer;
  // Nothing delivers a local output from the node's directory. A file leaves it once its size is known.
  const bool needs_target = output.is_kept_local(context_.location) && output.point_count != 0;
  const auto try_stage = [&](std::uint64_t size) {
    if (needs_target) return try_stage_beside_target(output, size);
    return try_stage_beside_target(output, size + storage::reserved_disk_bytes) ||
           try_stage_in_node_directory(output, size);
  };
  try {
    bool has_waited = false;
    for (; !try_stage(preferred_bytes) && (required_bytes == preferred_bytes || !try_stage(required_bytes));
         has_waited = true) {
      wait_for_space(output, needs_target ? context_.disk.resolve_path(output.final_path).parent_path()
                                          : context_.options.staging_directory);
    }
    if (has_waited) observer.report_storage_status("");
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot publish output file '{}': {}", output.final_path, error.what()));
  }
}

void StagingArea::wait_for_space(const StagedOutput& output, const Path& directory) {
  context_.options.observer->report_storage_status(
      fmt::format("output file '{}' is waiting for free space in {}", output.final_path, directory.string()));
  context_.platform.get_clock().sleep_for(space_poll_interval);
}

void StagingArea::move_beside_target(StagedOutput& output) {
  Disk& disk = context_.disk;
  StagedOutput moved = output;
  const auto try_copy = [&] {
    try {
      if (!try_stage_beside_target(moved, output.size)) return false;
      copy_content(disk, output.staging_path, moved.staging_path, OpenMode::replace);
      return true;
    } catch (const std::system_error& error) {
      if (!storage::is_out_of_space(error)) throw;
      if (moved.staging_path != output.staging_path) disk.remove(moved.staging_path);
      return false;
    }
  };
  // A rename within the disk needs no space.
  const auto try_rename = [&] {
    try {
      if (!try_stage_beside_target(moved, 0)) return false;
      disk.rename(output.staging_path, moved.staging_path);
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  };
  bool has_waited = false;
  for (; !try_rename() && !try_copy(); has_waited = true)
    wait_for_space(output, disk.resolve_path(output.final_path).parent_path());
  if (has_waited) context_.options.observer->report_storage_status("");
  disk.inherit_access_rights(moved.staging_path);
  if (output.is_mode_explicit || output.mode != disk.get_default_mode()) disk.set_mode(moved.staging_path, output.mode);
  disk.remove(output.staging_path.parent_path());
  const std::scoped_lock lock(*monitor_);
  output = std::move(moved);
}

bool StagingArea::try_stage_beside_target(StagedOutput& output, std::uint64_t min_free_bytes) {
  if (context_.location == OutputLocation::coordinator) return false;
  const Path target = resolve_output_path(context_.disk, output.final_path, output.point_count != 0);
  const bool is_shared = context_.is_shared(output.final_path, target);
  if (!is_shared && !output.is_kept_local(context_.location)) return false;
  Path directory = target.parent_path();
  while (!context_.disk.exists(directory)) directory = directory.parent_path();
  if (context_.disk.get_free_bytes(directory) < min_free_bytes) return false;

  const bool is_own_part = !is_shared && output.point_count != 0;
  const Path staging_path = context_.directories.get_staging_path(
      target, output.position, is_own_part ? files::part_suffix + std::to_string(context_.options.node_index) : "");
  try {
    context_.directories.create_entry(staging_path.parent_path());
  } catch (const std::system_error& error) {
    if (!storage::is_out_of_space(error)) throw;
    return false;
  }
  output.location = is_shared ? Location::shared_target : Location::local_target;
  output.staging_path = staging_path;
  output.target = target;
  return true;
}

Path StagingArea::select_node_directory(std::uint64_t expected_bytes) {
  const StorageClientOptions& options = context_.options;
  const std::uint64_t free_bytes = measure_free_bytes(options.staging_directory);
  if (free_bytes < expected_bytes + storage::reserved_disk_bytes &&
      context_.disk.exists(options.fallback_staging_parent) &&
      measure_free_bytes(fallback_directory_) > std::max(free_bytes, expected_bytes)) {
    return fallback_directory_;
  }
  return free_bytes > expected_bytes ? options.staging_directory : Path();
}

std::uint64_t StagingArea::measure_free_bytes(const Path& directory) {
  Disk& disk = context_.disk;
  try {
    if (directory == fallback_directory_) {
      context_.directories.create_entry(directory);
      disk.set_mode(directory.parent_path(), 0700);  // This fails if another user has created the directory.
    } else {
      if (!disk.exists(directory)) create_directories(disk, directory);
      disk.set_mode(directory, 0700);
    }
    return disk.get_free_bytes(directory);
  } catch (const std::system_error& error) {
    if (!storage::is_out_of_space(error)) throw;
    return 0;
  }
}

StagedOutput& StagingArea::get_file(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  return outputs_.lower_bound({position, {}})->second;
}

void StagingArea::stage_output(std::uint64_t position) {
  StagedOutput& output = get_file(position);
  std::string cause;
  try {
    const std::uint64_t size = context_.disk.open_file(output.staging_path, OpenMode::read)->get_size();
    const FileStatus status = context_.disk.get_status(output.staging_path);
    if (status.is_directory) throw std::system_error(std::make_error_code(std::errc::is_a_directory));
    const bool is_mode_explicit = files::take_staged_mode(output.staging_path);
    // A default ACL of the run directory does not apply at the final path.
    const bool has_default_mode = !is_mode_explicit && output.location == Location::node_directory &&
                                  status.mode == context_.disk.get_creation_mode(output.staging_path.parent_path());
    const std::uint32_t mode = has_default_mode ? context_.disk.get_default_mode() : status.mode;
    std::unique_lock lock(*monitor_);
    output.is_mode_explicit = is_mode_explicit;
    output.size = size;
    output.mode = mode;
    largest_file_bytes_ = std::max(largest_file_bytes_, size);
    if (sizes_by_pattern_.size() == max_pattern_count) sizes_by_pattern_.clear();
    std::uint64_t& pattern_bytes = sizes_by_pattern_[remove_digits(output.final_path)];
    pattern_bytes = std::max(pattern_bytes, size);
    lock.unlock();
    if (context_.location == OutputLocation::local && output.location == Location::node_directory)
      move_beside_target(output);
    if (is_mode_explicit) mark_explicit_mode(context_.disk, output.staging_path);
    return;
  } catch (const std::system_error& error) {
    cause = error.what();
  }
  block_if_fenced(output);
  throw Error(fmt::format("output file '{}' was not written to its staging_path: {}", output.final_path, cause));
}

void StagingArea::handle_task_failure(std::uint64_t position) { block_if_fenced(get_file(position)); }

void StagingArea::block_if_fenced(const StagedOutput& output) {
  if (output.location == Location::node_directory) return;
  // Another task may have created the entry of a directory again.
  if (output.point_count == 0 && context_.disk.exists(output.staging_path)) return;
  storage::ReplicatedStore(context_.platform, context_.options).check_epoch();
}

void StagingArea::stage_directory_part(std::uint64_t position, const std::string& final_path,
                                       const DirectoryPart& part) {
  std::uint64_t size = 0;
  for (const DirectoryPart::File& file : part.files) size += file.bytes.size() + file.padding_bytes;
  StagedOutput output;
  StorageObserver& observer = *context_.options.observer;
  for (bool has_waited = false;; has_waited = true) {
    output = {position, final_path, part.point_count};
    if (part.history_stamp) output.history_stamp = {part.history_stamp->time};
    select_location(output, size, size);
    std::optional<std::system_error> failure;
    try {
      write_directory_part(context_.disk, output.staging_path, part);
      if (has_waited) observer.report_storage_status("");
      break;
    } catch (const std::system_error& error) {
      failure = error;
    }
    if (!storage::is_out_of_space(*failure)) {
      block_if_fenced(output);
      throw Error(fmt::format("cannot write '{}': {}", final_path, failure->what()));
    }
    for (const DirectoryPart::File& file : part.files)
      storage::try_remove(context_.disk, output.staging_path / file.name);
    observer.report_storage_status(fmt::format("'{}' is waiting for free space: {}", final_path, failure->what()));
    context_.platform.get_clock().sleep_for(space_poll_interval);
  }
  const std::scoped_lock lock(*monitor_);
  StagedOutput& merged = outputs_.try_emplace({position, output.staging_path}, output).first->second;
  merged.size += size;
  if (merged.history_stamp && part.history_stamp) merged.history_stamp->hash += part.history_stamp->hash;
  ++merged.written_point_count;
  for (const DirectoryPart::File& file : part.files) merged.member_names.push_back(file.name);
}

std::vector<StagedOutput> StagingArea::take_outputs(std::uint64_t position) {
  std::vector<StagedOutput> outputs;
  const std::scoped_lock lock(*monitor_);
  while (!outputs_.empty() && outputs_.begin()->first.first < position) {
    outputs.push_back(std::move(outputs_.extract(outputs_.begin()).mapped()));
    taken_task_count_ += std::max<std::uint64_t>(1, outputs.back().written_point_count);
  }
  return outputs;
}

std::uint64_t StagingArea::count_staged_tasks(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  std::uint64_t count = taken_task_count_;
  for (auto entry = outputs_.begin(); entry != outputs_.end() && entry->first.first < position; ++entry)
    count += std::max<std::uint64_t>(1, entry->second.written_point_count);
  return count;
}

}  // namespace reprise::output
