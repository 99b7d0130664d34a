#include "output/output_publisher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "files/server_link.hpp"
#include "output/output_copies.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

using namespace storage;

/// Up to this many nodes, a confirmation for each batch is cheap, so no temporary directory stays between batches.
constexpr std::size_t max_small_node_count = 16;
constexpr std::size_t max_marker_count = 16;
constexpr Duration request_poll_interval = std::chrono::milliseconds(5);
constexpr std::size_t removal_checks_per_checkpoint = 64;

/// Ends the delivery of a version whose copies a checkpoint may have deleted.
struct Superseded {};

void throw_if_superseded(OutputCatalog& catalog, const OutputCatalog::Version& version) {
  if (catalog.has_later_version(version)) throw Superseded{};
}

bool has_later_checkpoint(const CommitRecord& record) {
  return std::ranges::any_of(record.retained, [&](const CheckpointId& id) { return id.position > record.id.position; });
}

void merge_part(OutputReport& merged, OutputReport part) {
  merged.is_staged &= part.is_staged;
  merged.is_replicated &= part.is_replicated;
  merged.written_point_count += part.written_point_count;
  merged.member_count += part.member_count;
  merged.hash += part.hash;
  merged.record.size += part.record.size;
  std::ranges::move(part.record.parts, std::back_inserter(merged.record.parts));
  std::ranges::move(part.record.packs, std::back_inserter(merged.record.packs));
}

}  // namespace

OutputPublisher::OutputPublisher(OutputContext& context)
    : context_(context),
      kept_marker_count_(std::max<std::size_t>(context.options.agent_count, context.options.members.size()) >
                                 max_small_node_count
                             ? max_marker_count
                             : 0),
      catalog_(context.platform, context.options),
      superseded_packs_(context.options.members.size()),
      progress_(context.platform, *context.options.observer, "delivering output files"),
      request_monitor_(context.platform.create_monitor()),
      change_monitor_(context.platform.create_monitor()),
      rename_monitor_(context.platform.create_monitor()),
      fence_(context),
      sync_monitor_(context.platform.create_monitor()),
      log_(context.platform, context.node_directory),
      monitor_(context.platform.create_monitor()),
      histories_(context, catalog_, pool_, fence_, *rename_monitor_),
      pool_(context) {
  if (context.location != OutputLocation::local || !files::has_server()) return;
  files::report_output_service(true);
  request_thread_.emplace(context.platform, context.handle_failure).submit_job([this] { serve_requests(); });
}

void OutputPublisher::cancel() {
  is_cancelled_ = true;
  if (request_thread_) files::report_output_service(false);
  pool_.cancel();
}

void OutputPublisher::resume_catalog(ReplicatedStore& store, const Manifest& manifest) {
  PackTable packs;
  insert_packs(packs, manifest.packs);
  auto segments = read_catalog(manifest, [&](const Blob& blob) { return store.read_blob(packs, blob); });
  std::vector<DeliveryMark> marks;
  for (const auto& records : segments) {
    for (const OutputRecord& record : records) {
      if (!record.history_stamp.empty()) histories_.note_history(record);
      if (record.history_stamp.empty() && !record.is_shared) marks.push_back(record.delivery);
    }
  }
  log_.resume_log(marks);
  const bool is_other_disk = std::ranges::any_of(marks, [this](const DeliveryMark& mark) {
    return mark.disk_token.empty() ? !log_.has_deliveries() : !log_.has_mark(mark);
  });

  std::vector<VersionPointer> copied_versions;
  std::vector<VersionPointer> history_bases;
  std::vector<std::pair<VersionPointer, OutputRecord>> released_versions;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    // After a resume from an older checkpoint, the tasks that follow it write their files again.
    const bool is_reduced = std::erase_if(segments[index], [&](const OutputRecord& record) {
                              return record.position >= context_.options.resume_record.value().id.position;
                            }) != 0;
    std::vector<VersionPointer> versions;
    for (OutputRecord& record : segments[index]) {
      if (!record.history_stamp.empty()) {
        versions.push_back(histories_.resume_entry(store, std::move(record)));
        continue;
      }
      const bool has_copies = !record.is_released && (record.packs.empty() || !store.is_released(record.packs.front()));
      if (has_copies && !log_.has_mark(record.delivery)) record.delivery = {};
      const Path target = context_.disk.resolve_path(record.path);
      OutputRecord entry = record;
      entry.is_released = !has_copies && record.base_stamp.empty();
      const VersionPointer& version = versions.emplace_back(catalog_.add_version(target, std::move(entry), has_copies));
      if (!has_copies) catalog_.mark_placed(*version);
      if (!record.base_stamp.empty() && has_copies) history_bases.push_back(version);
      if (context_.location == OutputLocation::local || record.is_shared || !record.base_stamp.empty()) continue;
      has_copies ? copied_versions.push_back(version) : released_versions.push_back({version, std::move(record)});
    }
    if (index < manifest.output_segments.size() && !is_reduced)
      catalog_.add_segment(manifest.output_segments[index], std::move(versions));
  }
  apply_program_changes(true);
  histories_.check_branch(store);
  restore_history_bases(history_bases);
  restore_outdated_outputs(copied_versions);
  if (is_other_disk && has_later_checkpoint(context_.options.resume_record.value())) files::report_forgotten_outputs();
  for (const auto& [version, record] : released_versions) resume_released_version(version, record);
  verify_versions(copied_versions);
  histories_.restore_stores(store);
  has_catalog_ = true;
  if (is_awaited_.exchange(false)) context_.options.wake_runtime();
}

