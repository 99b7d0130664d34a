#include "output/output_replicator.hpp"

#include <algorithm>
#include <chrono>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "output/output_copies.hpp"
#include "output/output_files.hpp"

namespace reprise::output {
namespace {

using namespace storage;

/// A checkpoint leaves the remaining files to the next one after this time, so that a stop need not wait for all.
constexpr Duration max_replication_time = std::chrono::seconds(5);
constexpr std::uint64_t max_replicated_batch_bytes = 4 * max_pack_bytes;
constexpr std::size_t max_replicated_batch_size = 1024;
/// The checkpoints need the disks more than the outputs of an earlier invocation do.
constexpr std::uint64_t min_free_replication_bytes = 4 * reserved_disk_bytes;

void resolve_packs(OutputRecord& record, const PackTable& packs) {
  for (Pack& pack : record.packs) pack = get_pack(packs, pack.id);
}

}  // namespace

OutputReplicator::OutputReplicator(OutputContext& context, OutputPublisher& publisher)
    : context_(context),
      publisher_(publisher),
      progress_(context.platform, *context.options.observer, "copying earlier output files") {}

bool OutputReplicator::find_pending_outputs(ReplicatedStore& store, std::uint64_t position) {
  if (context_.location == OutputLocation::shared) return false;
  const std::vector<StoragePeer> agents = store.list_agents();
  bool has_new_agent = !context_.detector.take_completeness();
  for (const StoragePeer& agent : agents) has_new_agent |= known_incarnations_.insert(agent.incarnation).second;
  std::map<Path, bool> results;  // By directory.
  const auto is_refuted = [&](const std::string& path, const Path& target) {
    const auto [entry, is_new] = results.try_emplace(target.parent_path());
    if (is_new) entry->second = context_.detector.is_refuted(path, target, agents);
    return entry->second;
  };
  const std::optional<CommitRecord>& resume_record = context_.options.resume_record;
  bool is_outdated = false;
  if (has_new_agent) pending_versions_.clear();
  if (has_new_agent) missing_versions_.clear();
  for (const auto& [target, path] : catalog_.sample_encoded_versions(has_new_agent)) {
    if (is_refuted(path, target)) catalog_.decode_all_versions();
  }
  for (auto& [version, path] : catalog_.list_released_versions(position, has_new_agent)) {
    if (!is_refuted(path, version->target)) continue;
    // `reprise collect` has released it, and may have put it on any machine.
    if (context_.location == OutputLocation::local) {
      if (!is_absent(*version, false)) pending_versions_.push_back(std::move(version));
      continue;
    }
    const bool is_of_epoch = !resume_record || version->position >= resume_record->id.position;
    is_outdated |= is_of_epoch;
    const bool is_held = is_of_epoch || version->position < context_.options.held_output_position;
    if (!is_absent(*version, is_held)) {
      pending_versions_.push_back(std::move(version));
    } else if (is_held) {
      if (!catalog_.has_later_version(*version)) catalog_.release_copies(*version);  // The user has removed it.
    } else {
      missing_versions_.push_back(std::move(version));
    }
  }
  pending_histories_ = publisher_.get_histories().list_unreplicated_histories(position);
  has_missing_history_ = false;
  std::erase_if(pending_histories_, [&](const auto& entry) {
    if (!is_refuted(entry.second, entry.first)) return true;
    const bool is_held = !resume_record || context_.options.held_output_position >= resume_record->id.position;
    const bool is_present =
        context_.disk.exists(entry.first) && (is_held || !publisher_.get_histories().is_store_outdated(entry.first));
    has_missing_history_ |= !is_present && !is_held;
    return !is_present;
  });
  pending_stores_ = publisher_.get_histories().list_renamed_stores(position);
  std::erase_if(pending_stores_, [&](const RenamedStore& store) {
    return !is_refuted(store.short_path, store.directory) ||
           catalog_.has_copies(store.target, store.end_position - 1) || !context_.disk.exists(store.directory);
  });
  for (const auto& [target, path] : pending_histories_)
    is_outdated |= publisher_.get_histories().has_shared_records(target);
  if (is_outdated) context_.options.observer->report_sharing(Sharing::outdated);
  return agents.front().is_leaving;
}

bool OutputReplicator::is_absent(const OutputCatalog::Version& version, bool is_held) {
  const OutputCatalog::Sources sources = catalog_.find_sources(version);
  if (!sources.has_own_path && sources.link_paths.empty()) return false;  // It has been replaced since the checkpoint.
  const Path& path = sources.has_own_path ? version.target : sources.link_paths.begin()->second;
  if (context_.disk.exists(path) && (is_held || publisher_.is_own_file(catalog_.get_record(version), path)))
    return false;
  publisher_.apply_program_changes();
  return catalog_.find_sources(version) == sources;
}

void OutputReplicator::check_outputs(ReplicatedStore& store, std::uint64_t position, ManifestLocation& location) {
  find_pending_outputs(store, position);
  std::erase_if(missing_versions_, [this](const VersionPointer& version) {
    return catalog_.find_sources(*version) == OutputCatalog::Sources{};
  });
  location.has_unreplicated_outputs =
      !pending_versions_.empty() || !pending_histories_.empty() || !pending_stores_.empty();
  location.has_missing_outputs = !missing_versions_.empty() || has_missing_history_;
}

void OutputReplicator::replicate_outputs(ReplicatedStore& store, std::uint64_t position) {
  publisher_.sync_outputs();  // It may release the copies of delivered files.
  publisher_.apply_program_changes();
  const bool is_leaving = find_pending_outputs(store, position);
  if (!replicator_) replicator_.emplace(context_.platform, store, context_.options, output_replicator_flag);
  Clock& clock = context_.platform.get_clock();
  const Duration end_time = clock.get_time() + max_replication_time;
  const auto may_continue = [&] {
    return is_leaving || (clock.get_time() < end_time &&
                          context_.disk.get_free_bytes(context_.node_directory) >= min_free_replication_bytes);
  };
  for (const auto& [target, path] : pending_histories_) {
    if (may_continue()) replicate_history(target, path, position);
  }
  for (const RenamedStore& renamed_store : pending_stores_) {
    if (may_continue()) replicate_renamed_store(renamed_store, position);
  }
  while (!pending_versions_.empty() && may_continue()) replicate_versions(position);
}

void OutputReplicator::replicate_versions(std::uint64_t position) {
  PackWriter writer(*replicator_, position);
  std::vector<std::pair<VersionPointer, OutputRecord>> batch;
  for (read_bytes_ = 0; !pending_versions_.empty() && read_bytes_ < max_replicated_batch_bytes &&
                        batch.size() < max_replicated_batch_size;
       pending_versions_.pop_front()) {
    const VersionPointer& version = pending_versions_.front();
    if (auto record = read_version(writer, *version)) batch.emplace_back(version, *std::move(record));
  }
  PackTable packs;
  insert_packs(packs, writer.finish_packs());
  progress_.add_finished_bytes(read_bytes_);
  for (auto& [version, record] : batch) {
    resolve_packs(record, packs);
    if (catalog_.set_copies(*version, record)) publisher_.add_unsynced_version(version, true);
  }
}

// The program may rename, remove or overwrite the file meanwhile. The catalog learns that first.
std::optional<OutputRecord> OutputReplicator::read_version(PackWriter& writer, const OutputCatalog::Version& version) {
  Disk& disk = context_.disk;
  publisher_.apply_program_changes();
  for (OutputCatalog::Sources sources = catalog_.find_sources(version);
       sources.has_own_path || !sources.link_paths.empty();) {
    std::optional<OutputRecord> record = catalog_.get_record(version);
    record->is_released = record->is_shared = false;
    try {
      if (record->is_directory()) {
        std::map<std::string, Path> members;
        if (sources.has_own_path && disk.exists(version.target))
          members = list_members(version.target, version.position);
        for (const std::string& name : sources.replaced_members) members.erase(name);
        members.insert(sources.link_paths.begin(), sources.link_paths.end());
        append_directory(writer, members, *record);
        if (members.empty()) record.reset();
      } else {
        const Path& path = sources.has_own_path ? version.target : sources.link_paths.begin()->second;
        const auto file = disk.open_file(path, OpenMode::read);
        read_bytes_ += file->get_size();
        progress_.add_pending_bytes(file->get_size());
        record->content = append_file(writer, *file, *record);
        record->size = get_total_size(record->content);
        record->mode = disk.get_status(path).mode;
        record->modification_time = read_modification_time(path);
      }
    } catch (const std::system_error& error) {
      // The user has removed it or made it unreadable, or it is on another machine.
      if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory &&
          error.code() != std::errc::is_a_directory && error.code() != std::errc::permission_denied)
        throw;
      record.reset();
    }
    publisher_.apply_program_changes();
    if (std::exchange(sources, catalog_.find_sources(version)) == sources) return record;
  }
  return std::nullopt;
}

