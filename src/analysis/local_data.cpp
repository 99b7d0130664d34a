#include "analysis/local_data.hpp"

#include <algorithm>

namespace reprise {
namespace {

/// A plan with no valid copy is freed once this many changes of the share have passed without a use.
constexpr std::uint32_t max_unused_share_count = 4;

void allocate_copies(AccessPlan& plan) {
  std::size_t byte_count = 0;
  for (const TileSlice& slice : plan.slices) byte_count += slice.segments.empty() ? slice.byte_count : 0;
  plan.copy_storage.resize(byte_count);
  std::byte* memory = plan.copy_storage.data();
  for (TileSlice& slice : plan.slices) {
    if (slice.segments.empty()) slice.segments = {{std::exchange(memory, memory + slice.byte_count), slice.byte_count}};
  }
}

auto find_first_run_after(const std::vector<IndexRange>& runs, std::size_t index) {
  return std::partition_point(runs.begin(), runs.end(), [index](IndexRange run) { return run.end <= index; });
}

void watch_remote_tile(const Tile& tile) {
  std::vector<IndexRange>& watched = tile.field->watched_remote_elements;
  const IndexRange elements = tile.field->get_tile_elements(tile.index);
  watched.insert(find_first_run_after(watched, elements.begin), elements);
}

void invalidate_copies(LocalField& field, std::span<const std::unique_ptr<AccessPlan>> plans) {
  if (plans.empty()) return;
  for (const auto& plan : plans) {
    for (const TileSlice& slice : plan->slices) {
      for (const auto& [holder, copy] : slice.copies) copy->is_valid = false;
    }
  }
  for (const auto& [index, tile] : field.tiles) {
    std::erase_if(tile->valid_copies, [](const Copy* copy) { return !copy->is_valid; });
  }
}

}  // namespace

struct LocalData::RemovedMemory {
  std::vector<std::unique_ptr<LocalField>> fields;
  std::vector<std::unique_ptr<AccessPlan>> plans;
  std::vector<std::unique_ptr<Tile>> tiles;
  std::vector<std::shared_ptr<void>> storage;
};

void Tile::invalidate_copies(const IndexSet* written_elements) {
  std::erase_if(valid_copies, [written_elements](Copy* copy) {
    copy->is_valid = !overlaps(written_elements, copy->slice->get_elements());
    return !copy->is_valid;
  });
}

void Copy::validate() {
  if (!std::exchange(is_valid, true)) slice->tile->valid_copies.push_back(this);
}

LocalField& LocalData::create_field(std::uint32_t key) {
  auto field = std::make_unique<LocalField>(registry_.get_field(key));
  // The field's first task zeroes the storage, on the worker that will use it.
  for (const IndexRange tiles : tile_map_.list_tiles(layout_.node_index, field->tile_count))
    field->storage.add_tiles(tiles);
  update_local_elements(*field);
  if (key >= fields_.size()) fields_.resize(key + 1);
  return *(fields_[key] = std::move(field));
}

void LocalData::update_local_elements(LocalField& field) {
  field.local_elements.clear();
  for (const IndexRange tiles : tile_map_.list_tiles(layout_.node_index, field.tile_count)) {
    append_run(field.local_elements, {field.entry->offsets[tiles.begin], field.entry->offsets[tiles.end]});
  }
}

std::uint32_t LocalData::find_tile_group(Placement placement, std::uint32_t group_count) {
  if (!tile_map_.get_assignments().contains(placement.tile_count)) {
    const IndexRange block = get_block_tiles(layout_.node_index, placement.tile_count, layout_.node_count);
    return static_cast<std::uint32_t>((placement.tile - block.begin) * group_count / block.get_size());
  }
  std::vector<std::uint32_t>& tiles = local_tiles_[placement.tile_count];
  if (tiles.empty()) {
    for (const IndexRange range : tile_map_.list_tiles(layout_.node_index, placement.tile_count)) {
      for (auto tile = static_cast<std::uint32_t>(range.begin); tile < range.end; ++tile) tiles.push_back(tile);
    }
  }
  const std::size_t ordinal = std::ranges::lower_bound(tiles, placement.tile) - tiles.begin();
  return static_cast<std::uint32_t>(ordinal * group_count / tiles.size());
}

Tile& LocalData::get_tile(LocalField& field, std::uint32_t index) {
  std::unique_ptr<Tile>& tile = field.tiles[index];
  if (!tile) {
    tile = std::make_unique<Tile>();
    tile->field = &field;
    tile->index = index;
    tile->home = get_home({index, field.tile_count});
    if (tile->home != layout_.node_index) add_remote_placement({index, field.tile_count});
  }
  return *tile;
}

std::unique_ptr<AccessPlan> LocalData::create_plan(LocalField& field, const IndexSet& indices) {
  auto plan = std::make_unique<AccessPlan>();
  plan->field = &field;
  plan->element_count = indices.get_size();
  std::vector<TilePart> parts = split_by_tile(indices, field.entry->offsets);
  plan->slices.resize(parts.size());
  for (std::size_t index = 0; index < parts.size(); ++index) {
    TileSlice& slice = plan->slices[index];
    slice.tile = &get_tile(field, parts[index].tile);
    slice.indices = IndexSet(std::move(parts[index].elements));
    slice.ordinals = std::move(parts[index].ordinals);
    slice.byte_count = slice.indices.get_size() * field.type.size;
    slice.is_whole_tile = !slice.indices.get_duplicate() &&
                          slice.indices.get_size() == field.get_tile_elements(slice.tile->index).get_size();
    if (slice.tile->home != layout_.node_index) {
      plan->is_local = false;
      continue;
    }
    Blocks blocks;
    const std::span<std::byte> memory = field.storage.get_memory(slice.tile->index);
    const std::size_t first_element = field.entry->offsets[slice.tile->index];
    for (const IndexRange run : slice.indices.get_runs()) {
      blocks.push_back(memory.subspan((run.begin - first_element) * field.type.size, run.get_size() * field.type.size));
    }
    slice.segments = create_segments(blocks);
  }
  return plan;
}

Copy& LocalData::get_copy(TileSlice& slice, std::uint32_t holder) {
  std::unique_ptr<Copy>& copy = slice.copies[holder];
  if (copy) return *copy;
  copy = std::make_unique<Copy>();
  copy->slice = &slice;
  if (!std::exchange(slice.tile->has_remote_copies, true)) {
    ++watch_version_;
    if (holder == layout_.node_index) watch_remote_tile(*slice.tile);
  }
  return *copy;
}

const Segments& LocalData::get_view_segments(AccessPlan& plan) {
  if (!plan.view_segments.empty()) return plan.view_segments;
  if (!plan.is_local) allocate_copies(plan);
  // Cut each slice's memory at the boundaries of its ordinals, then put the cuts of all slices in view order.
  std::vector<std::pair<std::size_t, std::span<std::byte>>> cuts;
  const std::size_t element_size = plan.field->type.size;
  for (const TileSlice& slice : plan.slices) {
    Blocks blocks;
    for_each_block(slice.segments, [&blocks](std::span<std::byte> block) { blocks.push_back(block); });
    auto next_block = blocks.begin();
    std::span<std::byte> memory;
    for (IndexRange ordinals : slice.ordinals) {
      while (ordinals.begin < ordinals.end) {
        if (memory.empty()) memory = *next_block++;
        const std::size_t count = std::min(ordinals.get_size(), memory.size() / element_size);
        cuts.emplace_back(ordinals.begin, memory.first(count * element_size));
        memory = memory.subspan(count * element_size);
        ordinals.begin += count;
      }
    }
  }
  std::sort(cuts.begin(), cuts.end(), [](const auto& left, const auto& right) { return left.first < right.first; });
  Blocks blocks;
  for (const auto& cut : cuts) blocks.push_back(cut.second);
  plan.view_segments = create_segments(blocks);
  return plan.view_segments;
}

std::shared_ptr<void> LocalData::remove_keys(const RetiredKeys& keys) {
  auto removed = std::make_shared<RemovedMemory>();
  for (const std::uint32_t key : keys.fields) {
    if (key < fields_.size()) removed->fields.push_back(std::move(fields_[key]));
  }
  for (const std::unique_ptr<LocalField>& field : fields_) {
    if (!field) continue;
    const std::size_t first_plan = removed->plans.size();
    for (const std::uint32_t key : keys.subsets) {
      if (auto node = field->plans.extract(key)) removed->plans.push_back(std::move(node.mapped()));
    }
    invalidate_copies(*field, std::span(removed->plans).subspan(first_plan));
  }
  return removed;
}

void LocalData::remove_obsolete_plans(LocalField& field, RemovedMemory& removed) {
  const auto has_moved = [&](const TileSlice& slice) {
    return slice.tile->home != get_home({slice.tile->index, field.tile_count});
  };
  const auto has_valid_copy = [](const TileSlice& slice) {
    return std::ranges::any_of(slice.copies, [](const auto& entry) { return entry.second->is_valid; });
  };
  const std::size_t first_plan = removed.plans.size();
  absl::flat_hash_map<const Tile*, bool> has_copies_by_tile;
  for (auto entry = field.plans.begin(); entry != field.plans.end();) {
    const AccessPlan& plan = *entry->second;
    const bool is_unused = share_version_ - plan.share_version > max_unused_share_count;
    if (std::ranges::any_of(plan.slices, has_moved) ||
        (is_unused && std::ranges::none_of(plan.slices, has_valid_copy))) {
      removed.plans.push_back(std::move(entry->second));
      field.plans.erase(entry++);
      continue;
    }
    for (const TileSlice& slice : plan.slices) has_copies_by_tile[slice.tile] |= !slice.copies.empty();
    ++entry;
  }
  invalidate_copies(field, std::span(removed.plans).subspan(first_plan));

  field.watched_remote_elements.clear();
  for (auto entry = field.tiles.begin(); entry != field.tiles.end();) {
    Tile& tile = *entry->second;
    if (tile.home != layout_.node_index && !has_copies_by_tile.contains(&tile)) {
      removed.tiles.push_back(std::move(entry->second));
      field.tiles.erase(entry++);
      continue;
    }
    tile.has_remote_copies = has_copies_by_tile[&tile];
    if (tile.home != layout_.node_index) {
      add_remote_placement({tile.index, field.tile_count});
      if (tile.has_remote_copies) watch_remote_tile(tile);
    }
    ++entry;
  }
}

void LocalData::move_tiles(LocalField& field, TileMove move, IndexRange tiles, RemovedMemory& removed,
                           std::vector<TileTransfer>& transfers) {
  const bool is_send = move.source == layout_.node_index;
  if (!is_send) field.storage.add_tiles(tiles);
  for (auto index = static_cast<std::uint32_t>(tiles.begin); index < tiles.end; ++index) {
    Tile* tile = &get_tile(field, index);
    if (is_send) {
      tile->home = move.source;  // The Tile may have been created just now.
      removed.tiles.push_back(std::move(field.tiles.extract(index).mapped()));
    }
    transfers.push_back({tile, field.storage.get_memory(index), is_send ? move.destination : move.source, is_send});
  }
  if (is_send) removed.storage.push_back(field.storage.remove_tiles(tiles));
}

ShareChange LocalData::apply_moves(std::span<const TileMove> moves) {
  std::vector<std::pair<TileMove, IndexRange>> local_moves;
  bool is_share_changed = false;
  for (const TileMove move : moves) {
    is_share_changed |= remote_placements_.contains(detail::encode_placement({move.tile, move.tile_count}));
    if (move.source != layout_.node_index && move.destination != layout_.node_index) continue;
    const TileMove route{0, move.tile_count, move.source, move.destination};
    if (local_moves.empty() || local_moves.back().first != route || local_moves.back().second.end != move.tile) {
      local_moves.emplace_back(route, IndexRange{move.tile, move.tile});
    }
    ++local_moves.back().second.end;
  }
  if (!is_share_changed && local_moves.empty()) return {};

  ++share_version_;
  local_tiles_.clear();
  remote_placements_.clear();
  const auto removed = std::make_shared<RemovedMemory>();
  std::vector<std::vector<TileTransfer>> transfers_by_key(fields_.size());
  for (std::size_t key = 0; key < fields_.size(); ++key) {
    if (!fields_[key]) continue;
    LocalField& field = *fields_[key];
    remove_obsolete_plans(field, *removed);
    for (const auto& [move, tiles] : local_moves) {
      if (move.tile_count == field.tile_count) move_tiles(field, move, tiles, *removed, transfers_by_key[key]);
    }
    if (!transfers_by_key[key].empty()) update_local_elements(field);
  }
  // A destroyed field keeps its storage for a successor, but needs no values.
  ShareChange change{removed, {}};
  for (const Handle handle : registry_.list_live_fields()) {
    std::ranges::copy(transfers_by_key[registry_.find_field_key(handle)], std::back_inserter(change.transfers));
  }
  return change;
}

}  // namespace reprise
