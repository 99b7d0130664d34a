#include "analysis/analyzer.hpp"

#include <absl/cleanup/cleanup.h>

#include "data/reduction.hpp"
#include "data/strip.hpp"

namespace reprise {
namespace {

/// Small tiles share a snapshot operation, whose plan would otherwise be larger than their data.
constexpr std::size_t max_snapshot_group_bytes = std::size_t{16} << 10;
/// Testing each point of a smaller index launch costs less than looking up the relevant ones.
constexpr std::uint64_t min_looked_up_point_count = 8;
/// A tile of fewer strips stays in the cache from one task to the next.
constexpr std::size_t min_large_tile_strip_count = 4;

const TileView& get_tile_view(const Registry& registry, AccessWord access, std::uint32_t point) {
  return registry.get_subset(registry.resolve_point(access.get_subset_key(), point)).view;
}

}  // namespace

void Analyzer::reset() {
  draft_.coherence.preconditions.clear();
  draft_.coherence.invalidations.clear();
  draft_.coherence.valid_copies.clear();
  draft_.coherence.watch_version = local_data_.get_watch_version();
  draft_.operations.clear();
  draft_.views.clear();
  draft_.ghost_fills.clear();
  draft_.written_tiles.clear();
  draft_.access_types.clear();
  draft_.coherence.written_ranges.resize(0);
  draft_.task_count = 0;
  draft_.transfer_bytes = 0;
  links_.reset();
  joiner_.reset();
  copy_uses_.clear();
  access_type_offsets_.clear();
  plan_views_.clear();
  logged_tiles_.clear();
}

std::shared_ptr<Recording> Analyzer::finish() {
  for (const CopyUse& use : copy_uses_) {
    if (!is_overwritten(*use.copy->slice, use.write_count)) draft_.coherence.valid_copies.push_back(use.copy);
  }
  draft_.views.insert(draft_.views.end(), plan_views_.begin(), plan_views_.end());
  auto recording = std::make_shared<Recording>(draft_);
  recording->id = ++recording_count_;
  if (!recording->operations.empty()) recording->links = links_.finish();
  joiner_.store_parts(*recording);
  std::size_t offset = 0;
  auto access_type_offset = access_type_offsets_.begin();
  for (OperationPlan& operation : recording->operations) {
    if (operation.kind != OperationKind::task) continue;
    operation.plan_offset = static_cast<std::uint32_t>(plan_views_.size());
    operation.views = recording->views.data() + offset;
    operation.access_types = recording->access_types.data() + *access_type_offset++;
    offset += operation.access_count;
    operation.has_following_views =
        offset + std::size_t{2} * operation.access_count <= draft_.views.size() - plan_views_.size();
  }
  return recording;
}

bool Analyzer::list_relevant_points(LaunchView launch) {
  points_.clear();
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (!registry_.get_subset(access.get_subset_key()).is_list) {
      if (find_relevant_plan(access, 0, false) != nullptr || find_ghost_sources(access, 0, false) != nullptr)
        return false;
      continue;
    }
    const LocalField& field = local_data_.get_field(access.get_field_key());
    field.partition->find_points(registry_, access.get_subset_key(), field.local_elements, points_);
    if (!access.is_read_only())
      field.partition->find_points(registry_, access.get_subset_key(), field.watched_remote_elements, points_);
  }
  // A point with no element is placed by its index.
  for (const IndexRange tiles :
       local_data_.get_local_tile_ranges(static_cast<std::uint32_t>(launch.get_point_count()))) {
    for (auto tile = static_cast<std::uint32_t>(tiles.begin); tile < tiles.end; ++tile) points_.push_back(tile);
  }
  std::ranges::sort(points_);
  points_.erase(std::unique(points_.begin(), points_.end()), points_.end());
  return true;
}

template <class Visitor>
void Analyzer::for_each_relevant_point(LaunchView launch, const Visitor& visit) {
  if (launch.get_point_count() >= min_looked_up_point_count && layout_.node_count > 2 && list_relevant_points(launch)) {
    std::ranges::for_each(points_, visit);
  } else {
    for (std::uint64_t point = 0; point < launch.get_point_count(); ++point) visit(point);
  }
}

