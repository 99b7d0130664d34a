#include <algorithm>
#include <bit>
#include <cmath>

#include "detectors/detector.hpp"
#include "detectors/repeat_mining.hpp"
#include "detectors/trace_trie.hpp"

namespace bench {
namespace {

// Legion's score of a trace.
constexpr double visit_decay = 0.99;
constexpr double max_visit_score = 10;
constexpr double replayed_factor = 1.75;
constexpr double consecutive_factor = 2;

/// One trie serves for both of Legion's: that which counts the visits of candidates, and that of promoted traces.
class SuffixArrayDetector final : public Detector {
 public:
  explicit SuffixArrayDetector(const SuffixArrayOptions& options) : options_(options) {}

  void append_tokens(std::span<const TokenRecord> records, std::vector<Segment>& segments) override {
    for (const TokenRecord& record : records) {
      if (record.boundary == TokenRecord::Boundary::wait) {
        release_tokens(segments);
        append_history(++wait_count_);  // A token that never recurs.
      }
      const std::uint64_t first_needed = advance_cursors(record.token);
      if (first_needed > decided_position_) release_before(first_needed, segments);
      append_history(record.token);
    }
  }

  void release_tokens(std::vector<Segment>& segments) override {
    cursors_.clear();
    release_before(position_, segments);
  }

  [[nodiscard]] std::chrono::nanoseconds get_background_time() const override { return mining_time_; }

 private:
  struct Trace {
    std::uint32_t visit_count = 0;
    double decayed_visit_count = 0;
    std::uint64_t last_end = 0;
    bool is_consecutive = false;
    bool is_recorded = false;
  };
  struct Cursor {
    TraceTrie::NodeId node;
    std::uint64_t start;
  };
  struct Match {
    std::uint64_t start;
    std::uint64_t end;
    std::uint32_t trace_id;
    double score;
  };

  /// After block k, mines the last 2^r blocks, where r is the number of trailing zero bits of k.
  void append_history(std::uint64_t token) {
    history_.push_back(token);
    const bool is_full = history_.size() == 2 * options_.window_size;
    if (!is_full && history_.size() % options_.block_size != 0) return;
    const std::size_t size =
        is_full ? history_.size() : options_.block_size << std::countr_zero(history_.size() / options_.block_size);
    const auto start_time = get_thread_time();
    const auto repeats = mine_repeats(std::span(history_).last(size), options_.min_trace_length);
    mining_time_ += get_thread_time() - start_time;
    for (const std::span<const std::uint64_t> repeat : repeats) add_candidate(repeat);
    traces_.resize(trie_.get_trace_count() + 1);
    if (is_full) history_.clear();
  }

  /// Splits at the maximum length. The last piece takes a remainder that is too short to stand alone.
  void add_candidate(std::span<const std::uint64_t> tokens) {
    while (tokens.size() >= options_.max_trace_length + options_.min_trace_length) {
      trie_.insert(tokens.first(options_.max_trace_length), options_.min_trace_length);
      tokens = tokens.subspan(options_.max_trace_length);
    }
    trie_.insert(tokens, options_.min_trace_length);
  }

  /// Returns the first position that a match may still cover.
  std::uint64_t advance_cursors(std::uint64_t token) {
    cursors_.push_back({TraceTrie::root, position_++});
    std::uint64_t first_needed = position_;
    std::erase_if(cursors_, [&](Cursor& cursor) {
      cursor.node = trie_.find_child(cursor.node, token);
      const TraceTrie::Node& node = trie_[cursor.node];
      if (node.trace_id != 0) visit_trace(cursor);
      if (cursor.node == TraceTrie::root || node.trace_id != 0) return true;
      if (node.leads_to_promoted_trace && cursor.start >= released_position_)
        first_needed = std::min(first_needed, cursor.start);
      return false;
    });
    return first_needed;
  }

  void visit_trace(const Cursor& cursor) {
    const TraceTrie::Node& node = trie_[cursor.node];
    Trace& trace = traces_[node.trace_id];
    const auto length = static_cast<double>(position_ - cursor.start);
    if (node.leads_to_promoted_trace && cursor.start >= released_position_) {
      const double score = length * std::min(trace.decayed_visit_count + 1, max_visit_score) *
                           (trace.is_recorded ? replayed_factor : 1) * (trace.is_consecutive ? consecutive_factor : 1);
      matches_.push_back({cursor.start, position_, node.trace_id, score});
    }
    if (cursor.start < trace.last_end) return;
    trace.decayed_visit_count =
        trace.decayed_visit_count * std::pow(visit_decay, static_cast<double>(cursor.start - trace.last_end) / length) +
        1;
    trace.is_consecutive = cursor.start == std::exchange(trace.last_end, position_);
    if (++trace.visit_count == options_.visit_threshold) trie_.promote_trace(cursor.node);
  }

  /// Releases the tokens before `limit` that no later match covers.
  void release_before(std::uint64_t limit, std::vector<Segment>& segments) {
    decided_position_ = limit;
    if (!matches_.empty() && matches_.front().end <= limit) select_matches(limit, segments);
    for (const Match& match : matches_) limit = std::min(limit, match.start);
    release_analyzed(limit, segments);
  }

  /// Selects the matches with the highest scores that do not overlap, and releases those that end by `limit`.
  void select_matches(std::uint64_t limit, std::vector<Segment>& segments) {
    ranked_matches_ = matches_;
    std::ranges::sort(ranked_matches_, {}, [this](const Match& match) {
      return std::tuple(options_.prefers_earliest_match ? match.start : 0, -match.score, match.start);
    });
    selected_matches_.clear();
    for (const Match& match : ranked_matches_) {
      const auto next = std::ranges::upper_bound(selected_matches_, match.start, {}, &Match::end);
      if (next == selected_matches_.end() || next->start >= match.end) selected_matches_.insert(next, match);
    }
    for (const Match& match : selected_matches_) {
      if (match.end > limit) break;
      release_analyzed(match.start, segments);
      segments.push_back(
          {match.end - match.start, match.trace_id, std::exchange(traces_[match.trace_id].is_recorded, true)});
      released_position_ = match.end;
    }
    std::erase_if(matches_, [&](const Match& match) { return match.end <= limit || match.start < released_position_; });
  }

  void release_analyzed(std::uint64_t end, std::vector<Segment>& segments) {
    if (end <= released_position_) return;
    if (segments.empty() || segments.back().trace_id != 0) segments.emplace_back();
    segments.back().token_count += end - released_position_;
    released_position_ = end;
  }

  SuffixArrayOptions options_;
  std::vector<std::uint64_t> history_;
  std::uint64_t wait_count_ = 0;
  std::chrono::nanoseconds mining_time_{};
  TraceTrie trie_;
  std::vector<Trace> traces_;
  std::vector<Cursor> cursors_;
  std::vector<Match> matches_;  ///< By end.
  std::vector<Match> ranked_matches_;
  std::vector<Match> selected_matches_;
  std::uint64_t position_ = 0;
  std::uint64_t decided_position_ = 0;
  std::uint64_t released_position_ = 0;
};

}  // namespace

std::unique_ptr<Detector> create_suffix_array_detector(const SuffixArrayOptions& options) {
  return std::make_unique<SuffixArrayDetector>(options);
}

}  // namespace bench
