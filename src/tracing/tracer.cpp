#include "tracing/tracer.hpp"

namespace reprise {
namespace {

constexpr std::uint64_t no_prediction = 0;
constexpr std::size_t max_branch_count = 64;
constexpr std::uint64_t owner_mask =
    ((std::uint64_t{1} << detail::position_offset_shift) - 1) & ~detail::action_is_last;

/// A trace must be long against the distance of most dependences for its links to pay. A fragment weighs its stream
/// positions, and at least 32.
Chunker::Limits get_trace_limits(std::uint64_t mean_weight) {
  return {.mean_weight = mean_weight, .min_weight = 12 * mean_weight, .min_loop_weight = 0, .max_length = 2048};
}

/// The window of bytes blocks only between fragments. Each point counts as a byte, so position offsets fit 32 bits.
constexpr std::size_t max_fragment_buffer_bytes = std::size_t{32} << 20;

/// What a launch's first point can add to messages, private buffers and futures. A result of variable size may be
/// large.
std::size_t estimate_buffer_bytes(const Registry& registry, LaunchView launch) {
  const TaskType& task = launch.get_task();
  std::size_t bytes = task.has_result && task.result_type.size == 0 ? max_fragment_buffer_bytes : task.result_type.size;
  for (std::size_t index = 0; index < launch.get_access_count() && launch.get_point_count() != 0; ++index) {
    const AccessWord access = launch.get_access(index);
    if (access.is_read_only()) continue;
    bytes += registry.get_subset(registry.resolve_point(access.get_subset_key(), 0)).indices.get_size() *
             registry.get_field(access.get_field_key()).type.size;
  }
  return bytes;
}

bool has_fragment_at(const Trace* trace, std::size_t index, EntryReference<Fragment> fragment) {
  return trace != nullptr && index < trace->fragments.size() && trace->fragments[index] == fragment;
}

/// A step's launches exceed the second-level cache. `fragments` starts with the one that the program issues next.
[[gnu::always_inline]] inline void prefetch_fragments(std::span<const EntryReference<Fragment>> fragments) {
  constexpr std::size_t entry_distance = 4;
  if (fragments.size() <= entry_distance) return;
  fragments[entry_distance].prefetch();
  if (const Fragment* fragment = fragments[1].get())
    prefetch_memory(fragment->words.data(), std::span(fragment->words).size_bytes());
}

/// Such a launch never matches again.
bool has_retired_key(const Registry& registry, LaunchView launch) {
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (registry.is_field_retired(access.get_field_key()) || registry.is_subset_retired(access.get_subset_key()))
      return true;
  }
  return false;
}

bool is_obsolete(const Registry& registry, std::span<const std::uint64_t> launches) {
  bool result = false;
  for_each_launch(launches, [&](LaunchView launch) { result = result || has_retired_key(registry, launch); });
  return result;
}

}  // namespace

bool Fragment::has_same_content(const Fragment& other) const {
  if (words.size() != other.words.size()) return false;
  const std::uint64_t ignored_bits = anticipates_call || other.anticipates_call ? detail::action_is_last : 0;
  if (owner_version == other.owner_version && ignored_bits == 0) return words == other.words;
  bool is_equal = true;
  for_each_launch(get_launches(), [&](LaunchView launch) {
    const LaunchView other_launch(other.words.data() + (launch.get_words().data() - words.data()));
    is_equal = is_equal && std::ranges::equal(launch.get_words(), other_launch.get_words()) &&
               ((launch.get_action().word ^ other_launch.get_action().word) & ~(owner_mask | ignored_bits)) == 0;
  });
  return is_equal;
}

Chunker::Limits Tracer::get_fragment_limits(const TracerOptions& options) {
  return {.mean_weight = options.mean_fragment_length,
          .min_weight = 1,
          .min_loop_weight = options.mean_fragment_length,
          .max_length = get_max_fragment_length(options),
          .separates_loops = true};
}

Tracer::Tracer(const Registry& registry, const TileMap& tile_map, const NodeLayout& layout,
               const TracerOptions& options, const std::uint64_t*& cursor, Listener listener)
    : registry_(registry),
      tile_map_(tile_map),
      layout_(layout),
      options_(options),
      cursor_(cursor),
      on_prediction_abandoned_(std::move(listener.on_prediction_abandoned)),
      fragments_(options.cache_bytes, get_probation_bytes(options), std::move(listener.on_fragment_evicted)),
      fragment_chunker_(get_fragment_limits(options)),
      traces_(options.cache_bytes / 16, options.cache_bytes / 128, std::move(listener.on_trace_evicted)),
      trace_chunker_(get_trace_limits(options.mean_trace_weight)) {
  cursor_ = &no_prediction;
}

bool Tracer::may_draft_recur() {
  is_draft_obsolete_ = is_draft_obsolete_ || (registry_.has_retired_keys() && is_obsolete(registry_, draft_.words));
  return !is_draft_obsolete_;
}