void Analyzer::add_written_ranges(LaunchView launch) {
  auto& ranges = draft_.coherence.written_ranges;
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (access.is_read_only()) continue;
    const LocalField* field = &local_data_.get_field(access.get_field_key());
    const SubsetEntry& subset = registry_.get_subset(access.get_subset_key());
    const IndexRange bounds = subset.is_list ? IndexRange{0, max_element_count} : subset.indices.get_bounds();
    const auto range =
        std::find_if(ranges.rbegin(), ranges.rend(), [=](const auto& written) { return written.field == field; });
    if (range == ranges.rend()) {
      ranges.push_back({field, bounds});
    } else {
      range->elements = {std::min(range->elements.begin, bounds.begin), std::max(range->elements.end, bounds.end)};
    }
  }
}

std::shared_ptr<Recording> Analyzer::analyze(std::span<const std::uint64_t> words) {
  // A first copy of a tile makes the fragment's other writes to it relevant, so the analysis then starts again.
  do {
    reset();
    const absl::Cleanup clear_flags = [this] {
      for (Tile* tile : draft_.written_tiles) tile->is_in_written_tiles = false;
    };
    std::uint32_t record_index = 0;
    for_each_launch(words, [&](LaunchView launch) {
      if (layout_.node_count > 1 || registry_.has_ghost_cells()) add_written_ranges(launch);
      for_each_relevant_point(launch, [&](std::uint64_t point) { analyze_point(launch, point, record_index); });
      if (launch.get_action().is_local()) ++record_index;
    });
  } while (!draft_.coherence.has_all_invalidations());
  draft_.coherence.watch_version = local_data_.get_watch_version();
  return finish();
}

void Analyzer::refresh_invalidations(std::span<const std::uint64_t> words, Coherence& coherence) {
  reset();
  for_each_launch(words, [&](LaunchView launch) {
    for_each_relevant_point(launch, [&](std::uint64_t point) {
      for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
        if (launch.get_access(index).is_read_only()) continue;
        const AccessPlan* plan = find_relevant_plan(launch.get_access(index), point, false);
        if (plan == nullptr) continue;
        for (const TileSlice& slice : plan->slices) log_write(slice, launch.get_action().get_position_offset() + point);
      }
    });
  });
  coherence.set_invalidations(draft_.coherence.invalidations);
}

std::shared_ptr<TileOperations> Analyzer::plan_snapshot(LocalField& field,
                                                        absl::FunctionRef<bool(std::uint32_t)> reuse_tile) {
  reset();
  auto operations = std::make_shared<TileOperations>();
  std::vector<Segment> segments;
  TileSlice* group = nullptr;  // The first slice of an operation has the segments of all.
  std::uint16_t worker = 0;
  const auto finish_group = [&] {
    if (!field.has_ghost_cells) group->segments = Segments(segments);
    draft_.operations.push_back({.kind = OperationKind::snapshot,
                                 .worker = worker,
                                 .point = 0,
                                 .peer = 0,
                                 .slice = std::exchange(group, nullptr),
                                 .tag = 0,
                                 .access_types = nullptr});
    links_.finish_operation();
    segments.clear();
  };
  for_each_tile_run(field.local_elements, field.entry->offsets, [&](std::uint32_t index, IndexRange elements) {
    Tile& tile = local_data_.get_tile(field, index);
    if (std::exchange(tile.is_saved, true) && reuse_tile(index)) return;
    const std::span<std::byte> memory = field.storage.get_memory(index);
    const std::uint16_t tile_worker = choose_worker({index, field.tile_count});
    if (group != nullptr && (field.has_ghost_cells || group->byte_count + memory.size() > max_snapshot_group_bytes ||
                             index != group->tile->index + segments.size() || tile_worker != worker)) {
      finish_group();
    }
    TileSlice& slice = operations->slices.emplace_back(TileSlice{.resource = &tile, .tile = &tile});
    if (group == nullptr) group = &slice;
    worker = tile_worker;
    group->byte_count += memory.size();
    segments.push_back({memory.data(), memory.size()});
    if (field.has_ghost_cells) {
      Blocks blocks;
      append_owned_blocks(field.entry->ghost_layout->get_shape(index), memory, field.type.size,
                          {0, elements.get_size()}, blocks);
      slice.segments = create_segments(blocks);
      slice.byte_count = elements.get_size() * field.type.size;
    }
    links_.add_use(slice, false);
  });
  if (group != nullptr) finish_group();
  operations->recording = finish();
  return operations;
}

