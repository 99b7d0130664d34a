#include "baselines/gather_plan.hpp"

#include <algorithm>

namespace bench::dunmere {
namespace {

void copy_segment(LocalField& field, const Segment& segment, double* destination) {
  const double* source = field[segment.tile].data() + segment.first;
  for (std::size_t index = 0; index < segment.count; ++index) destination[index] = source[index * segment.stride];
}

}  // namespace

GatherPlan::GatherPlan(Communicator& communicator, Channel channel, const Homes& tile_homes, const Homes& reader_homes,
                       const std::function<Segments(std::uint32_t)>& get_segments)
    : communicator_(communicator),
      channel_(channel),
      readers_(list_tiles(reader_homes, communicator.get_node_index())),
      has_remote_cells_(reader_homes.size()) {
  const std::uint32_t node = communicator.get_node_index();
  for (std::uint32_t reader = 0; reader < reader_homes.size(); ++reader) {
    const std::uint32_t destination = reader_homes[reader];
    offsets_.push_back(offsets_.back());
    for (const Segment& segment : get_segments(reader)) {
      const std::uint32_t source = tile_homes[segment.tile];
      if (destination == node) {
        (source == destination ? local_copies_ : receives_[source]).push_back({segment, offsets_.back()});
        offsets_.back() += segment.count;
        if (source != destination) has_remote_cells_[reader] = true;
      } else if (source == node) {
        sends_[destination].push_back(segment);
      }
    }
  }
}

void GatherPlan::start_gathers(std::vector<Gather> gathers) {
  finish_gathers();
  active_gathers_ = std::move(gathers);
  if (active_gathers_.empty()) return;
  for (const auto& [destination, segments] : sends_) {
    message_.clear();
    for (const Gather& gather : active_gathers_) {
      for (const Segment& segment : segments) {
        if (!gather.has_changed(segment)) continue;
        message_.resize(message_.size() + segment.count);
        copy_segment(*gather.field, segment, &message_[message_.size() - segment.count]);
      }
    }
    if (!message_.empty()) communicator_.send(channel_, destination, message_);
  }
  for (const Gather& gather : active_gathers_) {
    for (const auto& [segment, offset] : local_copies_) {
      if (gather.has_changed(segment)) copy_segment(*gather.field, segment, &(*gather.buffer)[offset]);
    }
  }
}

void GatherPlan::finish_gathers() {
  if (active_gathers_.empty()) return;
  for (const auto& [source, copies] : receives_) {
    Message message;
    std::size_t index = 0;
    for (const Gather& gather : active_gathers_) {
      for (const auto& [segment, offset] : copies) {
        if (!gather.has_changed(segment)) continue;
        if (index == 0) message = communicator_.receive(channel_, source);
        std::copy_n(&message[index], segment.count, &(*gather.buffer)[offset]);
        index += segment.count;
      }
    }
  }
  active_gathers_.clear();
}

}  // namespace bench::dunmere