bool Tracer::add_to_draft(LaunchView launch) {
  const std::uint64_t token = draft_.add_launch(registry_, launch);
  draft_.last_token = options_.is_hash_constant ? 1 : token;
  draft_.ends_with_output = launch.has_output();
  draft_buffer_bytes_ += (estimate_buffer_bytes(registry_, launch) + 1) * launch.get_point_count();
  return fragment_chunker_.append(draft_.last_token, launch.get_position_count(), [this] {
    return may_draft_recur();
  }) || draft_buffer_bytes_ >= max_fragment_buffer_bytes;
}

void Tracer::abandon_prediction() {
  if (predicted_ == nullptr) return;
  on_prediction_abandoned_(*predicted_, cursor_);
  draft_.words.assign(static_cast<const std::uint64_t*>(predicted_->words.data()), cursor_);
  for_each_launch(draft_.words, [this](LaunchView launch) { add_to_draft(launch); });
  predicted_ = nullptr;
  cursor_ = &no_prediction;
  is_mispredicted_ = true;
}

std::uint64_t Tracer::count_unreleased_positions() {
  abandon_prediction();
  return draft_.position_count;
}

std::uint64_t Tracer::peek_unreleased_positions() const {
  if (predicted_ == nullptr) return draft_.position_count;
  std::uint64_t count = 0;
  for_each_launch({predicted_->words.data(), cursor_},
                  [&](LaunchView launch) { count += launch.get_position_count(); });
  return count;
}

std::uint64_t Tracer::encode_owner(LaunchView launch) const {
  if (launch.is_index() || layout_.node_count == 1) return detail::action_is_local;
  const Placement placement = place_task(registry_, launch, 0);
  const std::uint32_t owner = tile_map_.get_home(placement.tile, placement.tile_count);
  return std::uint64_t{owner} << detail::owner_shift | (owner == layout_.node_index ? detail::action_is_local : 0);
}

void Tracer::update_owners(Fragment& fragment) const {
  fragment.owner_version = owner_version_;
  for_each_launch(fragment.get_launches(), [&](LaunchView launch) {
    if (has_retired_key(registry_, launch)) return;
    std::uint64_t& action = fragment.words[launch.get_next() - 1 - fragment.words.data()];
    action = (action & ~owner_mask) | encode_owner(launch);
  });
}

Action Tracer::append_launch(LaunchView launch, bool is_last) {
  abandon_prediction();
  std::uint64_t action = draft_.position_count << detail::position_offset_shift | encode_owner(launch);
  if (add_to_draft(launch) || launch.has_output() || is_last || is_candidate_due()) action |= detail::action_is_last;
  for (const std::uint64_t word : launch.get_words()) draft_.words.push_back(word);
  draft_.words.push_back(action);
  return {action};
}

Fragment& Tracer::store_draft() {
  abandon_prediction();
  const bool may_store = options_.is_enabled && may_draft_recur();
  draft_.words.push_back(0);
  if (!may_store) return draft_;
  draft_.hash = options_.is_hash_constant ? 1 : detail::mix_hash(draft_.digest, draft_.words.size());
  draft_.bytes = sizeof(Fragment) + draft_.words.size() * sizeof(std::uint64_t);
  draft_.owner_version = owner_version_;
  Fragment* stored = fragments_.find_or_admit(draft_);
  if (stored != nullptr && stored->owner_version != owner_version_) update_owners(*stored);
  return stored != nullptr ? *stored : draft_;
}

void Tracer::record_call() {
  if (std::exchange(is_call_anticipated_, false)) return;
  Fragment* fragment = previous_.get();
  if (fragment == nullptr || fragment->has_missed_call) return;
  std::uint64_t& last_action = fragment->words[fragment->words.size() - 2];
  if (!Action{last_action}.is_last()) fragment->anticipates_call = true;
  last_action |= detail::action_is_last;
}

void Tracer::cancel_anticipation() {
  Fragment* fragment = previous_.get();
  if (fragment == nullptr) return;
  fragment->words[fragment->words.size() - 2] &= ~detail::action_is_last;
  fragment->anticipates_call = false;
  fragment->has_missed_call = true;
}

Tracer::Occurrence Tracer::end_fragment() {
  if (is_call_anticipated_) cancel_anticipation();
  const bool is_predicted = predicted_ != nullptr && *cursor_ == 0;
  if (is_predicted) fragments_.record_hit(*predicted_);
  Fragment& fragment = is_predicted ? *predicted_ : store_draft();
  is_call_anticipated_ = fragment.anticipates_call;
  ++fragments_since_candidate_;
  Occurrence occurrence{.fragment = &fragment, .is_mispredicted = std::exchange(is_mispredicted_, false)};
  predicted_ = nullptr;
  cursor_ = &no_prediction;
  fragment_chunker_.start_chunk(fragment.last_token);
  if (options_.is_enabled) {
    if (Fragment* previous = previous_.get()) previous->successor = EntryReference(fragment);
    previous_ = EntryReference(fragment);
    compose(occurrence);
  }
  boundary_digest_ = detail::mix_hash(
      boundary_digest_, (fragment.id << 24) + fragment.position_count * 2 + (occurrence.ends_trace ? 1 : 0));
  return occurrence;
}

