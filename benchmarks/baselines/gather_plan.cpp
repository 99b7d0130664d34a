#include "baselines/gather_plan.hpp"

#include <algorithm>

namespace bench::dunmere {
namespace {

void copy_segment(LocalField& field, const Segment& segment, double* destination) {
  const double* source = field.get_tile(segment.tile).data() + segment.first;
  for (std::size_t index = 0; index < segment.count; ++index) destination[index] = source[index * segment.stride];
}

}  // namespace

GatherPlan::GatherPlan(Communicator& communicator, Channel channel, std::uint32_t tile_count,
                       std::uint32_t reader_count, const std::function<Segments(std::uint32_t)>& get_segments)
    : communicator_(communicator),
      channel_(channel),
      readers_(communicator.get_layout().get_local_tiles(reader_count)) {
  const reprise::NodeLayout layout = communicator.get_layout();
  for (std::uint32_t reader = 0; reader < reader_count; ++reader) {
    const std::uint32_t destination = layout.get_home(reader, reader_count);
    if (destination == layout.node_index) {
      offsets_.push_back(offsets_.back());
      has_remote_cells_.push_back(false);
    }
    for (const Segment& segment : get_segments(reader)) {
      const std::uint32_t source = layout.get_home(segment.tile, tile_count);
      if (destination == layout.node_index) {
        (source == destination ? local_copies_ : receives_[source]).push_back({segment, offsets_.back()});
        offsets_.back() += segment.count;
        if (source != destination) has_remote_cells_.back() = true;
      } else if (source == layout.node_index) {
        sends_[destination].push_back(segment);
      }
    }
  }
}

std::span<const double> GatherPlan::get_cells(const std::vector<double>& buffer, std::size_t reader) const {
  const std::size_t index = reader - readers_.begin;
  return std::span(buffer).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
}

void GatherPlan::start_gathers(std::vector<Gather> gathers) {
  finish_gathers();
  active_gathers_ = std::move(gathers);
  if (active_gathers_.empty()) return;
  for (const auto& [destination, segments] : sends_) {
    message_.clear();
    for (const Gather& gather : active_gathers_) {
      for (const Segment& segment : segments) {
        message_.resize(message_.size() + segment.count);
        copy_segment(*gather.field, segment, &message_[message_.size() - segment.count]);
      }
    }
    communicator_.send(channel_, destination, message_);
  }
  for (const auto& [field, buffer] : active_gathers_) {
    for (const auto& [segment, offset] : local_copies_) copy_segment(*field, segment, &(*buffer)[offset]);
  }
}

void GatherPlan::finish_gathers() {
  if (active_gathers_.empty()) return;
  for (const auto& [source, copies] : receives_) {
    const Message message = communicator_.receive(channel_, source);
    const double* values = message.data();
    for (const Gather& gather : active_gathers_) {
      for (const auto& [segment, offset] : copies) {
        std::copy_n(values, segment.count, &(*gather.buffer)[offset]);
        values += segment.count;
      }
    }
  }
  active_gathers_.clear();
}

}  // namespace bench::dunmere