// A store replaces its whole directory, so the outputs inside it follow it, unless it has replaced them.
void OutputPublisher::verify_versions(std::span<const VersionPointer> versions) {
  std::map<std::size_t, std::vector<VersionPointer>> versions_by_depth;
  for (const VersionPointer& version : versions) {
    std::size_t depth = 0;
    bool is_replaced = false;
    for (Path parent = version->target.parent_path(); parent.has_relative_path(); parent = parent.parent_path()) {
      const VersionPointer store = catalog_.find_last_version(parent);
      if (!store) continue;
      ++depth;
      is_replaced |= store->position > version->position;
    }
    if (!is_replaced) versions_by_depth[depth].push_back(version);
  }
  for (const auto& [depth, group] : versions_by_depth) {
    if (depth != 0) pool_.finish_jobs();
    for (const VersionPointer& version : group)
      pool_.submit_job([this, version](ReplicatedStore& store) { verify_version(store, version); });
  }
}

void OutputPublisher::apply_program_changes(bool is_first_call) {
  const std::scoped_lock lock(*change_monitor_);
  const std::vector<files::OutputChange> changes = files::take_output_changes(is_first_call);
  histories_.apply_changes(changes);
  for (OutputRecord& record : catalog_.apply_changes(changes))
    pool_.submit_job([this, record = std::move(record)](ReplicatedStore& store) { restore_links(store, record); });
}

// The catalog has ignored the program's links to these files, since it had no version of them.
void OutputPublisher::add_renamed_base(const RenamedStore& store, OutputRecord base,
                                       const std::map<std::string, Path>& members) {
  apply_program_changes();
  const std::scoped_lock lock(*change_monitor_);
  if (!histories_.has_renamed_store(store)) return;
  const VersionPointer version = catalog_.add_version(store.target, std::move(base), true);
  catalog_.mark_placed(*version);
  std::vector<files::OutputChange> changes;
  for (const auto& [name, path] : members)
    changes.push_back({path, store.position, store.target / name, store.end_position, Path(store.short_path) / name});
  changes.push_back({store.target, store.end_position});
  catalog_.apply_changes(changes);
  add_unsynced_version(version, true);
}

void OutputPublisher::restore_outdated_outputs(std::vector<VersionPointer>& unverified_versions) {
  for (const CheckpointId& id : list_checkpoints(context_.options.resume_record.value()))
    files::report_resumed_checkpoint(id.position, id.origin_epoch);
  for (files::OutputChange& launch : files::list_outdated_outputs()) {
    const VersionPointer version = catalog_.find_last_version(launch.path);
    if (version && version->position >= launch.position && catalog_.get_current_record(*version)) {
      if (context_.location == OutputLocation::local) {
        // The kept file is the last one that this machine had fetched, which may be an earlier version.
        files::restore_output(launch.path);
        unverified_versions.push_back(version);
        continue;
      }
      // After another branch, the catalog may have that one's versions. It takes a missing file for the user's removal.
      if (launch.location.empty() && context_.disk.exists(launch.path)) continue;
    }
    // The catalog is that of the last commit, which may be behind this checkpoint.
    if (!std::exchange(launch.location, {}).empty())
      launch.position = context_.options.resume_record.value().id.position;
    if (files::restore_output(launch.path)) catalog_.apply_changes({&launch, 1});
  }
}

