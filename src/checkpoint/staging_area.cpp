#include "checkpoint/staging_area.hpp"

#include <fmt/format.h>

#include <mutex>
#include <system_error>

#include "checkpoint/format.hpp"
#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr Duration space_poll_interval = std::chrono::seconds(1);

}  // namespace

StagingArea::StagingArea(Platform& platform, const StorageClientOptions& options)
    : platform_(platform), disk_(platform.get_disk()), options_(options), monitor_(platform.create_monitor()) {
  try_remove(disk_, options.staging_directory);
  // Other users can write to the parent, so the name ends with a part that they cannot predict.
  const Path& parent = options.fallback_staging_parent;
  const auto prefix = fmt::format("reprise-staging-{:016x}-",
                                  compute_checksum(options.credentials.run_id + options.staging_directory.string() +
                                                   std::to_string(options.members[options.node_index].id))[0]);
  fallback_directory_ = parent / (prefix + generate_token(platform));
  if (!disk_.exists(parent)) return;
  for (const std::string& name : disk_.list_directory(parent)) {
    if (name.starts_with(prefix)) try_remove(disk_, parent / name);
  }
}

StagingArea::~StagingArea() { try_remove(disk_, fallback_directory_); }

std::string StagingArea::create_staging_path(const std::string& final_path) {
  Path directory;
  try {
    directory = select_directory();
    if (directory.empty()) {
      while ((directory = select_directory()).empty()) {
        options_.observer->report_storage_status(fmt::format("output file '{}' is waiting for free space in {}",
                                                             final_path, options_.staging_directory.string()));
        platform_.get_clock().sleep_for(space_poll_interval);
      }
      options_.observer->report_storage_status("");
    }
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot stage output file '{}': {}", final_path, error.what()));
  }
  return directory / fmt::format("{}-{}{}", options_.epoch, file_count_++, Path(final_path).extension().string());
}

Path StagingArea::select_directory() {
  const std::uint64_t expected_bytes = largest_file_bytes_;
  const std::uint64_t free_bytes = measure_free_bytes(options_.staging_directory);
  if (free_bytes < expected_bytes + reserved_disk_bytes && disk_.exists(options_.fallback_staging_parent) &&
      measure_free_bytes(fallback_directory_) > std::max(free_bytes, expected_bytes)) {
    return fallback_directory_;
  }
  return free_bytes > expected_bytes ? options_.staging_directory : Path();
}

std::uint64_t StagingArea::measure_free_bytes(const Path& directory) {
  try {
    if (!disk_.exists(directory)) create_directories(disk_, directory);
    return disk_.get_free_bytes(directory);
  } catch (const std::system_error& error) {
    if (!is_out_of_space(error)) throw;
    return 0;
  }
}

void StagingArea::add_output(StagedOutput output) {
  try {
    output.size = disk_.open_file(output.staging_path, OpenMode::read)->get_size();
  } catch (const std::system_error& error) {
    throw Error(
        fmt::format("output file '{}' was not written to its staging_path: {}", output.final_path, error.what()));
  }
  const std::scoped_lock lock(*monitor_);
  largest_file_bytes_ = std::max(largest_file_bytes_.load(), output.size);
  const std::uint64_t position = output.position;
  outputs_.emplace(position, std::move(output));
}

std::vector<StagedOutput> StagingArea::take_outputs(std::uint64_t position) {
  std::vector<StagedOutput> outputs;
  const std::scoped_lock lock(*monitor_);
  while (!outputs_.empty() && outputs_.begin()->first < position) {
    outputs.push_back(std::move(outputs_.extract(outputs_.begin()).mapped()));
  }
  return outputs;
}

}  // namespace reprise::storage
