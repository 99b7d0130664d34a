#include "cli/collect_command.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <mutex>
#include <set>

#include "checkpoint/release_marker.hpp"
#include "checkpoint/replica_placement.hpp"
#include "cli/abandoned_outputs.hpp"
#include "cli/collected_files.hpp"
#include "cli/copy_sources.hpp"
#include "cli/creation_notes.hpp"
#include "cli/history_collector.hpp"
#include "cli/host_list.hpp"
#include "cli/recorded_membership.hpp"
#include "cli/remote_run.hpp"
#include "cli/run_directory.hpp"
#include "cli/slurm.hpp"
#include "cli/usage_error.hpp"
#include "cluster/system/agent_process.hpp"
#include "files/output_hash.hpp"
#include "files/server/input_records.hpp"
#include "files/server/system_files.hpp"
#include "output/delivery_log.hpp"
#include "output/final_changes.hpp"
#include "output/local_outputs.hpp"
#include "output/output_catalog.hpp"
#include "output/output_copies.hpp"
#include "output/output_files.hpp"
#include "stream/checkpoint_metadata.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;
using namespace storage;

constexpr std::size_t max_thread_count = 16;

/// Calls `body` for each index below `count` on several threads, and then rethrows the first exception.
void call_concurrently(std::size_t count, const std::function<void(std::size_t)>& body) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> threads(std::min(count, max_thread_count));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = 0; (index = next_index++) < count;) body(index);
    });
  }
  for (auto& thread : threads) thread.get();
}

/// A member of the launcher's status, or 0 if this machine has none.
std::uint64_t read_status_value(const Path& run_directory, const char* name) {
  const auto status = nlohmann::json::parse(std::ifstream(run_directory / "status.json"), nullptr, false);
  return status.is_object() ? status.value(name, std::uint64_t{0}) : 0;
}

/// The machines that have answered lack the newest checkpoint, or a copy.
struct MissingMachineError : std::runtime_error {
  using runtime_error::runtime_error;
};

struct Machine {
  std::string name;
  std::unique_ptr<CopySource> source;
  std::unique_ptr<std::mutex> mutex = std::make_unique<std::mutex>();
  bool is_skipped = false;
  bool has_rank_zero = false;  ///< It sees the directory of the last rank 0.

  [[nodiscard]] Reply call(const CopyRequest& request) const {
    if (is_skipped && request.kind != CopyRequest::Kind::finish) return {};
    const std::scoped_lock lock(*mutex);
    return source->call(encode(request));
  }
};

/// Restores the output files of the newest checkpoint from their copies, and then releases those.
class Collector {
 public:
  Collector(std::vector<Machine> machines, RunLocation location)
      : machines_(std::move(machines)), location_(std::move(location)) {}
  ~Collector() { call_all({.kind = CopyRequest::Kind::finish, .epoch = is_complete_ ? record_->epoch : 0}); }

