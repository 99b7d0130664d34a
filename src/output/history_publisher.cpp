#include "output/history_publisher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "files/protocol.hpp"
#include "output/output_copies.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

using history::HistoryStore;

/// A run keeps this many checkpoints without a name besides those of --keep-checkpoints: see Retention.
constexpr std::size_t extra_mark_count = 4;
/// Of the records that share their fsyncs. Other outputs wait meanwhile.
constexpr std::size_t max_batch_size = 64;

}  // namespace

HistoryPublisher::HistoryPublisher(OutputContext& context, OutputCatalog& catalog, DeliveryPool& pool,
                                   OutputFence& fence, Monitor& fence_monitor)
    : context_(context),
      catalog_(catalog),
      pool_(pool),
      fence_(fence),
      fence_monitor_(fence_monitor),
      is_new_branch_(context.options.has_resume_name && context.options.resume_record &&
                     context.options.resume_record->selected_index != 0),
      monitor_(context.platform.create_monitor()),
      accepted_position_(context.options.resume_record ? context.options.resume_record->id.position : 0) {}

// Each entry has a path of its own, so that none supersedes another. A store of save_fields at `target` ends them all.
OutputCatalog::VersionPointer HistoryPublisher::add_entry(const Path& target, const storage::OutputRecord& record,
                                                          bool has_copies) {
  const Path entry_path = target / fmt::format(".{}-{}", record.is_released ? "mark" : "record", record.position);
  auto version = catalog_.add_version(entry_path, record, has_copies);
  catalog_.begin_publication(*version);
  return version;
}

void HistoryPublisher::note_history(const storage::OutputRecord& record) {
  const Path target = context_.disk.resolve_path(record.path);
  const std::scoped_lock lock(*monitor_);
  History& history = histories_.try_emplace(target, History{record.path}).first->second;
  history.protected_time = history::decode_stamp(record.history_stamp).protected_time;
  history.may_show_later_records = history.may_have_hidden_records = true;
}

OutputCatalog::VersionPointer HistoryPublisher::resume_entry(storage::ReplicatedStore& store,
                                                             storage::OutputRecord record) {
  const Path target = context_.disk.resolve_path(record.path);
  const history::RecordStamp stamp = history::decode_stamp(record.history_stamp);
  const bool has_copies = !record.is_released && !record.packs.empty() && !store.is_released(record.packs.front());
  const std::scoped_lock lock(*monitor_);
  History& history = histories_.at(target);
  const bool is_current = record.end_position == 0;
  if (!is_current || !(has_copies || record.is_released)) record.is_released = false;
  auto version = add_entry(target, record, is_current && (has_copies || record.is_released));
  if (is_current && record.is_released) {
    history.marks.push_back({record.position, stamp, version});
  } else if (is_current && has_copies) {
    history.first_copy_position = std::min(history.first_copy_position, record.position);
    history.unpublished_records.push_back(std::make_shared<Record>(Record{std::move(record), stamp, version}));
  }
  return version;
}

void HistoryPublisher::check_branch() {
  const std::scoped_lock lock(*monitor_);
  for (auto& [target, history] : histories_) {
    std::ranges::sort(history.marks, {}, &Mark::position);
    auto& records = history.unpublished_records;
    std::ranges::sort(records, {}, [](const auto& record) { return record->stored.position; });
    if (!history.marks.empty()) history.last_stamp = history.marks.back().stamp;
    if (!records.empty() && (history.marks.empty() || records.back()->stored.position > history.marks.back().position))
      history.last_stamp = records.back()->stamp;
    history.released_time = history.last_stamp.time;
    for (auto record = records.rbegin(); record != records.rend(); ++record) {
      if ((*record)->stamp.time == history.released_time) history.released_time = (*record)->stamp.previous_time;
    }
    if (!is_new_branch_) continue;
    HistoryStore history_store(context_.disk, target);
    const auto times = history_store.read_time_range();
    if (times && times->last > std::max(history.last_stamp.time, history.protected_time.value())) {
      history_store.throw_conflict(
          fmt::format("it has records of another branch up to time {}, which --resume-from would remove", times->last));
    }
  }
}

void HistoryPublisher::add_base(const Path& target, const history::RecordStamp& stamp) {
  const std::scoped_lock lock(*monitor_);
  if (const auto entry = histories_.find(target); entry != histories_.end()) entry->second.base_time = stamp.time;
}

