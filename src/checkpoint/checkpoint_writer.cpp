#include "checkpoint/checkpoint_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "checkpoint/referenced_packs.hpp"
#include "checkpoint/report_tree.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::size_t scrubbed_packs_per_checkpoint = 16;
/// A manifest that retains more checkpoints is not kept itself, or their space would grow with the square of their
/// count.
constexpr std::size_t max_kept_retained_count = 4;
constexpr Duration max_repair_delay = std::chrono::seconds(10);

std::string get_report_topic(std::uint32_t node_index) { return fmt::format("report-{}", node_index); }

std::set<PackId> list_pack_ids(std::span<const Pack> packs) {
  std::set<PackId> ids;
  for (const Pack& pack : packs) ids.insert(pack.id);
  return ids;
}

template <class T>
void append_all(std::vector<T>& target, const std::vector<T>& source) {
  target.insert(target.end(), source.begin(), source.end());
}

}  // namespace

CheckpointWriter::CheckpointWriter(Platform& platform, const StorageClientOptions& options)
    : platform_(platform),
      options_(options),
      outputs_(*options.outputs),
      progress_(platform, *options.observer, "saving a checkpoint"),
      store_(platform, options),
      replicator_(platform, store_, options),
      id_(options.resume_record ? options.resume_record->id : CheckpointId{}),
      monitor_(platform.create_monitor()),
      log_(platform, options, replicator_),
      retention_(options) {
  for (const StoragePeer& member : options.members) member_indices_.emplace(member.id, member_indices_.size());
}

void CheckpointWriter::set_reusable_contents(ShardContents contents) {
  const std::scoped_lock lock(*monitor_);
  reusable_contents_ = std::move(contents);
}

// With its former holders, the next checkpoint would rebuild the lost copy of a pack again.
void CheckpointWriter::update_reusable_packs(std::span<const Pack> packs) {
  const std::scoped_lock lock(*monitor_);
  for (const Pack& pack : packs) {
    const auto entry = reusable_contents_.packs.find(pack.id);
    if (entry != reusable_contents_.packs.end()) entry->second.pack = pack;
  }
}

std::unique_ptr<ShardWriter> CheckpointWriter::create_shard_writer(std::uint64_t position) {
  std::unique_lock lock(*monitor_);
  ShardContents contents = std::exchange(reusable_contents_, {});
  lock.unlock();
  return std::make_unique<ShardWriter>(platform_, options_, replicator_, position, std::move(contents));
}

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
    append_all(merged.metadata, report.metadata);
    append_all(merged.output_packs, report.output_packs);
  }
  return merged;
}

void CheckpointWriter::send_report(const Report& report) {
  store_.post_message(get_report_parent(options_.node_index), get_report_topic(options_.node_index), encode(report));
}

// The node with the writer's index has loaded the pack's tiles. With a copy of its own, it need not write them again.
// Otherwise a holder has the pack on its own disk, and already exchanges copies with the other holders.
bool CheckpointWriter::is_repaired_here(const Pack& pack) const {
  const std::uint32_t writer_index = pack.id.writer_index;
  if (writer_index < options_.members.size() &&
      (is_holder(pack, options_.members[writer_index].id) ||
       !std::ranges::all_of(pack.holders, std::bind_front(&CheckpointWriter::is_member, this))))
    return writer_index == options_.node_index;
  for (const NodeId holder : pack.holders) {
    const auto member = member_indices_.find(holder);
    if (member != member_indices_.end()) return member->second == options_.node_index;
  }
  return pack.checksum[0] % options_.members.size() == options_.node_index;
}

