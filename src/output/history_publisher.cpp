#include "output/history_publisher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "files/server_link.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

using history::LogEntry;

/// A run keeps this many checkpoints without a name besides those of --keep-checkpoints: see Retention.
constexpr std::size_t extra_mark_count = 4;
/// Of the records that share their fsyncs. Other outputs wait meanwhile.
constexpr std::size_t max_batch_size = 64;
constexpr std::size_t max_undelivered_count = 2 * max_batch_size;
constexpr Duration history_request_interval = std::chrono::milliseconds(20);

}  // namespace

HistoryPublisher::HistoryPublisher(OutputContext& context, OutputCatalog& catalog, DeliveryPool& pool,
                                   OutputFence& fence, Monitor& fence_monitor)
    : context_(context),
      catalog_(catalog),
      pool_(pool),
      start_position_(context.options.resume_record ? context.options.resume_record->id.position : 0),
      fence_(fence),
      fence_monitor_(fence_monitor),
      writer_context_{context.disk,
                      context.node_directory / "replaced-outputs" / std::to_string(context.options.epoch),
                      nullptr,
                      context.options.first_epoch,
                      context.options.has_resume_name,
                      false,
                      context.options.epoch != context.options.first_epoch},
      monitor_(context.platform.create_monitor()) {
  if (context.options.resume_record) resumption_.emplace();
}

HistoryPublisher::History& HistoryPublisher::get_history(const Path& target, const std::string& path) {
  return histories_.try_emplace(target, path, writer_context_, target).first->second;
}

HistoryPublisher::History& HistoryPublisher::find_history(const Path& target) {
  const std::scoped_lock lock(*monitor_);
  return histories_.at(target);
}

// Each entry has a path of its own, so that none supersedes another. A store of save_fields at `target` ends them all.
OutputCatalog::VersionPointer HistoryPublisher::add_entry(const Path& target, const storage::OutputRecord& record,
                                                          bool has_copies) {
  const Path entry_path =
      target / (record.history_change.position != 0
                    ? fmt::format(".name-{}-{}", record.history_change.position, record.position)
                    : fmt::format(".{}-{}", record.is_released ? "mark" : "record", record.position));
  auto version = catalog_.add_version(entry_path, record, has_copies);
  catalog_.begin_publication(*version);
  return version;
}

void HistoryPublisher::change_store(storage::ReplicatedStore& store, const Path& target,
                                    const std::function<void(const Path&)>& operation) {
  const Path staging_path = context_.directories.get_staging_path(target, 0, "-history");
  retry_while_full(store, target, [&] {
    context_.directories.create_entry(staging_path.parent_path());
    context_.disk.remove(staging_path);
    context_.disk.create_directory(staging_path);
    fence_.confirm_directory(store, target.parent_path());
    operation(staging_path);
  });
  context_.directories.remove_entry(staging_path.parent_path());
}

void HistoryPublisher::expect_record(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  if (position >= accepted_position_) waiting_records_.try_emplace(position);
}

void HistoryPublisher::add_record(storage::ReplicatedStore& store, storage::OutputReport report) {
  std::unique_lock lock(*monitor_);
  const std::uint64_t position = report.record.position;
  waiting_records_[position] = std::move(report);
  while (!waiting_records_.empty() && waiting_records_.begin()->second) {
    auto entry = waiting_records_.extract(waiting_records_.begin());
    accepted_position_ = entry.key() + 1;
    lock.unlock();
    accept_record(store, std::move(entry.mapped()).value());
    lock.lock();
  }
}

