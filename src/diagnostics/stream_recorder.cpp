#include "diagnostics/stream_recorder.hpp"

#include <algorithm>
#include <map>

#include "diagnostics/launch_difference.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_mismatch_count = 512;
constexpr std::size_t max_sample_count = 400;
constexpr std::size_t max_group_count = 100;
constexpr std::size_t max_sites_per_group = 8;

void add_replayed_tasks(const FragmentUsage& usage, auto& sites) {
  for (const SiteRun& run : usage.runs)
    sites[run.site].tasks_replayed +=
        run.local_task_count * (usage.fragment->replay_count - usage.counted_replay_count);
}

}  // namespace

template <class Describe>
MismatchRecord& StreamRecorder::find_mismatch(MismatchKey key, const Describe& describe) {
  if (const auto entry = mismatches_by_key_.find(key); entry != mismatches_by_key_.end()) return *entry->second;
  if (mismatches_.size() > max_mismatch_count) return mismatches_.back();
  if (mismatches_.size() == max_mismatch_count) {
    return mismatches_.emplace_back(
        MismatchRecord{overflow_site, no_site, MismatchKind::overflow, "all mismatches beyond the table's limit"});
  }
  const auto [site, expected_site, kind] = key;
  return *(mismatches_by_key_[key] = &mismatches_.emplace_back(MismatchRecord{site, expected_site, kind, describe()}));
}

void StreamRecorder::record_abandoned_prediction(const Fragment& predicted, const std::uint64_t* cursor) {
  next_irregular_position_ = 0;
  std::size_t matched_count = 0;
  for_each_launch({predicted.words.data(), cursor}, [&](LaunchView) { ++matched_count; });
  for (const SiteRun& run : predicted.usage->runs)
    launch_sites_.insert(launch_sites_.end(), run.launch_count, run.site);
  expectation_ = *cursor != 0 ? Expectation{launch_sites_[matched_count], cursor} : Expectation{};
  launch_sites_.resize(matched_count);
}

void StreamRecorder::record_padded_update(LaunchView launch, SiteId site) {
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (access.get_privilege() != Privilege::read_write) continue;
    const FieldEntry& field = registry_.get_field(access.get_field_key());
    if (!field.ghost_layout || !sites_[site].serializing_field.empty()) continue;
    for (std::uint64_t point = 0; point < launch.get_point_count(); ++point) {
      const SubsetEntry& subset = registry_.get_subset(registry_.resolve_point(access.get_subset_key(), point));
      if (!subset.view.layout || subset.view.kind != TileView::Kind::padded) break;
      const IndexRange tile = subset.indices.get_bounds();
      const IndexRange previous_tile = std::exchange(last_updated_tiles_[{site, field.slot}], tile);
      if (previous_tile != tile &&
          subset.view.layout->get_neighborhood(subset.view.tile).intersects_any({&previous_tile, 1}))
        sites_[site].serializing_field = '"' + field.name + '"';
    }
  }
}

void StreamRecorder::record_launch(LaunchView launch, CallSite call_site) {
  next_irregular_position_ = 0;
  const std::size_t site_count = sites_.get_records().size();
  const SiteId site = launch_sites_.emplace_back(sites_.find_or_add(launch.get_task().name, call_site));
  record_padded_update(launch, site);
  const bool is_first_new_site = site == site_count && !std::exchange(has_new_site_, true);
  if (const auto expectation = std::exchange(expectation_, std::nullopt); !expectation) {
    // It explains an analysis better than an earlier mismatch of this fragment, which may be a known branch.
    if (!is_first_new_site || !has_replayed_) return;
    new_mismatch_ =
        &find_mismatch({site, no_site, MismatchKind::new_site}, [] { return "the first launch from this call site"; });
  } else if (expectation->launch == nullptr) {
    new_mismatch_ = &find_mismatch({site, no_site, MismatchKind::late_end},
                                   [] { return "a launch came instead of a wait or another call"; });
  } else {
    const LaunchView expected(expectation->launch);
    new_mismatch_ = &find_mismatch({site, expectation->site, find_difference(launch, expected).kind},
                                   [&] { return describe_difference(registry_, launch, expected); });
  }
}