void OutputPublisher::resume_released_version(const VersionPointer& version, const OutputRecord& record) {
  if (record.end_position != 0 || catalog_.has_later_version(*version)) return;
  const bool has_mark = log_.has_mark(record.delivery);
  // The last deliveries of an invocation follow its final checkpoint, which therefore lacks their marks.
  const bool was_delivered_here =
      has_mark || (record.delivery.disk_token.empty() && !record.is_released && log_.has_deliveries());
  const bool is_present = context_.disk.exists(version->target);
  if (was_delivered_here && !is_present) return catalog_.release_copies(*version);
  catalog_.set_delivery(*version, has_mark ? record.delivery : DeliveryMark{}, record.file_system_id);
  if (!is_present) {
    files::report_missing_output(version->target, record.size, record.mode);
  } else if (!has_mark &&
             (record.position < context_.options.held_output_position || is_own_file(record, version->target))) {
    add_unsynced_version(version, true);
  }
}

bool OutputPublisher::is_own_file(const OutputRecord& record, const Path& path) try {
  if (log_.has_mark(record.delivery)) return true;
  return !record.is_directory() && record.modification_time != 0 &&
         record.modification_time == read_modification_time(path) &&
         context_.disk.open_file(path, OpenMode::read)->get_size() == record.size;
} catch (const std::system_error&) {
  return false;
}

// A store with later records differs from its base, so the last record of the base decides.
void OutputPublisher::restore_history_bases(std::span<const VersionPointer> bases) {
  for (const VersionPointer& base : bases) {
    const std::optional<OutputRecord> record = catalog_.get_current_record(*base);
    if (!record) continue;
    catalog_.begin_publication(*base);
    const history::RecordStamp stamp = history::decode_stamp(record->base_stamp);
    histories_.add_base(base->target, base->position);
    if (!record->delivery.disk_token.empty() && log_.is_on_file_system(base->target, record->file_system_id)) continue;
    if (history::HistoryStore(context_.disk, base->target).find_record(stamp)) {
      add_unsynced_version(base, true);
    } else {
      pool_.submit_job([this, base](ReplicatedStore& store) { verify_version(store, base); });
    }
  }
  if (!bases.empty()) pool_.finish_jobs();
}

void OutputPublisher::restore_links(ReplicatedStore& store, const OutputRecord& record) {
  PackTable packs;
  insert_packs(packs, record.packs);
  const BlockReader read_blocks = [&](const Blob& blob, const std::function<void(std::string_view)>& consume) {
    store.read_blocks(packs, blob, consume, [] {});
  };
  for (const OutputRecord& file : expand_links(record, read_blocks))
    retry_while_full(store, record.path, [&] { restore_piece(context_.disk, file, 0, file.path, read_blocks); });
}

void OutputPublisher::serve_requests() {
  for (; !is_cancelled_; context_.platform.get_clock().sleep_for(request_poll_interval)) {
    const std::optional<std::string> path = has_catalog_ ? files::get_requested_output() : std::nullopt;
    if (!path) continue;
    const std::scoped_lock lock(*request_monitor_);
    const VersionPointer version = catalog_.find_last_version(*path);
    if (version) deliver_versions({version});
    if (!is_cancelled_) files::report_delivered_output(version != nullptr);
  }
}

void OutputPublisher::deliver_final_outputs() try {
  const std::optional<std::string> path = request_thread_ ? files::finish_output_service() : std::nullopt;
  if (!path) return;
  const std::scoped_lock lock(*request_monitor_);
  deliver_versions(catalog_.list_last_versions(*path));
} catch (const Cancelled&) {  // The service has failed, which the caller reports.
}