  void collect_outputs() {
    read_inventories();
    const ManifestLocation location = get_manifest_location(*record_);
    insert_packs(packs_, location.packs);
    const auto manifest = decode<Manifest>(read_blob(location.manifest));
    insert_packs(packs_, manifest.packs);
    const CheckpointMetadata metadata = decode_metadata(read_blob(manifest.metadata));
    resumes_ = files::list_resumes(metadata.input_records);
    const Path base_directory = find_base_directory(metadata.base_directory);
    fs::create_directories(base_directory);
    fs::current_path(base_directory);
    std::vector<OutputRecord> files;
    std::vector<OutputRecord> stores;
    // An extension resumes before the call that has finished the run, and may change an output at that position.
    const bool is_after_finish = record_->id.kind == CheckpointKind::after_finish;
    CollectedFiles collected(run_directory_, run_id_, record_->id.position - (is_after_finish ? 1 : 0));
    // A success under another output location releases copies too, and so does a collection on another machine.
    const bool has_released_records = are_outputs_local_ && released_.epoch <= collected.get_history_epoch();
    HistoryCollector histories(std::bind_front(&Collector::read_blocks, this), call_concurrently,
                               get_backup_directory(), machines_[0].has_rank_zero,
                               has_released_records && released_.epoch != 0);
    std::map<std::string, Path> first_paths;  // Of the links.
    // etcd or a skipped machine may hold a later record, whose further files are not collected.
    CopyRequest release{.kind = CopyRequest::Kind::release, .epoch = record_->epoch, .position = record_->id.position};
    std::vector<OutputRecord> records = read_records(manifest);
    std::map<std::string, std::uint64_t> last_positions;  // By path.
    for (const OutputRecord& record : records)
      last_positions[record.path] = std::max(last_positions[record.path], record.position);
    if (!are_outputs_local_) erase_removed_outputs(records);
    add_abandoned_outputs(manifest, metadata, collected, records);
    for (OutputRecord& record : records) {
      if (record.is_directory() && record.history_stamp.empty()) release.paths.push_back(base_directory / record.path);
      if (record.history_change.position == 0 && is_released(record)) {
        if (!record.history_stamp.empty()) histories.add_released_record(record);
        continue;
      }
      insert_packs(packs_, record.packs);
      if (!record.history_stamp.empty()) {
        if (record.end_position == 0) histories.add_entry(std::move(record));
        continue;
      }
      std::ranges::move(output::expand_links(record, std::bind_front(&Collector::read_blocks, this)),
                        std::back_inserter(files));
      for (const OutputLink& link : record.links)
        first_paths[link.path] = link.member_name.empty() ? Path(record.path) : Path(record.path) / link.member_name;
      if (!record.base_stamp.empty() && histories.has_base(record)) continue;
      if (record.end_position == 0 && !record.is_program_file)
        (record.is_directory() ? stores : files).push_back(std::move(record));
    }
    restore_outputs(stores, files, first_paths, collected);
    histories.add_final_changes(read_final_changes(machines_));
    byte_count_ += histories.restore_histories(creation_notes_.get());
    if (has_released_records && !machines_[0].has_rank_zero) {
      collected.set_history_epoch(record_->epoch);
      collected.save_list();
    }
    fmt::print("collected {} files and {} stores, {} bytes, up to task {}\n", files.size(), stores.size(),
               byte_count_.load(), record_->id.task_count);
    fs::current_path(working_directory_);
    // A minority of the machines may not know the newest checkpoint.
    if (2 * answer_count_ > machines_.size() && has_node_majority_ && !needs_copies(metadata) &&
        !has_stale_store(stores, base_directory)) {
      // Only the parts of the stores are removed then.
      if (has_uncollected_branch(manifest) || has_replaced_named_version(manifest, last_positions)) release.epoch = 0;
      call_all(release);
    }
    is_complete_ = true;
  }

 private:
  /// The directory at which the relative paths of the outputs start.
  [[nodiscard]] static Path find_base_directory(const BaseDirectoryPaths& base) {
    return base.relative_path.empty() || base.absolute_path == fs::current_path() ? "." : base.relative_path;
  }

  /// Erases the `stores` and `files` that an earlier collection has restored for good.
  void restore_outputs(std::vector<OutputRecord>& stores, std::vector<OutputRecord>& files,
                       const std::map<std::string, Path>& first_paths, CollectedFiles& collected) {
    if (!collected.is_empty() && !machines_[0].has_rank_zero)
      collected.apply_changes(read_final_changes(machines_), files, get_backup_directory());
    if (!machines_[0].has_rank_zero && !list_node_directories(run_directory_).empty())
      creation_notes_ = std::make_unique<CreationNotes>(location_, run_id_, working_directory_);
    if (machines_[0].has_rank_zero && are_outputs_local_ && is_final(record_->id.kind))
      rank_zero_notes_ = std::make_unique<CreationNotes>(location_, run_id_, working_directory_);
    if (creation_notes_ && are_outputs_local_ && is_final(record_->id.kind)) remove_own_outputs(files);
    // A machine that has lost rank 0 since has moved the files that the program had changed to its backups.
    if (machines_[0].has_rank_zero) {
      for (auto* records : {&stores, &files})
        std::erase_if(*records, std::bind_front(&CollectedFiles::is_restored_once, &collected));
    }
    const std::vector<std::string> new_directories = list_missing_directories(stores, files);
    std::ranges::sort(stores, {}, &OutputRecord::position);          // One may be inside an earlier one.
    for (const OutputRecord& store : stores) restore_output(store);  // The program may have moved a file into one.
    call_concurrently(files.size(), [&](std::size_t index) { restore_output(files[index]); });
    copy_directory_modes(new_directories);
    if (!are_outputs_local_) return;
    // The user may move these away, as after a release of their copies.
    const bool is_restored_once = machines_[0].has_rank_zero && may_move_rank_zero();
    for (const OutputRecord& store : stores) collected.add_output(store, store.path, is_restored_once);
    for (const OutputRecord& file : files)
      collected.add_output(file, first_paths.contains(file.path) ? first_paths.at(file.path) : Path(file.path),
                           is_restored_once);
    collected.save_list();
  }

