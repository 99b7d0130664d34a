#include "messaging/divergence_detector.hpp"

namespace reprise {
namespace {

constexpr std::uint64_t ring_size = 1 << 15;
constexpr std::uint64_t ring_check_interval = 1 << 10;
/// Collectives and probes find every divergence; comparing frames' marks only finds it sooner.
constexpr std::uint64_t frame_check_interval = 2;

}  // namespace

DivergenceDetector::DivergenceDetector(NodeLayout layout, Duration stall_interval, Messenger& messenger,
                                       ExecutionState& execution, const Collectives& collectives)
    : layout_(layout),
      stall_interval_(stall_interval),
      messenger_(messenger),
      execution_(execution),
      collectives_(collectives),
      marks_(layout.node_count > 1 ? ring_size : 1) {
  messenger_.set_control_handler(Control::mark, [this](std::uint32_t source, std::string_view payload) {
    if (received_mark_count_++ % frame_check_interval == 0) compare_mark(source, parse_payload<StreamMark>(payload));
  });
  messenger_.set_control_handler(Control::probe, [this](std::uint32_t source, std::string_view payload) {
    const auto probe = parse_payload<Probe>(payload);
    compare_mark(source, probe.mark);
    Probe reply = create_probe(probe.position);
    reply.has_passed = has_passed(probe.position) ? 1 : 0;
    reply.relayed_frame_count = messenger_.get_relay_counts(source).sent;
    messenger_.send_control(source, Control::probe_reply, view_bytes(reply));
  });
  messenger_.set_control_handler(Control::probe_reply, [this](std::uint32_t source, std::string_view payload) {
    const auto reply = parse_payload<Probe>(payload);
    compare_mark(source, reply.mark);
    if (messenger_.get_relay_counts(source).received < reply.relayed_frame_count) return;
    const auto expectations = collectives_.list_expectations();
    const auto oldest = expectations.find(source);
    if (reply.has_passed != 0 && oldest != expectations.end() && oldest->second <= reply.position) {
      throw_divergence(layout_.node_index, source, reply.position);
    }
  });
}

void DivergenceDetector::store_mark(StreamMark mark) {
  if (mark_count_ % ring_check_interval == 0 && mark_count_ >= ring_size) {
    const std::uint64_t displaced_position = get_mark(mark_count_ + ring_check_interval).position;
    execution_.block_until([&] { return has_passed(displaced_position - 1); });
  }
  marks_[mark_count_++ % ring_size] = mark;
}

std::uint64_t DivergenceDetector::find_mark(std::uint64_t position) const {
  std::uint64_t low = mark_count_ - std::min(mark_count_, ring_size);
  for (std::uint64_t high = mark_count_; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (get_mark(middle).position < position) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

DivergenceDetector::Probe DivergenceDetector::create_probe(std::uint64_t position) const {
  return {position, mark_count_ == 0 ? StreamMark{} : get_mark(std::min(find_mark(position + 1), mark_count_ - 1))};
}

void DivergenceDetector::compare_mark(std::uint32_t peer, StreamMark mark) const {
  const std::uint64_t index = find_mark(mark.position);
  if (index == mark_count_) return;
  const StreamMark& own = get_mark(index);
  const bool is_before_ring = own.position != mark.position && index == mark_count_ - std::min(mark_count_, ring_size);
  if (!is_before_ring && (own.position != mark.position || own.digest != mark.digest)) {
    throw_divergence(layout_.node_index, peer, mark.position - 1);
  }
}

bool DivergenceDetector::has_passed(std::uint64_t position) const {
  // A collective at the position before the newest mark may still start: the node can block in between.
  return mark_count_ != 0 && get_mark(mark_count_ - 1).position > position + 1 &&
         execution_.get_oldest_position() > position && collectives_.get_oldest_position() > position &&
         messenger_.find_oldest_open_position() > position;
}

void DivergenceDetector::on_tick(Duration now, Duration idle_duration) {
  if (idle_duration < stall_interval_ || now < next_probe_time_) return;
  next_probe_time_ = now + stall_interval_;
  for (const auto& [source, position] : collectives_.list_expectations()) {
    if (source != layout_.node_index)
      messenger_.send_control(source, Control::probe, view_bytes(create_probe(position)));
  }
}

}  // namespace reprise