void OutputPublisher::deliver_versions(std::vector<VersionPointer> versions) {
  pool_.finish_jobs();  // resume_catalog() may have started those deliveries.
  apply_program_changes();
  std::erase_if(versions, [this](const VersionPointer& version) { return catalog_.is_published(*version); });
  if (versions.empty()) return;
  verify_versions(versions);
  pool_.finish_jobs();
  remove_markers(0);
  for (const VersionPointer& version : versions) {
    if (const auto record = catalog_.get_current_record(*version); record && !is_cancelled_)
      files::report_local_output(version->target, version->position, hash_content(*record));
  }
}

void OutputPublisher::verify_version(ReplicatedStore& store, const VersionPointer& version) {
  apply_program_changes();
  std::optional<OutputRecord> record = catalog_.get_current_record(*version);
  if (!record) return deliver_if_overtaken(version);
  Disk& disk = context_.disk;
  const Path& target = version->target;
  const bool is_delivered =
      !record->delivery.disk_token.empty() && log_.is_on_file_system(target, record->file_system_id);
  bool is_intact = false;
  retry_while_full(store, record->path, [&] {
    if (!disk.exists(target)) {
      is_intact = is_delivered;  // The user has removed it.
    } else {
      if (!is_delivered) {
        const std::scoped_lock lock(*rename_monitor_);
        fence_.exclude_older_epochs(store, target.parent_path());
      }
      PackTable packs;
      insert_packs(packs, record->packs);
      try {
        is_intact = has_content(disk, target, *record, [&](const Blob& blob, const auto& consume) {
          store.read_blocks(packs, blob, consume, [&] { throw_if_superseded(catalog_, *version); });
        });
      } catch (const Superseded&) {  // Handled below.
      }
    }
  });
  apply_program_changes();
  if (catalog_.has_later_version(*version)) return deliver_if_overtaken(version);
  if (is_intact) {
    if (const std::scoped_lock lock(*rename_monitor_); !catalog_.has_later_version(*version))
      catalog_.mark_placed(*version);
    deliver_if_overtaken(version);
    // An older epoch may have crashed before syncing its rename.
    if (!is_delivered)
      add_unsynced_version(version, !record->base_stamp.empty() || !context_.is_shared(record->path, target));
    return;
  }
  resolve_output_path(disk, record->path, record->is_directory());  // Refuses to replace a path of another type.
  // A file that differs is usually a later version from the failed epoch, but it may be the user's edit.
  const Path backup_directory = context_.node_directory / "replaced-outputs" / std::to_string(context_.options.epoch);
  store.retry_until_success(fmt::format("the backup of output file '{}'", record->path), [&] {
    try {
      if (!catalog_.has_later_version(*version)) back_up_output(disk, target, backup_directory);
      return Reply{true, {}};
    } catch (const std::system_error& error) {
      return Reply{false, error.what()};
    }
  });
  start_delivery(version, std::move(*record));
}

void OutputPublisher::deliver_if_overtaken(const VersionPointer& version) {
  if (context_.location == OutputLocation::local) return;
  if (auto record = catalog_.get_overtaken_record(*version)) start_delivery(version, std::move(*record));
}

void OutputPublisher::keep_overtaken_version(const OutputCatalog::Version& version, const Path& staging_path) {
  if (context_.location == OutputLocation::local) return;
  if (const auto end_position = catalog_.find_end_position(version))
    files::keep_overtaken_output(version.target, staging_path, version.position, *end_position);
}

void OutputPublisher::add_reports(ReplicatedStore& store, std::vector<OutputReport> reports) {
  apply_program_changes();  // A later version must not supersede one that the program has renamed.
  superseded_packs_.add_references(reports, catalog_.get_written_position());
  const bool has_staged_files = std::ranges::any_of(reports, &OutputReport::is_staged);
  std::uint64_t task_count = 0;
  for (OutputReport& report : reports) {
    const auto [entry, is_first] = partial_directories_.try_emplace(report.record.position);
    OutputReport& merged = entry->second;
    is_first ? void(merged = std::move(report)) : merge_part(merged, std::move(report));
    if (merged.written_point_count != merged.record.point_count) continue;
    task_count += std::max<std::uint64_t>(1, merged.written_point_count);
    add_output(store, std::move(partial_directories_.extract(entry).mapped()));
  }
  histories_.publish_staged_records(store);
  added_task_count_ += task_count;
  if (has_staged_files) remove_markers(kept_marker_count_);
  if (is_awaited_.exchange(false)) context_.options.wake_runtime();
}