void HistoryPublisher::accept_record(storage::ReplicatedStore& store, storage::OutputReport report) {
  const Path target = resolve_output_path(context_.disk, report.record.path, true);
  const auto record =
      std::make_shared<Record>(Record{report.record, history::decode_stamp(report.record.history_stamp)});
  const bool needs_delivery = report.is_replicated && !report.is_staged;
  // A record without copies is not durable until the earlier ones are published. Otherwise this blocks the issuing.
  if (!needs_delivery || undelivered_count_ >= max_undelivered_count) pool_.finish_jobs();

  record->stamp.hash = report.hash;
  std::unique_lock lock(*monitor_);
  History& history = get_history(target, report.record.path);
  if (history.is_open()) {
    record->stamp.link_to(history.last_record.stamp);
  } else {
    lock.unlock();
    const std::scoped_lock fence_lock(fence_monitor_);
    open_log(store);
    change_store(store, target, [&](const Path& path) { history.writer.begin_generation(record->stamp, path); });
    record->stamp.is_path_cleared = files::get_history_generation(target) != 0;
    if (history.writer.has_earlier_records()) report_later_records(target);
    lock.lock();
  }
  record->stored.history_stamp = history::encode_stamp(record->stamp);
  history.last_record = history.unmarked_records.emplace_back(Mark{record->stored.position, record->stamp});
  unmarked_targets_.insert(target);
  if (report.is_replicated) {
    record->version = add_entry(target, record->stored, true);
    history.has_copies = true;
    history.add_copied_record(record->stored.position, record->stamp);
  } else {
    history.whole_copy_position = files::max_position;
    history.first_copied_position = record->stored.position + 1;
    history.has_shared_records = true;
  }
  record->missing_piece_count = count_pieces(record->stored);
  history.unpublished_records.push_back(record);
  lock.unlock();
  ++undelivered_count_;
  if (needs_delivery) return start_delivery(target, record);

  // A node that lacked space beside the store has sent copies of its part.
  for (std::size_t index = 0; index < count_pieces(record->stored) && !report.is_staged; ++index)
    fetch_piece(store, target, *record, index);
  const Path staging_path = context_.directories.get_staging_path(target, record->stored.position);
  retry_while_full(store, record->stored.path, [&] {
    if (context_.disk.exists(staging_path) && count_members(context_.disk, staging_path) == report.member_count) return;
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            "a record was removed before its publication, or --output-location is shared although the "
                            "nodes do not share its directory");
  });
  lock.lock();
  record->missing_piece_count = 0;
  staged_targets_.insert(target);
}

void HistoryPublisher::publish_staged_records(storage::ReplicatedStore& store) {
  for (const Path& target : std::exchange(staged_targets_, {})) publish_records(store, target);
}

void HistoryPublisher::start_delivery(const Path& target, const std::shared_ptr<Record>& record) {
  for (std::size_t index = 0; index < count_pieces(record->stored); ++index) {
    pool_.submit_job([this, target, record, index](storage::ReplicatedStore& store) {
      fetch_piece(store, target, *record, index);
      if (const std::scoped_lock lock(*monitor_); --record->missing_piece_count != 0) return;
      publish_records(store, target);
    });
  }
}

void HistoryPublisher::fetch_piece(storage::ReplicatedStore& store, const Path& target, const Record& record,
                                   std::size_t piece_index) {
  storage::PackTable packs;
  insert_packs(packs, record.stored.packs);
  const Path staging_path = context_.directories.get_staging_path(target, record.stored.position);
  const BlockReader read_blocks = [&](const storage::Blob& blob, const auto& consume) {
    store.read_blocks(packs, blob, consume, [] {});
  };
  retry_while_full(store, record.stored.path, [&] {
    context_.directories.create_entry(staging_path.parent_path());
    context_.directories.sync_list();
    restore_piece(context_.disk, record.stored, piece_index, staging_path, read_blocks);
    // A failed fsync may have discarded the data, so it is repeated only together with the writes.
    sync_members(context_.disk, staging_path, list_piece_members(record.stored, piece_index, read_blocks));
  });
}

