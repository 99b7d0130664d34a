#pragma once

#include <functional>

#include "placement/placement.hpp"
#include "tracing/chunker.hpp"
#include "tracing/fragment.hpp"

namespace reprise {

struct TracerOptions {
  bool is_enabled = true;  ///< If not, the stream is still cut into fragments, but none is stored.
  bool is_hash_constant = false;
  std::uint32_t mean_fragment_length = 32;
  std::size_t cache_bytes = 0;
  std::uint64_t mean_trace_weight = 0;
};

/// Cuts the stream into fragments, recognizes those that recur, composes them into traces and predicts the next
/// launch. Every decision is a pure function of the stream, so all nodes agree without a message.
class Tracer {
 public:
  struct Listener {
    std::function<void(Fragment&)> on_fragment_evicted;
    std::function<void(Trace&)> on_trace_evicted;
    /// The stream has followed the predicted fragment up to the given word, and leaves it there.
    std::function<void(const Fragment&, const std::uint64_t*)> on_prediction_abandoned;
  };

  /// A finished fragment. Its pointers are valid until the next call of end_fragment or clear.
  struct Occurrence {
    Fragment* fragment = nullptr;  ///< Its id is 0 if it is not stored.
    bool is_mispredicted = false;  ///< The stream left a prediction during this fragment.
    bool starts_trace = false;
    Trace* predicted_trace = nullptr;  ///< Set where the prediction changes, to a trace that matches so far.
    bool ends_trace = false;
    Trace* finished_trace = nullptr;  ///< Set if `ends_trace` and the trace is stored.
  };

  /// The tracer points `cursor` at the predicted launch; the inline launch path advances it.
  Tracer(const Registry& registry, const TileMap& tile_map, const NodeLayout& layout, const TracerOptions& options,
         const std::uint64_t*& cursor, Listener listener);

  /// Appends a launch that differs from the prediction, and returns its action. With `is_last`, it ends the fragment.
  Action append_launch(LaunchView launch, bool is_last);
  [[nodiscard]] bool has_unreleased_launches() const {
    return predicted_ != nullptr ? cursor_ != predicted_->words.data() : !draft_.words.empty();
  }
  /// Ends the fragment, which must have a launch. Call predict() before the next launch.
  Occurrence end_fragment();
  /// A wait or a reduction follows the last fragment. Call predict() before the next launch.
  void record_call();
  /// A checkpoint can be taken here. That is not so where a call such as flush_launches ends a fragment, so the launch
  /// after two such fragments ends its own.
  void record_candidate() { fragments_since_candidate_ = 0; }
  /// Predicts the next fragment, unless that has more than `position_limit` positions.
  void predict(std::uint64_t position_limit);
  /// Forgets all fragments and traces. Allowed between end_fragment() and predict().
  void clear();
  /// The same for the fragments that hold a freed key.
  void remove_obsolete_fragments();
  /// Call this before predict() if the tile map or the layout has changed. Each stored fragment gets its new owners
  /// when it is next used, so neither the dictionary nor any boundary depends on the placement.
  void invalidate_owners() { ++owner_version_; }

  /// Covers every boundary of a fragment or a trace so far.
  [[nodiscard]] std::uint64_t get_boundary_digest() const { return boundary_digest_; }
  /// Positions taken by the unreleased launches, once the stream has left the prediction.
  std::uint64_t count_unreleased_positions();
  /// The same number, but the prediction stays.
  [[nodiscard]] std::uint64_t peek_unreleased_positions() const;
  [[nodiscard]] const TracerOptions& get_options() const { return options_; }
  std::deque<Fragment>& get_fragments() { return fragments_.get_entries(); }
  std::deque<Trace>& get_traces() { return traces_.get_entries(); }
  [[nodiscard]] static Chunker::Limits get_fragment_limits(const TracerOptions& options);
  [[nodiscard]] static std::size_t get_probation_bytes(const TracerOptions& options) {
    return options.cache_bytes / 12;
  }
  [[nodiscard]] static std::size_t get_max_fragment_length(const TracerOptions& options) {
    return 8 * options.mean_fragment_length;
  }

 private:
  [[nodiscard]] bool is_candidate_due() const { return fragments_since_candidate_ >= 2; }
  void abandon_prediction();
  bool may_draft_recur();
  /// The owner and the local bit of an action.
  [[nodiscard]] std::uint64_t encode_owner(LaunchView launch) const;
  [[gnu::noinline]] void update_owners(Fragment& fragment) const;
  /// Adds the launch to the draft's totals, and returns whether the chunker ends the fragment after it.
  bool add_to_draft(LaunchView launch);
  // What does not happen at every fragment is out of line, so that the rest needs few registers.
  [[gnu::noinline]] Fragment& store_draft();
  [[gnu::noinline]] void reset_draft();
  [[gnu::noinline]] void cancel_anticipation();
  void compose(Occurrence& occurrence);
  [[gnu::noinline]] Trace* choose_trace(const Fragment& fragment);
  [[gnu::noinline]] void end_trace(Occurrence& occurrence);
  void store_trace(Trace& trace);

  const Registry& registry_;
  const TileMap& tile_map_;
  const NodeLayout& layout_;
  std::uint32_t owner_version_ = 0;
  TracerOptions options_;
  const std::uint64_t*& cursor_;
  decltype(Listener::on_prediction_abandoned) on_prediction_abandoned_;
  std::uint64_t boundary_digest_ = 0;

  Dictionary<Fragment> fragments_;
  Chunker fragment_chunker_;
  Fragment* predicted_ = nullptr;  ///< While set, the unreleased launches are its words up to the cursor.
  bool is_mispredicted_ = false;
  Fragment draft_;                  ///< Otherwise they are here.
  bool is_draft_obsolete_ = false;  ///< It is known to hold a retired key.
  std::size_t draft_buffer_bytes_ = 0;
  EntryReference<Fragment> previous_;
  bool is_call_anticipated_ = false;
  std::uint64_t fragments_since_candidate_ = 0;

  Dictionary<Trace> traces_;
  Chunker trace_chunker_;
  Trace trace_draft_;
  EntryReference<Trace> predicted_trace_;  ///< Set while trace_draft_ is a prefix of it.
  Trace::Branch left_trace_;               ///< The last predicted trace, and where trace_draft_ left it.
};

}  // namespace reprise
