// What HistoryPublisher does when an epoch starts from a checkpoint, or after another epoch. It opens only the stores
// that have later records or undelivered copies. The next append verifies any other.
#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "files/server_link.hpp"
#include "output/history_publisher.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

bool is_publication(const history::LogEntry& entry, const history::RecordStamp& stamp) {
  return entry.kind == history::LogEntry::Kind::published && entry.stamp.time == stamp.time &&
         entry.stamp.hash == stamp.hash;
}

/// Sets the `end_position` of the records in `entries` that a checkpoint or a success among them covers.
void set_end_positions(std::span<history::LogEntry> entries, const std::set<std::uint64_t>& successful_epochs) {
  using enum history::LogEntry::Kind;
  std::map<std::uint64_t, std::uint64_t> end_positions;  // By epoch.
  for (const history::LogEntry& entry : entries) {
    if (entry.kind == checkpointed || (entry.kind == finished && successful_epochs.contains(entry.epoch)))
      end_positions[entry.epoch] = std::max(end_positions[entry.epoch], entry.position);
  }
  for (history::LogEntry& entry : entries) {
    for (auto end = end_positions.lower_bound(entry.epoch); end != end_positions.end(); ++end) {
      if (end->second > entry.position) entry.end_position = std::max(entry.end_position, end->second);
    }
  }
}

std::vector<storage::OutputRecord> list_stored_records(const auto& records) {
  std::vector<storage::OutputRecord> stored_records;
  for (const auto& record : records) stored_records.push_back(record->stored);
  return stored_records;
}

BlockReader create_copy_reader(storage::ReplicatedStore& store, RecordCopies copies) {
  storage::PackTable packs;
  for (const storage::OutputRecord& record : copies) storage::insert_packs(packs, record.packs);
  return [&store, packs = std::move(packs)](const storage::Blob& blob, const auto& consume) {
    store.read_blocks(packs, blob, consume, [] {});
  };
}

}  // namespace

void HistoryPublisher::note_history(const storage::OutputRecord& record) {
  if (record.history_change.position != 0 || record.position < start_position_) return;
  const std::scoped_lock lock(*monitor_);
  resumption_->later_entries.push_back(
      {history::LogEntry::Kind::appended, record.path, history::decode_stamp(record.history_stamp), record.position});
}

const Path& HistoryPublisher::resolve_resumed_path(const std::string& path) {
  const std::scoped_lock lock(*monitor_);
  const auto [entry, is_new] = resumption_->targets.try_emplace(path);
  if (is_new) entry->second = context_.disk.resolve_path(path);
  return entry->second;
}

OutputCatalog::VersionPointer HistoryPublisher::resume_entry(storage::ReplicatedStore& store,
                                                             storage::OutputRecord record) {
  const Path& target = resolve_resumed_path(record.path);
  const history::RecordStamp stamp = history::decode_stamp(record.history_stamp);
  const bool has_copies = !record.is_released && !record.packs.empty() && !store.is_released(record.packs.front());
  // The fast-forward has made the program's changes again.
  if (record.history_change.position != 0 || record.end_position != 0) {
    record.is_released = false;
    return add_entry(target, record, false);
  }
  const std::scoped_lock lock(*monitor_);
  History& history = get_history(target, record.path);
  const Mark mark{record.position, stamp, add_entry(target, record, has_copies || record.is_released)};
  if (mark.position >= history.last_record.position) history.resumed_record = history.last_record = mark;
  history.is_legacy = history.last_record.stamp.is_legacy;
  history.first_copied_position = history.last_record.position + 1;  // restore_stores() lowers it.
  if (record.is_released)
    history.marks.insert(std::ranges::upper_bound(history.marks, mark.position, {}, &Mark::position), mark);
  if (has_copies) {
    history.has_copies = true;
    resumption_->copies[target].push_back(std::make_shared<Record>(Record{std::move(record), stamp, mark.version}));
  }
  return mark.version;
}