void OutputPublisher::inherit_mode(const Path& target, OutputRecord& record) try {
  Disk& disk = context_.disk;
  if (record.is_directory() || record.is_mode_explicit ||
      (record.mode != disk.get_default_mode() && record.mode != disk.get_creation_mode(target.parent_path()))) {
    return;
  }
  const VersionPointer previous = catalog_.find_last_version(target);
  if (previous && previous->position > record.position) return;
  const auto pending =
      previous && !catalog_.is_published(*previous) ? catalog_.get_current_record(*previous) : std::nullopt;
  if (pending && (pending->mode != record.mode || pending->is_mode_explicit) && pending->mode != 0) {
    record.mode = pending->mode;
    record.is_mode_explicit = pending->is_mode_explicit;
  } else if (disk.exists(target)) {
    record.mode = disk.get_status(target).mode;
  }
} catch (const std::system_error&) {  // The publication reports it.
}

void OutputPublisher::add_output(ReplicatedStore& store, OutputReport report) {
  if (!report.record.history_stamp.empty()) return histories_.add_record(store, std::move(report));
  histories_.publish_staged_records(store);  // This output may replace their store.
  const Path target = resolve_output_path(context_.disk, report.record.path, report.record.is_directory());
  histories_.end_history(target, report.record.position);
  if (report.is_replicated) inherit_mode(target, report.record);
  if (report.is_replicated && report.record.modification_time == 0)
    report.record.modification_time = files::find_output_time("", report.record.position);
  report.record.is_released = report.record.is_shared = !report.is_replicated;
  const VersionPointer version = catalog_.add_version(target, report.record, report.is_replicated);
  // Until their delivery ends, the real file is an older version than the checkpoints after these have.
  if (const VersionPointer previous = catalog_.find_unplaced_predecessor(*version)) {
    const std::scoped_lock lock(*rename_monitor_);
    if (catalog_.find_unplaced_predecessor(*version)) keep_overtaken_version(*previous, "");
  }
  keep_overtaken_version(*version, "");
  superseded_packs_.remove_references(catalog_.release_superseded_copies(*version));
  // The writers of further versions wait for this thread: see ReportRelay::wait_for_publisher().
  if (const auto packs = superseded_packs_.take_packs(); !packs.empty()) store.remove_copies(packs);
  if (report.is_replicated && !report.is_staged) {
    if (context_.location != OutputLocation::local) return start_delivery(version, std::move(report.record));
    if (std::exchange(local_directory_, target.parent_path()) != target.parent_path())
      files::report_local_output(target, files::max_position, 0);
    return;
  }
  if (!report.is_staged) {
    // Only some parts of this directory have copies, so it is not durable until it is complete.
    Delivery delivery{version, std::move(report.record)};
    insert_packs(delivery.packs, delivery.record.packs);
    if (!fetch_all_pieces(store, delivery) || !sync_pieces(store, delivery))
      return context_.directories.remove_entry(get_staging_path(version).parent_path());
  }
  rename_version(store, version, report.member_count, report.is_staged ? std::optional(report.hash) : std::nullopt);
}

void OutputPublisher::start_delivery(const VersionPointer& version, OutputRecord record) {
  const auto delivery = std::make_shared<Delivery>();
  delivery->version = version;
  insert_packs(delivery->packs, std::exchange(record.packs, {}));
  delivery->record = std::move(record);
  delivery->unmetered_bytes = delivery->record.size;
  progress_.add_pending_bytes(delivery->record.size);
  ++open_delivery_count_;
  for (std::size_t index = 0; index < count_pieces(delivery->record); ++index) {
    pool_.submit_job([this, delivery, index](ReplicatedStore& store) { deliver_piece(store, *delivery, index); });
  }
}