bool CheckpointWriter::repair_resumed_pack(const Pack& pack, std::vector<Pack>& changed_packs) {
  const auto is_on_member = std::bind_front(&CheckpointWriter::is_member, this);
  Pack repaired = pack;
  // Members replace the copies on spares: those of outputs, which node 0 would have to verify at every checkpoint, and
  // those of a failed node that has returned, whose successor needs them.
  if ((pack.id.is_output() || !is_holder(pack, options_.members[options_.node_index].id)) &&
      !store_.are_spares_required() && std::ranges::any_of(pack.holders, is_on_member))
    std::erase_if(repaired.holders, std::not_fn(is_on_member));
  // No further checkpoint begins before a provisional one is acknowledged.
  if (options_.is_resume_record_provisional) replicator_.repair_pack(repaired);
  if (options_.is_resume_record_provisional ? replicator_.is_degraded() : !store_.repair_copies(repaired).is_success)
    return false;
  if (!std::ranges::is_permutation(repaired.holders, pack.holders)) changed_packs.push_back(std::move(repaired));
  return true;
}

// The outputs grow with the run. OutputCatalog verifies the content of all their packs in rotation.
void CheckpointWriter::erase_present_packs(std::vector<Pack>& packs) {
  constexpr std::size_t max_verified_count = 64;
  constexpr std::uint64_t max_verified_bytes = 2 * max_pack_bytes;
  constexpr std::size_t batch_size = 256;
  std::ranges::sort(packs, std::greater(), &Pack::id);
  std::vector<Pack> earlier_packs;
  std::size_t verified_count = 0;
  std::uint64_t verified_bytes = 0;
  std::erase_if(packs, [&](const Pack& pack) {
    if (!std::ranges::all_of(pack.holders, std::bind_front(&CheckpointWriter::is_member, this))) return false;
    if (++verified_count <= max_verified_count && (verified_bytes += pack.size) <= max_verified_bytes) return false;
    earlier_packs.push_back(pack);
    return true;
  });
  for (std::size_t begin = 0; begin < earlier_packs.size(); begin += batch_size) {
    const auto batch = std::span(earlier_packs).subspan(begin, std::min(batch_size, earlier_packs.size() - begin));
    if (!store_.are_copies_present(batch)) packs.insert(packs.end(), batch.begin(), batch.end());
  }
}

bool CheckpointWriter::repair_checkpoint(Manifest manifest) {
  if (is_root()) outputs_.resume_catalog(store_, manifest);
  if (!outputs_.needs_collection()) manifest.abandoned_catalogs.clear();
  if (is_root()) update_spares();
  auto [output_packs, retained_output_packs] = list_output_packs(manifest);
  for (std::vector<Pack>* packs : {&output_packs, &retained_output_packs})
    std::erase_if(*packs, [this](const Pack& pack) { return !is_repaired_here(pack) || store_.is_released(pack); });
  // A cloud may take the leaving machines before all copies are rebuilt.
  for (const std::vector<Pack>* packs : {&manifest.packs, &output_packs, &retained_output_packs}) {
    for (const Pack& pack : *packs) {
      if (is_repaired_here(pack)) store_.fetch_last_copy(pack);
    }
  }
  // One attempt is enough: the next checkpoint rewrites the tiles, and waits for the inherited packs.
  Report own_report;
  // The whole run waits for the node that restores the lost node's tiles, from the holders that have most to repair.
  store_.start_yielding_to_restores(max_repair_delay);
  for (const Pack& pack : manifest.packs) {
    if (is_repaired_here(pack)) own_report.is_complete &= repair_resumed_pack(pack, own_report.packs);
  }
  update_reusable_packs(own_report.packs);
  erase_present_packs(output_packs);
  for (const Pack& pack : output_packs) own_report.is_complete &= repair_resumed_pack(pack, own_report.output_packs);
  // These lists are never rewritten, so a later read finds the new copies by asking all nodes.
  for (Pack& pack : retained_output_packs) replicator_.repair_surviving_pack(pack);
  store_.start_yielding_to_restores(Duration::zero());
  Report report = gather_reports(id_.position);
  report.is_complete &= own_report.is_complete;
  append_all(report.packs, own_report.packs);
  append_all(report.output_packs, own_report.output_packs);
  if (!is_root()) {
    send_report(report);
    return false;
  }

  outputs_.update_packs(report.output_packs, report.is_complete);
  log_.resume_log(manifest);
  std::erase_if(manifest.abandoned_catalogs,
                [&](const AbandonedCatalog& catalog) { return is_collected(catalog, manifest); });
  for (AbandonedCatalog& catalog : manifest.abandoned_catalogs) {
    if (catalog.resume_time == 0) catalog.resume_time = start_time_.time_since_epoch() / std::chrono::nanoseconds(1);
  }
  abandoned_catalogs_ = manifest.abandoned_catalogs;
  insert_packs(inherited_packs_, manifest.packs);
  insert_packs(inherited_packs_, report.packs);
  are_inherited_packs_verified_ = report.is_complete;
  for (Pack& pack : manifest.packs) pack = inherited_packs_.at(pack.id);
  retention_.set_resumed_checkpoint(options_.resume_record.value(), manifest);
  if (report.is_complete) recently_verified_ids_ = list_pack_ids(manifest.packs);
  remove_retained_checkpoints(manifest);
  return report.is_complete && commit_manifest(std::move(manifest));
}