void HistoryPublisher::open_log(storage::ReplicatedStore& store) {
  if (log_) return;
  Disk& disk = context_.disk;
  const std::uint64_t epoch = context_.options.epoch;
  server_state_ = files::open_histories();
  const Path directory = files::has_server() ? Path(server_state_.directory) : context_.node_directory / "histories";
  log_.emplace(disk, directory / history::append_log_name, epoch);
  passed_log_.emplace(disk, directory / "passed", epoch);
  writer_context_.constants = &constants_.emplace(disk, directory / "constants");
  std::unique_lock lock(*monitor_);
  std::vector<history::LogEntry> later_entries;
  if (resumption_) later_entries = resumption_->later_entries;
  lock.unlock();
  for (const CheckpointId& id : context_.options.resume_record ? list_checkpoints(*context_.options.resume_record)
                                                               : std::vector<CheckpointId>()) {
    if (id.position > start_position_)
      later_entries.push_back({history::LogEntry::Kind::checkpointed, "", {}, id.position, 0, id.origin_epoch});
  }
  std::vector<history::LogEntry> entries;
  retry_while_full(store, "the log of the histories", [&] {
    constants_->remove_files();
    entries = log_->read_entries(start_position_);
    std::ranges::move(passed_log_->read_entries(0), std::back_inserter(entries));
    log_->add_entries(later_entries);  // A later commit drops them.
  });
  std::ranges::move(later_entries, std::back_inserter(entries));
  set_end_positions(entries, server_state_.successful_epochs);
  std::map<std::string, History*> histories;  // By path.
  lock.lock();
  for (const history::LogEntry& entry : entries) {
    if (entry.kind != history::LogEntry::Kind::appended) continue;
    History*& history = histories[entry.path];
    if (history == nullptr) history = &get_history(disk.resolve_path(entry.path), entry.path);
    history->writer.add_earlier_record(entry);
    repeating_histories_.insert(history);
    has_repeating_histories_ = true;
  }
  for (const std::string& path : server_state_.restored_paths) {
    if (const auto history = histories_.find(path); history != histories_.end())
      history->second.writer.release_earlier_records();
  }
}

void HistoryPublisher::log_passed_records(storage::ReplicatedStore& store, std::uint64_t position) {
  if (!has_repeating_histories_) return;
  const std::scoped_lock fence_lock(fence_monitor_);
  std::vector<history::LogEntry> entries;
  for (const History* history : repeating_histories_)
    std::ranges::move(history->writer.list_earlier_records(passed_position_, position), std::back_inserter(entries));
  retry_while_full(store, "the log of the histories", [&] { passed_log_->add_entries(entries); });
  passed_position_ = position;
  std::erase_if(repeating_histories_, [&](const History* history) {
    return history->writer.list_earlier_records(position, files::max_position).empty();
  });
  has_repeating_histories_ = !repeating_histories_.empty();
}

void HistoryPublisher::check_branch(storage::ReplicatedStore& store) {
  const std::scoped_lock fence_lock(fence_monitor_);
  std::unique_lock lock(*monitor_);
  if (histories_.empty() && resumption_->later_entries.empty() && !files::has_history_log()) return;
  lock.unlock();
  open_log(store);
  lock.lock();
  for (auto& [target, history] : histories_) {
    const history::RecordStamp last = history.last_record.stamp;
    const bool has_earlier_records = history.writer.has_earlier_records();
    // Another run may have continued the store since an earlier command.
    if (!history.is_open() || (!has_earlier_records && !last.is_legacy && context_.options.first_epoch <= 1)) continue;
    lock.unlock();
    if ((has_earlier_records || (last.is_legacy && writer_context_.is_branch)) &&
        context_.disk.exists(target / history::metadata_name)) {
      change_store(store, target, [&, &writer = history.writer](const Path& staging_path) {
        writer.restore_hidden_records(staging_path);
        if (writer_context_.is_branch) writer.check_branch(last, context_.options.resume_record->selected_index == 0);
      });
    }
    if (!last.is_legacy && server_state_.rewritten_paths.contains(target)) history.writer.check_later_records(last);
    report_later_records(target);
    lock.lock();
  }
}

bool HistoryPublisher::may_begin_store(const Path& target, const History& history, const history::RecordStamp& stamp) {
  const auto shows_predecessor = [&](const history::LogEntry& entry) {
    return entry.kind == history::LogEntry::Kind::published && entry.path == history.path &&
           entry.stamp.time >= stamp.previous_time;
  };
  // That version has kept no snapshot, from which the file server could put the store back.
  if (history.is_legacy && server_state_.ended_paths.contains(target) && !context_.disk.exists(target)) {
    throw Error(fmt::format(
        "cannot append to the history '{}': the program has renamed or removed it after the checkpoint, which Reprise "
        "0.7.0 has saved. Give the store that path again, or create an empty directory there to begin a new one",
        target.string()));
  }
  if (context_.disk.exists(target) || std::ranges::any_of(log_->read_entries(0), shows_predecessor)) return true;
  return is_store_shared(target, history);
}

