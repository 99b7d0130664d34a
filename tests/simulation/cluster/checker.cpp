#include "simulation/cluster/checker.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/referenced_packs.hpp"
#include "cluster/codec.hpp"
#include "output/output_catalog.hpp"

namespace reprise::simulation {
namespace {

constexpr std::size_t replication_factor = 3;

/// Returns the content of `pack` if `disk` has an intact copy.
std::optional<std::string> find_pack(const DiskSnapshot& disk, const Path& directory, const storage::Pack& pack) {
  const auto file = disk.find(directory / "checkpoints" / storage::format_file_name(pack));
  if (file == disk.end() || file->second->size() < pack.size) return std::nullopt;
  std::string content = file->second->substr(file->second->size() - pack.size);
  return storage::compute_checksum(content) == pack.checksum ? std::optional(std::move(content)) : std::nullopt;
}

/// Reads from a copy, because a read from the machine's disk would change the seed's random numbers.
cluster::Membership read_membership(const DiskSnapshot& snapshot) {
  DiskSnapshot state_files{{node_directory, std::nullopt}};
  for (const char* name : storage::state_copy_names) {
    if (const auto file = snapshot.find(Path(node_directory) / name); file != snapshot.end()) state_files.insert(*file);
  }
  Scheduler scheduler(0);
  SimulatedDisk disk(scheduler);
  disk.restore_snapshot(state_files);
  const std::optional<std::string> body = storage::read_node_state_file(disk, node_directory);
  return body ? cluster::decode<cluster::NodeState>(*body).history.membership : cluster::Membership{};
}

}  // namespace

bool has_majorities(const cluster::Membership& membership, std::size_t node_count, const std::set<NodeId>& nodes) {
  const auto is_majority = [&](const std::set<NodeId>& non_voters) {
    int balance = 0;
    std::optional<NodeId> first_voter;
    for (NodeId node = 0; node < node_count; ++node) {
      if (non_voters.contains(node)) continue;
      balance += nodes.contains(node) ? 1 : -1;
      if (!first_voter) first_voter = node;
    }
    return balance > 0 || (balance == 0 && nodes.contains(first_voter.value()));
  };
  return is_majority(membership.non_voters) &&
         is_majority(membership.previous_non_voters.value_or(membership.non_voters));
}

Checker::Checker(Simulation& simulation, const std::vector<Machine*>& machines, std::size_t listed_node_count,
                 WorkloadResult expected)
    : simulation_(simulation),
      machines_(machines),
      listed_node_count_(listed_node_count),
      expected_(std::move(expected)) {}

void Checker::observe_program_start(const ProgramConfig& config) {
  is_directory_shared_ = config.is_directory_shared;
  output_location_ = config.output_location;
  Epoch started;
  for (const StoragePeer& peer : config.storage_peers) started.active_nodes.push_back(peer.id);
  started.resume_record = config.resume_record;
  if (const auto record = decode_commit_record(config.resume_record)) started.resume_position = record->id.position;
  started.is_provisional = config.is_resume_record_provisional;
  started.start_time = simulation_.get_scheduler().get_time();
  Epoch& epoch = epochs_.emplace(config.epoch, started).first->second;
  if (epoch.active_nodes != started.active_nodes || epoch.resume_record != started.resume_record ||
      !epoch.started_ranks.insert(config.options.node_index).second) {
    simulation_.report_failure(fmt::format("fencing: epoch {} was started twice", config.epoch));
  }
  check_resume_positions();
}

void Checker::observe_commit_request(const std::string& record) {
  const CommitRecord decoded = decode_commit_record(record).value();
  epochs_.at(decoded.epoch).requested_records[decoded.id.position] = record;
}

void Checker::observe_acknowledgement(std::uint64_t epoch_number, std::uint64_t position) {
  // An earlier epoch may be behind the run's last checkpoint, and must still acknowledge nothing that a later one
  // lacks.
  for (auto later = epochs_.upper_bound(epoch_number); later != epochs_.end(); ++later) {
    if (later->second.resume_position >= position) continue;
    simulation_.report_failure(fmt::format("fencing: epoch {} acknowledges position {}, but epoch {} has resumed at {}",
                                           epoch_number, position, later->first, later->second.resume_position));
  }
  if (position <= acknowledged_position_) return;
  acknowledged_epoch_ = epoch_number;
  acknowledged_position_ = position;
  check_resume_positions();
  const Epoch& epoch = epochs_.at(epoch_number);
  if (position == epoch.resume_position && !epoch.is_provisional) return;
  writing_epoch_ = epoch_number;
  const std::string& record = epoch.requested_records.at(position);
  check_copies(record, is_directory_shared_ ? 1 : std::min(replication_factor, epoch.active_nodes.size()));
  if (epoch_number == get_newest_epoch()) check_record_copies(record, epoch);
  std::erase_if(damage_times_, [&](const auto& entry) { return entry.second < epoch.start_time; });
}

std::set<NodeId> Checker::list_voters(std::uint64_t epoch) const {
  std::set<NodeId> voters;
  const auto status = statuses_.find(epoch);
  const std::size_t added_count = status != statuses_.end() ? status->second.added_nodes.size() : 0;
  for (NodeId node = 0; node < listed_node_count_ + added_count; ++node) {
    if (status == statuses_.end() || std::ranges::count(status->second.non_voters, node) == 0) voters.insert(node);
  }
  return voters;
}

void Checker::check_copies_without(const std::set<NodeId>& nodes) {
  const Epoch& epoch = epochs_.at(get_newest_epoch());
  const auto record = epoch.requested_records.find(acknowledged_position_);
  if (record == epoch.requested_records.end() || is_directory_shared_) return;
  ignored_disks_ = nodes;
  check_copies(record->second, std::min(replication_factor, list_voters(get_newest_epoch()).size()));
  ignored_disks_.clear();
}

void Checker::check_last_copies() {
  if (writing_epoch_ == 0 || writing_epoch_ != acknowledged_epoch_) return;
  // The commit of a repair, or one that is about to be acknowledged, may have replaced the record.
  const Epoch& epoch = epochs_.at(get_newest_epoch());
  if (!epoch.requested_records.empty()) return check_copies(epoch.requested_records.rbegin()->second, 1);
  check_copies(epoch.is_provisional ? epochs_.at(writing_epoch_).requested_records.at(acknowledged_position_)
                                    : epoch.resume_record,
               1);
}

void Checker::observe_extension(WorkloadResult expected) {
  expected_ = std::move(expected);
  released_epoch_ = get_newest_epoch();
  const std::string& record = epochs_.at(acknowledged_epoch_).requested_records.at(acknowledged_position_);
  if (decode_commit_record(record).value().id.kind == CheckpointKind::after_finish) --acknowledged_position_;
}

void Checker::check_resume_positions() {
  for (auto epoch = epochs_.upper_bound(acknowledged_epoch_); epoch != epochs_.end(); ++epoch) {
    if (epoch->second.resume_position >= acknowledged_position_) continue;
    simulation_.report_failure(
        fmt::format("lost checkpoint: epoch {} resumes at position {}, but epoch {} acknowledged {}", epoch->first,
                    epoch->second.resume_position, acknowledged_epoch_, acknowledged_position_));
  }
}

void Checker::check_copies(const std::string& record, std::size_t required_count) {
  std::vector<DiskSnapshot> disks(machines_.size());
  std::ranges::transform(machines_, disks.begin(),
                         [](Machine* machine) { return machine->get_disk().get_durable_snapshot(); });
  if (is_directory_shared_) disks = {simulation_.get_shared_disk().get_durable_snapshot()};
  const auto check_pack = [&](const storage::Pack& pack) {
    std::size_t copy_count = 0;
    std::string content;
    for (NodeId node = 0; node < disks.size(); ++node) {
      const auto copy = find_pack(disks[node], is_directory_shared_ ? shared_directory : node_directory, pack);
      if (copy) content = *copy;
      if (ignored_disks_.contains(node)) continue;
      const bool is_lost = !is_directory_shared_ && damage_times_.contains(node);
      if (copy || (is_lost && std::ranges::count(pack.holders, node) != 0)) ++copy_count;
    }
    if (copy_count < required_count) {
      simulation_.report_failure(
          fmt::format("durability: position {} is acknowledged, but {} is synced on {} of {} disks",
                      acknowledged_position_, storage::format_file_name(pack), copy_count, required_count));
    }
    return content;
  };

  const auto location = storage::get_manifest_location(decode_commit_record(record).value());
  std::map<storage::PackId, std::string> contents;
  for (const storage::Pack& pack : location.packs) contents[pack.id] = check_pack(pack);
  // The result is empty if a damaged disk had the only copy.
  const auto read_blob = [&](const storage::Blob& blob) {
    std::string content;
    for (const storage::Block& block : blob) {
      if (contents.at(block.pack).empty()) return std::string();
      content += contents.at(block.pack).substr(block.offset, block.size);
    }
    return content;
  };
  if (read_blob(location.manifest).empty()) return;
  const auto manifest = storage::decode<storage::Manifest>(read_blob(location.manifest));
  for (const storage::Pack& pack : manifest.packs) contents[pack.id] = check_pack(pack);
  for (const storage::Blob& list : storage::list_pack_references(manifest).output_pack_lists) {
    if (read_blob(list).empty()) continue;
    for (const storage::Pack& pack : storage::decode<std::vector<storage::Pack>>(read_blob(list))) {
      if (pack.id.epoch > released_epoch_) check_pack(pack);
    }
  }
}

DiskSnapshot Checker::collect_outputs(const Epoch& epoch) const {
  std::vector<DiskSnapshot> disks{simulation_.get_shared_disk().get_durable_snapshot()};
  for (Machine* machine : machines_) disks.push_back(machine->get_disk().get_durable_snapshot());
  const auto location = storage::get_manifest_location(
      decode_commit_record(epoch.requested_records.empty() ? epoch.resume_record
                                                           : epoch.requested_records.rbegin()->second)
          .value());
  storage::PackTable packs;
  insert_packs(packs, location.packs);
  const auto read_blob = [&](const storage::Blob& blob) {
    std::string content;
    for (const storage::Block& block : blob) {
      std::optional<std::string> copy;
      for (auto disk = disks.begin(); disk != disks.end() && !copy; ++disk) {
        copy = find_pack(*disk, is_directory_shared_ ? shared_directory : node_directory, packs.at(block.pack));
      }
      if (copy) content += copy->substr(block.offset, block.size);
    }
    return content;
  };
  const auto manifest = storage::decode<storage::Manifest>(read_blob(location.manifest));
  insert_packs(packs, manifest.packs);
  DiskSnapshot files;
  for (const auto& segment : output::read_catalog(manifest, read_blob)) {
    for (const storage::OutputRecord& record : segment) {
      insert_packs(packs, record.packs);
      files[record.path] = read_blob(record.content);
      for (const storage::Blob& part : record.parts) {
        for (const auto& member : storage::decode<std::vector<storage::MemberEntry>>(read_blob(part))) {
          files[Path(record.path) / member.name] = read_blob(member.content);
        }
      }
    }
  }
  return files;
}

void Checker::check_record_copies(const std::string& record, const Epoch& epoch) {
  const auto has_record = [&](const auto& file) {
    return file.second && file.second->find(record) != std::string::npos;
  };
  std::set<NodeId> holders;
  cluster::Membership membership;
  for (NodeId node = 0; node < machines_.size(); ++node) {
    const DiskSnapshot disk = machines_[node]->get_disk().get_durable_snapshot();
    const bool is_holder = std::ranges::any_of(disk, has_record);
    if (is_holder) cluster::keep_newer(membership, read_membership(disk));
    if (is_holder || damage_times_.contains(node)) holders.insert(node);
  }
  const bool has_all_active_nodes =
      std::ranges::all_of(epoch.active_nodes, [&](NodeId node) { return holders.contains(node); });
  // The status lists a released node as a spare until its exit is noticed. Its disk neither is needed nor counts.
  const auto& status = statuses_[acknowledged_epoch_];
  const auto is_staying = [&](NodeId node) { return std::ranges::count(status.drained_nodes, node) == 0; };
  const std::size_t spare_count = std::ranges::count_if(status.spares, is_staying);
  const std::size_t required_count = std::min(replication_factor, epoch.active_nodes.size() + spare_count);
  // A shared directory must suffice for a resume, whatever disks are lost.
  const bool has_copies = is_directory_shared_
                              ? std::ranges::any_of(simulation_.get_shared_disk().get_durable_snapshot(), has_record)
                              : std::cmp_greater_equal(std::ranges::count_if(holders, is_staying), required_count);
  const std::size_t node_count = listed_node_count_ + membership.added_nodes.size();
  if (has_all_active_nodes && has_majorities(membership, node_count, holders) && has_copies) return;
  simulation_.report_failure(
      fmt::format("durability: position {} is acknowledged, but its record is synced only on nodes [{}]",
                  acknowledged_position_, fmt::join(holders, " ")));
}

void Checker::observe_publication(std::uint64_t epoch, const Path& path) {
  const std::uint64_t previous_epoch = std::exchange(publishing_epochs_[path], epoch);
  if (epoch >= previous_epoch) return;
  simulation_.report_failure(
      fmt::format("fencing: epoch {} replaced {}, which epoch {} had published", epoch, path.string(), previous_epoch));
}

void Checker::observe_resume_of_finished_run() { expected_.lines.push_back(expected_.lines.back()); }

void Checker::observe_lines(const cluster::OutputLines& lines) {
  if (lines.first_index > printed_line_count_) {
    simulation_.report_failure(
        fmt::format("standard output: lines {} to {} are missing", printed_line_count_, lines.first_index - 1));
  }
  std::uint64_t index = lines.first_index;
  for (const std::string& line : lines.lines) {
    const std::string expected_line = index < expected_.lines.size() ? expected_.lines[index] : "";
    if (line != expected_line) {
      simulation_.report_failure(
          fmt::format("wrong result: line {} is {:?}, expected {:?}", index, line, expected_line));
    }
    if (index < printed_line_count_) ++repeated_line_count_;
    printed_line_count_ = std::max(printed_line_count_, ++index);
  }
}

void Checker::check_outputs(std::uint64_t epoch) {
  if (printed_line_count_ != expected_.lines.size()) {
    simulation_.report_failure(
        fmt::format("standard output: {} of {} lines were printed", printed_line_count_, expected_.lines.size()));
  }
  const NodeId publisher = epochs_.at(epoch).active_nodes.front();
  DiskSnapshot disk = machines_[publisher]->get_disk().get_durable_snapshot();
  disk.merge(simulation_.get_shared_disk().get_durable_snapshot());
  if (output_location_ == OutputLocation::local) disk = collect_outputs(epochs_.at(epoch));
  for (const auto& [path, content] : expected_.files) {
    const auto file = disk.find(path);
    if (file != disk.end() && file->second == content) continue;
    simulation_.report_failure(fmt::format("output file: {} is {} on node {}", path.string(),
                                           file == disk.end() ? "missing" : "wrong", publisher));
  }
}

void Checker::observe_fresh_start() {
  epochs_.clear();
  statuses_.clear();
  publishing_epochs_.clear();
  printed_line_count_ = 0;
  if (acknowledged_position_ == 0) return;
  simulation_.report_failure(
      fmt::format("lost checkpoint: the run cannot resume, but position {} was acknowledged", acknowledged_position_));
}

bool Checker::may_damage_disk(NodeId node) const {
  std::size_t copy_count = replication_factor;
  for (auto epoch = epochs_.lower_bound(writing_epoch_); epoch != epochs_.end(); ++epoch)
    copy_count = std::min(copy_count, epoch->second.active_nodes.size());
  const std::size_t damaged_count = damage_times_.size() + (damage_times_.contains(node) ? 0 : 1);
  const std::size_t node_count =
      is_damage_limited_by_voters_ ? list_voters(get_newest_epoch()).size() : machines_.size();
  return damaged_count < copy_count && 2 * damaged_count < node_count;
}

void Checker::observe_disk_damage(NodeId node, bool is_permanent) {
  damage_times_[node] =
      std::max(damage_times_[node], is_permanent ? no_timeout : simulation_.get_scheduler().get_time());
}

NodeId Checker::get_coordinator() const { return epochs_.empty() ? 0 : epochs_.rbegin()->second.active_nodes.front(); }

}  // namespace reprise::simulation
