#include "checkpoint/checkpoint_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "checkpoint/referenced_packs.hpp"
#include "checkpoint/replica_placement.hpp"
#include "checkpoint/report_tree.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::size_t scrubbed_packs_per_checkpoint = 16;
constexpr std::size_t max_reported_output_pack_count = 32768;  ///< A report must fit into one frame.

std::string get_report_topic(std::uint32_t node_index) { return fmt::format("report-{}", node_index); }

template <class T>
void append_all(std::vector<T>& target, const std::vector<T>& source) {
  target.insert(target.end(), source.begin(), source.end());
}

}  // namespace

CheckpointWriter::CheckpointWriter(Platform& platform, const StorageClientOptions& options)
    : options_(options),
      outputs_(*options.outputs),
      progress_(platform, *options.observer, "saving a checkpoint"),
      store_(platform, options),
      replicator_(store_, options),
      id_(options.resume_record ? options.resume_record->id : CheckpointId{}),
      log_(platform, options, replicator_),
      retention_(options) {}

CheckpointWriter::Report CheckpointWriter::gather_reports(std::uint64_t position) {
  Report merged;
  merged.position = position;
  for (const std::uint32_t child : list_report_children(options_.node_index, options_.members.size())) {
    const auto report = decode<Report>(store_.receive_message(get_report_topic(child)));
    if (report.position != position) {
      throw Error(fmt::format("node {} saved stream position {} while node {} saved {}", child, report.position,
                              options_.node_index, position));
    }
    merged.is_complete &= report.is_complete;
    append_all(merged.packs, report.packs);
    append_all(merged.shards, report.shards);
    append_all(merged.output_packs, report.output_packs);
    merged.is_truncated |= report.is_truncated;
  }
  return merged;
}

void CheckpointWriter::send_report(const Report& report) {
  store_.post_message(get_report_parent(options_.node_index), get_report_topic(options_.node_index), encode(report));
}

// A holder has the pack on its own disk, and already exchanges copies with the other holders.
bool CheckpointWriter::is_repaired_here(const Pack& pack) const {
  const auto& members = options_.members;
  for (const NodeId holder : pack.holders) {
    const auto member = std::ranges::find(members, holder, &StoragePeer::id);
    if (member != members.end()) return member - members.begin() == options_.node_index;
  }
  return pack.checksum[0] % members.size() == options_.node_index;
}

void CheckpointWriter::repair_checkpoint(Manifest manifest, ShardContents loaded_contents) {
  previous_contents_ = std::move(loaded_contents);
  if (is_root()) outputs_.resume_catalog(store_, manifest);
  // One attempt is enough: the next checkpoint rewrites the tiles, and waits for the inherited packs.
  Report own_report;
  for (std::size_t index = 0; index < manifest.packs.size(); ++index) {
    if (!is_repaired_here(manifest.packs[index])) continue;
    own_report.is_complete &= store_.repair_copies(manifest.packs[index]).is_success;
    own_report.packs.push_back(manifest.packs[index]);
  }
  repair_output_packs(manifest, own_report);
  Report report = gather_reports(id_.position);
  report.is_complete &= own_report.is_complete;
  append_all(report.packs, own_report.packs);
  append_all(report.output_packs, own_report.output_packs);
  if (!is_root()) {
    report.is_truncated |= report.output_packs.size() > max_reported_output_pack_count;
    report.output_packs.resize(std::min(report.output_packs.size(), max_reported_output_pack_count));
    return send_report(report);
  }

  outputs_.update_packs(report.output_packs, report.is_complete && !report.is_truncated);
  log_.resume_log(manifest);
  insert_packs(inherited_packs_, report.packs);
  are_inherited_packs_verified_ = report.is_complete;
  manifest.packs = std::move(report.packs);
  retention_.set_resumed_checkpoint(options_.resume_record.value(), manifest);
  remove_retained_checkpoints(manifest);
  if (report.is_complete) commit_manifest(std::move(manifest));
}

void CheckpointWriter::repair_output_packs(const Manifest& manifest, Report& report) {
  PackTable packs;
  insert_packs(packs, manifest.packs);
  std::set<NodeId> member_ids;
  for (const StoragePeer& member : options_.members) member_ids.insert(member.id);
  const auto is_member = [&](NodeId id) { return member_ids.contains(id); };
  const bool are_members_sufficient = count_required_copies(options_.members) == replication_factor;
  for (const OutputSegment& segment : manifest.output_segments) {
    for (Pack& pack : decode<std::vector<Pack>>(store_.read_relayed_blob(packs, segment.packs))) {
      if (!is_repaired_here(pack) || store_.is_released(pack)) continue;
      const std::vector<NodeId> previous_holders = pack.holders;
      // Members replace the copies on spares, which node 0 would have to verify at every checkpoint.
      if (are_members_sufficient && std::ranges::any_of(pack.holders, is_member))
        std::erase_if(pack.holders, std::not_fn(is_member));
      const bool is_repaired = store_.repair_copies(pack).is_success;
      if (is_repaired && !std::ranges::is_permutation(pack.holders, previous_holders))
        report.output_packs.push_back(std::move(pack));
      report.is_complete &= is_repaired;
    }
  }
}

