#include "analysis/analyzer.hpp"

#include "data/reduction.hpp"

namespace reprise {
namespace {

/// Small tiles share a snapshot operation, whose plan would otherwise be larger than their data.
constexpr std::size_t max_snapshot_group_bytes = std::size_t{16} << 10;

/// 1 + the index of the last write to `tile` in `writes`, or 0.
std::uint32_t find_last_write(const std::vector<Coherence::Invalidation>& writes, const Tile& tile) {
  return tile.analyzer_index < writes.size() && writes[tile.analyzer_index].tile == &tile ? tile.analyzer_index + 1 : 0;
}

}  // namespace

void Analyzer::reset() {
  draft_.coherence.preconditions.clear();
  draft_.coherence.invalidations.clear();
  draft_.coherence.valid_copies.clear();
  draft_.coherence.watch_version = local_data_.get_watch_version();
  draft_.operations.clear();
  draft_.views.clear();
  draft_.access_types.clear();
  draft_.staged_plans.clear();
  draft_.task_count = 0;
  draft_.transfer_bytes = 0;
  links_.reset();
  copy_uses_.clear();
  previous_writes_.clear();
}

std::shared_ptr<Recording> Analyzer::finish() {
  for (const CopyUse& use : copy_uses_) {
    if (!is_overwritten(*use.copy->slice, use.write_count)) draft_.coherence.valid_copies.push_back(use.copy);
  }
  auto recording = std::make_shared<Recording>(draft_);
  recording->id = ++recording_count_;
  if (!recording->operations.empty()) recording->links = links_.finish();
  std::size_t offset = 0;
  for (OperationPlan& operation : recording->operations) {
    operation.views = recording->views.data() + offset;
    operation.access_types = recording->access_types.data() + offset;
    operation.staged_plans = recording->staged_plans.data() + offset;
    offset += operation.access_count;
  }
  return recording;
}

std::shared_ptr<Recording> Analyzer::analyze(std::span<const std::uint64_t> words) {
  // A first copy of a tile makes earlier writes of the fragment relevant, so the analysis then starts again.
  do {
    reset();
    std::uint32_t record_index = 0;
    for_each_launch(words, [&](LaunchView launch) {
      for (std::uint64_t point = 0; point < launch.get_point_count(); ++point)
        analyze_point(launch, point, record_index);
      if (launch.get_action().is_local()) ++record_index;
    });
  } while (draft_.coherence.watch_version != local_data_.get_watch_version());
  return finish();
}

void Analyzer::refresh_invalidations(std::span<const std::uint64_t> words, Coherence& coherence) {
  reset();
  for_each_launch(words, [&](LaunchView launch) {
    for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
      if (launch.get_access(index).is_read_only()) continue;
      for (std::uint64_t point = 0; point < launch.get_point_count(); ++point) {
        const AccessPlan* plan = find_relevant_plan(launch.get_access(index), point, false);
        if (plan == nullptr) continue;
        for (const TileSlice& slice : plan->slices) log_write(slice);
      }
    }
  });
  coherence.invalidations = draft_.coherence.invalidations;
  coherence.watch_version = draft_.coherence.watch_version;
}

const DependenceGraph& Analyzer::compose_links(std::span<const Recording* const> recordings) {
  links_.reset();
  for (const Recording* recording : recordings) links_.append_links(recording->links);
  return links_.finish();
}

std::shared_ptr<TileOperations> Analyzer::plan_snapshot(LocalField& field) {
  reset();
  const std::unique_ptr<AccessPlan> plan = local_data_.create_plan(field, IndexSet(field.local_elements));
  const std::uint32_t tile_count = field.tile_count;
  auto operations = std::make_shared<TileOperations>();
  for (auto* slice = plan->slices.begin(); slice != plan->slices.end();) {
    TileSlice& group = operations->slices.emplace_back();
    group.tile = slice->tile;
    const std::uint16_t worker = choose_worker({slice->tile->index, tile_count});
    do {
      group.segments.push_back(slice->segments.front());
      group.byte_count += slice->byte_count;
      add_slice_use(*slice, false);
    } while (++slice != plan->slices.end() && group.byte_count + slice->byte_count <= max_snapshot_group_bytes &&
             slice->tile->index == group.tile->index + group.segments.size() &&
             choose_worker({slice->tile->index, tile_count}) == worker);
    draft_.operations.push_back({.kind = OperationKind::snapshot, .worker = worker, .slice = &group});
    links_.finish_operation();
  }
  operations->recording = finish();
  return operations;
}

