#include "output/history_copies.hpp"

#include <algorithm>

#include "output/output_files.hpp"

namespace reprise::output {
namespace {

constexpr std::size_t max_restored_batch_size = 64;
constexpr std::uint64_t max_restored_batch_bytes = std::uint64_t{256} << 20;

history::RecordStamp get_stamp(const storage::OutputRecord& record) {
  return history::decode_stamp(record.history_stamp);
}

/// The names of the constant arrays are among them, which a HistoryStore ignores.
history::ArrayNames list_copied_arrays(const storage::OutputRecord& record, const BlockReader& read_blocks) {
  history::ArrayNames names;
  for (std::size_t index = 0; index < count_pieces(record); ++index) {
    for (const std::string& name : list_piece_members(record, index, read_blocks))
      names.insert(name.substr(0, name.find('/')));
  }
  return names;
}

}  // namespace

void run_loop_serially(std::size_t count, const std::function<void(std::size_t)>& body) {
  for (std::size_t index = 0; index < count; ++index) body(index);
}

Path find_ended_store(const files::OutputChange& change) {
  const Path path = change.path;
  return change.is_removal && path.filename() == history::group_name ? path.parent_path() : path;
}

RecordCopies find_generation(RecordCopies copies, std::uint64_t end_position) {
  const auto end = std::ranges::lower_bound(copies, end_position, {}, &storage::OutputRecord::position);
  auto begin = end;
  while (begin != copies.begin() && (begin == end || get_stamp(*begin).previous_time == get_stamp(*(begin - 1)).time))
    --begin;
  return {begin, end};
}

bool is_whole_store(RecordCopies generation) {
  return !generation.empty() && !get_stamp(generation.front()).has_predecessor();
}

std::optional<std::size_t> count_stored_copies(Disk& disk, const Path& target, RecordCopies generation,
                                               const BlockReader& read_blocks, bool may_lack_start) {
  if (disk.exists(target) && !disk.exists(target / history::metadata_name)) return std::nullopt;
  const history::HistoryStore store(disk, target, list_copied_arrays(generation.front(), read_blocks));
  const history::RecordStamp first = get_stamp(generation.front());
  std::size_t index = store.count_records_before(first.time);
  std::size_t count = 0;
  while (may_lack_start && index == 0 && store.get_record_count() != 0 && count + 1 < generation.size() &&
         get_stamp(generation[count]).time < store.read_time(0))
    ++count;
  if (count == 0 && ((index != 0) != first.has_predecessor() ||
                     (index != 0 && !first.is_legacy && store.hash_record(index - 1) != first.previous_hash)))
    return std::nullopt;
  for (; count < generation.size() && index < store.get_record_count(); ++count, ++index) {
    if (store.find_record(get_stamp(generation[count])) != index) return std::nullopt;
  }
  return count;
}

void move_store_aside(Disk& disk, const Path& target, const Path& backup_directory, const Path& staging_path) {
  if (!disk.exists(target)) return;
  back_up_output(disk, target, backup_directory);
  const Path removed_path = staging_path / ".removed-store";
  disk.rename(target, removed_path);
  disk.sync_directory(target.parent_path());
  disk.remove(removed_path);
}

void append_copies(Disk& disk, history::HistoryWriter& writer, RecordCopies copies, const BlockReader& read_blocks,
                   const Path& staging_path, bool may_begin_store, const LoopRunner& run_loop) {
  while (!copies.empty()) {
    std::vector<history::StagedRecord> batch;
    for (std::uint64_t byte_count = 0;
         !copies.empty() && batch.size() < max_restored_batch_size && byte_count < max_restored_batch_bytes;
         copies = copies.subspan(1)) {
      const storage::OutputRecord& record = copies.front();
      const Path path = staging_path / std::to_string(batch.size());
      disk.remove(path);
      run_loop(count_pieces(record), [&](std::size_t index) { restore_piece(disk, record, index, path, read_blocks); });
      batch.push_back({path, get_stamp(record)});
      byte_count += record.size;
    }
    for (const history::StagedRecord& record : batch) sync_all_members(disk, record.staging_path);
    for (std::span records(batch); !records.empty();)
      records = records.subspan(writer.append_records(records, [=] { return may_begin_store; }));
  }
}

}  // namespace reprise::output
