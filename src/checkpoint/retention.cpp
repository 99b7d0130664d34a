#include "checkpoint/retention.hpp"

#include <fmt/format.h>

#include <set>

#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::uint64_t max_trailing_task_count = 100'000;

bool is_requested_by_program(const CheckpointId& id) {
  return (id.kind == CheckpointKind::requested || id.kind == CheckpointKind::before_request) && !id.is_after_load;
}

template <class Packs>
void append_ids(std::vector<PackId>& ids, const Packs& packs) {
  for (const Pack& pack : packs) ids.push_back(pack.id);
}

std::vector<PackId> list_own_packs(const Manifest& manifest) {
  std::vector<PackId> ids = manifest.own_packs;
  if (manifest.retained.empty()) append_ids(ids, manifest.packs);
  return ids;
}

void append_ids(std::vector<PackId>& ids, const std::vector<OutputSegment>& segments) {
  for (const OutputSegment& segment : segments) {
    for (const Blob* blob : {&segment.records, &segment.packs}) {
      for (const Block& block : *blob) ids.push_back(block.pack);
    }
  }
}

/// Whether RetainedCheckpoint::output_segments is the catalog of `id` even if it is empty. Version 0.4.0 kept none.
bool has_own_catalog(const CheckpointId& id) { return !id.name.empty() && id.origin_epoch != 0; }

/// Describes the checkpoint whose `manifest` is at `record.manifest_location`.
RetainedCheckpoint describe_checkpoint(const CommitRecord& record, const Manifest& manifest) {
  RetainedCheckpoint checkpoint{manifest.own_location.empty() ? record.manifest_location : manifest.own_location,
                                list_own_packs(manifest)};
  append_ids(checkpoint.packs, get_manifest_location({record.epoch, record.id, checkpoint.manifest_location}).packs);
  if (!record.id.name.empty()) checkpoint.output_segments = manifest.output_segments;
  return checkpoint;
}

}  // namespace

void Retention::set_resumed_checkpoint(const CommitRecord& record, const Manifest& manifest) {
  for (std::size_t index = 0; index < record.retained.size(); ++index)
    entries_.push_back({record.retained[index], manifest.retained.at(index)});
  forks_ = record.forks;
  if (record.selected_index == 0) return add_checkpoint(record, manifest);
  if (forks_.size() >= max_fork_count) forks_.erase(forks_.begin());
  forks_.push_back({epoch_, record.id.origin_epoch, record.id.position});
  // A fallback tries the ancestors in their order, in which another branch may have advanced the one that it began at.
  std::vector<Entry> ancestors;
  const auto is_ancestor = [&](const Entry& entry) { return is_descendant(record.id, entry.id, forks_); };
  std::ranges::copy_if(entries_, std::back_inserter(ancestors), is_ancestor);
  std::ranges::stable_sort(ancestors, std::greater(), [](const Entry& entry) { return entry.id.position; });
  auto ancestor = ancestors.begin();
  for (Entry& entry : entries_) {
    if (is_ancestor(entry)) entry = std::move(*ancestor++);
  }
  entries_.insert(entries_.begin(), {record.id, manifest.retained.back()});
  insert_packs(packs_, manifest.packs);
}

// An automatic checkpoint may lie among the reads and outputs after the last step. Reads add nothing to the task count,
// and outputs little. So may any number of loads, whose checkpoints therefore replace no fallback.
std::set<std::size_t> Retention::find_fallbacks(const CheckpointId& id) const {
  std::set<std::size_t> indices;
  // The next epoch must keep the outputs of the last acknowledged checkpoint too.
  if (id.is_provisional) indices.insert(0);
  if (!has_final_checkpoint_ || is_requested_by_program(id)) return indices;
  std::size_t missing_count = is_final(id.kind) ? 2 : 1;
  bool has_load = false;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const CheckpointId& other = entries_[index].id;
    if (!is_descendant(id, other, forks_)) continue;
    const std::uint64_t trailing_task_count = id.task_count - other.task_count;
    const bool is_near = trailing_task_count <= std::min(id.task_count / 100, max_trailing_task_count);
    // In a short run, the outputs that follow a request may be any share of the tasks.
    if (is_requested_by_program(other) && (trailing_task_count <= max_trailing_task_count || missing_count != 0)) {
      indices.insert(index);
      break;
    }
    if (other.is_after_load) {
      if ((is_near || missing_count != 0) && !std::exchange(has_load, true)) indices.insert(index);
      continue;
    }
    if (other.task_count == id.task_count || missing_count == 0) continue;
    indices.insert(index);
    missing_count = is_near ? missing_count - 1 : 0;
  }
  return indices;
}

