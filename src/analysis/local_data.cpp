#include "analysis/local_data.hpp"

#include <algorithm>

#include "data/bytes.hpp"

namespace reprise {
namespace {

/// Copying this much takes a few microseconds, which is little beside a high latency.
constexpr std::size_t max_halo_buffer_bytes = std::size_t{32} << 10;
/// A plan with no valid copy is freed once this many changes of the share have passed without a use.
constexpr std::uint32_t max_unused_share_count = 4;
constexpr std::uint32_t losses_per_expiry = 32;

/// Plans of one subset that are searched for one with the same partition.
constexpr int max_searched_plan_count = 16;
constexpr std::size_t max_tile_range_cache_size = 1024;

void allocate_copies(AccessPlan& plan) {
  std::size_t byte_count = 0;
  for (const TileSlice& slice : plan.slices) byte_count += slice.resource != slice.tile ? slice.byte_count : 0;
  plan.copy_storage.reset(new std::byte[byte_count]);
  std::byte* memory = plan.copy_storage.get();
  for (TileSlice& slice : plan.slices) {
    if (slice.resource == slice.tile) continue;
    slice.segments = Segments(std::span(std::exchange(memory, memory + slice.byte_count), slice.byte_count));
  }
}

/// `blocks` are those of one region after the other. Cuts them at the boundaries of the regions' ordinals, and puts the
/// cuts in view order.
void order_blocks(std::span<const Region> regions, std::size_t element_size, Blocks& blocks) {
  std::vector<std::pair<std::size_t, std::span<std::byte>>> cuts;
  auto* next_block = blocks.begin();
  std::span<std::byte> memory;
  for (const Region& region : regions) {
    for (IndexRange ordinals : region.ordinals) {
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
  blocks.resize(0);
  for (const auto& cut : cuts) blocks.push_back(cut.second);
}

bool has_valid_copy(const TileSlice& slice) {
  return slice.copies && std::ranges::any_of(*slice.copies, [](const auto& entry) { return entry.second.is_valid(); });
}

void invalidate_held_copies(const TileSlice& slice, const absl::flat_hash_set<std::uint32_t>& holders) {
  if (!has_valid_copy(slice)) return;
  std::vector<Copy*> kept_copies;
  for (auto& [holder, copy] : *slice.copies) {
    if (copy.is_valid() && !holders.contains(holder)) kept_copies.push_back(&copy);
  }
  slice.tile->copy_list.remove_slice(slice);
  for (Copy* copy : kept_copies) copy->validate();
}

auto find_first_run_after(const std::vector<IndexRange>& runs, std::size_t index) {
  return std::partition_point(runs.begin(), runs.end(), [index](IndexRange run) { return run.end <= index; });
}

void watch_remote_tile(const Tile& tile) {
  std::vector<IndexRange>& watched = tile.field->watched_remote_elements;
  const IndexRange elements = tile.field->get_tile_elements(tile.index);
  watched.insert(find_first_run_after(watched, elements.begin), elements);
}

/// `halo_buffer` is null, or has the slices for which HaloBuffer::is_buffered returns true.
Segments list_view_segments(const AccessPlan& plan, std::byte* halo_buffer) {
  Blocks blocks;
  bool is_ordered = true;
  for (const TileSlice& slice : plan.slices) {
    is_ordered = is_ordered && plan.get_region(slice).ordinals.size() == 1;
    if (halo_buffer != nullptr && HaloBuffer::is_buffered(slice)) {
      blocks.emplace_back(std::exchange(halo_buffer, halo_buffer + slice.byte_count), slice.byte_count);
    } else if (slice.resource == slice.tile) {
      plan.field->append_blocks(slice.tile->index, plan.get_region(slice).elements.get_runs(), blocks);
    } else {
      blocks.push_back(slice.segments.get_block());
    }
  }
  if (!is_ordered) order_blocks(plan.layout->get_regions(), plan.field->type.size, blocks);
  return create_segments(blocks);
}

}  // namespace

struct LocalData::RemovedMemory {
  std::vector<std::unique_ptr<LocalField>> fields;
  std::vector<std::unique_ptr<AccessPlan>> plans;
  std::vector<std::unique_ptr<Tile>> tiles;
  std::vector<std::shared_ptr<void>> storage;
};

void LocalField::append_blocks(std::uint32_t tile, std::span<const IndexRange> runs, Blocks& blocks) const {
  const std::span<std::byte> memory = storage.get_memory(tile);
  if (has_ghost_cells) {
    const ViewShape shape = entry->ghost_layout->get_shape(tile);
    const std::size_t first_element = entry->offsets[tile];
    for (const IndexRange run : runs) {
      append_owned_blocks(shape, memory, type.size, {run.begin - first_element, run.end - first_element}, blocks);
    }
    return;
  }
  for (const IndexRange run : runs)
    blocks.push_back(memory.subspan((run.begin - entry->offsets[tile]) * type.size, run.get_size() * type.size));
}

bool LocalField::is_newly_watched(IndexRange elements, std::uint64_t watch_version) const {
  for (auto entry = watch_log.rbegin(); entry != watch_log.rend() && entry->first > watch_version; ++entry) {
    if (entry->second.begin < elements.end && elements.begin < entry->second.end) return true;
  }
  return false;
}

const std::vector<IndexRange>& LocalData::get_local_tile_ranges(std::uint32_t tile_count) {
  if (local_tile_ranges_.size() > max_tile_range_cache_size) local_tile_ranges_.clear();
  const auto [entry, is_new] = local_tile_ranges_.try_emplace(tile_count);
  if (is_new) entry->second = tile_map_.list_tiles(layout_.node_index, tile_count);
  return entry->second;
}

LocalField& LocalData::create_field(std::uint32_t key) {
  auto field = std::make_unique<LocalField>(registry_.get_field(key));
  // The field's first task zeroes the storage, on the worker that will use it.
  for (const IndexRange tiles : tile_map_.list_tiles(layout_.node_index, field->tile_count))
    field->storage.add_tiles(tiles);
  update_local_elements(*field);
  if (const auto entry = partitions_.find(view_elements(field->entry->offsets)); entry != partitions_.end()) {
    field->partition = entry->second;
  } else {
    field->partition = std::make_shared<PartitionLayout>(field->entry->offsets);
    partitions_[view_elements(field->partition->get_offsets())] = field->partition;
  }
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

std::unique_ptr<AccessPlan> LocalData::create_plan(LocalField& field, std::uint32_t subset_key) {
  auto plan = std::make_unique<AccessPlan>();
  plan->field = &field;
  if (subset_key >= first_plans_.size()) first_plans_.resize(subset_key + 1);
  plan->next = std::exchange(first_plans_[subset_key], plan.get());
  if (plan->next != nullptr) plan->next->previous = plan.get();
  const AccessPlan* other = plan->next;
  for (int count = 0; other != nullptr && !plan->layout && count < max_searched_plan_count;
       ++count, other = other->next) {
    if (other->field->partition == field.partition) plan->layout = other->layout;
  }
  if (!plan->layout) {
    const SubsetEntry& subset = registry_.get_subset(subset_key);
    const TileView& view = subset.view;
    plan->layout = view.kind == TileView::Kind::ghost_cells
                       ? new SubsetLayout(field.partition, view.layout->list_ghost_cells(view.tile).sources)
                       : new SubsetLayout(field.partition, subset.indices);
  }

  plan->slices.reserve(plan->layout->get_regions().size());
  for (const Region& region : plan->layout->get_regions()) {
    Tile& tile = get_tile(field, region.tile);
    const bool is_home = tile.home == layout_.node_index;
    plan->is_local = plan->is_local && is_home;
    plan->element_count += region.elements.get_size();
    plan->slices.push_back({is_home ? &tile : nullptr, region.is_whole_tile ? nullptr : &region, &tile,
                            region.elements.get_size() * field.type.size});
  }
  return plan;
}

Copy& LocalData::get_copy(TileSlice& slice, std::uint32_t holder) {
  if (!slice.copies) slice.copies = std::make_unique<std::map<std::uint32_t, Copy>>();
  Copy& copy = (*slice.copies)[holder];
  if (std::exchange(copy.slice, &slice) != nullptr) return copy;
  copy.bits = &validity_bits_;
  copy.bit = validity_bits_.allocate_bit();
  const bool is_remote = slice.tile->home != layout_.node_index;
  if (is_remote) slice.resource = &copy;
  if (Tile& tile = *slice.tile; !std::exchange(tile.has_remote_copies, true)) {
    tile.field->watch_log.emplace_back(++watch_version_, tile.field->get_tile_elements(tile.index));
    if (is_remote) watch_remote_tile(tile);
  }
  return copy;
}

void LocalData::prepare_home_slice(const AccessPlan& plan, TileSlice& slice) {
  if (!slice.segments.is_empty()) return;
  Blocks blocks;
  plan.field->append_blocks(slice.tile->index, plan.get_region(slice).elements.get_runs(), blocks);
  slice.segments = create_segments(blocks);
}

void LocalData::create_view_segments(AccessPlan& plan) {
  if (!plan.is_local) allocate_copies(plan);
  plan.view_segments = list_view_segments(plan, nullptr);
}

HaloBuffer* LocalData::find_halo_buffer(AccessPlan& plan) {
  if (plan.halo_buffer) return plan.halo_buffer.get();
  std::size_t byte_count = 0;
  for (const TileSlice& slice : plan.slices) byte_count += HaloBuffer::is_buffered(slice) ? slice.byte_count : 0;
  if (byte_count == 0 || byte_count > max_halo_buffer_bytes) return nullptr;
  Blocks blocks;
  for (const TileSlice& slice : plan.slices) {
    if (HaloBuffer::is_buffered(slice))
      plan.field->append_blocks(slice.tile->index, plan.get_region(slice).elements.get_runs(), blocks);
  }
  get_view_segments(plan);
  HaloBuffer& buffer = *(plan.halo_buffer = std::make_unique<HaloBuffer>(byte_count));
  buffer.sources = create_segments(blocks);
  buffer.view.view_segments = list_view_segments(plan, buffer.bytes.data());
  return &buffer;
}

PaddedView& LocalData::get_padded_view(AccessPlan& plan, const TileView& view) {
  if (plan.padded_view) return *plan.padded_view;
  PaddedView& padded = *(plan.padded_view = std::make_unique<PaddedView>());
  static_cast<ViewShape&>(padded) = view.layout->get_shape(view.tile);
  padded.has_ghost_cells = view.kind == TileView::Kind::padded;
  const std::size_t element_size = plan.field->type.size;
  if (!plan.slices.empty()) padded.ghost_slice.tile = plan.slices[0].tile;
  if (plan.is_local && !plan.slices.empty()) {
    Tile& tile = *plan.slices[0].tile;
    if (!tile.ghost_cells) tile.ghost_cells = std::make_unique<Resource>();
    padded.memory = plan.field->storage.get_memory(view.tile);
    padded.ghost_slice.resource = tile.ghost_cells.get();
  } else {
    padded.private_memory.resize(padded.get_stride(max_axis_count) * element_size);
    padded.memory = padded.private_memory;
    padded.ghost_slice.resource = &padded.private_resource;
    Blocks blocks;
    append_owned_blocks(padded, padded.memory, element_size, {0, plan.element_count}, blocks);
    for (TileSlice& slice : plan.slices) slice.segments = create_segments(blocks);
  }
  return padded;
}

void LocalData::remove_plan(LocalField& field, std::uint32_t subset_key, RemovedMemory& removed) {
  const AccessPlan& plan = *removed.plans.emplace_back(std::move(field.plans.extract(subset_key).mapped()));
  (plan.previous != nullptr ? plan.previous->next : first_plans_[subset_key]) = plan.next;
  if (plan.next != nullptr) plan.next->previous = plan.previous;
  for (const TileSlice& slice : plan.slices) {
    if (!slice.copies) continue;
    for (const auto& [holder, copy] : *slice.copies) {
      if (copy.is_listed) slice.tile->copy_list.remove_slice(slice);
      validity_bits_.free_bit(copy.bit);
    }
  }
}

std::shared_ptr<void> LocalData::remove_keys(const RetiredKeys& keys) {
  auto removed = std::make_shared<RemovedMemory>();
  for (const std::uint32_t key : keys.fields) {
    if (key >= fields_.size() || !fields_[key]) continue;
    LocalField& field = *removed->fields.emplace_back(std::move(fields_[key]));
    for (auto entry = field.plans.begin(); entry != field.plans.end();) remove_plan(field, entry++->first, *removed);
  }
  for (const std::uint32_t key : keys.subsets) {
    while (key < first_plans_.size() && first_plans_[key] != nullptr)
      remove_plan(*first_plans_[key]->field, key, *removed);
  }
  if (partitions_.size() > partition_count_limit_) {
    absl::erase_if(partitions_, [](const auto& entry) { return entry.second.use_count() == 1; });
    partition_count_limit_ = partitions_.size() + partitions_.size() / 8;
  }
  if (!keys.subsets.empty()) {
    for (const auto& [offsets, partition] : partitions_) partition->remove_freed_lists(registry_);
  }
  return removed;
}

void LocalData::remove_obsolete_plans(LocalField& field, RemovedMemory& removed) {
  const auto has_moved = [&](const TileSlice& slice) {
    return slice.tile->home != get_home({slice.tile->index, field.tile_count});
  };
  absl::flat_hash_map<const Tile*, bool> has_copies_by_tile;
  for (auto entry = field.plans.begin(); entry != field.plans.end();) {
    const AccessPlan& plan = *entry->second;
    const bool is_unused = share_version_ - plan.share_version > max_unused_share_count;
    if (std::ranges::any_of(plan.slices, has_moved) ||
        (is_unused && std::ranges::none_of(plan.slices, has_valid_copy))) {
      remove_plan(field, entry++->first, removed);
      continue;
    }
    for (const TileSlice& slice : plan.slices) has_copies_by_tile[slice.tile] |= slice.copies != nullptr;
    ++entry;
  }

  field.watched_remote_elements.clear();
  field.watch_log.clear();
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
      // A Tile that was created just now has the new home. Workers may be reading any other.
      if (tile->home != move.source) tile->home = move.source;
      removed.tiles.push_back(std::move(field.tiles.extract(index).mapped()));
    }
    transfers.push_back({tile, field.storage.get_memory(index), is_send ? move.destination : move.source, is_send});
  }
  if (is_send) removed.storage.push_back(field.storage.remove_tiles(tiles));
}

void LocalData::expire_copies(std::span<const TileMove> moves) {
  absl::flat_hash_set<std::uint32_t> holders;
  for (const TileMove move : moves) holders.insert(move.source);
  absl::erase_if(holders, [this](std::uint32_t node) { return ++loss_counts_[node] % losses_per_expiry != 0; });
  if (holders.empty()) return;
  for (const std::unique_ptr<LocalField>& field : fields_) {
    if (!field) continue;
    for (const auto& [key, plan] : field->plans) {
      for (const TileSlice& slice : plan->slices) invalidate_held_copies(slice, holders);
    }
  }
}

ShareChange LocalData::apply_moves(std::span<const TileMove> moves) {
  expire_copies(moves);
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
  local_tile_ranges_.clear();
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