std::pair<std::vector<Pack>, std::vector<Pack>> CheckpointWriter::list_output_packs(const Manifest& manifest) {
  PackTable packs;
  insert_packs(packs, manifest.packs);
  std::set<PackId> ids;
  const auto read_list = [&](const Blob& list, std::vector<Pack>& new_packs) {
    for (Pack& pack : decode<std::vector<Pack>>(store_.read_relayed_blob(packs, list))) {
      if (ids.insert(pack.id).second) new_packs.push_back(std::move(pack));
    }
  };
  std::pair<std::vector<Pack>, std::vector<Pack>> lists;
  for (const OutputSegment& segment : manifest.output_segments) read_list(segment.packs, lists.first);
  for (const Blob& list : list_retained_output_packs(manifest)) read_list(list, lists.second);
  return lists;
}

bool CheckpointWriter::is_collected(const AbandonedCatalog& catalog, const Manifest& manifest) {
  PackTable packs;
  insert_packs(packs, manifest.packs);
  return std::ranges::all_of(catalog.segments, [&](const OutputSegment& segment) {
    const auto output_packs = decode<std::vector<Pack>>(store_.read_blob(packs, segment.packs));
    return std::ranges::all_of(output_packs, std::bind_front(&ReplicatedStore::is_released, &store_));
  });
}

bool CheckpointWriter::update_spares() {
  if (options_.is_directory_shared) return false;
  std::set<std::uint64_t> incarnations;
  for (const StoragePeer& agent : store_.list_agents()) {
    if (!is_member(agent.id) && !agent.is_leaving) incarnations.insert(agent.incarnation);
  }
  const bool has_changed = std::exchange(spare_incarnations_, incarnations).value_or(incarnations) != incarnations;
  if (has_changed) store_.update_required_copy_count();
  return has_changed;
}

void CheckpointWriter::repair_output_packs_of_spares(const Manifest& manifest) {
  if (list_retained_output_packs(manifest).empty()) return;
  for (Pack& pack : list_output_packs(manifest).second) {
    const bool is_on_members = std::ranges::all_of(pack.holders, std::bind_front(&CheckpointWriter::is_member, this));
    if ((store_.are_spares_required() || !is_on_members) && !store_.is_released(pack))
      replicator_.repair_surviving_pack(pack);
  }
}

void CheckpointWriter::begin_checkpoint(const CheckpointId& id) {
  if (is_root() && !spare_incarnations_) update_spares();
  id_ = id;
  id_.origin_epoch = options_.epoch;
  log_.flush_blocks(id.position);
  insert_packs(inherited_packs_, log_.take_packs());
  covered_log_blocks_ = log_.get_blocks();
  covered_log_gap_ = log_.get_gap();
  log_tail_ = log_.get_tail();
  covered_log_tail_bytes_ = log_tail_->size();
}

