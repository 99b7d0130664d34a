#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <vector>

#include "diagnostics/site_table.hpp"
#include "placement/placement.hpp"
#include "platform/clock.hpp"
#include "tracing/fragment.hpp"

namespace reprise {

/// Consecutive launches of a fragment that come from one site.
struct SiteRun {
  SiteId site = no_site;
  std::uint32_t launch_count = 0;
  std::uint64_t local_task_count = 0;
};

/// How one stored fragment has been used. A matched launch reports no call site, so it counts for the site that
/// launched it when the fragment was stored.
struct FragmentUsage {
  const Fragment* fragment = nullptr;  ///< Null if the entry is free.
  std::uint64_t analysis_count = 0;
  std::uint64_t first_position = 0;
  std::uint64_t share_version = 0;         ///< The recorder's when it counted the local tasks of `runs`.
  std::uint64_t counted_replay_count = 0;  ///< Replays under earlier shares, which the sites already include.
  absl::InlinedVector<SiteRun, 2> runs;
};

/// Records, in bounded memory, which fragments recur, which sites are replayed and why replay was interrupted. It is
/// not involved in a matched launch, and never influences the tracer.
class StreamRecorder {
 public:
  StreamRecorder(const Registry& registry, const NodeLayout& layout, Clock& clock, SiteTable& sites)
      : registry_(registry), layout_(layout), clock_(clock), sites_(sites) {}

  /// The stream has followed `predicted` up to `cursor`, and leaves it there.
  void record_abandoned_prediction(const Fragment& predicted, const std::uint64_t* cursor);
  /// For each launch that was not matched, after record_abandoned_prediction if there was a prediction.
  void record_launch(LaunchView launch, CallSite site);
  /// `position` is the number of tasks launched up to the end of `fragment`.
  /// `operations` are this node's.
  void record_fragment(Fragment& fragment, bool is_replayed, std::uint64_t position,
                       std::span<const OperationPlan> operations = {}) {
    position_ = position;
    if (is_replayed && position < next_irregular_position_ && fragment.usage != nullptr) [[likely]] {
      ++fragment.replay_count;
      fragment.last_position = position;
    } else {
      record_irregular_fragment(fragment, is_replayed, operations);
    }
  }
  /// For a fragment that is fast-forwarded.
  void record_skipped_fragment(Fragment& fragment);
  void record_eviction(const Fragment& fragment);
  /// Other tasks may be local from now on. No fragment is replayed before it has been analyzed again.
  void record_share_change() { ++share_version_; }
  /// The wait that the program is in, or no_site.
  void set_wait_site(SiteId site) { wait_site_ = site; }

  /// Sets the sites, the mismatches, the fragments and the samples of `document`.
  void fill_document(StreamDocument& document) const;

 private:
  using MismatchKey = std::tuple<SiteId, SiteId, MismatchKind>;
  struct Expectation {
    SiteId site = no_site;
    const std::uint64_t* launch = nullptr;  ///< Valid until the fragment ends.
  };

  /// Calls `describe()` for the text of a new record.
  template <class Describe>
  MismatchRecord& find_mismatch(MismatchKey key, const Describe& describe);
  void record_irregular_fragment(Fragment& fragment, bool is_replayed, std::span<const OperationPlan> operations);
  /// Sets SiteRecord::serializing_field if a tile's ghost cells come from the tile that `site` has updated last.
  void record_padded_update(LaunchView launch, SiteId site);
  void record_analysis(const Fragment& fragment, const FragmentUsage& usage);
  void count_mismatch(MismatchRecord& mismatch, std::uint64_t position);
  /// Returns the usage of `fragment`, which is temporary if the fragment is not stored.
  FragmentUsage& attach_usage(Fragment& fragment);
  void update_local_task_counts(FragmentUsage& usage, std::span<const OperationPlan> operations);
  void add_position(std::vector<std::uint64_t>& positions, std::uint64_t position) const;
  void add_sample(std::uint64_t position);
  [[nodiscard]] std::vector<FragmentGroup> group_fragments() const;

  std::uint64_t position_ = 0;
  std::uint64_t next_irregular_position_ = 0;  ///< 0 while a fragment or a mismatch is open.

  const Registry& registry_;
  const NodeLayout& layout_;
  std::uint64_t share_version_ = 0;
  Clock& clock_;
  SiteTable& sites_;
  SiteId wait_site_ = no_site;
  absl::flat_hash_map<std::pair<SiteId, std::uint32_t>, IndexRange> last_updated_tiles_;  ///< By site and field slot.

  // The unreleased fragment.
  std::vector<SiteId> launch_sites_;
  std::optional<Expectation> expectation_;  ///< Set until the call that was made instead is known.
  MismatchRecord* new_mismatch_ = nullptr;
  bool has_new_site_ = false;

  std::deque<FragmentUsage> usages_;
  std::vector<FragmentUsage*> free_usages_;
  FragmentUsage temporary_usage_;
  std::uint64_t evicted_count_ = 0;

  std::deque<MismatchRecord> mismatches_;
  absl::flat_hash_map<MismatchKey, MismatchRecord*> mismatches_by_key_;
  MismatchRecord* open_mismatch_ = nullptr;  ///< Analysis is charged to it until a fragment is replayed.
  bool is_open_mismatch_costly_ = false;
  bool has_replayed_ = false;

  std::vector<StreamSample> samples_;
  std::uint64_t sample_interval_ = 16;
  std::uint64_t tasks_analyzed_ = 0;
};

}  // namespace reprise