void StreamRecorder::update_local_task_counts(FragmentUsage& usage, std::span<const OperationPlan> operations) {
  add_replayed_tasks(usage, sites_);
  usage.counted_replay_count = usage.fragment->replay_count;
  usage.share_version = share_version_;
  LaunchView launch(usage.fragment->words.data());
  auto operation = operations.begin();
  std::uint64_t end_offset = 0;
  for (SiteRun& run : usage.runs) {
    for (std::uint32_t count = 0; count < run.launch_count; ++count, launch = LaunchView(launch.get_next()))
      end_offset += launch.get_position_count();
    for (run.local_task_count = 0; operation != operations.end() && operation->position_offset < end_offset;
         ++operation) {
      if (operation->kind == OperationKind::task && !operation->task->is_internal) ++run.local_task_count;
    }
  }
}

FragmentUsage& StreamRecorder::attach_usage(Fragment& fragment) {
  if (fragment.usage != nullptr) return *fragment.usage;
  FragmentUsage* usage = &temporary_usage_;
  if (fragment.id != 0) {
    if (free_usages_.empty()) free_usages_.push_back(&usages_.emplace_back());
    usage = fragment.usage = free_usages_.back();
    free_usages_.pop_back();
  }
  usage->fragment = &fragment;
  usage->analysis_count = 0;
  usage->runs.resize(0);
  auto site = launch_sites_.begin();
  for_each_launch(fragment.get_launches(), [&](LaunchView) {
    if (usage->runs.empty() || usage->runs.back().site != *site) usage->runs.push_back({*site});
    ++usage->runs.back().launch_count;
    ++site;
  });
  usage->counted_replay_count = fragment.replay_count;
  usage->share_version = ~std::uint64_t{0};
  return *usage;
}

void StreamRecorder::record_skipped_fragment(Fragment& fragment) {
  if (fragment.id != 0) attach_usage(fragment);
  launch_sites_.clear();
  expectation_.reset();
  new_mismatch_ = nullptr;
  has_new_site_ = false;
}

void StreamRecorder::record_irregular_fragment(Fragment& fragment, bool is_replayed,
                                               std::span<const OperationPlan> operations) {
  const std::uint64_t start_position = position_ - fragment.task_count;
  if (samples_.empty()) add_sample(start_position);
  FragmentUsage& usage = attach_usage(fragment);
  if (usage.share_version != share_version_) update_local_task_counts(usage, operations);
  if (fragment.replay_count + usage.analysis_count == 0) usage.first_position = position_;
  fragment.last_position = position_;
  if (expectation_) {
    new_mismatch_ = &find_mismatch({wait_site_, expectation_->site, MismatchKind::early_end},
                                   [] { return "a wait or another call came instead of a launch"; });
  }
  if (new_mismatch_ != nullptr) count_mismatch(*new_mismatch_, start_position);
  if (is_replayed) {
    ++fragment.replay_count;
    open_mismatch_ = nullptr;
    has_replayed_ = true;
  } else {
    record_analysis(fragment, usage);
    ++usage.analysis_count;
  }
  record_skipped_fragment(fragment);
  if (position_ >= samples_.back().position + sample_interval_) add_sample(position_);
  next_irregular_position_ = is_replayed ? samples_.back().position + sample_interval_ : 0;
}

void StreamRecorder::count_mismatch(MismatchRecord& mismatch, std::uint64_t position) {
  if (mismatch.count++ == 0) mismatch.first_position = position;
  add_position(mismatch.positions, position);
  open_mismatch_ = &mismatch;
  is_open_mismatch_costly_ = false;
}

void StreamRecorder::record_analysis(const Fragment& fragment, const FragmentUsage& usage) {
  const std::uint64_t start_position = position_ - fragment.task_count;
  if (open_mismatch_ == nullptr && usage.analysis_count != 0) {
    const auto describe = [] {
      return "equal launches, but other copies of remote data were valid, tiles had moved, or the cache was full";
    };
    count_mismatch(find_mismatch({usage.runs.front().site, no_site, MismatchKind::no_recording}, describe),
                   start_position);
  }
  tasks_analyzed_ += fragment.task_count;
  for (const SiteRun& run : usage.runs) {
    sites_[run.site].tasks_analyzed += run.local_task_count;
    if (open_mismatch_ != nullptr) open_mismatch_->tasks_analyzed += run.local_task_count;
  }
  if (open_mismatch_ != nullptr && !std::exchange(is_open_mismatch_costly_, true)) {
    ++open_mismatch_->costly_count;
    add_position(open_mismatch_->costly_positions, start_position);
  }
}