bool CheckpointWriter::finish_checkpoint(ShardWriter& shard_writer, std::string_view metadata) {
  Manifest manifest;
  Blob log_tail;
  if (is_root()) {
    log_tail =
        shard_writer.append_blob(std::string_view(*std::exchange(log_tail_, {})).substr(0, covered_log_tail_bytes_));
  }
  const Blob own_metadata = shard_writer.append_blob(metadata);
  replicator_.set_own_copy_sufficient(id_.is_provisional);
  const Shard shard = shard_writer.finish_shard(progress_);
  replicator_.set_own_copy_sufficient(false);
  ShardContents contents = shard_writer.take_contents();
  contents.own_directory = store_.get_own_directory();

  Report report = gather_reports(id_.position);
  report.is_complete &= outputs_.save_outputs(store_);
  report.shards.push_back(shard);
  append_all(report.metadata, own_metadata);
  for (const auto& [id, use] : contents.packs) report.packs.push_back(use.pack);
  set_reusable_contents(std::move(contents));
  report.is_complete &= !replicator_.is_degraded();
  if (!is_root()) {
    send_report(report);
    return false;
  }

  store_.check_shared_packs(report.packs, id_.position);
  have_spares_changed_ |= update_spares();
  if (have_spares_changed_ && store_.are_spares_required()) {
    are_inherited_packs_verified_ = false;
    outputs_.invalidate_copies();
  }
  // The success of the run releases all copies.
  if (!is_final(id_.kind)) outputs_.replicate_outputs(store_, id_.position);
  PackWriter segment_writer(replicator_, id_.position);
  manifest.output_segments = outputs_.write_catalog(id_.position, store_, replicator_, segment_writer);
  if (!std::exchange(are_catalogs_compact_, true))
    outputs_.compact_catalogs(abandoned_catalogs_, retention_.get_forks(), store_, inherited_packs_, segment_writer);
  insert_packs(inherited_packs_, segment_writer.finish_packs());
  manifest.abandoned_catalogs = abandoned_catalogs_;
  manifest.log = std::exchange(covered_log_blocks_, {});
  manifest.log_gap = covered_log_gap_;
  inherit_packs(manifest, report);
  append_all(manifest.log, log_tail);
  manifest.packs = std::move(report.packs);
  manifest.shards = std::move(report.shards);
  manifest.metadata = std::move(report.metadata);
  return report.is_complete && commit_manifest(std::move(manifest));
}

// The failure of a member starts a new epoch, whose repair_checkpoint() covers all packs. Within an epoch it suffices
// to verify the copies on other nodes, which may leave unnoticed, and a few more in rotation against silent corruption.
void CheckpointWriter::inherit_packs(const Manifest& manifest, Report& report) {
  std::set<PackId> referenced_ids;
  for (const Block& block : manifest.log) referenced_ids.insert(block.pack);
  const auto add_segments = [&](const std::vector<OutputSegment>& segments) {
    for (const OutputSegment& segment : segments) {
      for (const Block& block : segment.records) referenced_ids.insert(block.pack);
      for (const Block& block : segment.packs) referenced_ids.insert(block.pack);
    }
  };
  add_segments(manifest.output_segments);
  for (const AbandonedCatalog& catalog : manifest.abandoned_catalogs) add_segments(catalog.segments);
  std::erase_if(inherited_packs_, [&](const auto& entry) {
    const bool is_for_later_checkpoint = entry.first.epoch == options_.epoch && entry.second.position > id_.position;
    return !is_for_later_checkpoint && !referenced_ids.contains(entry.first);
  });

  if (scrub_cursor_ >= referenced_ids.size()) scrub_cursor_ = 0;
  std::size_t index = 0;
  std::vector<Pack> verified_packs;
  for (const PackId& id : referenced_ids) {
    const Pack& pack = inherited_packs_.at(id);
    const bool is_scrubbed = index >= scrub_cursor_ && index < scrub_cursor_ + scrubbed_packs_per_checkpoint;
    (is_scrubbed || may_lack_copies(pack) ? verified_packs : report.packs).push_back(pack);
    ++index;
  }
  replicator_.repair_packs(verified_packs);
  insert_packs(inherited_packs_, verified_packs);
  append_all(report.packs, verified_packs);
  scrub_cursor_ += scrubbed_packs_per_checkpoint;
}