void HistoryPublisher::publish_records(storage::ReplicatedStore& store, const Path& target) {
  const std::scoped_lock fence_lock(fence_monitor_);
  History& history = find_history(target);
  while (true) {
    std::unique_lock lock(*monitor_);
    std::vector<history::StagedRecord> batch;
    std::vector<LogEntry> entries;
    for (const std::shared_ptr<Record>& record : history.unpublished_records) {
      if (record->missing_piece_count != 0 || batch.size() == max_batch_size) break;
      batch.push_back({context_.directories.get_staging_path(target, record->stored.position), record->stamp});
      entries.push_back(
          {LogEntry::Kind::appended, history.path, record->stamp, record->stored.position, 0, context_.options.epoch});
    }
    if (batch.empty()) return;
    lock.unlock();
    std::size_t count = 0;
    retry_while_full(store, history.path, [&] {
      fence_.confirm_directory(store, target.parent_path());
      count = history.writer.append_records(
          batch, [&] { return may_begin_store(target, history, batch.front().stamp); },
          [&](auto records) { log_->add_entries(std::span(entries).first(records.size())); });
    });
    entries.resize(count);
    for (LogEntry& entry : entries) entry.kind = LogEntry::Kind::published;
    retry_while_full(store, history.path, [&] { log_->add_entries(entries); });
    for (const history::StagedRecord& published : std::span(batch).first(count)) {
      lock.lock();
      const std::shared_ptr<Record> record = std::move(history.unpublished_records.front());
      history.unpublished_records.pop_front();
      --undelivered_count_;
      lock.unlock();
      context_.directories.remove_entry(published.staging_path.parent_path());
      release_shared_copies(target, *record);
    }
  }
}

// The copies of a store on this machine's own disk protect it from the loss of the machine, until the run ends. Under
// OutputLocation::local, `reprise collect` needs them wherever the store is.
void HistoryPublisher::release_shared_copies(const Path& target, const Record& record) {
  if (!record.version || context_.location == OutputLocation::local || !context_.is_shared(record.stored.path, target))
    return;
  catalog_.release_copies(*record.version);
  const std::scoped_lock lock(*monitor_);
  History& history = histories_.at(target);
  history.first_copied_position = std::max(history.first_copied_position, record.stored.position + 1);
  history.whole_copy_position = files::max_position;
}

void HistoryPublisher::apply_changes(std::span<const files::OutputChange> changes) {
  const std::scoped_lock lock(*monitor_);
  if (histories_.empty()) return;
  for (const files::OutputChange& change : changes) {
    if (change.is_launch || change.new_mode != 0) continue;
    if (const auto entry = histories_.find(find_ended_store(change)); entry != histories_.end())
      entry->second.end_position = std::max(entry->second.end_position, change.position);
    note_name_change(change);
    update_renamed_stores(change);
    if (resumption_ && !change.location.empty()) resumption_->missing_links.push_back(change);
  }
}

void HistoryPublisher::end_history(const Path& target, std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  if (const auto entry = histories_.find(target); entry != histories_.end())
    entry->second.end_position = std::max(entry->second.end_position, position);
}

void HistoryPublisher::update_renamed_stores(const files::OutputChange& change) {
  if (Path(change.path).filename() != history::group_name) return;
  const Path directory = Path(change.path).parent_path();
  renamed_stores_.erase(directory);
  const auto source = histories_.find(Path(change.source_path).parent_path());
  if (source == histories_.end()) return;
  renamed_stores_[directory] = {directory,           Path(change.short_path).parent_path(),
                                change.position,     source->first,
                                source->second.path, change.source_position};
}

std::vector<RenamedStore> HistoryPublisher::list_renamed_stores(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  std::vector<RenamedStore> stores;
  for (const auto& [directory, store] : renamed_stores_) {
    const History& history = histories_.at(store.target);
    if (store.end_position < position && store.end_position <= history.end_position &&
        store.end_position <= history.whole_copy_position)
      stores.push_back(store);
  }
  return stores;
}

bool HistoryPublisher::has_renamed_store(const RenamedStore& store) {
  const std::scoped_lock lock(*monitor_);
  const auto entry = renamed_stores_.find(store.directory);
  return entry != renamed_stores_.end() && entry->second == store;
}

