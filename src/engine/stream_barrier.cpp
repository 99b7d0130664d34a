#include "engine/stream_barrier.hpp"

namespace reprise {

StreamBarrier::StreamBarrier(Engine& engine, MessageTypes types) : engine_(engine), types_(types) {
  Messenger& messenger = engine_.get_messenger();
  messenger.set_control_handler(types.proposal,
                                [this](std::uint32_t, std::string_view payload) { propose(std::string(payload)); });
  messenger.set_control_handler(types.candidate, [this](std::uint32_t, std::string_view payload) {
    add_candidate(parse_payload<std::uint64_t>(payload));
  });
  messenger.set_control_handler(types.decision, [this](std::uint32_t, std::string_view payload) {
    broadcast_decision(parse_payload<std::uint64_t>(payload));
  });
}

void StreamBarrier::propose(std::string proposal) {
  engine_.send_to_children(types_.proposal, proposal);
  proposal_ = std::move(proposal);
  is_decided_ = false;
  missing_candidate_count_ = engine_.get_control_tree().children.size() + 1;
  add_candidate(0);
}

void StreamBarrier::add_candidate(std::uint64_t candidate) {
  highest_candidate_ = std::max({highest_candidate_, candidate, candidate_count_});
  if (--missing_candidate_count_ != 0) return;
  stop_candidate_ = highest_candidate_;
  if (const auto parent = engine_.get_control_tree().parent) {
    engine_.get_messenger().send_control(*parent, types_.candidate, view_bytes(stop_candidate_));
  } else {
    broadcast_decision(stop_candidate_);
  }
}

void StreamBarrier::broadcast_decision(std::uint64_t candidate) {
  engine_.send_to_children(types_.decision, view_bytes(candidate));
  stop_candidate_ = candidate;
  is_decided_ = true;
}

void StreamBarrier::wait_for_decision() {
  if (is_decided_) return;
  engine_.get_executor().run_until([this] { return is_decided_; });
  engine_.get_executor().flush_before_return();
}

std::string StreamBarrier::take_proposal() {
  stop_candidate_ = no_candidate;
  return std::exchange(proposal_, std::nullopt).value();
}

}  // namespace reprise