  /// Removes the files that this machine's nodes have written, and whose paths the program has taken from them.
  void remove_own_outputs(std::span<const OutputRecord> restored_files) {
    if (creation_notes_->has_writer_since(record_->epoch)) return;  // The program has made its changes here.
    std::set<std::string> restored_paths;
    for (const OutputRecord& record : restored_files) restored_paths.insert(disk_.resolve_path(record.path));
    for (const files::OutputChange& change : read_final_changes(machines_)) {
      if (change.new_mode != 0 || restored_paths.contains(change.path) ||
          files::read_attributes(change.path).kind != files::FileKind::regular)
        continue;
      // After a release, `restored_files` lacks outputs that still have their paths.
      if (!(released_.epoch == 0 && creation_notes_->has_output(change.path)) &&
          !(change.is_removal && creation_notes_->has_output_before(change.path, change.position)))
        continue;
      output::back_up_output(disk_, change.path, get_backup_directory());
      disk_.remove(change.path);
    }
  }

  /// The directories that the restoration creates, relative to the working directory unless a record's path is
  /// absolute.
  [[nodiscard]] std::vector<std::string> list_missing_directories(std::span<const OutputRecord> stores,
                                                                  std::span<const OutputRecord> files) const {
    const Path base_directory = fs::current_path().lexically_relative(working_directory_);
    std::set<std::string> directories;
    const auto add_directory = [&](Path path) {
      while (path.has_relative_path() && !disk_.exists(path) && directories.insert(base_directory / path).second)
        path = path.parent_path();
    };
    for (const OutputRecord& store : stores) add_directory(store.path);
    for (const OutputRecord& file : files) add_directory(Path(file.path).parent_path());
    return {directories.begin(), directories.end()};
  }

  /// Gives `directories` the modes that they have on the machine of rank 0. The owner keeps all permissions, which a
  /// later collection needs.
  void copy_directory_modes(const std::vector<std::string>& directories) {
    const auto machine = std::ranges::find_if(machines_, &Machine::has_rank_zero);
    if (machines_[0].has_rank_zero || machine == machines_.end() || directories.empty()) return;
    const Reply reply = machine->call({.kind = CopyRequest::Kind::read_modes, .paths = directories});
    if (!reply.is_success) return;
    const auto modes = decode<std::vector<std::uint32_t>>(reply.data);
    for (std::size_t index = 0; index < directories.size(); ++index) {
      const Path path = working_directory_ / directories[index];
      if (modes.at(index) != 0)
        chmod(path.c_str(), modes[index] | S_IRWXU | (files::read_attributes(path).mode & S_ISGID));
    }
  }

  [[nodiscard]] Path get_backup_directory() const {
    return run_directory_ / "replaced-outputs" / std::to_string(record_->epoch);
  }

  /// Whether another machine may get rank 0 before the program ends.
  [[nodiscard]] bool may_move_rank_zero() const { return !is_final(record_->id.kind) && machines_.size() > 1; }