void HistoryPublisher::note_name_change(const files::OutputChange& change) {
  const auto add_change = [&](const std::string& path, const std::string& source_path) {
    storage::OutputRecord& record = name_changes_.emplace_back();
    record.path = path;
    record.is_released = true;
    record.history_stamp = history::encode_stamp({});
    record.history_change = {change.position, source_path, change.source_position};
  };
  if (const auto history = histories_.find(find_ended_store(change));
      history != histories_.end() && history->second.has_copies)
    return add_change(history->second.path, "");
  if (Path(change.path).filename() != history::group_name) return;
  const Path target = Path(change.path).parent_path();
  if (const auto source = histories_.find(Path(change.source_path).parent_path());
      source != histories_.end() && source->second.has_copies) {
    add_change(renamed_paths_[target] = files::shorten_resolved_path("", target), source->second.path);
  } else if (const auto name = renamed_paths_.extract(target)) {
    add_change(name.mapped(), "");
  }
}

void HistoryPublisher::mark_checkpoint(storage::ReplicatedStore& store, std::uint64_t position) {
  log_passed_records(store, position);
  const std::scoped_lock lock(*monitor_);
  std::erase_if(unmarked_targets_, [&](const Path& target) {
    History& history = histories_.at(target);
    std::optional<Mark> mark;
    auto& records = history.unmarked_records;
    for (; !records.empty() && records.front().position < position; records.pop_front()) mark = records.front();
    if (!mark) return false;
    storage::OutputRecord record{.path = history.path, .position = mark->position, .is_released = true};
    record.history_stamp = history::encode_stamp(mark->stamp);
    mark->version = add_entry(target, record, true);
    history.marks.push_back(std::move(*mark));
    for (; history.marks.size() > context_.options.kept_checkpoint_count + extra_mark_count; history.marks.pop_front())
      catalog_.release_copies(*history.marks.front().version);
    return records.empty();
  });
  std::erase_if(name_changes_, [&](storage::OutputRecord record) {
    if (record.history_change.position > position) return false;
    record.position = position - 1;
    add_entry(context_.disk.resolve_path(record.path), record, true);
    return true;
  });
}

void HistoryPublisher::add_base(const Path& target, std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  if (const auto entry = histories_.find(target); entry != histories_.end())
    entry->second.base_end_position = position + 1;
}

std::optional<HistoryPublisher::Mark> HistoryPublisher::find_last_record(const History& history,
                                                                         std::uint64_t position) {
  for (const std::deque<Mark>* records : {&history.unmarked_records, &history.marks}) {
    const auto next = std::ranges::lower_bound(*records, position, {}, &Mark::position);
    if (next == records->begin()) continue;
    return std::prev(next)->position >= history.end_position ? std::optional(*std::prev(next)) : std::nullopt;
  }
  return std::nullopt;
}

std::map<Path, std::string> HistoryPublisher::list_unreplicated_histories(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  std::map<Path, std::string> paths;
  for (const auto& [target, history] : histories_) {
    const std::optional<Mark> last_record = find_last_record(history, position);
    if (last_record && std::min(history.first_copied_position, last_record->position + 1) >
                           std::max(history.base_end_position, history.end_position))
      paths.emplace(target, history.path);
  }
  return paths;
}

bool HistoryPublisher::is_store_outdated(const Path& target) try {
  const std::scoped_lock fence_lock(fence_monitor_);
  std::unique_lock lock(*monitor_);
  const History& history = histories_.at(target);
  const history::RecordStamp stamp = history.resumed_record.stamp;
  // An append has verified the store, or has begun another.
  if (stamp.time == history::no_time || history.writer.has_published_record()) return false;
  lock.unlock();
  return !history::HistoryStore(context_.disk, target).find_record(stamp);
} catch (const Error&) {  // It is no history.
  return true;
}