std::size_t CheckpointWriter::count_member_copies(const Pack& pack) const {
  return std::ranges::count_if(pack.holders, std::bind_front(&CheckpointWriter::is_member, this));
}

bool CheckpointWriter::may_lack_copies(const Pack& pack) const {
  const std::size_t member_copy_count = count_member_copies(pack);
  const bool needs_spare_copy = store_.are_spares_required() && member_copy_count < pack.holders.size();
  return member_copy_count < store_.get_required_copy_count() || needs_spare_copy || !are_inherited_packs_verified_;
}

void CheckpointWriter::repair_retained_packs(std::span<Pack* const> packs, const std::set<PackId>& expiring_ids) {
  std::vector<Pack*> older_packs;
  const std::set<PackId> postponed_ids = std::exchange(unrepaired_ids_, {});
  for (Pack* pack : packs) {
    if (may_lack_copies(*pack) || postponed_ids.contains(pack->id)) {
      // Spreading the previous checkpoint over returned machines would send the whole state through this node.
      const bool is_postponed =
          expiring_ids.contains(pack->id) && count_member_copies(*pack) >= store_.get_required_copy_count();
      // The loss of an older checkpoint must not hold up this one.
      is_postponed ? void(unrepaired_ids_.insert(pack->id)) : replicator_.repair_surviving_pack(*pack);
    }
    // Most runs keep only the previous checkpoint, and only until the next one. Node 0 then contacts no holder.
    if (options_.kept_checkpoint_count == 1 && recently_verified_ids_.contains(pack->id)) continue;
    if (pack->id.epoch != options_.epoch || pack->position < committed_position_) older_packs.push_back(pack);
  }
  scrubber_.scrub_packs(older_packs);
}

void CheckpointWriter::write_own_manifest(Manifest& manifest) {
  Manifest own_manifest = manifest;
  remove_retained_checkpoints(own_manifest);
  PackWriter writer(replicator_, id_.position);
  ManifestLocation location;
  location.manifest = writer.append_blob(encode(own_manifest));
  location.packs = writer.finish_packs();
  append_all(manifest.packs, location.packs);
  manifest.own_location = nlohmann::json(location).dump();
}

bool CheckpointWriter::commit_manifest(Manifest manifest) {
  std::set<PackId> own_ids = list_pack_ids(manifest.packs);
  CommitRecord record{options_.epoch, id_, "",
                      retention_.add_retained_checkpoints(
                          id_, manifest, std::bind_front(&CheckpointWriter::repair_retained_packs, this))};
  record.forks = retention_.get_forks();
  if (std::exchange(have_spares_changed_, false)) repair_output_packs_of_spares(manifest);
  are_inherited_packs_verified_ = true;
  committed_position_ = id_.position;
  if (manifest.retained.size() > max_kept_retained_count) write_own_manifest(manifest);
  PackWriter writer(replicator_, id_.position);
  ManifestLocation location;
  location.manifest = writer.append_blob(encode(manifest));
  location.references = writer.append_blob(encode(list_pack_references(manifest)));
  location.packs = writer.finish_packs();
  if (replicator_.is_degraded()) return false;
  location.has_diverted_copies = store_.has_diverted_outputs() || store_.has_diverted_copies(manifest.packs) ||
                                 store_.has_diverted_copies(location.packs);
  outputs_.check_outputs(store_, id_.position, location);
  record.manifest_location = nlohmann::json(location).dump();
  retention_.add_checkpoint(record, manifest);
  own_ids.merge(list_pack_ids(location.packs));
  recently_verified_ids_ = std::move(own_ids);
  options_.observer->commit_checkpoint(record);
  return true;
}

}  // namespace reprise::storage