void StreamRecorder::record_eviction(const Fragment& fragment) {
  if (fragment.usage == nullptr) return;
  add_replayed_tasks(*fragment.usage, sites_);
  fragment.usage->runs.clear();
  fragment.usage->fragment = nullptr;
  free_usages_.push_back(fragment.usage);
  ++evicted_count_;
}

void StreamRecorder::add_position(std::vector<std::uint64_t>& positions, std::uint64_t position) const {
  if (layout_.node_index != 0 || (!positions.empty() && position < positions.back() + 2 * sample_interval_)) return;
  positions.push_back(position);
}

/// When the samples reach their limit, every second one is dropped.
void StreamRecorder::add_sample(std::uint64_t position) {
  samples_.push_back({position, clock_.get_time().count(), tasks_analyzed_});
  if (samples_.size() <= max_sample_count) return;
  for (std::size_t index = 0; index <= max_sample_count / 2; ++index) samples_[index] = samples_[2 * index];
  samples_.resize(max_sample_count / 2 + 1);
  sample_interval_ = (position - samples_.front().position) / (max_sample_count / 2);
  for (MismatchRecord& mismatch : mismatches_) {
    for (std::vector<std::uint64_t>* positions : {&mismatch.positions, &mismatch.costly_positions}) {
      for (const std::uint64_t old_position : std::exchange(*positions, {})) add_position(*positions, old_position);
    }
  }
}

std::vector<FragmentGroup> StreamRecorder::group_fragments() const {
  std::map<std::pair<SiteId, std::uint64_t>, FragmentGroup> groups;  // By main site and shortest period.
  for (const FragmentUsage& usage : usages_) {
    if (usage.fragment == nullptr) continue;
    const Fragment& fragment = *usage.fragment;
    const std::uint64_t count = fragment.replay_count + usage.analysis_count;
    if (count < 2 || fragment.task_count == 0) continue;
    const std::uint64_t period = (fragment.last_position - usage.first_position) / (count - 1);
    const SiteId main_site = std::ranges::max(usage.runs, {}, &SiteRun::launch_count).site;
    auto entry = groups.lower_bound({main_site, period - period / 8});
    if (entry == groups.end() || entry->first > std::pair(main_site, period + period / 8)) {
      entry = groups.try_emplace({main_site, period}, FragmentGroup{.sites = {main_site}}).first;
    }
    FragmentGroup& group = entry->second;
    group.period += period;
    ++group.fragment_count;
    group.task_count += fragment.task_count;
    group.occurrence_count += count;
    group.covered_task_count += count * fragment.task_count;
    for (const SiteRun& run : usage.runs) {
      if (group.sites.size() == max_sites_per_group) break;
      if (std::ranges::count(group.sites, run.site) == 0) group.sites.push_back(run.site);
    }
  }
  std::vector<FragmentGroup> result;
  for (auto& [key, group] : groups) {
    group.period /= group.fragment_count;
    result.push_back(std::move(group));
  }
  std::ranges::stable_sort(result, std::greater(), &FragmentGroup::covered_task_count);
  result.resize(std::min(result.size(), max_group_count));
  return result;
}

void StreamRecorder::fill_document(StreamDocument& document) const {
  document.sites = sites_.get_records();
  for (const FragmentUsage& usage : usages_) add_replayed_tasks(usage, document.sites);
  for (const MismatchRecord& mismatch : mismatches_) {
    if (mismatch.count != 0 && (layout_.node_index == 0 || mismatch.tasks_analyzed != 0)) {
      document.mismatches.push_back(mismatch);
    }
  }
  if (layout_.node_index != 0) return;
  document.stored_fragment_count = usages_.size() - free_usages_.size();
  document.evicted_fragment_count = evicted_count_;
  document.fragment_groups = group_fragments();
  document.samples = samples_;
  if (!samples_.empty() && samples_.back().position != position_) {
    document.samples.push_back({position_, clock_.get_time().count(), tasks_analyzed_});
  }
}

}  // namespace reprise