bool HistoryPublisher::is_store_shared(const Path& target, const History& history) {
  // On one machine, every file system counts as shared.
  const bool may_be_shared =
      history.is_legacy || context_.location == OutputLocation::shared || context_.options.members.size() > 1;
  return may_be_shared && context_.is_shared(history.path, target);
}

// The file server would take it for the store of a later job, and the next record would continue it.
void HistoryPublisher::remove_stale_store(storage::ReplicatedStore& store, const Path& target, const History& history) {
  if (history.is_legacy || history.writer.has_earlier_records() ||
      !context_.disk.exists(target / history::metadata_name) || is_store_shared(target, history))
    return;
  try {
    if (!history::HistoryStore(context_.disk, target).exists()) return;
  } catch (const Error&) {  // It is a later output of save_fields.
    return;
  }
  const auto is_published_here = [&](const history::LogEntry& entry) {
    return entry.kind == history::LogEntry::Kind::published && entry.path == history.path;
  };
  if (std::ranges::any_of(log_->read_entries(0), is_published_here)) return;
  change_store(store, target, [&](const Path& staging_path) {
    move_store_aside(context_.disk, target, writer_context_.backup_directory, staging_path);
  });
}

std::size_t HistoryPublisher::prepare_store(storage::ReplicatedStore& store, const Path& target,
                                            RecordCopies generation, std::span<const history::LogEntry> log_entries) {
  Disk& disk = context_.disk;
  std::map<std::uint64_t, const history::LogEntry*> publications;  // By position.
  for (const history::LogEntry& entry : log_entries) {
    if (entry.kind == history::LogEntry::Kind::published) publications[entry.position] = &entry;
  }
  const auto get_stamp = [&](std::size_t index) { return history::decode_stamp(generation[index].history_stamp); };
  std::size_t count = generation.size();
  for (; count != 0; --count) {
    const auto entry = publications.find(generation[count - 1].position);
    if (entry != publications.end() && is_publication(*entry->second, get_stamp(count - 1))) break;
  }
  // The store on this disk has had those records, and the user may have moved or edited it since.
  if (count == generation.size()) return count;
  History& history = find_history(target);
  for (const history::LogEntry& entry : log_entries) {
    if (entry.kind == history::LogEntry::Kind::appended && entry.position >= generation[count].position &&
        entry.position < start_position_)
      history.writer.add_earlier_record(entry);
  }
  if (count != 0) return count;

  std::vector<files::OutputChange> copied_files = server_state_.program_files;
  std::erase_if(copied_files, [&](const auto& file) { return !files::is_within(file.path, target.native()); });
  const bool is_copied =
      history::decode_stamp(generation.front().history_stamp).is_first() &&
      std::ranges::count(copied_files, (target / history::metadata_name).string(), &files::OutputChange::path) != 0;
  change_store(store, target, [&](const Path& staging_path) {
    const auto stored_count =
        count_stored_copies(disk, target, generation, create_copy_reader(store, generation.first(1)));
    count = stored_count.value_or(0);
    // The first append reports a store that the copies cannot replace.
    if (stored_count || (!is_whole_store(generation) && !is_copied)) return;
    move_store_aside(disk, target, writer_context_.backup_directory, staging_path);
    if (!is_copied) return;
    const Path new_store = staging_path / "copied-store";
    for (const files::OutputChange& file : copied_files) {
      const Path path = new_store / Path(file.path).lexically_relative(target);
      create_directories(disk, path.parent_path());
      copy_content(disk, file.location, path, OpenMode::replace);
    }
    sync_all_members(disk, new_store);
    disk.rename(new_store, target);
  });
  return count;
}