bool HistoryPublisher::has_shared_records(const Path& target) {
  const std::scoped_lock lock(*monitor_);
  return histories_.at(target).has_shared_records;
}

void HistoryPublisher::read_base(const Path& target, std::uint64_t position,
                                 const std::function<void(std::uint64_t, const history::RecordStamp&)>& read_store) {
  pool_.finish_jobs();
  const std::scoped_lock fence_lock(fence_monitor_);
  std::unique_lock lock(*monitor_);
  const std::optional<Mark> last_record = find_last_record(histories_.at(target), position);
  lock.unlock();
  if (last_record) read_store(last_record->position, last_record->stamp);
}

void HistoryPublisher::report_later_records(const Path& target) {
  if (!files::has_server()) return;
  files::report_later_records(target, true);
  const std::scoped_lock lock(*monitor_);
  if (request_thread_ || is_cancelled_) return;
  // A child process or a task waits for its request without calling the runtime.
  request_thread_ = std::make_unique<storage::JobQueue>(context_.platform, context_.handle_failure);
  request_thread_->submit_job([this] {
    for (; !is_cancelled_; context_.platform.get_clock().sleep_for(history_request_interval)) {
      if (files::has_history_request()) hide_later_records();
    }
  });
}

void HistoryPublisher::stop_requests() {
  is_cancelled_ = true;
  std::unique_lock lock(*monitor_);
  const auto thread = std::move(request_thread_);
  lock.unlock();
}

void HistoryPublisher::hide_later_records() {
  std::unique_lock request_lock(*monitor_);  // Another caller must wait for these jobs too.
  for (const Path target : files::take_history_requests()) {
    pool_.submit_job([this, target](storage::ReplicatedStore& store) {
      const std::scoped_lock fence_lock(fence_monitor_);
      History& history = find_history(target);
      std::unique_lock lock(*monitor_);
      const std::optional<history::RecordStamp> last =
          history.is_open() ? std::optional(history.last_record.stamp) : std::nullopt;
      lock.unlock();
      if (last && context_.disk.exists(target / history::metadata_name)) {
        // Reprise 0.7.0 has left no proof, and a hidden record is not lost.
        if (!history.is_legacy) history.writer.check_later_records(*last);
        if (history.is_legacy || history.writer.has_earlier_records())
          change_store(store, target, [&](const Path& path) { history.writer.hide_later_records(*last, path); });
      }
      fence_.remove_markers(0);
      files::report_later_records(target, false);
    });
  }
  request_lock.unlock();
  pool_.finish_jobs();
}

void HistoryPublisher::submit_completion(std::uint64_t end_position, bool has_failed) {
  if (const std::scoped_lock lock(*monitor_); histories_.empty()) return;
  pool_.submit_job([=, this](storage::ReplicatedStore& store) {
    const std::scoped_lock fence_lock(fence_monitor_);
    std::unique_lock lock(*monitor_);
    for (auto& [target, history] : histories_) {
      const Mark last = history.last_record;
      const bool may_remove = history.is_open() && !has_failed;
      if (!history.writer.has_earlier_records() && !history.writer.has_hidden_records()) continue;
      lock.unlock();
      const auto complete_store = [&, &writer = history.writer](const Path& staging_path) {
        writer.restore_hidden_records(staging_path);
        if (may_remove) writer.remove_later_records(last.stamp, end_position, staging_path);
      };
      if (history.writer.has_hidden_records() || context_.disk.exists(target / history::metadata_name))
        change_store(store, target, complete_store);
      lock.lock();
    }
    lock.unlock();
    fence_.remove_markers(0);
    if (!log_) return;
    if (files::has_server()) files::report_later_records("", false);
    retry_while_full(store, "the log of the histories", [&] {
      log_->add_entries(
          std::array{LogEntry{LogEntry::Kind::finished, "", {}, end_position, 0, context_.options.epoch}});
      constants_->remove_files();
    });
  });
}

}  // namespace reprise::output