std::shared_ptr<TileOperations> Analyzer::plan_transfers(
    std::span<const TileTransfer> transfers, absl::flat_hash_map<std::uint32_t, std::uint64_t>& message_counts) {
  reset();
  auto operations = std::make_shared<TileOperations>();
  for (const auto& [tile, memory, peer, is_send] : transfers) {
    TileSlice& slice = operations->slices.emplace_back();
    slice.tile = tile;
    slice.byte_count = memory.size();
    slice.segments = create_segments({&memory, 1});
    slice.is_whole_tile = true;
    add_transfer(is_send ? OperationKind::send : OperationKind::receive,
                 {0, 0, peer, {tile->index, tile->field->tile_count}},
                 make_tag(MessageKind::migration, message_counts[peer]++), peer, slice);
  }
  operations->recording = finish();
  return operations;
}

AccessPlan* Analyzer::find_relevant_plan(AccessWord access, std::uint64_t point, bool is_local_task) {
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

void Analyzer::analyze_point(LaunchView launch, std::uint64_t point_index, std::uint32_t record_index) {
  Point point{launch.get_action().get_position_offset() + point_index, static_cast<std::uint32_t>(point_index),
              launch.get_action().get_owner()};
  if (launch.is_index()) {
    point.placement = place_task(registry_, launch, point_index);
    point.owner = local_data_.get_home(point.placement);
  }
  const bool is_local = point.owner == layout_.node_index;
  bool is_in_share = is_local;
  point_plans_.clear();
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    is_in_share |=
        point_plans_.emplace_back(find_relevant_plan(launch.get_access(index), point_index, is_local)) != nullptr;
  }
  if (!is_in_share) return;
  if (!launch.is_index()) point.placement = place_task(registry_, launch, 0);
  if (!is_local) local_data_.add_remote_placement(point.placement);
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    // A write fetches too, so that elements which the task does not assign keep their values.
    if (point_plans_[index] != nullptr && !is_reduction(launch.get_access(index).get_privilege())) {
      fetch_slices(point, index, *point_plans_[index]);
    }
  }
  if (is_local) add_task(launch, point, record_index);
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (point_plans_[index] != nullptr && !access.is_read_only()) {
      update_slices(point, index, access.get_privilege(), *point_plans_[index]);
    }
  }
}

void Analyzer::fetch_slices(const Point& point, std::size_t access_index, AccessPlan& plan) {
  const bool is_local = point.owner == layout_.node_index;
  if (is_local && plan.is_local) return;
  for (TileSlice& slice : plan.slices) {
    const std::uint32_t home = slice.tile->home;
    if (is_local == (home == layout_.node_index) || use_copy(local_data_.get_copy(slice, point.owner))) continue;
    const std::uint64_t tag = make_tag(MessageKind::fetch, access_index, &slice - plan.slices.data());
    add_transfer(is_local ? OperationKind::receive : OperationKind::send, point, tag, is_local ? home : point.owner,
                 slice);
  }
}

void Analyzer::add_task(LaunchView launch, const Point& point, std::uint32_t record_index) {
  const TaskType& task = launch.get_task();
  bool is_plain = !task.has_result && !launch.has_output();
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const Privilege privilege = launch.get_access(index).get_privilege();
    AccessPlan& plan = *point_plans_[index];
    std::byte* direct_memory = nullptr;
    if (is_reduction(privilege)) {
      draft_.transfer_bytes += plan.element_count * plan.field->type.size;
    } else {
      for (const TileSlice& slice : plan.slices) add_slice_use(slice, privilege != Privilege::read);
      const Segments& segments = LocalData::get_view_segments(plan);
      if (segments.size() == 1 && segments[0].count == 1) direct_memory = segments[0].data;
    }
    const bool is_staged = direct_memory == nullptr && plan.element_count != 0;
    is_plain = is_plain && !is_staged;
    draft_.views.push_back({direct_memory, plan.element_count});
    draft_.access_types.push_back({plan.field->type, privilege});
    draft_.staged_plans.push_back(is_staged ? &plan : nullptr);
  }
  links_.finish_operation();
  draft_.operations.push_back({.is_index = launch.is_index(),
                               .is_plain = is_plain,
                               .has_output = launch.has_output(),
                               .worker = choose_worker(point.placement),
                               .access_count = static_cast<std::uint16_t>(launch.get_access_count()),
                               .point = point.index,
                               .record_index = record_index,
                               .position_offset = point.position_offset,
                               .placement = point.placement,
                               .task = &task});
  if (!task.is_internal) ++draft_.task_count;
}