void HistoryPublisher::restore_links(storage::ReplicatedStore& store, const Path& target, RecordCopies copies,
                                     std::span<const files::OutputChange> links) {
  Disk& disk = context_.disk;
  std::map<std::uint64_t, std::vector<const files::OutputChange*>> links_by_position;
  for (const files::OutputChange& link : links) {
    if (files::is_within(link.source_path, target.native())) links_by_position[link.source_position].push_back(&link);
  }
  for (const auto& [position, version_links] : links_by_position) {
    const RecordCopies generation = find_generation(copies, position);
    const bool has_base = std::ranges::any_of(version_links, [&](const files::OutputChange* link) {
      return Path(link->source_path).filename() == history::metadata_name && disk.exists(link->location);
    });
    // Otherwise the file server names the missing file.
    if (generation.empty() || (!is_whole_store(generation) && !has_base)) continue;
    const Path directory = context_.options.staging_directory / "renamed-history";
    retry_while_full(store, target, [&, &version_links = version_links] {
      disk.remove(directory);
      create_directories(disk, directory);
      const auto get_member_path = [&](const files::OutputChange* link) {
        return directory / "store" / Path(link->source_path).lexically_relative(target);
      };
      for (const files::OutputChange* link : version_links) {
        if (is_whole_store(generation) || !disk.exists(link->location) || disk.exists(get_member_path(link))) continue;
        create_directories(disk, get_member_path(link).parent_path());
        disk.link_or_copy(link->location, get_member_path(link));
      }
      const history::WriterContext context{disk};
      history::HistoryWriter writer(context, directory / "store");
      append_copies(disk, writer, generation, create_copy_reader(store, generation), directory, true);
      for (const files::OutputChange* link : version_links) {
        if (!disk.exists(get_member_path(link))) continue;
        disk.remove(link->location);
        disk.link_or_copy(get_member_path(link), link->location);
      }
      disk.remove(directory);
    });
  }
}

void HistoryPublisher::restore_stores(storage::ReplicatedStore& store) {
  std::unique_lock lock(*monitor_);
  Resumption resumption = *std::exchange(resumption_, std::nullopt);
  std::map<Path, const History*> ended_histories;
  for (const auto& [target, history] : histories_) {
    if (history.end_position > history.last_record.position) ended_histories.emplace(target, &history);
  }
  lock.unlock();
  for (const auto& [target, history] : ended_histories) {
    const std::scoped_lock fence_lock(fence_monitor_);
    remove_stale_store(store, target, *history);
  }
  if (resumption.copies.empty()) return;
  if (!resumption.missing_links.empty()) pool_.finish_jobs();  // They restore the renamed files of a base.
  std::unique_lock fence_lock(fence_monitor_);
  std::map<std::string, std::vector<history::LogEntry>> log_entries;  // By path.
  retry_while_full(store, "the log of the histories", [&] {
    for (history::LogEntry& entry : log_->read_entries(0)) log_entries[entry.path].push_back(std::move(entry));
  });
  std::vector<std::pair<Path, std::shared_ptr<Record>>> missing_records;
  for (auto& [target, records] : resumption.copies) {
    std::ranges::sort(records, {}, [](const auto& record) { return record->stored.position; });
    const std::vector<storage::OutputRecord> copies = list_stored_records(records);
    restore_links(store, target, copies, resumption.missing_links);
    History& history = find_history(target);
    const RecordCopies generation = find_generation(copies);
    lock.lock();
    for (const std::shared_ptr<Record>& record : records)
      history.add_copied_record(record->stored.position, record->stamp);
    const bool is_open = history.is_open() && history.last_record.position == generation.back().position;
    // The records of a generation with copies follow any that lack them.
    if (is_open)
      history.first_copied_position =
          history::decode_stamp(generation.front().history_stamp).is_first() ? 0 : generation.front().position;
    lock.unlock();
    if (!is_open) continue;
    const auto live_records = std::span(records).last(generation.size());
    const std::size_t count = prepare_store(store, target, generation, log_entries[history.path]);
    for (const std::shared_ptr<Record>& record : live_records.first(count)) release_shared_copies(target, *record);
    const std::scoped_lock state_lock(*monitor_);
    for (const std::shared_ptr<Record>& record : live_records.subspan(count)) {
      record->missing_piece_count = count_pieces(record->stored);
      history.unpublished_records.push_back(record);
      ++undelivered_count_;
      missing_records.emplace_back(target, record);
    }
  }
  fence_lock.unlock();
  for (const auto& [target, record] : missing_records) start_delivery(target, record);
}

}  // namespace reprise::output