void OutputPublisher::add_progress(Delivery& delivery, std::uint64_t byte_count) {
  progress_.add_finished_bytes(std::clamp<std::int64_t>(delivery.unmetered_bytes.fetch_sub(byte_count), 0, byte_count));
}

void OutputPublisher::deliver_piece(ReplicatedStore& store, Delivery& delivery, std::size_t piece_index) {
  if (!fetch_piece(store, delivery, piece_index)) delivery.is_superseded = true;
  if (++delivery.restored_piece_count != count_pieces(delivery.record)) return;
  if (delivery.is_superseded || !sync_pieces(store, delivery)) {
    context_.directories.remove_entry(get_staging_path(delivery.version).parent_path());
  } else {
    rename_version(store, delivery.version, delivery.record.is_directory() ? delivery.member_count.load() : 0);
    add_unsynced_version(delivery.version, !delivery.record.base_stamp.empty() ||
                                               !context_.is_shared(delivery.record.path, delivery.version->target));
  }
  add_progress(delivery, delivery.record.size);
  remove_markers(--open_delivery_count_ == 0 ? kept_marker_count_ : max_marker_count);
}

bool OutputPublisher::sync_pieces(ReplicatedStore& store, Delivery& delivery) {
  if (!delivery.record.is_directory()) return true;
  bool has_failed = false;
  bool is_complete = true;
  retry_while_full(store, delivery.record.path, [&] {
    // A failed fsync may have discarded the data.
    if (std::exchange(has_failed, true)) is_complete = fetch_all_pieces(store, delivery);
    if (!is_complete) return;
    set_recorded_time(delivery.record, get_staging_path(delivery.version));
    sync_all_members(context_.disk, get_staging_path(delivery.version));
  });
  return is_complete;
}

bool OutputPublisher::fetch_all_pieces(ReplicatedStore& store, Delivery& delivery) {
  delivery.member_count = 0;
  for (std::size_t index = 0; index < count_pieces(delivery.record); ++index) {
    if (!fetch_piece(store, delivery, index)) return false;
  }
  return true;
}

bool OutputPublisher::fetch_piece(ReplicatedStore& store, Delivery& delivery, std::size_t piece_index) {
  bool has_failed = false;  // An overtaken version does not wait for space, which the later one needs.
  const auto check_version = [&] {
    if (catalog_.has_later_version(*delivery.version) &&
        (has_failed || !catalog_.get_overtaken_record(*delivery.version)))
      throw Superseded{};
  };
  const BlockReader read_blocks = [&](const Blob& blob, const std::function<void(std::string_view)>& consume) {
    const auto consume_and_count = [&](std::string_view bytes) {
      consume(bytes);
      add_progress(delivery, bytes.size());
    };
    store.read_blocks(delivery.packs, blob, consume_and_count, check_version);
  };
  const Path staging_path = get_staging_path(delivery.version);
  try {
    bool is_retry = false;
    retry_while_full(store, delivery.record.path, [&] {
      has_failed = std::exchange(is_retry, true);
      check_version();
      context_.directories.create_entry(staging_path.parent_path());
      context_.directories.sync_list();
      delivery.member_count += restore_piece(context_.disk, delivery.record, piece_index, staging_path, read_blocks);
    });
    return true;
  } catch (const Superseded&) {
    return false;
  }
}

void OutputPublisher::rename_version(ReplicatedStore& store, const VersionPointer& version, std::uint64_t member_count,
                                     std::optional<std::uint64_t> hash) {
  Disk& disk = context_.disk;
  const Path staging_path = get_staging_path(version);
  const Path directory = version->target.parent_path();
  const auto check_complete = [&](const Path& path) {
    if (disk.exists(path) && (member_count == 0 || count_members(disk, path) == member_count)) return;
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            "it was removed before its publication, or --output-location is shared although the "
                            "nodes do not share its directory");
  };
  retry_while_full(store, version->target, [&] {
    const std::scoped_lock lock(*rename_monitor_);
    keep_overtaken_version(*version, staging_path);
    catalog_.mark_placed(*version);
    if (!catalog_.begin_publication(*version)) return;
    fence_.confirm_directory(store, directory);
    check_complete(staging_path);
    files::prepare_publication(version->target, staging_path, version->position, hash);
    rename_output(disk, staging_path, version->target);
    const std::scoped_lock state_lock(*monitor_);
    unsynced_directories_.insert(directory);
  });
  // A replaced directory is emptied next, so a power loss must not bring it back.
  if (member_count != 0) retry_while_full(store, version->target, [&] { disk.sync_directory(directory); });
  context_.directories.remove_entry(staging_path.parent_path());
}