  /// A run that is resumed or extended restores the files of rank 0's machine from the copies, or fetches them there.
  [[nodiscard]] bool needs_copies(const CheckpointMetadata& metadata) const {
    if (!are_outputs_local_) return !is_final(record_->id.kind);
    if (machines_[0].has_rank_zero) return may_move_rank_zero();
    return !is_final(record_->id.kind) || files::has_used_outputs(metadata.input_records);
  }

  /// Whether a machine on which an extension of the run may load one of the collected `stores` has other content
  /// at its path, which only the copies can replace.
  [[nodiscard]] bool has_stale_store(std::span<const OutputRecord> stores, const Path& base_directory) const {
    for (const Machine& machine : std::span(machines_).subspan(1)) {
      if (machine.is_skipped) continue;
      for (const OutputRecord& store : stores) {
        const std::string path = base_directory / store.path;
        const Reply reply = machine.call({.kind = CopyRequest::Kind::hash_store, .paths = {path}});
        if (!reply.is_success || (!reply.data.empty() && decode<std::uint64_t>(reply.data) != files::hash_output(path)))
          return true;
      }
    }
    return false;
  }

  /// Whether a kept checkpoint outside the history of the collected one has outputs, which may exist only as copies.
  [[nodiscard]] bool has_uncollected_branch(const Manifest& manifest) const {
    for (std::size_t index = 0; index < manifest.retained.size(); ++index) {
      const CheckpointId& id = record_->retained.at(index);
      // A resume before the call that has requested a checkpoint starts one position earlier.
      const auto is_abandoned = [&](const files::Resume& resume) {
        return resume.abandons_task(std::max<std::uint64_t>(id.position, 2) - 2, id.origin_epoch);
      };
      if (!manifest.retained[index].output_segments.empty() && std::ranges::any_of(resumes_, is_abandoned)) return true;
    }
    return false;
  }