void Analyzer::update_slices(const Point& point, std::size_t access_index, Privilege privilege, AccessPlan& plan) {
  const bool is_local = point.owner == layout_.node_index;
  for (TileSlice& slice : plan.slices) {
    log_write(slice);
    const bool is_home = slice.tile->home == layout_.node_index;
    const std::uint64_t tag = make_tag(MessageKind::update, access_index, &slice - plan.slices.data());
    if (is_reduction(privilege)) {
      if (is_home)
        add_transfer(OperationKind::fold, point, tag, point.owner, slice).reduction = get_reduction(privilege);
    } else if (is_local != is_home) {
      // The task wrote its copy, which therefore stays valid.
      Copy& copy = local_data_.get_copy(slice, point.owner);
      copy_uses_[copy.analyzer_index].write_count = static_cast<std::uint32_t>(previous_writes_.size());
      add_transfer(is_local ? OperationKind::send : OperationKind::receive, point, tag,
                   is_local ? slice.tile->home : point.owner, slice);
    }
  }
}

OperationPlan& Analyzer::add_transfer(OperationKind kind, const Point& point, std::uint64_t tag, std::uint32_t peer,
                                      TileSlice& slice) {
  add_slice_use(slice, kind != OperationKind::send);
  links_.finish_operation();
  draft_.transfer_bytes += slice.byte_count;
  return draft_.operations.emplace_back(OperationPlan{.kind = kind,
                                                      .peer = peer,
                                                      .position_offset = point.position_offset,
                                                      .placement = point.placement,
                                                      .slice = &slice,
                                                      .tag = tag});
}

void Analyzer::add_slice_use(const TileSlice& slice, bool is_write) {
  if (slice.tile->home == layout_.node_index) {
    links_.add_use(*slice.tile, slice.get_elements(), is_write);
  } else {
    links_.add_use(*slice.copies.find(layout_.node_index)->second, nullptr, is_write);
  }
}

std::uint16_t Analyzer::choose_worker(Placement placement) {
  return worker_count_ == 1 ? 0 : static_cast<std::uint16_t>(local_data_.find_tile_group(placement, worker_count_));
}

void Analyzer::log_write(const TileSlice& slice) {
  if (!slice.tile->has_remote_copies) return;
  std::vector<Coherence::Invalidation>& writes = draft_.coherence.invalidations;
  previous_writes_.push_back(find_last_write(writes, *slice.tile));
  slice.tile->analyzer_index = static_cast<std::uint32_t>(writes.size());
  writes.push_back({slice.tile, slice.get_elements()});
}

bool Analyzer::is_overwritten(const TileSlice& slice, std::uint32_t since_write_count) const {
  const std::vector<Coherence::Invalidation>& writes = draft_.coherence.invalidations;
  for (std::uint32_t write = find_last_write(writes, *slice.tile); write > since_write_count;
       write = previous_writes_[write - 1]) {
    if (overlaps(writes[write - 1].elements, slice.get_elements())) return true;
  }
  return false;
}

bool Analyzer::use_copy(Copy& copy) {
  const bool is_first_use = copy.analyzer_index >= copy_uses_.size() || copy_uses_[copy.analyzer_index].copy != &copy;
  if (is_first_use) {
    copy.analyzer_index = static_cast<std::uint32_t>(copy_uses_.size());
    copy_uses_.push_back({&copy, 0});
  }
  const auto write_count = static_cast<std::uint32_t>(previous_writes_.size());
  if (is_overwritten(*copy.slice, std::exchange(copy_uses_[copy.analyzer_index].write_count, write_count)))
    return false;
  if (!is_first_use) return true;
  draft_.coherence.preconditions.push_back({&copy, copy.is_valid});
  return copy.is_valid;
}

}  // namespace reprise