/// Returns the new predicted trace, given that the fragment just appended to the draft does not continue the old one.
Trace* Tracer::choose_trace(const Fragment& fragment) {
  const std::size_t index = trace_draft_.fragments.size() - 1;
  if (index == 0) {
    left_trace_ = {};
    predicted_trace_ = fragment.trace;
    return predicted_trace_.get();
  }
  const Trace* trace = predicted_trace_.get();
  if (trace == nullptr) return nullptr;
  left_trace_ = {index, std::exchange(predicted_trace_, {})};
  for (const Trace::Branch& branch : trace->branches) {
    if (branch.index == index && has_fragment_at(branch.trace.get(), index, trace_draft_.fragments.back()))
      predicted_trace_ = branch.trace;
  }
  return predicted_trace_.get();
}

/// Makes `trace`, which has just occurred, reachable by prediction.
void Tracer::store_trace(Trace& trace) {
  if (Trace* left = left_trace_.trace.get(); left != nullptr && predicted_trace_.get() == nullptr) {
    // Traces that have not recurred make room first.
    const auto count_hits = [](const Trace::Branch& branch) {
      return branch.trace.get() != nullptr ? branch.trace.get()->hit_count : 0;
    };
    if (left->branches.size() == max_branch_count)
      left->branches.erase(std::ranges::min_element(left->branches, {}, count_hits));
    left->branches.push_back({left_trace_.index, EntryReference(trace)});
  }
  if (Fragment* first = trace.fragments.front().get()) {
    const Trace* current = first->trace.get();
    if (current == nullptr || trace.hit_count > 2 * current->hit_count) first->trace = EntryReference(trace);
  }
}

inline void Tracer::compose(Occurrence& occurrence) {
  Fragment& fragment = *occurrence.fragment;
  const EntryReference reference(fragment);
  const std::size_t index = trace_draft_.fragments.size();
  occurrence.starts_trace = index == 0;
  trace_draft_.fragments.push_back(reference);
  trace_draft_.hash = detail::mix_hash(trace_draft_.hash, fragment.hash);
  if (index == 0 || !has_fragment_at(predicted_trace_.get(), index, reference))
    occurrence.predicted_trace = choose_trace(fragment);
  if (trace_chunker_.append(fragment.hash, std::max<std::uint64_t>(fragment.position_count, 32))) end_trace(occurrence);
}

void Tracer::end_trace(Occurrence& occurrence) {
  occurrence.ends_trace = true;
  trace_chunker_.start_chunk(occurrence.fragment->hash);
  if (std::ranges::find(trace_draft_.fragments, EntryReference<Fragment>()) == trace_draft_.fragments.end()) {
    trace_draft_.bytes = sizeof(Trace) + trace_draft_.fragments.size() * sizeof(EntryReference<Fragment>);
    occurrence.finished_trace = traces_.find_or_admit(trace_draft_);
    if (occurrence.finished_trace != nullptr) store_trace(*occurrence.finished_trace);
  }
  trace_draft_.fragments.clear();
  trace_draft_.hash = 0;
  predicted_trace_ = {};
}

void Tracer::reset_draft() {
  draft_buffer_bytes_ = 0;
  is_draft_obsolete_ = false;
  auto words = std::move(draft_.words);
  words.clear();
  draft_ = Fragment();
  draft_.words = std::move(words);
}

void Tracer::predict(std::uint64_t position_limit) {
  if (!draft_.words.empty()) reset_draft();
  predicted_ = nullptr;
  cursor_ = &no_prediction;
  Fragment* next = nullptr;
  const std::size_t index = trace_draft_.fragments.size();
  if (const Trace* trace = predicted_trace_.get(); trace != nullptr && index < trace->fragments.size()) {
    next = trace->fragments[index].get();
    prefetch_fragments(std::span(trace->fragments).subspan(index));
  }
  if (const Fragment* previous = previous_.get(); next == nullptr && previous != nullptr)
    next = previous->successor.get();
  if (next == nullptr || next->position_count >= position_limit) return;
  if (is_candidate_due() && !LaunchView(next->words.data()).get_action().is_last()) return;
  if (next->owner_version != owner_version_) [[unlikely]] {
    update_owners(*next);
  }
  predicted_ = next;
  cursor_ = next->words.data();
}

void Tracer::clear() {
  traces_.evict_if([](const Trace&) { return true; });
  fragments_.evict_if([](const Fragment&) { return true; });
}

void Tracer::remove_obsolete_fragments() {
  fragments_.evict_if([this](const Fragment& fragment) { return is_obsolete(registry_, fragment.get_launches()); });
}

}  // namespace reprise