void CheckpointWriter::begin_checkpoint(const CheckpointId& id, TileSpool& spool) {
  id_ = id;
  log_.flush_blocks(id.position);
  insert_packs(inherited_packs_, log_.take_packs());
  covered_log_blocks_ = log_.get_blocks();
  covered_log_gap_ = log_.get_gap();
  shard_writer_.emplace(store_, replicator_, id.position, std::exchange(previous_contents_, {}));
  covered_log_tail_ = shard_writer_->append_blob(*log_.get_tail(), {nullptr, 0, log_.get_tail()});
  spool.set_reusable_blocks(shard_writer_->list_reusable_blocks());
}

bool CheckpointWriter::finish_checkpoint(TileSpool& spool, std::string_view metadata) {
  progress_.add_pending_bytes(spool.get_changed_bytes());
  spool.drain_blocks([this](const SpooledBlock& block) {
    shard_writer_->save_block(block);
    progress_.add_finished_bytes(block.bytes.size());
  });
  Manifest manifest;
  Report report;
  if (is_root()) {
    report = gather_reports(id_.position);
    report.is_complete &= outputs_.save_outputs(store_);
    PackWriter segment_writer(replicator_, id_.position);
    manifest.output_segments = outputs_.write_catalog(id_.position, store_, replicator_, segment_writer);
    insert_packs(inherited_packs_, segment_writer.finish_packs());
    manifest.log = std::exchange(covered_log_blocks_, {});
    manifest.log_gap = covered_log_gap_;
    inherit_packs(manifest, report);
    append_all(manifest.log, covered_log_tail_);
    manifest.metadata = shard_writer_->append_blob(metadata);
  }
  const Shard shard = shard_writer_->finish_shard();
  previous_contents_ = std::move(shard_writer_->get_contents());
  shard_writer_.reset();

  if (!is_root()) {
    report = gather_reports(id_.position);
    report.is_complete &= outputs_.save_outputs(store_);
  }
  report.is_complete &= !replicator_.is_degraded();
  report.shards.push_back(shard);
  for (const auto& [id, pack] : previous_contents_.packs) report.packs.push_back(pack);
  if (!is_root()) {
    send_report(report);
    return false;
  }
  manifest.packs = std::move(report.packs);
  manifest.shards = std::move(report.shards);
  return report.is_complete && commit_manifest(std::move(manifest));
}

// The failure of a member starts a new epoch, whose repair_checkpoint() covers all packs. Within an epoch it suffices
// to verify the copies on other nodes, which may leave unnoticed, and a few more in rotation against silent corruption.
void CheckpointWriter::inherit_packs(const Manifest& manifest, Report& report) {
  std::set<PackId> referenced_ids;
  for (const Block& block : manifest.log) referenced_ids.insert(block.pack);
  for (const OutputSegment& segment : manifest.output_segments) {
    for (const Block& block : segment.records) referenced_ids.insert(block.pack);
    for (const Block& block : segment.packs) referenced_ids.insert(block.pack);
  }
  std::erase_if(inherited_packs_, [&](const auto& entry) {
    const bool is_for_later_checkpoint = entry.first.epoch == options_.epoch && entry.second.position > id_.position;
    return !is_for_later_checkpoint && !referenced_ids.contains(entry.first);
  });

  if (scrub_cursor_ >= referenced_ids.size()) scrub_cursor_ = 0;
  std::size_t index = 0;
  for (const PackId& id : referenced_ids) {
    Pack& pack = inherited_packs_.at(id);
    const bool is_scrubbed = index >= scrub_cursor_ && index < scrub_cursor_ + scrubbed_packs_per_checkpoint;
    if (is_scrubbed || may_lack_copies(pack)) replicator_.repair_pack(pack);
    report.packs.push_back(pack);
    ++index;
  }
  scrub_cursor_ += scrubbed_packs_per_checkpoint;
}

bool CheckpointWriter::may_lack_copies(const Pack& pack) const {
  const std::size_t member_copy_count = std::ranges::count_if(pack.holders, [this](NodeId holder) {
    return std::ranges::count(options_.members, holder, &StoragePeer::id) != 0;
  });
  return member_copy_count < store_.get_required_copy_count() || !are_inherited_packs_verified_;
}

bool CheckpointWriter::commit_manifest(Manifest manifest) {
  // The loss of an older checkpoint must not hold up this one.
  const auto repair_pack = [this](Pack& pack) {
    if (may_lack_copies(pack)) replicator_.repair_surviving_pack(pack);
  };
  CommitRecord record{options_.epoch, id_, "", retention_.add_retained_checkpoints(id_, manifest, repair_pack)};
  are_inherited_packs_verified_ = true;
  PackWriter writer(replicator_, id_.position);
  ManifestLocation location;
  location.manifest = writer.append_blob(encode(manifest));
  location.references = writer.append_blob(encode(list_pack_references(manifest)));
  location.packs = writer.finish_packs();
  if (replicator_.is_degraded()) return false;
  record.manifest_location = nlohmann::json(location).dump();
  retention_.add_checkpoint(record, manifest);
  options_.observer->commit_checkpoint(record);
  return true;
}

}  // namespace reprise::storage
