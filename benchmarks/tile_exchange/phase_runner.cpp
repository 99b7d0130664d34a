#include "tile_exchange/phase_runner.hpp"

#include <algorithm>
#include <chrono>
#include <thread>

#include "common/busy_work.hpp"

namespace reprise::tile_exchange {
namespace {

constexpr std::uint32_t reduction_payload_bytes = 2048;
/// A dry tile's work is that of a wet one divided by this.
constexpr std::uint32_t dry_work_divisor = 20;

}  // namespace

void PhaseRunner::run_phase(const Variant& variant) {
  variant_ = &variant;
  ++phase_;
  finished_counts_.assign(variant.share.tiles.size(), 0);
  is_queued_.assign(variant.share.tiles.size(), false);
  sent_counts_.clear();
  reduced_count_ = variant.pattern.empty() ? variant.step_count : 0;
  is_finished_ = false;
  for (std::uint32_t tile = 0; tile < variant.share.tiles.size(); ++tile) queue_if_ready(tile);
  {
    Lock lock(mutex_);
    advance_reductions();
    send_frames(lock);
  }
  // The receiving thread is the first that spins.
  std::vector<std::jthread> workers;
  for (std::uint32_t index = 1; index <= variant.worker_count; ++index)
    workers.emplace_back([this, should_spin = index < variant.spinning_count] { run_worker(should_spin); });
  while (!is_finished_) {
    sockets_.receive_frames(variant.spinning_count != 0 ? 0 : 20,
                            [this](std::uint32_t source, FrameHeader header) { receive_frame(source, header); });
    if (variant.spinning_count != 0) std::this_thread::yield();
  }
}

std::vector<std::uint32_t> PhaseRunner::rank_nodes(NodeLayout layout, std::uint32_t score) {
  scores_.emplace_back(score, layout.node_index);
  for (std::uint32_t node = 0; node < layout.node_count; ++node) {
    if (node != layout.node_index) sockets_.send_frame(node, {phase_, score, FrameHeader::score_stage, 0});
  }
  while (scores_.size() < layout.node_count)
    sockets_.receive_frames(-1, [this](std::uint32_t source, FrameHeader header) { receive_frame(source, header); });
  std::ranges::sort(scores_);
  std::vector<std::uint32_t> nodes;
  for (const auto& [node_score, node] : std::exchange(scores_, {})) nodes.push_back(node);
  return nodes;
}

void PhaseRunner::run_worker(bool should_spin) {
  for (Lock lock(mutex_); !is_finished_;) {
    if (ready_tasks_.empty() && should_spin) {
      lock.unlock();
      while (ready_count_ == 0 && !is_finished_) std::this_thread::yield();
      lock.lock();
    } else if (ready_tasks_.empty()) {
      has_task_.wait(lock);
    } else {
      const std::uint32_t tile = std::get<2>(ready_tasks_.top());
      ready_tasks_.pop();
      --ready_count_;
      lock.unlock();
      spin_for(
          std::chrono::microseconds(variant_->work_us / (variant_->share.tiles[tile].is_wet ? 1 : dry_work_divisor)));
      lock.lock();
      finish_task(tile);
      send_frames(lock);
    }
  }
}

void PhaseRunner::finish_task(std::uint32_t tile) {
  const NodeShare& share = variant_->share;
  ++finished_counts_[tile];
  is_queued_[tile] = false;
  queue_if_ready(tile);
  for (const std::uint32_t neighbor : share.tiles[tile].neighbors) queue_if_ready(neighbor);
  advance_reductions();
  for (const std::uint32_t peer : share.tiles[tile].peers) {
    const auto& [border_tiles, frame_bytes] = share.peers.at(peer);
    std::uint32_t& sent_count = sent_counts_[peer];
    if (variant_->halo_percent == 0 ||
        std::ranges::any_of(border_tiles, [&](std::uint32_t other) { return finished_counts_[other] == sent_count; }))
      continue;
    const auto payload_bytes = static_cast<std::uint32_t>(frame_bytes * variant_->halo_percent / 100);
    outgoing_frames_.emplace_back(peer, FrameHeader{phase_, sent_count++, FrameHeader::halo_stage, payload_bytes});
  }
}

void PhaseRunner::receive_frame(std::uint32_t source, FrameHeader header) {
  Lock lock(mutex_);
  if (header.stage == FrameHeader::score_stage) return scores_.push_back({header.step, source});
  if (header.stage != FrameHeader::halo_stage) {
    ++arrival_counts_[{header.phase, header.step, header.stage}];
    advance_reductions();
    return send_frames(lock);
  }
  ++received_counts_[{header.phase, source}];
  if (header.phase != phase_) return;
  for (const std::uint32_t tile : variant_->share.peers.at(source).border_tiles) queue_if_ready(tile);
}

void PhaseRunner::queue_if_ready(std::uint32_t tile) {
  const std::uint32_t step = finished_counts_[tile];
  const NodeShare::LocalTile& local = variant_->share.tiles[tile];
  const auto is_late = [&](std::uint32_t peer) {
    return variant_->halo_percent != 0 && received_counts_[{phase_, peer}] + variant_->lag <= step;
  };
  if (is_queued_[tile] || step == variant_->step_count || step > reduced_count_ ||
      std::ranges::any_of(local.neighbors, [&](std::uint32_t other) { return finished_counts_[other] < step; }) ||
      std::ranges::any_of(local.peers, is_late))
    return;
  is_queued_[tile] = true;
  ready_tasks_.emplace(step, local.peers.empty(), tile);
  ++ready_count_;
  has_task_.notify_one();
}

void PhaseRunner::advance_reductions() {
  const auto is_contributed = [this](std::uint32_t finished_count) {
    return finished_count >= std::min(reduced_count_ + 1, variant_->step_count);
  };
  while (!is_finished_ && std::ranges::all_of(finished_counts_, is_contributed)) {
    const bool is_barrier = reduced_count_ == variant_->step_count;
    const ReductionPattern& pattern = is_barrier ? barrier_pattern_ : variant_->pattern;
    for (; stage_ < pattern.size(); ++stage_, has_sent_stage_ = false) {
      const ReductionStage& stage = pattern[stage_];
      if (!std::exchange(has_sent_stage_, true)) {
        const FrameHeader header{phase_, reduced_count_, stage_, stage.has_result ? 0 : reduction_payload_bytes};
        for (const std::uint32_t destination : stage.destinations) outgoing_frames_.emplace_back(destination, header);
      }
      if (arrival_counts_[{phase_, reduced_count_, stage_}] < stage.sources.size()) return;
      arrival_counts_.erase({phase_, reduced_count_, stage_});
    }
    stage_ = 0;
    ++reduced_count_;
    is_finished_ = is_barrier;
    if (is_barrier) has_task_.notify_all();
    for (std::uint32_t tile = 0; tile < finished_counts_.size(); ++tile) queue_if_ready(tile);
  }
}

void PhaseRunner::send_frames(Lock& lock) {
  if (outgoing_frames_.empty()) return;
  const auto frames = std::exchange(outgoing_frames_, {});
  lock.unlock();
  for (const auto& [peer, header] : frames) sockets_.send_frame(peer, header);
  lock.lock();
}

}  // namespace reprise::tile_exchange
