#include "checkpoint/checkpoint_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <system_error>

#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::uint32_t report_fan_out = 16;
constexpr std::size_t max_files_per_batch = 256;
constexpr std::size_t scrubbed_packs_per_checkpoint = 16;
constexpr std::uint64_t end_position = std::numeric_limits<std::uint64_t>::max();
constexpr const char* finished_topic = "finished";

std::string get_report_topic(std::uint32_t node_index) { return fmt::format("report-{}", node_index); }

template <class T>
void append_all(std::vector<T>& target, const std::vector<T>& source) {
  target.insert(target.end(), source.begin(), source.end());
}

}  // namespace

CheckpointWriter::CheckpointWriter(Platform& platform, const StorageClientOptions& options, OutputPublisher* publisher)
    : disk_(platform.get_disk()),
      options_(options),
      publisher_(publisher),
      store_(platform, options),
      replicator_(store_, options),
      id_(options.resume_record ? options.resume_record->id : CheckpointId{}) {}

std::vector<std::uint32_t> CheckpointWriter::get_children() const {
  std::vector<std::uint32_t> children;
  for (std::uint32_t rank = 1; rank <= report_fan_out; ++rank) {
    const std::uint32_t child = options_.node_index * report_fan_out + rank;
    if (child < options_.members.size()) children.push_back(child);
  }
  return children;
}

std::uint32_t CheckpointWriter::get_parent() const { return (options_.node_index - 1) / report_fan_out; }

CheckpointWriter::Report CheckpointWriter::gather_reports(std::uint64_t position) {
  Report merged;
  merged.position = position;
  for (const std::uint32_t child : get_children()) {
    const auto report = decode<Report>(store_.receive_message(get_report_topic(child)));
    if (report.position != position) {
      throw Error(fmt::format("node {} saved stream position {} while node {} saved {}", child, report.position,
                              options_.node_index, position));
    }
    merged.is_complete &= report.is_complete;
    append_all(merged.packs, report.packs);
    append_all(merged.shards, report.shards);
  }
  return merged;
}

void CheckpointWriter::send_report(const Report& report) {
  store_.post_message(get_parent(), get_report_topic(options_.node_index), encode(report));
}

void CheckpointWriter::repair_checkpoint(Manifest manifest) {
  // One attempt is enough: the next checkpoint rewrites the tiles, and waits for the retained packs.
  Report own_report;
  for (std::size_t index = options_.node_index; index < manifest.packs.size(); index += options_.members.size()) {
    own_report.is_complete &= store_.repair_copies(manifest.packs[index]).is_success;
    own_report.packs.push_back(manifest.packs[index]);
  }
  Report report = gather_reports(id_.position);
  report.is_complete &= own_report.is_complete;
  append_all(report.packs, own_report.packs);
  if (!is_root()) return send_report(report);

  log_ = manifest.log;
  if (!log_.empty() && log_.back().size < log_block_bytes) log_.pop_back();
  insert_packs(retained_packs_, report.packs);
  are_retained_packs_verified_ = report.is_complete;
  manifest.packs = std::move(report.packs);
  if (report.is_complete) commit_manifest(manifest);
}

void CheckpointWriter::append_log(std::string_view bytes) {
  log_tail_->reserve(log_block_bytes);  // Untouched pages cost nothing, unlike repeated growth.
  if (log_tail_->append(bytes).size() < log_block_bytes) return;
  PackWriter writer(replicator_, id_.position + 1);
  append_all(log_, writer.append_blob(*log_tail_, {nullptr, 0, log_tail_}));
  log_tail_ = std::make_shared<std::string>();
  insert_packs(retained_packs_, writer.finish_packs());
}

void CheckpointWriter::begin_checkpoint(CheckpointId id, TileSpool& spool) {
  id_ = id;
  covered_log_block_count_ = log_.size();
  shard_writer_.emplace(store_, replicator_, id.position, std::exchange(previous_contents_, {}));
  covered_log_tail_ = shard_writer_->append_blob(*log_tail_, {nullptr, 0, log_tail_});
  spool.set_reusable_blocks(shard_writer_->list_reusable_blocks());
}

