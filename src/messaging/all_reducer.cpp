#include "messaging/all_reducer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "stream/combination.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

/// Of the messages in a profile.
constexpr std::uint64_t message_tag = make_tag(MessageKind::gather);

[[noreturn]] void throw_malformed_message(std::uint64_t position) {
  throw Error(fmt::format("the reduction at stream position {} received a malformed message", position));
}

}  // namespace

AllReducer::AllReducer(NodeLayout layout, Messenger& messenger, ExecutionState& execution)
    : layout_(layout), messenger_(messenger), execution_(execution) {
  const ReductionPattern pattern = choose_reduction_pattern(layout, {});
  set_patterns(pattern, pattern);
  messenger_.set_control_handler(
      Control::reduction, [this](std::uint32_t source, std::string_view payload) { receive_message(source, payload); });
}

AllReducer::State& AllReducer::open_state(std::size_t index, std::uint32_t source, StreamMark mark) {
  std::unique_ptr<State>& state = states_[index];
  if (!state) {
    if (free_states_.empty()) free_states_.push_back(std::make_unique<State>());
    state = std::move(free_states_.back());
    free_states_.pop_back();
    state->index = index;
    state->mark = mark;
    state->mark_source = source;
    state->stage = no_stage;
    state->has_sent = state->has_result = false;
  } else if (state->mark.digest != mark.digest) {
    throw_divergence(state->mark_source, source, std::min(state->mark.position, mark.position) - 1);
  }
  return *state;
}

void AllReducer::start_reduction(StreamMark mark, Reduction reduction, std::span<detail::FutureHeader* const> futures,
                                 FutureState& result, bool may_omit_empty_nodes) {
  const auto has_room = [this] { return started_count_ - first_open_ < max_open_count; };
  if (!has_room()) execution_.block_until(has_room);
  State& state = open_state(started_count_++ % states_.size(), layout_.node_index, mark);
  result.is_unverified = may_omit_empty_nodes && started_count_ % full_reduction_interval != 0;
  const auto& pattern = patterns_[result.is_unverified ? 1 : 0];
  if (state.pattern != pattern) state.pattern = pattern;
  experiment::note("Rissue", state.index);
  state.reduction = reduction;
  state.environment = get_float_environment();
  state.value_count = 0;
  state.result.emplace(result);
  state.pending_input_count = 1;
  for (detail::FutureHeader* header : futures) {
    FutureState& future = get_state(header);
    const Ordinal ordinal = std::exchange(state.value_count, state.value_count + future.point_count);
    if (!future.is_contributed_by(layout_.node_index)) continue;
    state.inputs.emplace_back(ordinal, future);
    if (future.is_ready) continue;
    ++state.pending_input_count;
    future.call_when_ready([this, &state] { complete_input(state); });
  }
  complete_input(state);
}

void AllReducer::complete_input(State& state) {
  if (--state.pending_input_count != 0) return;
  experiment::note("Rinput", state.index, (*state.result)->is_unverified);
  state.message.resize(sizeof(Header));
  const auto append_record = [&state](Ordinal ordinal, std::string_view value) {
    state.message.append(view_bytes(ordinal)).append(value);
  };
  for (const auto& [ordinal, future] : state.inputs) {
    if (!future->is_list) append_record(ordinal, future->value);
    for (std::string_view entries = future->value; future->is_list && !entries.empty();) {
      const ValueEntry entry = take_entry(entries);
      append_record(ordinal + (entry.key - future->position), entry.value);
    }
  }
  state.inputs.clear();
  run_stages(state, 0);
}

void AllReducer::send_stage(State& state, const ReductionStage& stage) {
  const std::size_t value_offset = sizeof(Header) + sizeof(Ordinal);
  state.has_sent = true;
  if (stage.has_result) {
    if (!std::exchange(state.has_result, true))
      state.message.replace(sizeof(Header), std::string::npos, fold_records(state));
  } else if (state.reduction != Reduction::sum && state.message.size() > value_offset + (*state.result)->type.size) {
    state.message.replace(value_offset, std::string::npos, fold_records(state));
  }
  detail::store_value(state.message.data(), Header{state.mark.position, state.mark.digest, state.index, state.stage});
  for (const std::uint32_t destination : stage.destinations) {
    messenger_.record_message(EventKind::message_sent, destination, {state.mark.position - 1, message_tag},
                              state.message.size());
    messenger_.send_control(destination, Control::reduction, state.message);
  }
  // A cheap frame leaves before any bookkeeping. Another may still be joined by the sends of the last task.
  if (!messenger_.needs_socket_polls()) messenger_.flush_immediate_frames();
}

