#include "checkpoint/output_publisher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

/// Up to this many nodes, a confirmation for each batch is cheap, and a killed run then leaves no temporary directory.
constexpr std::size_t max_small_node_count = 16;

}  // namespace

OutputPublisher::OutputPublisher(Platform& platform, const StorageClientOptions& options,
                                 JobQueue::FailureHandler handle_failure)
    : disk_(platform.get_disk()),
      options_(options),
      store_(platform, options),
      fence_(disk_, store_, options),
      should_keep_directories_(std::max<std::size_t>(options.agent_count, options.members.size()) >
                               max_small_node_count),
      monitor_(platform.create_monitor()),
      jobs_(platform, std::move(handle_failure)) {}

void OutputPublisher::start_publishing(Manifest resumed) {
  jobs_.submit_job([this, manifest = std::move(resumed)]() mutable {
    restore_files(std::exchange(manifest, {}));
    publish_batches();
  });
}

void OutputPublisher::cancel() {
  store_.cancel();
  const std::scoped_lock lock(*monitor_);
  is_cancelled_ = true;
  monitor_->notify_all();
}

OutputBatch OutputPublisher::flush_outputs(ReplicatedStore& store, std::uint64_t position) {
  store.post_message(0, output_topic, encode(OutputBatch{}));  // An empty batch marks the end of the queue.
  const std::scoped_lock lock(*monitor_);
  monitor_->wait([this] { return is_flushed_ || is_cancelled_; });
  if (!std::exchange(is_flushed_, false)) throw Cancelled{};

  OutputBatch catalog{{}, std::exchange(new_packs_, {})};
  for (auto& [path, versions] : versions_) {
    const auto first_later = versions.lower_bound(position);
    if (first_later == versions.begin()) continue;
    versions.erase(versions.begin(), std::prev(first_later));
    catalog.files.push_back(versions.begin()->second);
  }
  return catalog;
}

void OutputPublisher::restore_files(const Manifest& manifest) {
  if (manifest.outputs.empty()) return;
  PackTable packs;
  insert_packs(packs, manifest.packs);
  for (const OutputEntry& file : decode<std::vector<OutputEntry>>(store_.read_blob(packs, manifest.outputs))) {
    if (!add_version(file) || is_intact(file)) continue;
    back_up_file(resolve_output_path(disk_, file.path));
    publish_file(file, packs);
  }
  if (!should_keep_directories_) fence_.remove_all_directories();
}

void OutputPublisher::publish_batches() {
  while (true) {
    const auto batch = decode<OutputBatch>(store_.receive_message(output_topic));
    PackTable packs;
    insert_packs(packs, batch.packs);
    for (const OutputEntry& file : batch.files) {
      if (add_version(file)) publish_file(file, packs);
    }
    if (!should_keep_directories_) fence_.remove_all_directories();
    if (batch.files.empty()) {
      fence_.remove_unused_directories();
      sync_directories();
    }
    const std::scoped_lock lock(*monitor_);
    new_packs_.insert(new_packs_.end(), batch.packs.begin(), batch.packs.end());
    if (batch.files.empty()) {
      is_flushed_ = true;
      monitor_->notify_all();
    }
  }
}

/// Returns whether `file` is the newest version of its path.
bool OutputPublisher::add_version(const OutputEntry& file) {
  const Path path = resolve_output_path(disk_, file.path);
  const std::scoped_lock lock(*monitor_);
  auto& versions = versions_[path];
  versions.insert_or_assign(file.position, file);
  return versions.rbegin()->first == file.position;
}

bool OutputPublisher::is_intact(const OutputEntry& file) {
  try {
    const Path path = resolve_output_path(disk_, file.path);
    const auto published = disk_.open_file(path, OpenMode::read);
    std::uint64_t offset = 0;
    for (const Block& block : file.content) {
      if (compute_checksum(published->read(offset, block.size)) != block.checksum) return false;
      offset += block.size;
    }
    fence_.exclude_older_epochs(path.parent_path());
    unsynced_directories_.insert(path.parent_path());  // An older epoch may have crashed before syncing its rename.
    return published->get_size() == offset;
  } catch (const std::system_error&) {
    return false;
  }
}

// A file that differs is usually a later version from the failed epoch, but it may be the user's edit.
void OutputPublisher::back_up_file(const Path& path) {
  const Path backup_path = options_.staging_directory.parent_path() / "replaced-outputs" /
                           std::to_string(options_.epoch) / path.relative_path();
  try {
    const auto source = disk_.open_file(path, OpenMode::read);
    create_directories(disk_, backup_path.parent_path());
    const auto backup = disk_.open_file(backup_path, OpenMode::replace);
    for (std::uint64_t offset = 0; offset < source->get_size(); offset += max_block_bytes) {
      backup->write(offset, source->read(offset, max_block_bytes));
    }
    backup->sync();
    disk_.sync_directory(backup_path.parent_path());
  } catch (const std::system_error&) {  // The file is missing, or a disk is full or failing: the recovery goes on.
  }
}

void OutputPublisher::replace_file(const OutputEntry& file, const PackTable& packs, const Path& path) {
  const Path temporary_path = fence_.prepare_temporary_path(path.parent_path());
  const auto temporary_file = disk_.open_file(temporary_path, OpenMode::replace);
  std::uint64_t offset = 0;
  store_.read_blocks(packs, file.content, [&](std::string_view bytes) {
    temporary_file->write(offset, bytes);
    offset += bytes.size();
  });
  temporary_file->sync();
  disk_.rename(temporary_path, path);
  unsynced_directories_.insert(path.parent_path());
}

void OutputPublisher::publish_file(const OutputEntry& file, const PackTable& packs) {
  const Path path = resolve_output_path(disk_, file.path);
  store_.retry_until_success(fmt::format("output file '{}'", file.path), [&] {
    std::optional<std::system_error> failure;
    try {
      replace_file(file, packs, path);
      return Reply{true, {}};
    } catch (const std::system_error& error) {
      failure = error;
    }
    fence_.remove_all_directories();
    if (is_out_of_space(*failure)) return Reply{false, failure->what()};
    store_.check_epoch();  // A fenced publisher must not fail the run.
    throw Error(fmt::format("cannot publish output file '{}': {}", file.path, failure->what()));
  });
}

// Until a checkpoint or the end of the run, a rename that a power loss undoes is repeated by the recovery.
void OutputPublisher::sync_directories() {
  for (const Path& directory : std::exchange(unsynced_directories_, {})) {
    if (disk_.exists(directory)) disk_.sync_directory(directory);
  }
}

}  // namespace reprise::storage
