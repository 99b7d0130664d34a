#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "data/float_environment.hpp"
#include "messaging/execution_state.hpp"
#include "messaging/messenger.hpp"
#include "messaging/reduction_pattern.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// Reduces futures in the stages of a ReductionPattern, with no frame held. A node that has all values folds them in
/// program order. Every message carries its source's digest.
///
/// All nodes number these reductions alike, and a message names its reduction by that number. So it needs no matching,
/// also if it arrives before the reduction has started. States and their buffers are reused.
class AllReducer {
 public:
  static constexpr std::size_t max_stage_count = 8;
  static constexpr std::size_t max_total_bytes = std::size_t{64} << 10;  ///< Of the values that a node receives.

  AllReducer(NodeLayout layout, Messenger& messenger, ExecutionState& execution);

  /// Starts to reduce `futures`, whose type has a fixed size, into `result`. `mark` is the latest boundary.
  /// Blocks if too many reductions are open. If `may_omit_empty_nodes`, which must be equal on all nodes, the
  /// nodes of MachineTraits::can_omit() have none of the values, and the others need not wait for them.
  void start_reduction(StreamMark mark, Reduction reduction, std::span<detail::FutureHeader* const> futures,
                       FutureState& result, bool may_omit_empty_nodes = false);

  /// For later reductions. All nodes must call it at the same position.
  void set_patterns(ReductionPattern full_pattern, ReductionPattern pattern_without_empty_nodes) {
    patterns_ = {std::make_shared<ReductionPattern>(std::move(full_pattern)),
                 std::make_shared<ReductionPattern>(std::move(pattern_without_empty_nodes))};
  }

  [[nodiscard]] std::uint64_t get_started_count() const { return started_count_; }
  [[nodiscard]] bool is_idle() const { return first_open_ == started_count_; }
  /// The position of the oldest open reduction, or no_position.
  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return is_idle() ? no_position : states_[first_open_ % states_.size()]->mark.position - 1;
  }
  /// Extends the result of Messenger::list_expectations.
  void add_expectations(std::map<std::uint32_t, std::uint64_t>& positions) const;

 private:
  static constexpr std::size_t max_open_count = 256;
  /// One in this many reductions omits no node, which bounds the lag of the empty ones.
  static constexpr std::size_t full_reduction_interval = 128;
  static constexpr std::uint16_t no_stage = max_stage_count;

  /// The index of a value among those of its reduction. A *record* is an Ordinal followed by the value.
  using Ordinal = std::uint32_t;
  /// Followed by records. With one record of 8 bytes, a frame fills one cache line of shared memory.
  struct [[gnu::packed]] Header {
    std::uint64_t position;
    std::uint64_t digest;
    std::uint16_t state_index;
    std::uint16_t stage;
  };
  struct Arrivals {
    std::vector<std::uint32_t> sources;
    std::string early_records;  ///< Of messages that came before their stage.
  };
  struct State {
    std::uint16_t index = 0;  ///< In `states_`.
    StreamMark mark;
    std::uint32_t mark_source = 0;  ///< The first node that was heard of, which may be this one.

    // Set when this node starts the reduction.
    std::shared_ptr<const ReductionPattern> pattern;
    Reduction reduction = Reduction::sum;
    FloatEnvironment environment{};
    Ordinal value_count = 0;
    std::optional<FutureReference> result;
    std::vector<std::pair<Ordinal, FutureReference>> inputs;
    std::size_t pending_input_count = 0;

    std::uint16_t stage = no_stage;  ///< The one whose messages this node has sent last.
    std::string message;
    bool has_sent = false;
    bool has_result = false;                         ///< `message` holds the result instead of records.
    std::array<Arrivals, max_stage_count> arrivals;  ///< By stage.
  };

  /// Creates the state if necessary. Throws Error if it has another mark than that of the node `source`.
  State& open_state(std::size_t index, std::uint32_t source, StreamMark mark);
  void receive_message(std::uint32_t source, std::string_view payload);
  void complete_input(State& state);
  /// Sends the messages from `first_stage` on until one has not arrived, or else finishes the reduction.
  void run_stages(State& state, std::uint16_t first_stage);
  void send_stage(State& state, const ReductionStage& stage);
  std::string fold_records(const State& state);
  void finish_reduction(State& state);

  NodeLayout layout_;
  Messenger& messenger_;
  ExecutionState& execution_;
  std::array<std::shared_ptr<const ReductionPattern>, 2> patterns_;  ///< With the empty nodes, and without.
  /// By the number of the reduction, modulo the size. Another node cannot finish a full reduction that this one has not
  /// started, so it is at most `max_open_count + full_reduction_interval` ahead.
  std::array<std::unique_ptr<State>, 4 * max_open_count> states_;
  std::vector<std::unique_ptr<State>> free_states_;
  std::uint64_t started_count_ = 0;
  std::uint64_t first_open_ = 0;
  std::vector<const char*> ordered_values_;  ///< Scratch memory of fold_records().
};

}  // namespace reprise