std::shared_ptr<TileOperations> Analyzer::plan_transfers(
    std::span<const TileTransfer> transfers, absl::flat_hash_map<std::uint32_t, std::uint64_t>& message_counts) {
  reset();
  auto operations = std::make_shared<TileOperations>();
  for (const auto& [tile, memory, peer, is_send] : transfers) {
    TileSlice& slice = operations->slices.emplace_back(TileSlice{tile, nullptr, tile, memory.size(), Segments(memory)});
    if (tile->ghost_cells) links_.add_use(operations->slices.emplace_back(TileSlice{tile->ghost_cells.get()}), false);
    add_transfer(is_send ? OperationKind::send : OperationKind::receive,
                 {0, 0, peer, {tile->index, tile->field->tile_count}},
                 make_tag(MessageKind::migration, message_counts[peer]++), peer, slice);
  }
  operations->recording = finish();
  return operations;
}

inline AccessPlan* Analyzer::find_relevant_plan(AccessWord access, std::uint64_t point, bool is_local_task) {
  LocalField& field = local_data_.get_field(access.get_field_key());
  const std::uint32_t key = registry_.resolve_point(access.get_subset_key(), point);
  if (!is_local_task) {
    const IndexSet& indices = registry_.get_subset(key).indices;
    if (!indices.intersects_any(field.local_elements) &&
        (access.is_read_only() || !indices.intersects_any(field.watched_remote_elements))) {
      return nullptr;
    }
  }
  return &local_data_.get_plan(field, key);
}

AccessPlan* Analyzer::find_ghost_sources(AccessWord access, std::uint64_t point, bool is_local_task) {
  const SubsetEntry& subset = registry_.get_subset(registry_.resolve_point(access.get_subset_key(), point));
  const TileView& view = subset.view;
  const bool is_read = access.is_read_only() || access.get_privilege() == Privilege::read_write;
  if (view.kind != TileView::Kind::padded || !is_read || view.layout->keeps_ghost_cells()) return nullptr;
  LocalField& field = local_data_.get_field(access.get_field_key());
  if (!is_local_task && !view.layout->get_neighborhood(view.tile).intersects_any(field.local_elements)) return nullptr;
  return &local_data_.get_plan(field, subset.members[0]);
}

bool Analyzer::find_ghost_plans(LaunchView launch, std::uint64_t point, bool is_local_task) {
  ghost_plans_.assign(launch.get_access_count(), {});
  bool is_in_share = false;
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    ghost_plans_[index].sources = find_ghost_sources(launch.get_access(index), point, is_local_task);
    is_in_share |= ghost_plans_[index].sources != nullptr;
  }
  return is_in_share;
}

void Analyzer::analyze_point(LaunchView launch, std::uint64_t point_index, std::uint32_t record_index) {
  Point point{static_cast<std::uint32_t>(launch.get_action().get_position_offset() + point_index),
              static_cast<std::uint32_t>(point_index), launch.get_action().get_owner()};
  if (launch.is_index()) {
    point.placement = place_task(registry_, launch, point_index);
    point.owner = local_data_.get_home(point.placement);
  }
  const bool is_local = point.owner == layout_.node_index;
  bool is_in_share = is_local;
  bool has_remote_slices = !is_local;  // From the view of the task.
  point_plans_.clear();
  buffered_accesses_.clear();
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessPlan* plan =
        point_plans_.emplace_back(find_relevant_plan(launch.get_access(index), point_index, is_local));
    is_in_share |= plan != nullptr;
    has_remote_slices = has_remote_slices || !plan->is_local;
  }
  if (registry_.has_ghost_cells()) is_in_share |= find_ghost_plans(launch, point_index, is_local);
  if (!is_in_share) return;
  if (!launch.is_index()) point.placement = place_task(registry_, launch, 0);
  if (!is_local) local_data_.add_remote_placement(point.placement);
  for (std::size_t index = 0; has_remote_slices && index < launch.get_access_count(); ++index) {
    // A write fetches too, so that elements which the task does not assign keep their values.
    if (point_plans_[index] != nullptr && !is_reduction(launch.get_access(index).get_privilege())) {
      fetch_access(point, launch, index);
    }
  }
  for (GhostPlan& plan : ghost_plans_) {
    const std::size_t operation_count = draft_.operations.size();
    if (plan.sources != nullptr) fetch_slices(point, &plan - ghost_plans_.data(), *plan.sources, 1);
    plan.is_fetched = draft_.operations.size() != operation_count;
  }
  if (is_local) add_task(launch, point, record_index);
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (point_plans_[index] != nullptr && !access.is_read_only()) {
      update_slices(point, index, access.get_privilege(), *point_plans_[index]);
    }
  }
}

