#include "data/registry.hpp"

#include <xxhash.h>

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t retained_field_bytes = std::size_t{64} << 20;
constexpr std::size_t retained_subset_bytes = std::size_t{8} << 20;
/// Most elements of a subset are local or on other nodes, so a copy of all of them counts only in part.
constexpr std::size_t copy_bytes_per_weight = 32;
/// Beyond this, new subsets are packed. A node unpacks only those in its share.
constexpr std::size_t max_unpacked_bytes = std::size_t{2} << 20;
constexpr std::size_t max_validated_bytes = std::size_t{1} << 20;
constexpr std::size_t max_quarantined_keys = std::size_t{1} << 16;
/// No handle has generation 0, and this slot differs from that of a default-constructed or all-ones one.
constexpr std::uint64_t no_handle = 0x9e3779b9;

std::uint64_t hash_handle(Handle handle) {
  return detail::mix_hash(handle.slot, std::uint64_t{handle.generation} << 32);
}

}  // namespace

std::uint64_t detail::hash_bytes(std::span<const std::byte> bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

HandleTable::HandleTable(detail::KeyTable& view) : view_(view), entries_(1) { view_ = {entries_.data(), 0}; }

Handle HandleTable::insert(std::uint32_t key) {
  if (key >> detail::privilege_shift != 0) throw Error("more than 2^28 different subsets or fields exist at once");
  const std::uint32_t slot = get_next_slot();
  if (!free_slots_.empty()) {
    free_slots_.pop();
  } else {
    handles_.push_back({slot, 0});
  }
  while (entries_.size() < handles_.size()) entries_.resize(2 * entries_.size(), ~std::uint64_t{0});
  view_ = {entries_.data(), entries_.size() - 1};
  Handle& handle = handles_[slot];
  handle.generation = std::max(handle.generation + 1, 1U);
  entries_[slot] = std::bit_cast<std::uint64_t>(handle) ^ key;
  live_digest_ += hash_handle(handle);
  return handle;
}

void HandleTable::erase(Handle handle) {
  entries_[handle.slot] = std::bit_cast<std::uint64_t>(handle);
  free_slots_.push(handle.slot);
  live_digest_ -= hash_handle(handle);
}

std::vector<Handle> HandleTable::list_live_handles() const {
  std::vector<Handle> handles = handles_;
  std::erase_if(handles, [this](Handle handle) { return find_key(handle) == 0; });
  return handles;
}

Registry::Registry(detail::IssueState& state)
    : state_(state),
      field_handles_(state.fields),
      subset_handles_(state.subsets),
      fields_(~std::size_t{0}),
      subsets_(retained_subset_bytes) {}

Handle Registry::create_field(std::string_view name, ElementType type, std::vector<std::size_t> offsets,
                              std::shared_ptr<const GhostLayout> ghost_layout) {
  FieldEntry entry{field_handles_.get_next_slot(), type, std::move(offsets), std::move(ghost_layout)};
  entry.hash = detail::hash_bytes(std::as_bytes(std::span(entry.offsets)));
  entry.hash = detail::mix_hash(entry.hash, entry.slot);
  entry.hash = detail::mix_hash(entry.hash, std::uint64_t{type.size} << 8 | static_cast<std::uint64_t>(type.scalar));
  if (entry.ghost_layout) entry.hash = detail::mix_hash(entry.hash, entry.ghost_layout->get_hash());
  const auto [key, is_new] = fields_.intern(std::move(entry));
  max_element_size_ = std::max<std::size_t>(max_element_size_, type.size);
  fields_[key].name = name;
  fields_[key].mean.reset();
  fields_[key].type.stored_scalar = type.stored_scalar;
  fields_[key].creation_index = created_field_count_++;
  // Only a new key adds storage, so only then is the storage of destroyed fields given up.
  if (is_new) fields_.trim(std::max(retained_field_bytes, fields_.get_pinned_weight()), [](const FieldEntry&) {});
  const Handle handle = field_handles_.insert(key);
  if (key >= field_handles_by_key_.size()) field_handles_by_key_.resize(key + 1, no_handle);
  field_handles_by_key_[key] = detail::pack_handle(handle);
  state_.field_handles = field_handles_by_key_.data();
  return handle;
}

std::size_t Registry::get_copy_weight(const IndexSet& indices) const {
  return indices.get_size() * max_element_size_ / copy_bytes_per_weight;
}

std::size_t Registry::sum_weights(std::span<const std::uint32_t> subset_keys) const {
  std::size_t weight = 0;
  for (const std::uint32_t key : subset_keys) weight += subsets_[key].get_weight();
  return weight;
}

Handle Registry::create_subset(IndexSet indices, GridRegion region) {
  const std::uint64_t hash = detail::hash_bytes(std::as_bytes(indices.get_runs()));
  const std::size_t weight = get_copy_weight(indices);
  const auto [key, is_new] = subsets_.intern(
      {.indices = std::move(indices), .dependent_weight = weight, .hash = hash, .region = std::move(region)});
  if (is_new && subsets_.get_pinned_weight() - subsets_[key].get_weight() > max_unpacked_bytes)
    subsets_[key].indices.pack();
  if (is_new) trim_subsets(retained_subset_bytes);
  return subset_handles_.insert(key);
}

Handle Registry::create_list(std::vector<std::uint32_t> member_keys) {
  std::uint64_t hash = member_keys.size();
  for (const std::uint32_t member : member_keys) hash = detail::mix_hash(hash, subsets_[member].hash);
  const std::size_t weight = sum_weights(member_keys);
  const auto [key, is_new] =
      subsets_.intern({.is_list = true, .members = std::move(member_keys), .dependent_weight = weight, .hash = hash});
  if (is_new) {
    for (const std::uint32_t member : subsets_[key].members) subsets_.pin(member);
    trim_subsets(retained_subset_bytes);
  }
  return subset_handles_.insert(key);
}

std::shared_ptr<const GhostLayout> Registry::intern_layout(GhostLayout layout) {
  std::erase_if(layouts_, [](const auto& other) { return other.expired(); });
  for (const auto& other : layouts_) {
    if (*other.lock() == layout) return other.lock();
  }
  auto shared_layout = std::make_shared<const GhostLayout>(std::move(layout));
  layouts_.push_back(shared_layout);
  return shared_layout;
}

std::uint32_t Registry::intern_tile_view(const TileView& view, std::vector<std::uint32_t> members) {
  const GhostLayout& layout = *view.layout;
  const IndexRange elements{layout.get_offsets()[view.tile], layout.get_offsets()[view.tile + 1]};
  const std::size_t padded_count = layout.get_padded_offsets()[view.tile + 1] - layout.get_padded_offsets()[view.tile];
  const auto [key, is_new] = subsets_.intern(
      {.indices = view.kind == TileView::Kind::ghost_cells ? IndexSet() : IndexSet::create_range(elements),
       .members = std::move(members),
       .dependent_weight = (padded_count - elements.get_size()) * sizeof(IndexRange),
       .hash =
           detail::mix_hash(layout.get_hash(), std::uint64_t{view.tile} << 8 | static_cast<std::uint64_t>(view.kind)),
       .view = view});
  if (is_new) {
    for (const std::uint32_t member : subsets_[key].members) subsets_.pin(member);
  }
  return key;
}

Handle Registry::create_tile_view(const TileView& view) {
  std::vector<std::uint32_t> members;
  if (view.kind == TileView::Kind::padded)
    members = {intern_tile_view({view.layout, view.tile, TileView::Kind::ghost_cells}, {})};
  const Handle handle = subset_handles_.insert(intern_tile_view(view, members));
  for (const std::uint32_t member : members) subsets_.unpin(member);
  return handle;
}

std::shared_ptr<const GhostLayout> Registry::find_layout(Handle list) const {
  const std::uint32_t key = find_subset_key(list);
  return key == 0 ? nullptr : subsets_[resolve_point(key, 0)].view.layout;
}

void Registry::trim_subsets(std::size_t weight_limit) {
  subsets_.trim(weight_limit, [this](const SubsetEntry& entry) {
    for (const std::uint32_t member : entry.members) subsets_.unpin(member);
  });
}

void Registry::destroy_field(Handle handle) {
  const std::uint32_t key = find_field_key(handle);
  fields_.unpin(key);
  field_handles_by_key_[key] = no_handle;
  field_handles_.erase(handle);
}

void Registry::destroy_subset(Handle handle) {
  subsets_.unpin(find_subset_key(handle));
  subset_handles_.erase(handle);
  trim_subsets(~std::size_t{0});  // Retires the subset if it is not worth retaining.
}

std::vector<Handle> Registry::list_live_fields() const {
  std::vector<Handle> handles = field_handles_.list_live_handles();
  std::sort(handles.begin(), handles.end(), [this](Handle left, Handle right) {
    return fields_[find_field_key(left)].creation_index < fields_[find_field_key(right)].creation_index;
  });
  return handles;
}

void Registry::add_validated_launch(std::string_view launch) const {
  if ((validated_bytes_ += sizeof(std::string) + launch.size()) > max_validated_bytes) {
    validated_launches_.clear();
    validated_bytes_ = launch.size();
  }
  validated_launches_.insert(std::string(launch));
}

void Registry::forget_destroyed_entries() {
  fields_.trim(0, [](const FieldEntry&) {});
  trim_subsets(0);
  const auto free_keys = [](auto& table) {
    table.quarantine_retired_keys();
    table.free_quarantined_keys();
    table.reset_recurrences();
  };
  free_keys(fields_);
  free_keys(subsets_);
  validated_launches_.clear();
  max_element_size_ = sizeof(double);
  for (const Handle handle : list_live_fields())
    max_element_size_ = std::max<std::size_t>(max_element_size_, fields_[find_field_key(handle)].type.size);
  // The weights decide when keys are collected, which ends a fragment. They date from the creation of the entries.
  subsets_.update_weights([this](SubsetEntry& entry) {
    if (!entry.is_list && !entry.view.layout) entry.dependent_weight = get_copy_weight(entry.indices);
  });
  subsets_.update_weights([this](SubsetEntry& entry) {
    if (entry.is_list) entry.dependent_weight = sum_weights(entry.members);
  });
}

RetiredKeys Registry::collect_retired_keys() {
  const std::size_t bytes = fields_.get_retired_weight();
  RetiredKeys retired{fields_.quarantine_retired_keys(), subsets_.quarantine_retired_keys(), bytes};
  if (fields_.get_quarantined_count() + subsets_.get_quarantined_count() > max_quarantined_keys) {
    fields_.free_quarantined_keys();
    subsets_.free_quarantined_keys();
    validated_launches_.clear();
    retired.are_keys_recycled = true;
  }
  return retired;
}

}  // namespace reprise