void OutputPublisher::add_unsynced_version(const VersionPointer& version, bool should_keep_copies) {
  const std::scoped_lock lock(*monitor_);
  unsynced_directories_.insert(version->target.parent_path());
  // Under OutputLocation::local, `reprise collect` needs the copies wherever the file is.
  if (context_.location != OutputLocation::local) unsynced_versions_.emplace_back(version, should_keep_copies);
}

// Until a checkpoint or the end of the run, a rename that a power loss undoes is repeated by the recovery.
void OutputPublisher::sync_outputs() {
  const std::scoped_lock sync_lock(*sync_monitor_);
  std::unique_lock lock(*monitor_);
  const auto directories = std::exchange(unsynced_directories_, {});
  const auto versions = std::exchange(unsynced_versions_, {});
  lock.unlock();
  for (const Path& directory : directories) {
    try {
      context_.disk.sync_directory(directory);
    } catch (const std::system_error& error) {  // The program may have removed it.
      if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory) throw;
    }
  }
  // The copies of a file on this machine's own disk protect it from the loss of the machine, until the run ends.
  const bool needs_mark = std::ranges::any_of(versions, [](const auto& entry) { return entry.second; });
  const std::optional<DeliveryMark> mark = needs_mark ? log_.write_mark() : std::nullopt;
  std::map<Path, std::uint64_t> file_system_ids;  // By directory.
  for (const auto& [version, should_keep_copies] : versions) {
    if (!should_keep_copies) catalog_.mark_shared(*version);
    if (!should_keep_copies || !mark) continue;
    const auto [entry, is_new] = file_system_ids.try_emplace(version->target.parent_path());
    if (is_new) entry->second = log_.identify_file_system(version->target);
    catalog_.set_delivery(*version, *mark, entry->second);
  }
}

// A program that uses its outputs may have removed one after this checkpoint, so its copies stay until the next one.
void OutputPublisher::release_removed_files() {
  apply_program_changes();
  const auto is_removed = [this](const VersionPointer& version) {
    try {
      const std::uint64_t file_system_id = catalog_.get_file_system_id(*version);  // A delivery may change it.
      return !context_.disk.exists(version->target) && !catalog_.has_later_version(*version) &&
             log_.is_on_file_system(version->target, file_system_id);
    } catch (const std::system_error&) {
      return false;
    }
  };
  for (const VersionPointer& version : std::exchange(removed_versions_, {})) {
    if (is_removed(version)) catalog_.release_copies(*version);
  }
  for (const VersionPointer& version : catalog_.sample_delivered_versions(removal_checks_per_checkpoint)) {
    if (is_removed(version))
      is_used_by_program_ ? removed_versions_.push_back(version) : catalog_.release_copies(*version);
  }
}

bool OutputPublisher::is_published(std::uint64_t task_count) {
  is_used_by_program_ = is_awaited_ = true;
  if (!has_catalog_ || added_task_count_ < task_count) return false;
  histories_.hide_later_records();
  remove_markers(0);  // The program may be about to remove their directories.
  return true;
}

void OutputPublisher::complete_histories(std::uint64_t end_position, bool has_failed) try {
  apply_program_changes();
  histories_.submit_completion(end_position, has_failed);
  pool_.finish_jobs();
} catch (const Cancelled&) {  // The service has failed, which the caller reports.
}

void OutputPublisher::flush_outputs() {
  histories_.hide_later_records();
  remove_markers(0);
  sync_outputs();
}

void OutputPublisher::remove_markers(std::size_t kept_count) {
  const std::scoped_lock lock(*rename_monitor_);
  fence_.remove_markers(kept_count);
}

Path OutputPublisher::get_staging_path(const VersionPointer& version) const {
  return context_.directories.get_staging_path(version->target, version->position);
}

}  // namespace reprise::output