void Analyzer::fetch_access(const Point& point, LaunchView launch, std::size_t access_index) {
  AccessPlan& plan = *point_plans_[access_index];
  const std::size_t operation_count = draft_.operations.size();
  fetch_slices(point, access_index, plan);
  // A field whose remote parts have not changed is unlikely to get a writer soon.
  if (!has_halo_buffers_ || draft_.operations.size() == operation_count || point.owner != layout_.node_index) return;
  const AccessWord access = launch.get_access(access_index);
  if (!access.is_read_only() || get_tile_view(registry_, access, point.index).layout) return;
  HaloBuffer* buffer = LocalData::find_halo_buffer(plan);
  if (buffer == nullptr) return;
  for (const TileSlice& slice : plan.slices) {
    if (HaloBuffer::is_buffered(slice)) links_.add_use(slice, false);
  }
  add_fill(point, buffer->slice, buffer->fill);
  buffered_accesses_.push_back(access_index);
}

void Analyzer::fetch_slices(const Point& point, std::size_t access_index, AccessPlan& plan,
                            std::size_t first_slice_index) {
  const bool is_local = point.owner == layout_.node_index;
  if (is_local && plan.is_local) return;
  absl::InlinedVector<TransferPart, 8> joined_receives;
  for (TileSlice& slice : plan.slices) {
    const std::uint32_t home = slice.tile->home;
    if (is_local == (home == layout_.node_index) || use_copy(local_data_.get_copy(slice, point.owner))) continue;
    const std::uint64_t tag =
        make_tag(MessageKind::fetch, access_index, first_slice_index + (&slice - plan.slices.data()));
    if (!is_local) {
      LocalData::prepare_home_slice(plan, slice);
      send_slice(point, tag, slice);
    } else if (TransferJoiner::may_join(slice)) {
      joined_receives.push_back({&slice, tag, home});
    } else {
      add_transfer(OperationKind::receive, point, tag, home, slice);
    }
  }
  if (joined_receives.empty()) return;
  for (const TransferPart& part : std::span(joined_receives).subspan(1)) {
    links_.add_use(*part.slice, true);
    joiner_.add_part(draft_.operations.size(), part);
  }
  const TransferPart& first = joined_receives[0];
  add_transfer(OperationKind::receive, point, first.tag, first.peer, *first.slice);
}

void Analyzer::send_slice(const Point& point, std::uint64_t tag, const TileSlice& slice) {
  if (!TransferJoiner::may_join(slice) || slice.tile->has_partial_writes) {
    add_transfer(OperationKind::send, point, tag, point.owner, slice);
    return;
  }
  const TileSlice& whole = TransferJoiner::get_whole_slice(slice);
  if (const auto* send = joiner_.find_open_send(*slice.tile);
      send != nullptr && !is_overwritten(whole, send->write_count)) {
    const std::uint32_t offset = point.position_offset - draft_.operations[send->operation].position_offset;
    joiner_.add_part(send->operation, {&slice, tag, point.owner, offset});
    return;
  }
  joiner_.open_send(*slice.tile, {draft_.operations.size(), get_write_count()});
  add_transfer(OperationKind::send, point, tag, point.owner, slice, &whole);
}

bool Analyzer::find_padded_views(LaunchView launch, const Point& point) {
  bool is_chained = launch.get_task().radius.has_value();
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    AccessPlan& plan = *point_plans_[index];
    if (const TileView& view = get_tile_view(registry_, launch.get_access(index), point.index); view.layout) {
      ghost_plans_[index].padded = &LocalData::get_padded_view(plan, view);
      is_chained = is_chained && plan.is_local;
    } else {
      // No chained task writes such a field, so a wavefront can pass the same view to every strip.
      is_chained = is_chained && !plan.field->has_ghost_cells && LocalData::get_view_segments(plan).is_contiguous();
    }
  }
  // A task on small fields, such as those of the surface, must not end the chain of its tile.
  return is_chained && (chains_.contains(detail::encode_placement(point.placement)) ||
                        std::ranges::any_of(ghost_plans_, [&](const GhostPlan& plan) { return is_large_tile(plan); }));
}

bool Analyzer::is_large_tile(const GhostPlan& plan) const {
  return plan.padded != nullptr && plan.padded->memory.size() / min_large_tile_strip_count >= strip_bytes_;
}