std::optional<HistoryPublisher::Mark> HistoryPublisher::find_last_record(const History& history,
                                                                         std::uint64_t position) {
  for (const std::deque<Mark>* records : {&history.unmarked_records, &history.marks}) {
    const auto next = std::ranges::lower_bound(*records, position, {}, &Mark::position);
    if (next != records->begin()) return *std::prev(next);
  }
  return std::nullopt;
}

std::map<Path, std::string> HistoryPublisher::list_unreplicated_histories(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  std::map<Path, std::string> paths;
  for (const auto& [target, history] : histories_) {
    const std::optional<Mark> last_record = find_last_record(history, position);
    if (last_record && std::min(history.released_time, last_record->stamp.time) > history.base_time)
      paths.emplace(target, history.path);
  }
  return paths;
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

void HistoryPublisher::verify_stores(storage::ReplicatedStore& store) {
  std::vector<std::pair<Path, std::shared_ptr<Record>>> missing_records;
  const std::scoped_lock fence_lock(fence_monitor_);
  std::unique_lock lock(*monitor_);
  for (auto& [target, history] : histories_) {
    const history::RecordStamp& stamp = history.last_stamp;
    if (stamp.time == history::no_time) continue;
    HistoryStore history_store(context_.disk, target);
    std::optional<history::TimeRange> times;
    bool has_last_record = false;
    lock.unlock();
    retry_while_full(store, history.path, [&] {
      if (context_.disk.exists(target)) fence_.exclude_older_epochs(store, target.parent_path());
      times = history_store.read_time_range();
      has_last_record = history_store.has_record(stamp);
      if (times) context_.disk.sync_directory(target);  // An older epoch may have crashed before that.
    });
    const bool is_shared = !history.unpublished_records.empty() && context_.is_shared(history.path, target);
    lock.lock();
    auto& records = history.unpublished_records;
    for (; times && !records.empty() && records.front()->stamp.time <= times->last; records.pop_front()) {
      if (!is_shared) continue;
      catalog_.release_copies(*records.front()->version);
      history.released_time = std::max(history.released_time, records.front()->stamp.time);
    }
    // A store that begins after the checkpoint follows one that the user has moved.
    if (times && records.empty() && times->first <= stamp.time && !has_last_record) {
      history_store.throw_conflict(fmt::format(
          "it lacks the checkpoint's record of time {}, so it is an older copy or that of another run", stamp.time));
    }
    for (const auto& record : records) {
      record->missing_piece_count = count_pieces(record->stored);
      missing_records.emplace_back(target, record);
    }
  }
  lock.unlock();
  for (const auto& [target, record] : missing_records) start_delivery(target, record);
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
  const bool has_copies = report.is_replicated && !report.is_staged;
  if (!has_copies) pool_.finish_jobs();  // It is not durable until the earlier records are published.

  std::unique_lock lock(*monitor_);
  History& history = histories_.try_emplace(target, History{report.record.path}).first->second;
  if (!history.protected_time) {
    lock.unlock();
    HistoryStore history_store(context_.disk, target);
    std::optional<history::TimeRange> times;
    retry_while_full(store, report.record.path, [&] {
      const std::scoped_lock fence_lock(fence_monitor_);
      if (context_.disk.exists(target)) fence_.exclude_older_epochs(store, target.parent_path());
      times = history_store.read_time_range();
    });
    if (times && is_new_branch_)
      history_store.throw_conflict("it has records of another branch, which this --resume-from does not continue");
    lock.lock();
    history.protected_time = times ? times->last : history::no_time;
    history.may_have_hidden_records = context_.options.epoch > 1 || times;
  }
  if (history.is_changed_by_program) {
    throw Error(fmt::format(
        "code outside tasks has removed or renamed the history '{}' between two of its records, which needs a file "
        "system that all nodes share. Append the later records to another path",
        history.path));
  }
  record->stamp.hash = report.hash;
  record->stamp.previous_time = history.last_stamp.time;
  record->stamp.protected_time = *history.protected_time;
  record->stored.history_stamp = history::encode_stamp(record->stamp);
  history.last_stamp = record->stamp;
  history.unmarked_records.push_back({record->stored.position, record->stamp});
  if (has_copies) {
    record->version = add_entry(target, record->stored, true);
    history.first_copy_position = std::min(history.first_copy_position, record->stored.position);
  } else {
    history.released_time = record->stamp.time;
    history.has_shared_records = true;
  }
  record->missing_piece_count = count_pieces(record->stored);
  history.unpublished_records.push_back(record);
  lock.unlock();
  if (has_copies) return start_delivery(target, record);

  // A node that lacked space beside the store has sent copies of its part.
  for (std::size_t index = 0; index < count_pieces(record->stored); ++index) fetch_piece(store, target, *record, index);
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
  storage::insert_packs(packs, record.stored.packs);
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
  while (true) {
    std::unique_lock lock(*monitor_);
    auto& records = histories_.at(target).unpublished_records;
    std::vector<history::StagedRecord> batch;
    for (const std::shared_ptr<Record>& record : records) {
      if (record->missing_piece_count != 0 || batch.size() == max_batch_size) break;
      batch.push_back({context_.directories.get_staging_path(target, record->stored.position), record->stamp});
    }
    if (batch.empty()) return;
    const std::string path = records.front()->stored.path;
    lock.unlock();
    std::size_t published_count = 0;
    retry_while_full(store, path, [&] {
      fence_.confirm_directory(store, target.parent_path());
      published_count = HistoryStore(context_.disk, target).append_records(batch);
    });
    for (const history::StagedRecord& published : std::span(batch).first(published_count)) {
      lock.lock();
      const std::shared_ptr<Record> record = std::move(records.front());
      records.pop_front();
      lock.unlock();
      context_.directories.remove_entry(published.staging_path.parent_path());
      // The copies of a store on this machine's own disk protect it from the loss of the machine, until the run ends.
      if (!record->version || !context_.is_shared(path, target)) continue;
      catalog_.release_copies(*record->version);
      lock.lock();
      histories_.at(target).released_time = std::max(histories_.at(target).released_time, record->stamp.time);
      lock.unlock();
    }
  }
}

void HistoryPublisher::apply_changes(std::span<const files::OutputChange> changes) {
  const std::scoped_lock lock(*monitor_);
  for (const files::OutputChange& change : changes) {
    if (change.is_launch || change.new_mode != 0) continue;
    for (auto& [target, history] : histories_) {
      history.is_changed_by_program |=
          change.position > history.first_copy_position && files::is_within(change.path, target.native());
    }
  }
}

void HistoryPublisher::mark_checkpoint(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  for (auto& [target, history] : histories_) {
    std::optional<Mark> mark;
    for (auto& records = history.unmarked_records; !records.empty() && records.front().position < position;
         records.pop_front())
      mark = records.front();
    if (!mark) continue;
    storage::OutputRecord record{.path = history.path, .position = mark->position, .is_released = true};
    record.history_stamp = history::encode_stamp(mark->stamp);
    mark->version = add_entry(target, record, true);
    history.marks.push_back(std::move(*mark));
    for (; history.marks.size() > context_.options.kept_checkpoint_count + extra_mark_count; history.marks.pop_front())
      catalog_.release_copies(*history.marks.front().version);
  }
}

bool HistoryPublisher::submit_truncation(bool is_final) {
  bool has_job = false;
  const std::scoped_lock lock(*monitor_);
  for (auto& [target, history] : histories_) {
    if (history.last_stamp.time == history::no_time) continue;  // The program may no longer use this path.
    if (!std::exchange(history.may_show_later_records, false) && !(is_final && history.may_have_hidden_records))
      continue;
    pool_.submit_job(
        [this, path = target, is_final](storage::ReplicatedStore& store) { truncate_store(store, path, is_final); });
    has_job = true;
  }
  return has_job;
}

void HistoryPublisher::truncate_store(storage::ReplicatedStore& store, const Path& target, bool is_final) {
  const std::scoped_lock fence_lock(fence_monitor_);
  std::unique_lock lock(*monitor_);
  const History& history = histories_.at(target);
  const double time = std::max(history.last_stamp.time, history.protected_time.value());
  lock.unlock();
  const Path staging_path = context_.directories.get_staging_path(target, 0, "-truncation");
  retry_while_full(store, target, [&] {
    if (!context_.disk.exists(target)) return;
    context_.directories.create_entry(staging_path.parent_path());
    context_.disk.create_directory(staging_path);
    fence_.confirm_directory(store, target.parent_path());
    HistoryStore history_store(context_.disk, target);
    history_store.hide_later_records(staging_path, time);
    if (is_final) history_store.remove_hidden_records(staging_path);
  });
  context_.directories.remove_entry(staging_path.parent_path());
  fence_.remove_markers(0);
}

}  // namespace reprise::output