void CheckpointWriter::finish_checkpoint(TileSpool& spool, std::string_view metadata) {
  spool.drain_blocks([this](const SpooledBlock& block) { shard_writer_->save_block(block); });
  Manifest manifest;
  Report report;
  if (is_root()) {
    // A node posts its files before its report, so the catalog is complete only after the reports.
    report = gather_reports(id_.position);
    const OutputBatch catalog = publisher_->flush_outputs(store_, id_.position);
    manifest.log = log_;
    manifest.log.resize(covered_log_block_count_);
    retain_packs(catalog, manifest.log, report);
    append_all(manifest.log, covered_log_tail_);
    manifest.metadata = shard_writer_->append_blob(metadata);
    manifest.outputs = shard_writer_->append_blob(encode(catalog.files));
  }
  const Shard shard = shard_writer_->finish_shard();
  previous_contents_ = std::move(shard_writer_->get_contents());
  shard_writer_.reset();

  if (!is_root()) report = gather_reports(id_.position);
  report.is_complete &= !replicator_.is_degraded();
  report.shards.push_back(shard);
  for (const auto& [id, pack] : previous_contents_.packs) report.packs.push_back(pack);
  if (!is_root()) return send_report(report);

  manifest.packs = std::move(report.packs);
  manifest.shards = std::move(report.shards);
  if (report.is_complete) commit_manifest(manifest);
}

// The failure of a member starts a new epoch, whose repair_checkpoint() covers all packs. Within an epoch it suffices
// to verify the copies on other nodes, which may leave unnoticed, and a few more in rotation against silent corruption.
void CheckpointWriter::retain_packs(const OutputBatch& catalog, const Blob& log, Report& report) {
  insert_packs(retained_packs_, catalog.packs);
  std::set<PackId> referenced_ids;
  for (const Block& block : log) referenced_ids.insert(block.pack);
  for (const OutputEntry& file : catalog.files) {
    for (const Block& block : file.content) referenced_ids.insert(block.pack);
  }
  std::erase_if(retained_packs_, [&](const auto& entry) {
    const bool is_for_later_checkpoint = entry.first.epoch == options_.epoch && entry.second.position > id_.position;
    return !is_for_later_checkpoint && !referenced_ids.contains(entry.first);
  });

  std::set<NodeId> member_ids;
  for (const StoragePeer& member : options_.members) member_ids.insert(member.id);
  if (scrub_cursor_ >= referenced_ids.size()) scrub_cursor_ = 0;
  std::size_t index = 0;
  for (const PackId& id : referenced_ids) {
    Pack& pack = retained_packs_.at(id);
    const bool is_scrubbed = index >= scrub_cursor_ && index < scrub_cursor_ + scrubbed_packs_per_checkpoint;
    const auto member_copy_count = static_cast<std::size_t>(std::count_if(
        pack.holders.begin(), pack.holders.end(), [&](NodeId holder) { return member_ids.contains(holder); }));
    if (is_scrubbed || member_copy_count < store_.get_required_copy_count() || !are_retained_packs_verified_)
      replicator_.repair_pack(pack);
    report.packs.push_back(pack);
    ++index;
  }
  scrub_cursor_ += scrubbed_packs_per_checkpoint;
  are_retained_packs_verified_ = true;
}

void CheckpointWriter::commit_manifest(const Manifest& manifest) {
  PackWriter writer(replicator_, id_.position);
  ManifestLocation location;
  location.manifest = writer.append_blob(encode(manifest));
  location.packs = writer.finish_packs();
  if (replicator_.is_degraded()) return;
  options_.observer->commit_checkpoint({options_.epoch, id_, nlohmann::json(location).dump()});
}

void CheckpointWriter::save_outputs(std::span<const StagedOutput> outputs, std::uint64_t position) {
  while (!outputs.empty()) {
    const auto batch_outputs = outputs.first(std::min(outputs.size(), max_files_per_batch));
    PackWriter writer(replicator_, position, 1);
    OutputBatch batch;
    for (const StagedOutput& output : batch_outputs) {
      batch.files.push_back({output.final_path, output.position, save_output(writer, output)});
    }
    batch.packs = writer.finish_packs();
    store_.post_message(0, output_topic, encode(batch));
    outputs = outputs.subspan(batch_outputs.size());
  }
}

Blob CheckpointWriter::save_output(PackWriter& writer, const StagedOutput& output) {
  try {
    Blob content;
    const auto file = disk_.open_file(output.staging_path, OpenMode::read);
    const std::uint64_t size = file->get_size();
    for (std::uint64_t offset = 0; offset < size; offset += max_block_bytes) {
      append_all(content,
                 writer.append_blob(file->read(offset, std::min<std::uint64_t>(size - offset, max_block_bytes))));
    }
    disk_.remove(output.staging_path);
    return content;
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot read the staged output file '{}': {}", output.final_path, error.what()));
  }
}

void CheckpointWriter::finish_outputs() {
  const Report report = gather_reports(end_position);
  if (is_root()) {
    publisher_->flush_outputs(store_, end_position);
    // Only now, since each batch in the queue would need a confirmation of its own.
    publisher_->prepare_exit();
    publisher_->flush_outputs(store_, end_position);
  } else {
    send_report(report);
    store_.receive_message(finished_topic);
  }
  for (const std::uint32_t child : get_children()) store_.post_message(child, finished_topic, {});
}

}  // namespace reprise::storage