GhostFill* Analyzer::find_ghost_fill(const TileView& view, std::size_t access_index, Privilege privilege) {
  AccessPlan& plan = *point_plans_[access_index];
  AccessPlan* sources = ghost_plans_[access_index].sources;
  PaddedView& padded = *ghost_plans_[access_index].padded;
  if (privilege != Privilege::read) padded.has_writer.store(true, std::memory_order_relaxed);
  if (privilege == Privilege::write_discard) return nullptr;
  if (sources != nullptr && padded.private_memory.empty()) {
    bool is_valid = !ghost_plans_[access_index].is_fetched;
    // The tile's own slice counts too, because a task that wrote the tile may have changed its ghost cells.
    for (AccessPlan* copied : {&plan, sources}) {
      for (TileSlice& slice : copied->slices) {
        if (slice.tile->home == layout_.node_index)
          is_valid &= use_copy(local_data_.get_copy(slice, layout_.node_index));
      }
    }
    if (is_valid) return nullptr;
  }
  if (std::exchange(padded.share_version, plan.share_version) != plan.share_version) padded.source_fill.reset();
  std::shared_ptr<GhostFill>& fill = sources != nullptr ? padded.source_fill : padded.zero_fill;
  if (!fill) {
    fill = std::make_shared<GhostFill>(padded, view.layout->list_ghost_cells(view.tile), plan.field->type.size,
                                       sources != nullptr ? &LocalData::get_view_segments(*sources) : nullptr);
  }
  return draft_.ghost_fills.emplace_back(fill).get();
}

void Analyzer::plan_ghost_fills(LaunchView launch, const Point& point, bool is_chained) {
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    GhostPlan& plan = ghost_plans_[index];
    if (plan.padded == nullptr || !plan.padded->has_filled_cells()) continue;
    const AccessWord access = launch.get_access(index);
    plan.fill = find_ghost_fill(get_tile_view(registry_, access, point.index), index, access.get_privilege());
    // As a part of the task, the fill would make the next writers of its sources wait for the whole chain.
    if (plan.fill == nullptr || !is_chained) continue;
    if (plan.sources != nullptr) links_.add_uses(plan.sources->slices, false);
    links_.add_uses(point_plans_[index]->slices, false);  // A migration overwrites the ghost cells with the tile.
    add_fill(point, plan.padded->ghost_slice, *std::exchange(plan.fill, nullptr));
  }
}

void Analyzer::add_fill(const Point& point, const TileSlice& destination, GhostFill& fill) {
  links_.add_use(destination, true);
  links_.finish_operation();
  draft_.operations.push_back({.kind = OperationKind::fill,
                               .worker = choose_worker(point.placement),
                               .point = 0,
                               .position_offset = point.position_offset,
                               .placement = point.placement,
                               .peer = layout_.node_index,
                               .slice = &destination,
                               .ghost_fill = &fill,
                               .access_types = nullptr});
}

[[gnu::always_inline]] inline bool Analyzer::add_flat_view(std::size_t access_index, Privilege privilege) {
  AccessPlan& plan = *point_plans_[access_index];
  AccessPlan* view_plan = &plan;
  std::byte* direct_memory = nullptr;
  if (is_reduction(privilege)) {
    draft_.transfer_bytes += plan.element_count * plan.field->type.size;
  } else if (std::ranges::count(buffered_accesses_, access_index) != 0) {
    for (const TileSlice& slice : plan.slices) {
      if (!HaloBuffer::is_buffered(slice)) links_.add_use(slice, false);
    }
    links_.add_use(plan.halo_buffer->slice, false);
    view_plan = &plan.halo_buffer->view;
  } else {
    links_.add_uses(plan.slices, privilege != Privilege::read);
    const Segments& segments = LocalData::get_view_segments(plan);
    if (segments.is_contiguous()) direct_memory = segments.get_block().data();
  }
  const bool is_staged = direct_memory == nullptr && plan.element_count != 0;
  draft_.views.push_back(is_staged ? DynamicView{view_plan, plan.element_count | OperationPlan::staged_flag}
                                   : DynamicView{direct_memory, plan.element_count});
  if (layout_.node_count > 1 || is_finite_checked_) plan_views_.push_back({&plan, 0});
  draft_.access_types.push_back({plan.field->type, privilege});
  return is_staged;
}

