#include "cli/history_collector.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "output/local_outputs.hpp"
#include "reprise/error.hpp"

namespace reprise::cli {

HistoryCollector::HistoryCollector(output::BlockReader read_blocks, output::LoopRunner run_loop, Path backup_directory,
                                   bool has_rank_zero, bool has_earlier_collection)
    : read_blocks_(std::move(read_blocks)),
      run_loop_(std::move(run_loop)),
      context_{.disk = disk_, .backup_directory = std::move(backup_directory), .is_collection = true},
      has_rank_zero_(has_rank_zero),
      has_earlier_collection_(has_earlier_collection) {}

void HistoryCollector::add_name(const Path& path, Name name) {
  Name& last = names_[disk_.resolve_path(path)];
  if (name.position > last.position || (name.position == last.position && !name.source.empty())) last = std::move(name);
}

void HistoryCollector::add_entry(storage::OutputRecord entry) {
  if (const auto& [position, source_path, source_position] = entry.history_change; position != 0)
    return add_name(entry.path,
                    {position, source_path.empty() ? "" : disk_.resolve_path(source_path), source_position});
  copies_[disk_.resolve_path(entry.path)].push_back(std::move(entry));
}

void HistoryCollector::add_released_record(const storage::OutputRecord& record) {
  released_stamps_[disk_.resolve_path(record.path)][record.position] = history::decode_stamp(record.history_stamp);
}

bool HistoryCollector::has_base(const storage::OutputRecord& base) const {
  return disk_.exists(Path(base.path) / history::metadata_name) &&
         history::HistoryStore(disk_, base.path).find_record(history::decode_stamp(base.base_stamp));
}

void HistoryCollector::add_final_changes(std::span<const files::OutputChange> changes) {
  for (const files::OutputChange& change : changes) {
    const Path directory = Path(change.path).parent_path();
    const Path source = Path(change.source_path).parent_path();
    const bool is_group_file = Path(change.path).filename() == history::group_name;
    if (const Path store = output::find_ended_store(change);
        copies_.contains(store) || released_stamps_.contains(store)) {
      add_name(store, {change.position});
    } else if (is_group_file && copies_.contains(source)) {
      add_name(directory, {change.position, source, change.source_position});
    } else if (is_group_file && names_.contains(directory) && !copies_.contains(directory)) {
      names_[directory] = {change.position};
    }
  }
}

std::uint64_t HistoryCollector::restore_histories(CreationNotes* creation_notes) {
  if (!has_rank_zero_) update_collected_stores();
  std::multimap<std::uint64_t, std::pair<Path, output::RecordCopies>> generations;  // By the position of their name.
  std::vector<std::pair<Path, output::RecordCopies>> ended_generations;
  for (auto& [target, copies] : copies_) {
    std::ranges::sort(copies, {}, &storage::OutputRecord::position);
    const output::RecordCopies generation = output::find_generation(copies);
    const auto name = names_.find(target);
    if (name == names_.end() || name->second.position <= generation.back().position) {
      generations.insert({generation.back().position + 1, {target, generation}});
    } else if (name->second.source.empty() && !has_rank_zero_) {
      ended_generations.emplace_back(target, generation);
    }
  }
  for (const auto& [target, name] : names_) {
    const auto copies = copies_.find(name.source);
    if (copies == copies_.end()) continue;
    if (const auto generation = output::find_generation(copies->second, name.source_position); !generation.empty())
      generations.insert({name.position, {target, generation}});
  }
  std::uint64_t byte_count = 0;
  std::vector<std::string> failures;
  for (const auto& [position, entry] : generations) {
    try {
      byte_count += restore_generation(entry.first, entry.second, creation_notes);
    } catch (const Error& error) {
      failures.emplace_back(error.what());
    }
  }
  if (!failures.empty()) throw Error(fmt::to_string(fmt::join(failures, "\n")));
  for (const auto& [target, generation] : ended_generations) remove_generation(target, generation, creation_notes);
  return byte_count;
}

bool HistoryCollector::has_released_record(const Path& target, std::uint64_t end_position) const {
  const auto stamps = released_stamps_.find(target);
  if (stamps == released_stamps_.end() || !disk_.exists(target / history::metadata_name)) return false;
  const history::HistoryStore store(disk_, target);
  return std::any_of(stamps->second.begin(), stamps->second.lower_bound(end_position),
                     [&](const auto& entry) { return store.find_record(entry.second).has_value(); });
}

void HistoryCollector::update_collected_stores() {
  std::multimap<std::uint64_t, Path> renamed_targets;  // By the position of their name.
  for (const auto& [target, name] : names_) {
    if (!name.source.empty()) renamed_targets.emplace(name.position, target);
  }
  for (const auto& [position, target] : renamed_targets) {
    const Name& name = names_.at(target);
    if (disk_.exists(target) || !has_released_record(name.source, name.source_position)) continue;
    create_directories(disk_, target.parent_path());
    disk_.rename(name.source, target);
    disk_.sync_directory(target.parent_path());
    disk_.sync_directory(name.source.parent_path());
  }
  for (const auto& [target, name] : names_) {
    if (name.source.empty() && has_released_record(target, name.position) &&
        released_stamps_.at(target).rbegin()->first < name.position)
      remove_store(target);
  }
}

std::uint64_t HistoryCollector::restore_generation(const Path& target, output::RecordCopies generation,
                                                   CreationNotes* creation_notes) {
  std::vector<storage::OutputRecord> linked_generation(generation.begin(), generation.end());
  link_to_earlier_job(target, linked_generation.front());
  generation = linked_generation;
  const auto count = output::count_stored_copies(disk_, target, generation, read_blocks_, has_rank_zero_);
  const output::RecordCopies missing_copies = generation.subspan(count.value_or(0));
  if (missing_copies.empty()) return 0;
  if (creation_notes != nullptr) creation_notes->note_directories(target);
  output::call_with_staging_path(target, [&](const Path& staging_path) {
    disk_.create_directory(staging_path);
    if (!count && output::is_whole_store(generation))
      output::move_store_aside(disk_, target, context_.backup_directory, staging_path);
    if (creation_notes != nullptr && !disk_.exists(target))
      creation_notes->note_output(target, staging_path, generation.front().position);
    history::HistoryWriter writer(context_, target);
    output::append_copies(
        disk_, writer, missing_copies, read_blocks_, staging_path,
        has_rank_zero_ || disk_.exists(target) ||
            (has_earlier_collection_ && !history::decode_stamp(generation.front().history_stamp).is_first()),
        run_loop_);
  });
  std::uint64_t byte_count = 0;
  for (const storage::OutputRecord& record : missing_copies) byte_count += record.size;
  return byte_count;
}

void HistoryCollector::link_to_earlier_job(const Path& target, storage::OutputRecord& first_record) const {
  history::RecordStamp stamp = history::decode_stamp(first_record.history_stamp);
  if (stamp.has_predecessor() || stamp.is_path_cleared || names_.contains(target) ||
      !disk_.exists(target / history::metadata_name))
    return;
  const history::HistoryStore store(disk_, target);
  const std::size_t count = store.count_records_before(stamp.time);
  if (count == 0 || (count != store.get_record_count() && !store.find_record(stamp))) return;
  stamp.protected_time = store.read_time(count - 1);
  stamp.previous_hash = store.hash_record(count - 1);
  first_record.history_stamp = history::encode_stamp(stamp);
}

void HistoryCollector::remove_generation(const Path& target, output::RecordCopies generation,
                                         const CreationNotes* creation_notes) {
  if (!disk_.exists(target / history::metadata_name) || !output::is_whole_store(generation)) return;
  const history::HistoryStore store(disk_, target);
  const std::size_t record_count = store.get_record_count();
  // A former rank 0 may have a last record that an extension has superseded.
  const bool may_have_superseded_record = creation_notes != nullptr && creation_notes->has_writer_since(1) &&
                                          record_count > 1 && record_count <= generation.size();
  const std::size_t expected_count = record_count - (may_have_superseded_record ? 1 : 0);
  if (may_have_superseded_record) generation = generation.first(expected_count);
  if (output::count_stored_copies(disk_, target, generation, read_blocks_) == expected_count) remove_store(target);
}

void HistoryCollector::remove_store(const Path& target) {
  output::call_with_staging_path(target, [&](const Path& staging_path) {
    disk_.create_directory(staging_path);
    output::move_store_aside(disk_, target, context_.backup_directory, staging_path);
  });
}

}  // namespace reprise::cli
