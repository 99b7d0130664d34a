#include "history/history_writer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "reprise/error.hpp"

namespace reprise::history {
namespace {

/// In a staging directory.
constexpr const char* hidden_store_name = ".hidden-store";
constexpr std::chrono::seconds lock_timeout(60);

/// Returns the number of leading `records` that need no check besides those of the first.
std::size_t count_similar_records(Disk& disk, std::span<const StagedRecord> records) {
  if (records.size() == 1) return 1;
  const std::string metadata = read_file(disk, records.front().staging_path / metadata_name);
  const auto is_different = [&](const StagedRecord& previous, const StagedRecord& record) {
    return record.stamp.previous_time != previous.stamp.time || record.stamp.time <= previous.stamp.time ||
           read_file(disk, record.staging_path / metadata_name) != metadata;
  };
  return std::min<std::size_t>(records.size(), std::ranges::adjacent_find(records, is_different) - records.begin() + 1);
}

}  // namespace

// The file layer hides the names with this prefix from the program.
Path HistoryWriter::get_hidden_path() const {
  return target_.parent_path() /
         fmt::format(".reprise-later-{:016x}.zarr", hash_member(target_.filename().native(), ""));
}

void HistoryWriter::add_earlier_record(const LogEntry& entry) { earlier_records_.emplace(entry.stamp.time, entry); }

std::vector<LogEntry> HistoryWriter::list_earlier_records(std::uint64_t begin_position,
                                                          std::uint64_t end_position) const {
  std::vector<LogEntry> entries;
  for (const auto& [time, entry] : earlier_records_) {
    if (entry.position >= begin_position && entry.position < end_position) entries.push_back(entry);
  }
  return entries;
}

void HistoryWriter::adopt_record(const RecordStamp& stamp) {
  for (auto [entry, end] = earlier_records_.equal_range(stamp.time); entry != end;)
    entry = entry->second.stamp.hash == stamp.hash ? earlier_records_.erase(entry) : std::next(entry);
}

HistoryWriter::OwnRecords HistoryWriter::find_own_records(const HistoryStore& store, std::size_t min_index) const {
  OwnRecords records{store.get_record_count()};
  for (bool is_own = true; records.first_index > min_index && !earlier_records_.empty(); --records.first_index) {
    const auto [begin, end] = earlier_records_.equal_range(store.read_time(records.first_index - 1));
    const std::uint64_t hash = begin != end ? store.hash_record(records.first_index - 1) : 0;
    is_own = false;
    for (auto entry = begin; entry != end; ++entry) {
      if (entry->second.stamp.hash != hash) continue;
      is_own = true;
      if (are_earlier_records_released_) continue;
      records.has_earlier_command |= entry->second.epoch < context_.first_epoch;
      if (entry->second.end_position == 0 || records.covered_end_index > records.first_index) continue;
      records.covered_end_index = records.first_index;
      records.end_position = std::max(records.end_position, entry->second.end_position);
    }
    if (!is_own) break;
  }
  return records;
}

void HistoryWriter::check_branch(const RecordStamp& last, bool is_newest_checkpoint) {
  const HistoryStore store = open_store(target_);
  const std::size_t index = store.count_records_until(std::max(last.time, last.protected_time));
  const OwnRecords own = find_own_records(store, index);
  if (own.first_index == index && (!own.has_earlier_command || (is_newest_checkpoint && own.covered_end_index == 0)))
    return;
  store.throw_conflict(fmt::format("it has records of another branch up to time {}, which --resume-from would remove",
                                   store.read_time(store.get_record_count() - 1)));
}

void HistoryWriter::begin_generation(RecordStamp& stamp, const Path& staging_path) {
  restore_hidden_records(staging_path);
  published_hash_.reset();
  const HistoryStore store(context_.disk, target_);
  const std::size_t foreign_count = find_own_records(store, 0).first_index;
  const std::size_t index = std::min(foreign_count, store.count_records_before(stamp.time));
  const auto is_other_branch = [&](const auto& entry) {
    return entry.second.epoch < context_.first_epoch && entry.first < stamp.time &&
           store.find_record({entry.first, entry.second.stamp.hash});
  };
  if (context_.is_branch && !are_earlier_records_released_ && std::ranges::any_of(earlier_records_, is_other_branch))
    store.throw_conflict("it has records of another branch, which this --resume-from does not continue");
  stamp.previous_time = no_time;
  stamp.previous_hash = index != 0 ? store.hash_record(index - 1) : 0;
  stamp.protected_time = foreign_count != 0 ? store.read_time(foreign_count - 1) : no_time;
}

std::size_t HistoryWriter::find_index(const HistoryStore& store, const RecordStamp& stamp,
                                      const nlohmann::json& staged_documents) {
  if (!stamp.is_first() && stamp.time <= stamp.previous_time && store.get_record_count() != 0) {
    throw Error(fmt::format("cannot append to the history '{}': the time {} does not follow the previous time {}",
                            target_.string(), stamp.time, stamp.previous_time));
  }
  const std::size_t index = stamp.is_first() ? std::min(store.count_records_until(stamp.protected_time),
                                                        store.count_records_before(stamp.time))
                                             : store.count_records_until(stamp.previous_time);
  // A store that begins later follows one that the user has moved.
  if (index == 0 || (published_hash_ == stamp.previous_hash && store.read_time(index - 1) == stamp.previous_time)) {
    store.check_record_arrays(staged_documents, !stamp.is_first() || !earlier_records_.empty());
    return index;
  }
  // The hash covers the arrays of the staged record, so it also shows that the user has added any others.
  const bool has_time = stamp.is_first() || store.read_time(index - 1) == stamp.previous_time;
  if (has_time && !stamp.is_legacy && store.hash_record(index - 1) == stamp.previous_hash) {
    store.check_record_arrays(staged_documents, true);
    return index;
  }
  store.check_record_arrays(staged_documents, !has_time || stamp.is_legacy);
  if (has_time && stamp.is_legacy) return index;
  store.throw_conflict(
      stamp.is_first()
          ? fmt::format("its records before time {} are not those that the run has continued", stamp.time)
          : fmt::format("it lacks the checkpoint's record of time {}, so it is an older copy or that of another run",
                        stamp.previous_time));
}

HistoryStore HistoryWriter::open_locked_store(const StagedRecord& record, const nlohmann::json& staged_documents,
                                              const std::function<bool()>& may_begin_store,
                                              std::shared_ptr<const void>& lock) {
  const auto timeout = has_missed_lock_ || context_.is_recovery ? std::chrono::seconds(0) : lock_timeout;
  while (true) {
    const bool was_present = context_.disk.exists(target_ / metadata_name);
    if (was_present) lock = context_.disk.lock_directory(target_, timeout);
    HistoryStore store = open_store(target_);
    if (store.exists() && was_present) {
      has_missed_lock_ = !lock;
      return store;
    }
    lock.reset();
    if (store.exists()) continue;
    if (record.stamp.has_predecessor() && !published_hash_ && !may_begin_store()) {
      throw Error(
          fmt::format("cannot append to the history '{}': this machine lacks its records before time {}, and the run "
                      "has no copy of them. Copy the history from the machine that had rank 0, or create an empty "
                      "directory there to begin a new one",
                      target_.string(), record.stamp.time));
    }
    store.create_store(record.staging_path, staged_documents);
  }
}

std::size_t HistoryWriter::append_records(std::span<const StagedRecord> records,
                                          const std::function<bool()>& may_begin_store,
                                          const AppendObserver& observer) {
  const auto& [staging_path, stamp] = records.front();
  const nlohmann::json documents = read_documents(context_.disk, staging_path);
  const ArrayNames previous_arrays = std::exchange(own_arrays_, list_record_array_names(documents));
  const bool is_hidden = match_hidden_record(stamp, staging_path);
  std::shared_ptr<const void> lock;
  HistoryStore store = open_locked_store(records.front(), documents, may_begin_store, lock);
  if (published_hash_ && previous_arrays != own_arrays_) store.check_record_arrays(documents, false);
  const std::size_t index = find_index(store, stamp, documents);
  const bool is_repeated = index != store.get_record_count() && store.find_record(stamp) == index;
  if (stamp.is_first()) store.check_constant_arrays(staging_path, documents);
  if (index != store.get_record_count() && !is_repeated) {
    const double time = store.read_time(index);
    if (time <= stamp.protected_time ||
        !try_remove_records(store, index, staging_path, [&](const OwnRecords&) { return time < stamp.time; })) {
      store.throw_conflict(fmt::format(
          "it has other records from time {} on, which another run or branch has written, or which a checkpoint or a "
          "finished command covers",
          time));
    }
  }
  const bool has_constants = store.list_missing_constants(documents).empty();
  records =
      records.first(is_repeated || is_hidden || !has_constants ? 1 : count_similar_records(context_.disk, records));
  if (context_.constants != nullptr) {
    for (const StagedRecord& record : records) context_.constants->add_chunks(target_, record.staging_path, documents);
    for (const std::string& name : store.list_missing_constants(documents))
      context_.constants->stage_chunks(target_, staging_path, documents, name);
  }
  store.add_constant_arrays(staging_path, documents);
  if (is_repeated) {
    context_.disk.sync_directory(target_.parent_path());
    store.sync_metadata();
  } else {
    observer(records);
    store.append_records(records, documents);
  }
  if (is_hidden &&
      open_store(get_hidden_path()).count_records_until(stamp.time) == open_store(get_hidden_path()).get_record_count())
    remove_hidden_store(staging_path);
  for (const StagedRecord& record : records) adopt_record(record.stamp);
  published_hash_ = records.back().stamp.hash;
  return records.size();
}

bool HistoryWriter::try_remove_records(HistoryStore& store, std::size_t index, const Path& staging_path,
                                       const std::function<bool(const OwnRecords&)>& passes_record) {
  const std::size_t count = store.get_record_count();
  const OwnRecords own = context_.is_collection ? OwnRecords{index, count, 0, true} : find_own_records(store, index);
  if (own.first_index != index || (context_.is_branch && own.has_earlier_command)) return false;
  if (own.covered_end_index != 0 && (own.covered_end_index != index + 1 || !passes_record(own))) return false;
  if (own.has_earlier_command) back_up_records(store, index);
  store.remove_records(staging_path, index, true);
  return true;
}

void HistoryWriter::back_up_records(const HistoryStore& store, std::size_t first_index) {
  Disk& disk = context_.disk;
  const Path first_path = context_.backup_directory / target_.relative_path();
  Path path = first_path;
  for (int number = 1; disk.exists(path); ++number) path = fmt::format("{}.~{}~", first_path.string(), number);
  create_directories(disk, context_.backup_directory.parent_path());
  disk.create_private_directory(context_.backup_directory);  // The store may be in a private directory.
  const Path staging_path = path.native() + ".tmp";
  create_directories(disk, staging_path);
  HistoryStore(disk, path).copy_records(store, first_index, staging_path);
  disk.remove(staging_path);
}

void HistoryWriter::check_later_records(const RecordStamp& last) const {
  std::optional<HistoryStore> store;
  try {
    store.emplace(context_.disk, target_, own_arrays_);
  } catch (const Error&) {  // The user has converted it.
    return;
  }
  const std::size_t index = store->count_records_until(std::max(last.time, last.protected_time));
  if (find_own_records(*store, index).first_index == index) return;
  throw Error(fmt::format(
      "the program uses the history '{}', which another run has continued after time {}. Move it aside, and put a "
      "store with only the records up to that time in its place",
      target_.string(), std::max(last.time, last.protected_time)));
}

void HistoryWriter::hide_later_records(const RecordStamp& last, const Path& staging_path) {
  if (!has_hidden_records_) restore_hidden_records(staging_path);
  HistoryStore store = open_store(target_);
  const std::size_t index = store.count_records_until(std::max(last.time, last.protected_time));
  if (index == store.get_record_count()) return;
  const OwnRecords own = find_own_records(store, index);
  if (own.first_index != index || own.has_earlier_command) {
    // The record before them shows where they belong.
    HistoryStore(context_.disk, staging_path / hidden_store_name)
        .copy_records(store, index - std::min<std::size_t>(index, 1), staging_path);
    context_.disk.rename(staging_path / hidden_store_name, get_hidden_path());
    context_.disk.sync_directory(target_.parent_path());
    may_have_hidden_store_ = has_hidden_records_ = true;
  }
  store.remove_records(staging_path, index, false);
}

bool HistoryWriter::match_hidden_record(const RecordStamp& stamp, const Path& staging_path) {
  if (has_hidden_records_) {
    const HistoryStore hidden = open_store(get_hidden_path());
    if (hidden.find_record(stamp) == hidden.count_records_until(stamp.previous_time)) return true;
  }
  restore_hidden_records(staging_path);
  return false;
}

void HistoryWriter::restore_hidden_records(const Path& staging_path) {
  has_hidden_records_ = false;
  if (may_have_hidden_store_ && context_.disk.exists(get_hidden_path())) {
    const HistoryStore hidden(context_.disk, get_hidden_path());
    if (!open_store(target_).copy_later_records(hidden, staging_path)) {
      // The store was moved. A process without a run directory has no other place for them.
      if (context_.backup_directory.empty()) return;
      back_up_records(hidden, 0);
    }
    remove_hidden_store(staging_path);
  }
  may_have_hidden_store_ = false;
}

void HistoryWriter::remove_hidden_store(const Path& staging_path) {
  context_.disk.remove(staging_path / hidden_store_name);
  context_.disk.rename(get_hidden_path(), staging_path / hidden_store_name);
  context_.disk.sync_directory(target_.parent_path());
  may_have_hidden_store_ = has_hidden_records_ = false;
}

void HistoryWriter::remove_later_records(const RecordStamp& last, std::uint64_t end_position,
                                         const Path& staging_path) {
  HistoryStore store = open_store(target_);
  if (!store.exists()) return;
  try_remove_records(store, store.count_records_until(std::max(last.time, last.protected_time)), staging_path,
                     [&](const OwnRecords& own) { return own.end_position < end_position; });
}

}  // namespace reprise::history