void Analyzer::add_padded_view(std::size_t access_index, Privilege privilege) {
  AccessPlan& plan = *point_plans_[access_index];
  const auto [sources, is_fetched, padded, fill] = ghost_plans_[access_index];
  if (sources != nullptr && fill != nullptr) links_.add_uses(sources->slices, false);
  links_.add_uses(plan.slices, privilege != Privilege::read);
  if (padded->has_filled_cells()) links_.add_use(padded->ghost_slice, fill != nullptr || privilege != Privilege::read);
  // The checked mode copies an interior together with its ghost cells.
  if (is_checked_ && !padded->has_ghost_cells) links_.add_use(padded->ghost_slice, false);
  const std::size_t size = padded->get_stride(max_axis_count);
  draft_.views.push_back(fill != nullptr ? DynamicView{fill, size | OperationPlan::staged_flag}
                                         : DynamicView{padded->memory.data(), size});
  if (layout_.node_count > 1 || is_finite_checked_)
    plan_views_.push_back({sources != nullptr && plan.is_local ? sources : &plan, 0});
  draft_.access_types.push_back({plan.field->type, privilege, padded});
}

void Analyzer::add_task(LaunchView launch, const Point& point, std::uint32_t record_index) {
  const TaskType& task = launch.get_task();
  const bool is_chained = registry_.has_ghost_cells() && find_padded_views(launch, point);
  if (registry_.has_ghost_cells()) plan_ghost_fills(launch, point, is_chained);
  if (is_chained) links_.add_use(chains_[detail::encode_placement(point.placement)].slice, true);
  const std::size_t first_type = draft_.access_types.size();
  bool is_plain = !task.has_result && !launch.has_output() && !is_chained && !is_finite_checked_ && !is_checked_;
  bool has_discarded_ghost_cells = false;
  bool has_flat_grid_view = false;
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const Privilege privilege = launch.get_access(index).get_privilege();
    AccessPlan& plan = *point_plans_[index];
    if (plan.field->has_ghost_cells && ghost_plans_[index].padded != nullptr) {
      add_padded_view(index, privilege);
      has_discarded_ghost_cells |= discards_ghost_cells(draft_.access_types.back());
      is_plain = is_plain && ghost_plans_[index].fill == nullptr && !has_discarded_ghost_cells;
      continue;
    }
    has_flat_grid_view |= plan.field->has_ghost_cells;
    is_plain = !add_flat_view(index, privilege) && is_plain;
  }
  if (is_finite_checked_) create_checked_views(launch, point.index);
  share_access_types(first_type);
  links_.finish_operation();
  draft_.operations.push_back({.is_index = launch.is_index(),
                               .is_plain = is_plain,
                               .has_output = launch.has_output(),
                               .is_chained = is_chained,
                               .discards_ghost_cells = has_discarded_ghost_cells,
                               .has_flat_grid_view = has_flat_grid_view,
                               .worker = choose_worker(point.placement),
                               .access_count = static_cast<std::uint16_t>(launch.get_access_count()),
                               .point = point.index,
                               .record_index = record_index,
                               .position_offset = point.position_offset,
                               .placement = point.placement,
                               .plan_offset = 0,
                               .task = &task,
                               .views = nullptr,
                               .access_types = nullptr});
  if (!task.is_internal) ++draft_.task_count;
}

void Analyzer::create_checked_views(LaunchView launch, std::uint32_t point) {
  const std::span plans = std::span(plan_views_).last(launch.get_access_count());
  for (std::size_t index = 0; index < plans.size(); ++index) {
    AccessPlan& plan = *static_cast<AccessPlan*>(plans[index].data);
    if (plan.checked_view) continue;
    const std::uint32_t key = registry_.resolve_point(launch.get_access(index).get_subset_key(), point);
    std::vector<IndexRange> buffer;
    const std::span<const IndexRange> subset_runs = registry_.get_subset(key).indices.read_runs(buffer);
    plan.checked_view =
        std::make_unique<CheckedView>(CheckedView{{subset_runs.begin(), subset_runs.end()}, {&plan.field->scan_state}});
  }
}

void Analyzer::share_access_types(std::size_t first) {
  const std::span types(draft_.access_types);
  const std::uint32_t previous = access_type_offsets_.empty() ? 0 : access_type_offsets_.back();
  const bool is_equal = std::ranges::equal(
      types.subspan(previous, first - previous), types.subspan(first), [](AccessType left, AccessType right) {
        return left.element == right.element && left.privilege == right.privilege && left.shape == right.shape;
      });
  if (is_equal) draft_.access_types.resize(first);
  access_type_offsets_.push_back(is_equal ? previous : static_cast<std::uint32_t>(first));
}