void AllReducer::run_stages(State& state, std::uint16_t first_stage) {
  const auto stage_count = static_cast<std::uint16_t>(state.pattern->size());
  for (state.stage = first_stage; state.stage < stage_count; ++state.stage) {
    const ReductionStage& stage = (*state.pattern)[state.stage];
    if (!stage.destinations.empty()) send_stage(state, stage);
    if (stage.has_result && !stage.sources.empty()) {
      if (!state.has_sent && state.message.size() != sizeof(Header)) {
        throw Error(fmt::format("internal error: the reduction at stream position {} omits the values of node {}",
                                state.mark.position - 1, layout_.node_index));
      }
      state.message.resize(sizeof(Header));
      state.has_result = true;
    }
    Arrivals& arrivals = state.arrivals[state.stage];
    if (!arrivals.early_records.empty()) state.message += arrivals.early_records;
    arrivals.early_records.clear();
    if (arrivals.sources.size() < stage.sources.size()) return;
    arrivals.sources.clear();
  }
  finish_reduction(state);
}

void AllReducer::receive_message(std::uint32_t source, std::string_view payload) {
  const auto header = parse_payload<Header>(payload);
  if (header.state_index >= states_.size() || header.stage >= max_stage_count)
    throw_malformed_message(header.position - 1);
  messenger_.record_message(EventKind::message_arrived, source, {header.position - 1, message_tag}, payload.size());
  State& state = open_state(header.state_index, source, {header.position, header.digest});
  const std::string_view records = payload.substr(sizeof header);
  Arrivals& arrivals = state.arrivals[header.stage];
  arrivals.sources.push_back(source);
  (header.stage == state.stage ? state.message : arrivals.early_records) += records;
  if (header.stage != state.stage || arrivals.sources.size() < (*state.pattern)[state.stage].sources.size()) return;
  arrivals.sources.clear();
  run_stages(state, state.stage + 1);
}

std::string AllReducer::fold_records(const State& state) {
  const ElementType type = (*state.result)->type;
  const bool is_ordered = state.reduction == Reduction::sum;
  const std::size_t record_size = sizeof(Ordinal) + type.size;
  ordered_values_.assign(is_ordered ? state.value_count : 0, nullptr);
  for (std::size_t offset = sizeof(Header); offset + record_size <= state.message.size(); offset += record_size) {
    const char* value = &state.message[offset + sizeof(Ordinal)];
    const auto ordinal = detail::load_value<Ordinal>(&state.message[offset]);
    if (ordinal >= state.value_count) throw_malformed_message(state.mark.position - 1);
    // Unless the node count is a power of the radix, the last stage brings some records again.
    (is_ordered ? ordered_values_[ordinal] : ordered_values_.emplace_back()) = value;
  }
  if (ordered_values_.empty() || std::ranges::count(ordered_values_, nullptr) != 0)
    throw_malformed_message(state.mark.position - 1);
  const FloatEnvironmentScope scope(state.environment);
  return fold_sequence(state.reduction, type.scalar, type.size, ordered_values_);
}

void AllReducer::finish_reduction(State& state) {
  experiment::note("Rdone", state.index);
  FutureState& future = **state.result;
  future.value = state.has_result ? state.message.substr(sizeof(Header)) : fold_records(state);
  if (future.value.size() != future.type.size && !future.has_overflow())
    throw_malformed_message(state.mark.position - 1);
  const FutureReference result = *std::move(state.result);
  state.result.reset();
  free_states_.push_back(std::move(states_[state.index]));
  while (first_open_ != started_count_ && !states_[first_open_ % states_.size()]) ++first_open_;
  result->set_ready();
}

void AllReducer::add_expectations(std::map<std::uint32_t, std::uint64_t>& positions) const {
  for (const std::unique_ptr<State>& state : states_) {
    if (!state || state->stage == no_stage) continue;
    for (const std::uint32_t source : (*state->pattern)[state->stage].sources) {
      if (std::ranges::count(state->arrivals[state->stage].sources, source) != 0) continue;
      std::uint64_t& position = positions.try_emplace(source, no_position).first->second;
      position = std::min(position, state->mark.position - 1);
    }
  }
}

}  // namespace reprise
