#include "reprise/saved_checkpoint.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "checkpoint/stored_run.hpp"
#include "data/bytes.hpp"
#include "stream/checkpoint_metadata.hpp"
#include "stream/future_state.hpp"

namespace reprise {

struct SavedCheckpoint::Contents {
  /// The blocks of all tiles of a field, in order.
  struct FieldBlocks {
    storage::Blob blocks;
    std::vector<std::size_t> offsets{0};  ///< The start of each block, and the end of the last.
  };

  storage::StoredRun run;
  CheckpointId id{};
  storage::Manifest manifest{};
  CheckpointMetadata metadata{};
  std::vector<SavedField> fields{};
  std::map<std::uint32_t, FieldBlocks> blocks_by_slot{};

  void read_indices() {
    std::map<TileKey, storage::Blob> tiles;
    for (const storage::Shard& shard : manifest.shards) {
      if (shard.index.empty()) continue;
      for (auto& tile : storage::decode<std::vector<storage::TileEntry>>(run.read_blob(shard.index)))
        tiles[tile.key] = std::move(tile.content);
    }
    std::map<std::uint32_t, std::size_t> field_indices;
    for (const SavedFieldEntry& entry : metadata.fields) {
      field_indices[entry.slot] = fields.size();
      fields.push_back({entry.name,
                        entry.slot,
                        entry.type,
                        {},
                        entry.axes,
                        metadata.get_grid_variant(entry.variant_index),
                        entry.keeps_ghost_cells});
      blocks_by_slot[entry.slot];
    }
    for (const auto& [key, content] : tiles) {
      if (field_indices.try_emplace(key.field, fields.size()).second) fields.push_back({"", key.field, {1}});
      std::vector<std::size_t>& tile_sizes = fields[field_indices[key.field]].tile_sizes;
      tile_sizes.resize(key.tile);
      tile_sizes.push_back(get_total_size(content));
      FieldBlocks& field = blocks_by_slot[key.field];
      for (const storage::Block& block : content) {
        field.blocks.push_back(block);
        field.offsets.push_back(field.offsets.back() + block.size);
      }
    }
  }
};

SavedCheckpoint::SavedCheckpoint(const std::string& directory, std::string_view name) {
  Contents contents{storage::StoredRun(directory)};
  const std::uint32_t index = find_checkpoint(contents.run.get_record(), name);
  contents.id = list_checkpoints(contents.run.get_record())[index];
  contents.manifest = contents.run.read_manifest(index);
  contents.metadata = decode_metadata(contents.run.read_blob(contents.manifest.metadata));
  contents.read_indices();
  contents_ = std::make_shared<const Contents>(std::move(contents));
}

std::string SavedCheckpoint::get_name() const { return get_checkpoint_name(contents_->id); }

bool SavedCheckpoint::is_requested() const { return contents_->id.kind != CheckpointKind::automatic; }

std::uint64_t SavedCheckpoint::get_position() const { return contents_->metadata.stream.position; }

std::uint64_t SavedCheckpoint::get_task_count() const { return contents_->id.task_count; }

std::uint64_t SavedCheckpoint::get_wait_count() const {
  if (contents_->metadata.loop) throw Error("a checkpoint with loop state does not record all waits");
  std::uint64_t count = 0;
  std::uint64_t offset = 0;  // Of the next header in `bytes`.
  std::string bytes;
  for (const storage::Block& block : contents_->manifest.log) {
    bytes += contents_->run.read_blob({&block, 1});
    for (; offset + sizeof(LogHeader) <= bytes.size(); ++count)
      offset += sizeof(LogHeader) + parse_payload<LogHeader>(std::string_view(bytes).substr(offset)).size;
    const std::size_t parsed_size = std::min<std::uint64_t>(offset, bytes.size());
    bytes.erase(0, parsed_size);
    offset -= parsed_size;
  }
  return count;
}

std::vector<SavedFuture> SavedCheckpoint::get_futures() const {
  std::vector<SavedFuture> futures;
  for (const ValueEntry& entry : parse_entries(contents_->metadata.future_values))
    futures.push_back({entry.key, std::string(entry.value)});
  return futures;
}

const std::vector<SavedField>& SavedCheckpoint::get_fields() const { return contents_->fields; }

std::string SavedCheckpoint::read_tile(const SavedField& field, std::size_t tile) const {
  if (tile >= field.tile_sizes.size()) return {};
  const std::size_t begin = std::reduce(field.tile_sizes.begin(), field.tile_sizes.begin() + tile);
  return read_bytes(field, begin, begin + field.tile_sizes[tile]);
}

std::string SavedCheckpoint::read_bytes(const SavedField& field, std::size_t begin, std::size_t end) const {
  const auto entry = contents_->blocks_by_slot.find(field.slot);
  if (entry == contents_->blocks_by_slot.end() || begin > end || end > entry->second.offsets.back()) {
    throw Error(fmt::format("the checkpoint has no bytes [{}, {}) of the field \"{}\" in slot {}", begin, end,
                            field.name, field.slot));
  }
  if (begin == end) return {};
  const auto& [blocks, offsets] = entry->second;
  const auto first = std::ranges::upper_bound(offsets, begin) - 1;
  const auto last = std::ranges::lower_bound(offsets, end);
  return contents_->run.read_blob(std::span(blocks).subspan(first - offsets.begin(), last - first))
      .substr(begin - *first, end - begin);
}

}  // namespace reprise