std::vector<CheckpointId> Retention::add_retained_checkpoints(const CheckpointId& id, Manifest& manifest,
                                                              const PackRepair& repair_packs) {
  // A resumed checkpoint is committed again, and replaces itself.
  if (!entries_.empty() && entries_.front().id.position == id.position) entries_.erase(entries_.begin());
  // A longer run may not match a final checkpoint, so that does not count. A named one does only if the user has asked
  // for none but the newest.
  const auto is_counted = [this](const CheckpointId& other) { return other.name.empty() || kept_count_ == 1; };
  std::uint32_t count = !is_final(id.kind) && is_counted(id) ? 1 : 0;
  std::vector<CheckpointId> ids;
  std::set<PackId> pack_ids;
  std::set<PackId> expiring_ids;
  const std::set<std::size_t> fallbacks = find_fallbacks(id);
  std::size_t index = 0;
  for (Entry& entry : std::exchange(entries_, {})) {
    const bool is_fallback = fallbacks.contains(index++);
    // After a resume from an older checkpoint, the later ones stay until the run has made up for them.
    const bool is_ahead = entry.id.position > id.position;
    const bool is_recent = !is_ahead && is_counted(entry.id) && ++count <= kept_count_;
    if (entry.id.name.empty() ? !is_ahead && !is_recent && !is_fallback : entry.id.name == id.name) continue;
    ids.push_back(entry.id);
    manifest.retained.push_back(entry.content);
    const bool is_expiring = entry.id.kind == CheckpointKind::automatic && entry.id.name.empty() && !is_ahead &&
                             !is_recent && !is_final(id.kind);
    (is_expiring ? expiring_ids : pack_ids).insert(entry.content.packs.begin(), entry.content.packs.end());
    entries_.push_back(std::move(entry));
  }
  std::erase_if(expiring_ids, [&](const PackId& pack_id) { return pack_ids.contains(pack_id); });
  pack_ids.insert(expiring_ids.begin(), expiring_ids.end());
  if (std::ranges::count_if(ids, [](const CheckpointId& other) { return !other.name.empty(); }) >=
          max_named_checkpoint_count &&
      !id.name.empty()) {
    throw Error(fmt::format("cannot save the checkpoint \"{}\": a run keeps at most {} named checkpoints", id.name,
                            max_named_checkpoint_count));
  }
  std::erase_if(packs_, [&](const auto& entry) { return !pack_ids.contains(entry.first); });
  if (!ids.empty()) append_ids(manifest.own_packs, manifest.packs);
  for (const Pack& pack : manifest.packs) pack_ids.erase(pack.id);
  std::vector<Pack*> packs(pack_ids.size());
  std::ranges::transform(pack_ids, packs.begin(), [this](const PackId& pack_id) { return &packs_.at(pack_id); });
  if (repair_packs) repair_packs(packs, expiring_ids);
  for (const Pack* pack : packs) manifest.packs.push_back(*pack);
  return ids;
}

void Retention::add_checkpoint(const CommitRecord& record, const Manifest& manifest) {
  entries_.insert(entries_.begin(), {record.id, describe_checkpoint(record, manifest)});
  // The user has asked to be able to return to it, which after a takeover needs the copies of its outputs.
  if (kept_count_ > 1 && !is_final(record.id.kind)) entries_.front().content.output_segments = manifest.output_segments;
  insert_packs(packs_, manifest.packs);
  insert_packs(packs_, get_manifest_location(record).packs);
}

Manifest merge_manifests(const CommitRecord& record, Manifest newest, Manifest selected) {
  // The order is that of `record.retained`, followed by the selected checkpoint.
  selected.retained = newest.retained;
  selected.retained.insert(selected.retained.begin(), describe_checkpoint(record, newest));
  const auto entry = selected.retained.begin() + record.selected_index;
  std::rotate(entry, entry + 1, selected.retained.end());

  std::vector<OutputSegment> segments = selected.retained.back().output_segments;
  const bool has_catalog = !segments.empty() || has_own_catalog(record.id);
  // The new branch forgets the outputs that the other checkpoints still need from the newest one's catalog.
  for (std::size_t index = 0; index < record.retained.size(); ++index) {
    RetainedCheckpoint& other = selected.retained[index];
    if (!other.output_segments.empty() || has_own_catalog(record.retained[index]) ||
        (!has_catalog && record.retained[index].position <= record.id.position))
      continue;
    other.output_segments = newest.output_segments;
    append_ids(other.packs, other.output_segments);
  }
  selected.abandoned_catalogs = std::move(newest.abandoned_catalogs);
  if (!newest.output_segments.empty()) {
    selected.abandoned_catalogs.push_back({newest.output_segments, record.id.origin_epoch, record.id.position,
                                           record.epoch, is_final(record.retained.at(0).kind)});
  }
  selected.outputs = has_catalog ? Blob{} : std::move(newest.outputs);
  selected.output_segments = std::move(has_catalog ? segments : newest.output_segments);
  selected.own_packs = selected.retained.back().packs;
  append_ids(selected.own_packs, selected.output_segments);
  for (const AbandonedCatalog& catalog : selected.abandoned_catalogs) append_ids(selected.own_packs, catalog.segments);
  selected.packs = std::move(newest.packs);
  std::ranges::copy(get_manifest_location(record).packs, std::back_inserter(selected.packs));
  return selected;
}

std::vector<Blob> list_retained_output_packs(const Manifest& manifest) {
  std::set<std::string> keys;
  for (const OutputSegment& segment : manifest.output_segments) keys.insert(encode(segment.packs));
  std::vector<Blob> lists;
  const auto add_lists = [&](const std::vector<OutputSegment>& segments) {
    for (const OutputSegment& segment : segments) {
      if (keys.insert(encode(segment.packs)).second) lists.push_back(segment.packs);
    }
  };
  for (const RetainedCheckpoint& checkpoint : manifest.retained) add_lists(checkpoint.output_segments);
  for (const AbandonedCatalog& catalog : manifest.abandoned_catalogs) add_lists(catalog.segments);
  return lists;
}

void remove_retained_checkpoints(Manifest& manifest) {
  const std::vector<PackId> ids = list_own_packs(manifest);
  const std::set<PackId> own_ids(ids.begin(), ids.end());
  std::erase_if(manifest.packs, [&](const Pack& pack) { return !own_ids.contains(pack.id); });
  manifest.own_packs.clear();
  manifest.own_location.clear();
  manifest.retained.clear();
}

}  // namespace reprise::storage