void Analyzer::update_slices(const Point& point, std::size_t access_index, Privilege privilege, AccessPlan& plan) {
  const bool is_local = point.owner == layout_.node_index;
  for (TileSlice& slice : plan.slices) {
    log_write(slice, point.position_offset);
    if (slice.elements != nullptr) slice.tile->has_partial_writes = true;
    const bool is_home = slice.tile->home == layout_.node_index;
    const std::uint64_t tag = make_tag(MessageKind::update, access_index, &slice - plan.slices.data());
    if (is_home && !std::exchange(slice.tile->is_in_written_tiles, true)) draft_.written_tiles.push_back(slice.tile);
    if (is_finite_checked_ && (is_reduction(privilege) || is_local != is_home))
      plan.field->scan_state.has_unscanned_operations = true;
    if (is_home && (is_reduction(privilege) || !is_local)) LocalData::prepare_home_slice(plan, slice);
    if (is_reduction(privilege)) {
      if (is_home)
        add_transfer(OperationKind::fold, point, tag, point.owner, slice).reduction = get_reduction(privilege);
    } else if (is_local != is_home) {
      // The task wrote its copy, which therefore stays valid.
      Copy& copy = local_data_.get_copy(slice, point.owner);
      copy_uses_[copy.analyzer_index].write_count = get_write_count();
      add_transfer(is_local ? OperationKind::send : OperationKind::receive, point, tag,
                   is_local ? slice.tile->home : point.owner, slice);
    }
  }
}

OperationPlan& Analyzer::add_transfer(OperationKind kind, const Point& point, std::uint64_t tag, std::uint32_t peer,
                                      const TileSlice& slice, const TileSlice* used_slice) {
  links_.add_use(used_slice != nullptr ? *used_slice : slice, kind != OperationKind::send);
  links_.finish_operation();
  draft_.transfer_bytes += slice.byte_count;
  return draft_.operations.emplace_back(OperationPlan{.kind = kind,
                                                      .joined_part_count = 0,
                                                      .position_offset = point.position_offset,
                                                      .placement = point.placement,
                                                      .peer = peer,
                                                      .slice = &slice,
                                                      .tag = tag,
                                                      .joined_parts = nullptr});
}

std::uint16_t Analyzer::choose_worker(Placement placement) {
  return worker_count_ == 1 ? 0 : static_cast<std::uint16_t>(local_data_.find_tile_group(placement, worker_count_));
}

void Analyzer::log_write(const TileSlice& slice, std::uint32_t position_offset) {
  Tile& tile = *slice.tile;
  if (!tile.has_remote_copies) return;
  if (!is_logged(tile)) {
    tile.analyzer_index = static_cast<std::uint32_t>(logged_tiles_.size());
    logged_tiles_.push_back(&tile);
    if (logged_writes_.size() == tile.analyzer_index) logged_writes_.emplace_back();
    logged_writes_[tile.analyzer_index].clear();
  }
  logged_writes_[tile.analyzer_index].add_use(UseList::Kind::writes, {slice.elements, get_write_count()}, 0);
  draft_.coherence.invalidations.push_back({&tile, slice.elements, position_offset});
}

bool Analyzer::is_overwritten(const TileSlice& slice, std::uint32_t since_write_count) const {
  return is_logged(*slice.tile) &&
         logged_writes_[slice.tile->analyzer_index].find_use(UseList::Kind::writes, slice.elements, since_write_count,
                                                             0, [](UseList::Use) { return true; });
}

bool Analyzer::use_copy(Copy& copy) {
  const bool is_first_use = copy.analyzer_index >= copy_uses_.size() || copy_uses_[copy.analyzer_index].copy != &copy;
  if (is_first_use) {
    copy.analyzer_index = static_cast<std::uint32_t>(copy_uses_.size());
    copy_uses_.push_back({&copy, 0});
  }
  const auto write_count = get_write_count();
  if (is_overwritten(*copy.slice, std::exchange(copy_uses_[copy.analyzer_index].write_count, write_count)))
    return false;
  if (!is_first_use) return true;
  draft_.coherence.preconditions.push_back({&copy, copy.is_valid()});
  return copy.is_valid();
}

}  // namespace reprise
