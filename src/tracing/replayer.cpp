#include "tracing/replayer.hpp"

#include <algorithm>

#include "platform/experiment.hpp"
namespace reprise {
namespace {

constexpr std::size_t max_recordings_per_fragment = 64;
/// Longer traces consist of large index launches, and their links would only take memory.
constexpr std::size_t max_trace_operations = std::size_t{1} << 18;
/// The links of a trace that recurs after more traces than this would save too little for their memory.
constexpr std::uint64_t max_linked_trace_period = 256;
/// Fragments that are tested for an unused recording before a new one is refused.
constexpr int max_spared_count = 8;
/// Each change between compiled and other fragments is a barrier on the node, which pays only for several of them.
constexpr std::uint64_t min_compilable_count = 4;

}  // namespace

Recording* Replayer::find_recording(Fragment& fragment) {
  for (auto recording = fragment.compiled.begin(); recording != fragment.compiled.end(); ++recording) {
    if (!(*recording)->coherence.is_satisfied(local_data_.get_validity_bits())) continue;
    std::rotate(fragment.compiled.begin(), recording, recording + 1);
    return fragment.compiled.front().get();
  }
  return nullptr;
}

bool Replayer::update_invalidations(Fragment& fragment, Recording& recording) {
  Coherence& coherence = recording.coherence;
  const bool is_complete =
      coherence.watch_version == local_data_.get_watch_version() || coherence.has_all_invalidations();
  if (!is_complete) analyzer_.refresh_invalidations(fragment.get_launches(), coherence);
  coherence.watch_version = local_data_.get_watch_version();
  if (recording.operations.empty() && coherence.preconditions.empty() && coherence.invalidations.empty() &&
      coherence.valid_copies.empty())
    fragment.no_effect_version = coherence.watch_version;
  return is_complete;
}

Recording* Replayer::analyze_fragment(Fragment& fragment) {
  std::shared_ptr<Recording> recording = analyzer_.analyze(fragment.get_launches());
  if (fragment.id == 0 || !options_.is_enabled) {
    leave_trace();
    unstored_recording_ = std::move(recording);
    return unstored_recording_.get();
  }
  if (fragment.compiled.size() == max_recordings_per_fragment) {
    discard_recording(std::move(fragment.compiled.back()));
    fragment.compiled.pop_back();
  }
  recording_bytes_ += recording->get_bytes();
  return fragment.compiled.insert(fragment.compiled.begin(), std::move(recording))->get();
}

const WorkerSchedule* Replayer::find_worker_schedule(Recording& recording, bool is_replayed) {
  const Recording* previous = std::exchange(compiled_recording_, nullptr);
  if (first_operation_ != compiled_operation_end_) previous = nullptr;
  compilable_count_ = is_replayed && compiler_.can_compile(recording) ? compilable_count_ + 1 : 0;
  if (compilable_count_ < min_compilable_count || !options_.should_compile(recording)) return nullptr;
  leave_trace();
  compiled_recording_ = &recording;
  compiled_operation_end_ = first_operation_ + recording.operations.size();
  const std::size_t previous_bytes = recording.schedule_bytes;
  const WorkerSchedule& schedule = compiler_.get_schedule(recording, previous);
  recording_bytes_ += recording.schedule_bytes - previous_bytes;
  return &schedule;
}

Release Replayer::begin_fragment(const Tracer::Occurrence& occurrence, std::uint64_t first_operation) {
  if (occurrence.starts_trace) {
    members_.clear();
    is_composable_ = true;
    trace_first_operation_ = first_operation;
  }
  if (occurrence.predicted_trace != nullptr && (occurrence.starts_trace || trace_links_ != nullptr)) {
    // The links of a common prefix are equal, so another trace can take over in the middle.
    TraceLinks* links = occurrence.predicted_trace->compiled.get();
    if (links != nullptr && links->recording_ids.size() > members_.size() &&
        std::equal(members_.begin(), members_.end(), links->recording_ids.begin(),
                   [](const Recording* member, std::uint64_t id) { return member->id == id; })) {
      trace_links_ = links;
    }
  }
  Recording* recording = find_recording(*occurrence.fragment);
  Release release{.is_replayed = recording != nullptr && update_invalidations(*occurrence.fragment, *recording)};
  if (recording == nullptr) recording = analyze_fragment(*occurrence.fragment);
  ValidityBits& bits = local_data_.get_validity_bits();
  // Only among compiled fragments is this the last work for each tile.
  if (!has_switch(1) && compiled_recording_ != nullptr && release.is_replayed && !recording->coherence.has_current_masks(bits))
    recording->coherence.compile_masks(bits);
  recording->coherence.apply_exit(bits);
  release.recording = recording_ = recording;
  first_operation_ = first_operation;
  if (recording->operations.empty()) return release;
  if (std::exchange(recording->write_version, write_version_) != write_version_) {
    for (Tile* tile : recording->written_tiles) tile->is_saved = false;
  }
  if (options_.should_compile) {
    release.worker_schedule = find_worker_schedule(*recording, release.is_replayed);
    if (release.worker_schedule != nullptr) return release;
  }

  if (trace_links_ != nullptr && (members_.size() == trace_links_->recording_ids.size() ||
                                  trace_links_->recording_ids[members_.size()] != recording->id)) {
    apply_deferred_exits();
  }
  release.links = trace_links_ != nullptr ? &trace_links_->links : &recording->links;
  release.link_offset = trace_links_ != nullptr ? first_operation - trace_first_operation_ : 0;
  release.schedule = trace_links_ != nullptr ? &trace_links_->schedule : nullptr;
  if (is_composable_) members_.push_back(recording);
  return release;
}

void Replayer::end_fragment(const Tracer::Occurrence& occurrence, Tracer& tracer) {
  if (trace_links_ == nullptr && compiled_recording_ == nullptr && !recording_->operations.empty()) {
    recording_->links.apply_exit(first_operation_, options_.get_first_pending());
  }
  if (linking_) continue_linking(recording_->operations.size());
  if (unstored_recording_) {
    if (!unstored_recording_->operations.empty()) options_.retain(std::move(unstored_recording_));
    unstored_recording_.reset();
  }
  if (occurrence.ends_trace) {
    if (trace_links_ != nullptr && members_.size() == trace_links_->recording_ids.size()) {
      std::exchange(trace_links_, nullptr)->links.apply_exit(trace_first_operation_, options_.get_first_pending());
      if (occurrence.finished_trace != nullptr) occurrence.finished_trace->last_recordings_hash = 0;
    } else {
      apply_deferred_exits();
      if (is_composable_ && occurrence.finished_trace != nullptr) start_linking(*occurrence.finished_trace, tracer);
    }
  }
  if (recording_bytes_ > options_.cache_bytes) evict_recordings(*occurrence.fragment, tracer);
}

void Replayer::apply_deferred_exits() {
  if (std::exchange(trace_links_, nullptr) == nullptr) return;
  const std::uint64_t first_pending = options_.get_first_pending();
  std::uint64_t first_operation = trace_first_operation_;
  for (const Recording* member : members_) {
    member->links.apply_exit(first_operation, first_pending);
    first_operation += member->operations.size();
  }
}

void Replayer::leave_trace() {
  apply_deferred_exits();
  is_composable_ = false;
  linking_.reset();
  compiled_recording_ = nullptr;
}

/// A trace is linked once two consecutive occurrences, close enough together, have used the same recordings.
void Replayer::start_linking(Trace& trace, Tracer& tracer) {
  std::vector<std::uint64_t> ids;
  std::size_t operation_count = 0;
  for (const Recording* member : members_) {
    ids.push_back(member->id);
    operation_count += member->operations.size();
  }
  const std::uint64_t hash = detail::hash_bytes(std::as_bytes(std::span(ids)));
  const bool is_frequent = trace.last_use_time - trace.previous_use_time <= max_linked_trace_period;
  if (std::exchange(trace.last_recordings_hash, hash) != hash) return;
  if (linking_ || !is_frequent || operation_count > max_trace_operations) return;
  if (trace.compiled && trace.compiled->recording_ids == ids) return;
  discard_links(trace);
  const std::size_t max_link_bytes = options_.cache_bytes / 32;
  for (auto other = tracer.get_traces().begin(); link_bytes_ > max_link_bytes; ++other) {
    if (other == tracer.get_traces().end()) return;
    if (other->last_use_time < trace.previous_use_time) discard_links(*other);
  }
  linking_ = {EntryReference(trace), members_};
  linker_.reset();
}

void Replayer::continue_linking(std::size_t operation_count) {
  auto& [trace_reference, members, linked_ids, operation_credit] = *linking_;
  // Slightly faster than the stream, so that the next trace can be linked too.
  operation_credit += static_cast<std::int64_t>(operation_count + (operation_count + 3) / 4);
  while (linked_ids.size() < members.size()) {
    if (operation_credit <= 0) return;
    const Recording& member = *members[linked_ids.size()];
    linker_.append_graph(member.links);
    linked_ids.push_back(member.id);
    operation_credit -= std::ssize(member.operations);
  }
  if (Trace* trace = trace_reference.get()) {
    trace->compiled = std::make_shared<TraceLinks>(TraceLinks{std::move(linked_ids), linker_.finish()});
    link_bytes_ += trace->compiled->get_bytes();
  }
  linking_.reset();
}

void Replayer::discard_recording(std::shared_ptr<Recording> recording) {
  leave_trace();
  recording_bytes_ -= recording->get_bytes();
  options_.retain(std::move(recording));
}

void Replayer::discard_recordings(Fragment& fragment) {
  for (std::shared_ptr<Recording>& recording : fragment.compiled) discard_recording(std::move(recording));
  fragment.compiled.clear();
}

void Replayer::discard_links(Trace& trace) {
  if (!trace.compiled) return;
  if (trace.compiled.get() == trace_links_) apply_deferred_exits();
  link_bytes_ -= trace.compiled->get_bytes();
  options_.retain(std::move(trace.compiled));
}

void Replayer::discard_all_recordings(Tracer& tracer) {
  for (Trace& trace : tracer.get_traces()) discard_links(trace);
  for (Fragment& fragment : tracer.get_fragments()) {
    discard_recordings(fragment);
    fragment.no_effect_version = ~std::uint64_t{0};
  }
}

// As in the Dictionary, a recording replaces only those that were not used since its fragment's previous occurrence.
void Replayer::evict_recordings(Fragment& fragment, Tracer& tracer) {
  std::deque<Fragment>& fragments = tracer.get_fragments();
  for (int spared_count = 0; recording_bytes_ > options_.cache_bytes;) {
    Fragment& victim = fragments[clock_hand_++ % fragments.size()];
    if (victim.compiled.empty()) continue;
    if (victim.last_use_time < fragment.previous_use_time) {
      discard_recordings(victim);
    } else if (++spared_count == max_spared_count) {
      discard_recordings(fragment);
      return;
    }
  }
}

}  // namespace reprise