std::map<std::string, Path> OutputReplicator::list_members(const Path& directory, std::uint64_t position,
                                                           const Path& prefix) {
  std::map<std::string, Path> members;
  for (const std::string& name : context_.disk.list_directory(directory)) {
    const Path path = directory / name;
    const VersionPointer nested = catalog_.find_last_version(path);
    if (name.starts_with(".reprise-") || (nested && nested->position > position)) continue;
    context_.disk.get_status(path).is_directory ? members.merge(list_members(path, position, prefix / name))
                                                : void(members.emplace(prefix / name, path));
  }
  return members;
}

void OutputReplicator::append_directory(PackWriter& writer, const std::map<std::string, Path>& members,
                                        OutputRecord& record) {
  std::vector<std::string> names;
  for (const auto& entry : members) names.push_back(entry.first);
  record.size = 0;
  append_members(writer, names, record, [&](const std::string& name) {
    auto file = context_.disk.open_file(members.at(name), OpenMode::read);
    record.size += file->get_size();
    read_bytes_ += file->get_size();
    progress_.add_pending_bytes(file->get_size());
    return file;
  });
}

void OutputReplicator::replicate_history(const Path& target, const std::string& path, std::uint64_t position) {
  PackWriter writer(*replicator_, position);
  OutputRecord record{.path = path, .point_count = 1};
  read_bytes_ = 0;
  try {
    publisher_.get_histories().read_base(target, position, [&](std::uint64_t record_position, const auto& stamp) {
      record.position = record_position;
      record.base_stamp = history::encode_stamp(stamp);
      append_directory(writer, list_members(target, 0), record);
    });
  } catch (const std::system_error& error) {  // The user or the program has moved the store.
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    record.parts.clear();
  }
  PackTable packs;
  insert_packs(packs, writer.finish_packs());
  progress_.add_finished_bytes(read_bytes_);
  if (record.base_stamp.empty()) return;
  publisher_.get_histories().add_base(target, record.position);
  if (record.parts.empty()) return;
  resolve_packs(record, packs);
  const VersionPointer base = catalog_.add_version(target, std::move(record), true);
  catalog_.mark_placed(*base);
  catalog_.begin_publication(*base);
  publisher_.add_unsynced_version(base, true);
}

void OutputReplicator::replicate_renamed_store(const RenamedStore& store, std::uint64_t position) {
  OutputRecord record{.path = store.launch_path, .position = store.end_position - 1, .point_count = 1};
  if (catalog_.has_copies(store.target, record.position)) return;  // The store has several names.
  record.base_stamp = history::encode_stamp({});
  PackWriter writer(*replicator_, position);
  std::map<std::string, Path> members;
  read_bytes_ = 0;
  try {
    members = list_members(store.directory, 0);
    append_directory(writer, members, record);
  } catch (const std::system_error& error) {  // The user or the program has moved the store.
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    members.clear();
  }
  PackTable packs;
  insert_packs(packs, writer.finish_packs());
  progress_.add_finished_bytes(read_bytes_);
  if (members.empty()) return;
  resolve_packs(record, packs);
  publisher_.add_renamed_base(store, std::move(record), members);
}

}  // namespace reprise::output
