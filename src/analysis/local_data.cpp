#include "analysis/local_data.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t cache_line_bytes = 64;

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

}  // namespace

void Tile::invalidate_copies(const IndexSet* written_elements) {
  std::erase_if(valid_copies, [written_elements](Copy* copy) {
    copy->is_valid = !overlaps(written_elements, copy->slice->get_elements());
    return !copy->is_valid;
  });
}

void Copy::validate() {
  if (!std::exchange(is_valid, true)) slice->tile->valid_copies.push_back(this);
}

bool LocalField::touches_watched_remote_tile(const IndexSet& indices) const {
  const IndexRange bounds = indices.get_bounds();
  for (auto run = find_first_run_after(watched_remote_elements, bounds.begin);
       run != watched_remote_elements.end() && run->begin < bounds.end; ++run) {
    if (indices.intersects(*run)) return true;
  }
  return false;
}

LocalField& LocalData::create_field(std::uint32_t key) {
  auto field = std::make_unique<LocalField>();
  const FieldEntry& entry = registry_.get_field(key);
  const IndexRange tiles = layout_.get_local_tiles(entry.get_tile_count());
  field->entry = &entry;
  field->type = entry.type;
  field->slot = entry.slot;
  field->local_elements = {entry.offsets[tiles.begin], entry.offsets[tiles.end]};
  // The field's first task zeroes the storage, on the worker that will use it.
  const std::size_t bytes =
      (field->local_elements.get_size() * entry.type.size / cache_line_bytes + 1) * cache_line_bytes;
  field->storage.reset(static_cast<std::byte*>(std::aligned_alloc(cache_line_bytes, bytes)));
  if (!field->storage) {
    throw Error(
        fmt::format("node {} cannot allocate {} bytes for field \"{}\"", layout_.node_index, bytes, entry.name));
  }
  if (key >= fields_.size()) fields_.resize(key + 1);
  return *(fields_[key] = std::move(field));
}

Tile& LocalData::get_tile(LocalField& field, std::uint32_t index) const {
  std::unique_ptr<Tile>& tile = field.tiles[index];
  if (!tile) {
    tile = std::make_unique<Tile>();
    tile->field = &field;
    tile->index = index;
    tile->home = layout_.get_home(index, field.entry->get_tile_count());
  }
  return *tile;
}

std::unique_ptr<AccessPlan> LocalData::create_plan(LocalField& field, const IndexSet& indices) const {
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
    for (const IndexRange run : slice.indices.get_runs()) blocks.push_back(field.get_memory(run));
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
    if (holder == layout_.node_index) {
      LocalField& field = *slice.tile->field;
      const IndexRange elements = field.get_tile_elements(slice.tile->index);
      field.watched_remote_elements.insert(find_first_run_after(field.watched_remote_elements, elements.begin),
                                           elements);
    }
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
  struct Removed {
    std::vector<std::unique_ptr<LocalField>> fields;
    std::vector<std::unique_ptr<AccessPlan>> plans;
  };
  auto removed = std::make_shared<Removed>();
  for (const std::uint32_t key : keys.fields) {
    if (key < fields_.size()) removed->fields.push_back(std::move(fields_[key]));
  }
  for (const std::unique_ptr<LocalField>& field : fields_) {
    if (!field) continue;
    const std::size_t first_plan = removed->plans.size();
    for (const std::uint32_t key : keys.subsets) {
      if (auto node = field->plans.extract(key)) removed->plans.push_back(std::move(node.mapped()));
    }
    if (removed->plans.size() == first_plan) continue;
    for (const auto& plan : std::span(removed->plans).subspan(first_plan)) {
      for (const TileSlice& slice : plan->slices) {
        for (const auto& [holder, copy] : slice.copies) copy->is_valid = false;
      }
    }
    for (const auto& [index, tile] : field->tiles) {
      std::erase_if(tile->valid_copies, [](const Copy* copy) { return !copy->is_valid; });
    }
  }
  return removed;
}

}  // namespace reprise