  /// Whether a named checkpoint has an earlier version of an output than the collected one at `last_positions`. Under
  /// `local`, only its copies can give that version to the collection of a branch.
  [[nodiscard]] bool has_replaced_named_version(const Manifest& manifest,
                                                const std::map<std::string, std::uint64_t>& last_positions) const {
    const auto is_replaced = [&](const OutputRecord& record) {
      const auto last = last_positions.find(record.path);
      return record.history_stamp.empty() && record.end_position == 0 && !is_released(record) &&
             last != last_positions.end() && last->second > record.position;
    };
    for (std::size_t index = 0; index < manifest.retained.size() && are_outputs_local_; ++index) {
      if (record_->retained.at(index).name.empty()) continue;
      for (const OutputSegment& segment : manifest.retained[index].output_segments) {
        if (std::ranges::any_of(decode<std::vector<OutputRecord>>(read_blob(segment.records)), is_replaced))
          return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool is_released(const OutputRecord& record) const {
    if (record.is_released) return true;
    if (record.packs.empty()) {
      // No pack tells the epoch of an empty file. It is at least the first one of the invocation that has written it.
      std::uint64_t epoch = 1;
      for (const files::Resume& resume : resumes_) {
        if (resume.start_position <= record.position) epoch = resume.first_epoch;
      }
      return ReleasePoint{epoch, record.position} <= released_ && record.position <= released_.position &&
             restored_names_.empty();
    }
    const auto is_restored = [&](const Pack& pack) { return restored_names_.contains(format_file_name(pack)); };
    return ReleasePoint{record.packs.front().id.epoch, record.packs.front().position} <= released_ &&
           !std::ranges::all_of(record.packs, is_restored);
  }

  /// Erases the records of the outputs that the run has delivered to this machine, and that the user has removed.
  void erase_removed_outputs(std::vector<OutputRecord>& records) const {
    std::vector<DeliveryMark> marks;
    std::ranges::transform(records, std::back_inserter(marks), &OutputRecord::delivery);
    for (const NodeId id : list_node_directories(run_directory_)) {
      output::DeliveryLog log(get_system_platform(), get_node_directory(run_directory_, id));
      log.resume_log(marks);
      // Without the output's directory, this may not be the run's working directory.
      std::erase_if(records, [&](const OutputRecord& record) {
        return log.has_mark(record.delivery) && record.end_position == 0 && record.links.empty() &&
               !disk_.exists(record.path) && Path(record.path).has_parent_path() &&
               disk_.exists(Path(record.path).parent_path()) &&
               log.is_on_file_system(record.path, record.file_system_id);
      });
    }
  }

  std::vector<OutputRecord> read_records(const Manifest& manifest) {
    std::vector<OutputRecord> records;
    for (auto& segment : output::read_catalog(manifest, std::bind_front(&Collector::read_blob, this)))
      std::ranges::move(segment, std::back_inserter(records));
    if (is_final(record_->id.kind))
      output::apply_final_changes(disk_, read_final_changes(std::span(machines_).first(1)), records);
    rebase_links(records);
    return records;
  }

  void add_abandoned_outputs(const Manifest& manifest, const CheckpointMetadata& metadata,
                             const CollectedFiles& collected, std::vector<OutputRecord>& records) const {
    if (manifest.abandoned_catalogs.empty()) return;
    CommandHistory history{manifest, *record_, collected, {}, working_directory_, std::nullopt};
    // Any machine may have had rank 0 in an earlier command.
    for (const Machine& machine : machines_) append_change_documents(machine, history.change_documents);
    if (machines_.size() == 1 && has_node_majority_)
      history.start_time = files::decode_start_time(metadata.input_records);
    auto outputs = list_abandoned_outputs(history, records, [&](const AbandonedCatalog& catalog) {
      std::vector<OutputRecord> catalog_records;
      for (const OutputSegment& segment : catalog.segments)
        std::ranges::move(decode<std::vector<OutputRecord>>(read_blob(segment.records)),
                          std::back_inserter(catalog_records));
      if (catalog.is_final) {
        const auto changes = output::decode_final_changes(history.change_documents, catalog.last_epoch,
                                                          working_directory_, catalog.last_epoch);
        output::apply_final_changes(disk_, changes, catalog_records);
      }
      rebase_links(catalog_records);
      return catalog_records;
    });
    // After a return to its branch, the program may have removed an output, and thereby its copies.
    const auto has_copy = [this](const Pack& pack) { return holders_.contains(format_file_name(pack)); };
    const bool may_miss_copies = machines_.size() - answer_count_ >= replication_factor || !has_node_majority_;
    for (OutputRecord& record : outputs) {
      if (may_miss_copies || is_released(record) || std::ranges::all_of(record.packs, has_copy))
        records.push_back(std::move(record));
    }
  }

  /// The file server names a link relative to the working directory.
  void rebase_links(std::vector<OutputRecord>& records) const {
    const Path link_directory = working_directory_.lexically_relative(fs::current_path());
    for (OutputRecord& record : records) {
      for (OutputLink& link : record.links) link.path = (link_directory / link.path).lexically_normal();
    }
  }

  void append_change_documents(const Machine& machine, std::vector<std::string>& documents) const {
    const Reply reply = machine.call({.kind = CopyRequest::Kind::read_changes});
    if (!reply.is_success && &machine == machines_.data()) throw std::runtime_error(reply.data);
    if (reply.is_success)
      std::ranges::move(decode<std::vector<std::string>>(reply.data), std::back_inserter(documents));
  }

  /// Unless the program has ended, this omits the changes that follow the checkpoint.
  [[nodiscard]] std::vector<files::OutputChange> read_final_changes(std::span<const Machine> machines) const {
    std::vector<std::string> documents;
    for (const Machine& machine : machines) {
      if (&machine == machines_.data() || machine.has_rank_zero) append_change_documents(machine, documents);
    }
    auto changes = output::decode_final_changes(documents, record_->epoch, working_directory_);
    std::erase_if(changes, [this](const files::OutputChange& change) {
      return !is_final(record_->id.kind) && change.position >= record_->id.position;
    });
    return changes;
  }

  std::vector<Reply> call_all(const CopyRequest& request) {
    std::vector<Reply> replies(machines_.size());
    call_concurrently(machines_.size(), [&](std::size_t index) { replies[index] = machines_[index].call(request); });
    return replies;
  }

  /// The answer of a machine that has failed, now or before, is empty.
  std::vector<std::string> query_machines(const CopyRequest& request) {
    std::vector<Reply> replies = call_all(request);
    if (!replies[0].is_success) throw std::runtime_error(replies[0].data);
    std::vector<std::string> answers;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      Machine& machine = machines_[index];
      if (!replies[index].is_success && !std::exchange(machine.is_skipped, true))
        fmt::print(stderr, "reprise: skipping {}: {}\n", machine.name, replies[index].data);
      answers.push_back(machine.is_skipped ? "" : std::move(replies[index].data));
    }
    return answers;
  }

  void read_inventories() {
    std::vector<StoredState> states;
    const std::vector<std::string> state_lists = query_machines({.kind = CopyRequest::Kind::list_states});
    for (const std::string& answer : state_lists) {
      if (!answer.empty()) std::ranges::move(deserialize<std::vector<StoredState>>(answer), std::back_inserter(states));
    }
    const StoredState run = select_stored_state(states);
    record_ = decode_commit_record(run.record);
    if (!record_) throw std::invalid_argument(run_directory_.string() + " holds no acknowledged checkpoint");
    for (std::size_t index = 0; index < machines_.size(); ++index) {
      if (state_lists[index].empty()) continue;
      for (const StoredState& state : deserialize<std::vector<StoredState>>(state_lists[index])) {
        if (state.is_shared) continue;
        machines_[index].has_rank_zero |= state.has_rank_zero && state.last_epoch >= record_->epoch;
      }
    }
    run_id_ = run.run.run_id;
    are_outputs_local_ = run.are_outputs_local;
    // Without --hosts, this machine is the only one that is asked.
    has_node_majority_ = machines_.size() > 1 || run.is_shared || 2 * states.size() > run.run.node_count;
    const std::uint64_t task_count = read_status_value(run_directory_, "last_acknowledged_position");
    // A host that has left the run has an earlier epoch's checkpoint.
    const auto membership = read_recorded_membership(run_directory_);
    const bool has_later_epoch =
        membership && membership->epoch > record_->epoch && membership->task_count != record_->id.task_count;
    if (has_later_epoch ||
        (record_->id.task_count < task_count && std::ranges::any_of(machines_, &Machine::is_skipped))) {
      throw MissingMachineError(fmt::format(
          "the machines that have answered know only the checkpoint at task {}, but the run has reached task {}",
          record_->id.task_count, task_count));
    }

    const std::vector<std::string> answers =
        query_machines({.kind = CopyRequest::Kind::describe, .run = serialize(run)});
    for (std::size_t index = 0; index < answers.size(); ++index) {
      if (answers[index].empty()) continue;
      ++answer_count_;
      const auto inventory = decode<CopyInventory>(answers[index]);
      released_ = std::max(released_, ReleasePoint{inventory.released_epoch, inventory.released_position});
      for (const std::string& name : inventory.file_names) holders_[name].push_back(index);
      restored_names_.insert(inventory.restored_file_names.begin(), inventory.restored_file_names.end());
    }
  }

  void read_blocks(const Blob& blob, const std::function<void(std::string_view)>& consume) const {
    for (const Block& block : blob) consume(read_block(block));
  }

  [[nodiscard]] std::string read_block(const Block& block) const {
    const CopyRequest request{CopyRequest::Kind::read_blocks, get_pack(packs_, block.pack), {block}};
    const std::string name = format_file_name(request.pack);
    if (const auto holders = holders_.find(name); holders != holders_.end()) {
      for (const std::size_t index : holders->second) {
        Reply reply = machines_[index].call(request);
        if (reply.is_success && matches_blocks(reply.data, request.blocks)) return std::move(reply.data);
      }
    }
    throw MissingMachineError(fmt::format("no machine that answered has an intact copy of {}, which nodes {} held",
                                          name, fmt::join(request.pack.holders, ", ")));
  }

  [[nodiscard]] std::string read_blob(const Blob& blob) const {
    std::string content;
    read_blocks(blob, [&](std::string_view bytes) { content += bytes; });
    return content;
  }

  /// `path` has the content of `record`.
  void set_program_modes(const OutputRecord& record, const Path& path) {
    for (const auto& [name, mode] : record.program_modes) {
      if (!std::ranges::binary_search(record.replaced_members, name))
        disk_.set_mode(name.empty() ? path : path / name, mode);
    }
  }

  void restore_output(const OutputRecord& record) {
    byte_count_ += record.size;
    const output::BlockReader reader = std::bind_front(&Collector::read_blocks, this);
    if (output::has_content(disk_, record.path, record, reader)) {
      // Its copies are about to be removed.
      const Path path = disk_.resolve_path(record.path);
      record.is_directory() ? output::sync_all_members(disk_, path) : sync_file(disk_, path);
      if (!machines_[0].has_rank_zero) set_program_modes(record, path);  // Otherwise `path` may have a later mode.
      if (are_outputs_local_ && creation_notes_) creation_notes_->set_output_time(path, record);
      if (rank_zero_notes_) rank_zero_notes_->set_output_time(path, record);
      return disk_.sync_directory(path.parent_path());
    }
    const Path target = output::resolve_output_path(disk_, record.path, record.is_directory());
    output::back_up_output(disk_, target, get_backup_directory());
    if (creation_notes_) creation_notes_->note_directories(target);
    output::publish_atomically(record.path, record.is_directory(), [&](const Path& staging_path) {
      call_concurrently(output::count_pieces(record), [&](std::size_t index) {
        output::restore_piece(disk_, record, index, staging_path, reader, record.replaced_members);
      });
      if (record.is_directory()) {
        output::set_recorded_time(record, staging_path);
        output::sync_all_members(disk_, staging_path);
      }
      set_program_modes(record, staging_path);
      if (!record.is_directory() && !record.program_modes.empty()) output::mark_explicit_mode(disk_, staging_path);
      if (creation_notes_) creation_notes_->note_output(target, staging_path, record.position);
    });
  }

  Disk& disk_ = get_system_disk();
  std::vector<Machine> machines_;  ///< This one comes first.
  RunLocation location_;
  Path run_directory_ = location_.run_directory;
  std::unique_ptr<CreationNotes> creation_notes_;   ///< Set if this machine has a node, but not rank 0.
  std::unique_ptr<CreationNotes> rank_zero_notes_;  ///< Set on the machine of rank 0 after a `local` run has ended.
  Path working_directory_ = fs::current_path();
  std::string run_id_;
  std::size_t answer_count_ = 0;
  std::optional<CommitRecord> record_;
  bool are_outputs_local_ = false;
  bool has_node_majority_ = false;
  ReleasePoint released_;
  std::vector<files::Resume> resumes_;
  std::set<std::string> restored_names_;                     ///< See CopyInventory.
  std::map<std::string, std::vector<std::size_t>> holders_;  ///< The machines that have each file name.
  PackTable packs_;
  std::atomic<std::uint64_t> byte_count_ = 0;
  bool is_complete_ = false;
};

/// Whether most node directories that this machine sees have the last checkpoint that the launcher has recorded. If
/// not, they are copies from an earlier time.
bool are_local_directories_current(const Path& run_directory) {
  const std::uint64_t task_count = read_status_value(run_directory, "last_acknowledged_position");
  const std::uint64_t epoch = read_status_value(run_directory, "epoch");
  std::vector<NodeId> ids = list_node_directories(run_directory);
  std::erase_if(ids, [count = read_recorded_hosts(run_directory).size()](NodeId id) { return id >= count; });
  return 2 * std::ranges::count_if(ids,
                                   [&](NodeId id) {
                                     const StoredState state =
                                         read_stored_state(get_system_disk(), get_node_directory(run_directory, id));
                                     return state.last_epoch >= epoch &&
                                            decode_commit_record(state.record).value_or(CommitRecord{}).id.task_count >=
                                                task_count;
                                   }) >
         std::ssize(ids);
}

/// Returns the hosts of a launcher's run, unless this machine sees the directories of all its nodes.
std::set<std::string> list_remote_hosts(const CollectOptions& options) {
  std::vector<std::string> entries = options.nodes.hosts;
  if (!options.nodes.host_file.empty()) entries = read_host_file(options.nodes.host_file);
  std::set<std::string> hosts;
  for (const std::string& entry : entries) hosts.insert(parse_hosts({entry}, 1).front().host);
  if (!hosts.empty()) return hosts;
  const bool is_current = are_local_directories_current(options.run_directory);
  NodeId id = 0;
  for (const std::string& host : read_recorded_hosts(options.run_directory)) {
    const bool is_visible = exists(get_node_directory(options.run_directory, id++)) && is_current;
    if (!is_visible && !is_loopback_host(host)) hosts.insert(host);
  }
  return hosts;
}

/// Adds the hosts of the newest checkpoint, such as those of `reprise resize`. Returns whether one is new.
bool add_recorded_hosts(const Path& run_directory, std::set<std::string>& hosts) {
  const std::size_t count = hosts.size();
  if (const auto membership = read_recorded_membership(run_directory)) {
    for (const std::string& host : list_omitted_hosts(*membership, {}, run_directory)) {
      if (!is_loopback_host(host)) hosts.insert(host);
    }
  }
  return hosts.size() != count;
}

void start_remote_agents(const CollectOptions& options, const std::set<std::string>& hosts, Duration timeout,
                         std::vector<Machine>& machines) {
  const std::vector<std::string> command{fs::read_symlink("/proc/self/exe"), "collect-agent", fs::current_path(),
                                         options.run_directory};
  const bool has_allocation = options.nodes.host_file.empty() && !list_allocated_hosts().empty();
  for (const std::string& host : hosts) {
    machines.push_back(
        {host, create_process_source(
                   has_allocation ? wrap_in_srun(host, command) : wrap_in_ssh(options.ssh_config_file, host, command),
                   timeout)});
  }
}

}  // namespace

int run_collect_agent(const std::string& working_directory, const std::string& run_directory) {
  fs::current_path(working_directory);
  return serve_standard_streams({run_directory, ""});
}

int collect_outputs(const CollectOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  cluster::raise_descriptor_limit();
  // The collector changes the working directory.
  const RunLocation location{fs::absolute(options.run_directory),
                             options.checkpoint_directory.empty() ? "" : fs::absolute(options.checkpoint_directory)};
  const auto timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.timeout_seconds));
  std::vector<Machine> machines;
  machines.push_back({"this machine", create_local_source(location)});
  if (options.nodes.index || !options.nodes.secret_file.empty() || !get_variable("PMIX_RANK").empty()) {
    NodeLayout layout = discover_nodes(options.nodes);
    if (layout.secret.empty()) layout.secret = read_secret(options.nodes.secret_file);
    if (std::max(layout.index, options.destination) >= layout.nodes.size()) {
      throw UsageError(fmt::format("--index {} and --destination {} must be below the number of hosts, {}",
                                   layout.index, options.destination, layout.nodes.size()));
    }
    if (layout.index != options.destination) return serve_collector(location, layout, timeout);
    for (NodeId id = 0; id < layout.nodes.size(); ++id) {
      if (id != layout.index)
        machines.push_back({format_address(layout.nodes[id]), create_network_source(layout, id, timeout)});
    }
  } else {
    std::set<std::string> hosts = list_remote_hosts(options);
    start_remote_agents(options, hosts, timeout, machines);
    const Path working_directory = fs::current_path();
    try {
      Collector(std::exchange(machines, {}), location).collect_outputs();
      return 0;
    } catch (const MissingMachineError&) {
      if (!add_recorded_hosts(location.run_directory, hosts)) throw;
    }
    fs::current_path(working_directory);
    machines.push_back({"this machine", create_local_source(location)});
    start_remote_agents(options, hosts, timeout, machines);
  }
  Collector(std::move(machines), location).collect_outputs();
  return 0;
}

}  // namespace reprise::cli
