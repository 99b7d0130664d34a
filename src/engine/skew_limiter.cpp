#include "engine/skew_limiter.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_open_round_count = 3;
/// Shorter tasks of a tile count as this long. They may become long at any launch, and a stop then waits for all those
/// that the foremost node has passed.
constexpr Duration min_task_duration = 200us;
/// After two migrations within this time, a third is likely.
constexpr Duration execution_bound_duration = 10s;

/// The time between rounds. On many nodes, a round costs the inner nodes of the tree more.
Duration get_round_duration(std::uint32_t node_count, bool uses_sockets) {
  return std::chrono::milliseconds(uses_sockets ? 100 : 20) + node_count * 500us;
}

/// That of the finest live field, or 0.
std::uint64_t get_max_tile_count(const Stream& stream) {
  std::uint64_t tile_count = 0;
  for (const Handle handle : stream.registry.list_live_fields())
    tile_count = std::max<std::uint64_t>(
        tile_count, stream.registry.get_field(stream.registry.find_field_key(handle)).get_tile_count());
  return tile_count;
}

/// A loop over the tiles reaches the last node's only after those of all others, so the open rounds must span it.
std::uint64_t get_min_interval(const Stream& stream, std::uint64_t max_tile_count) {
  return std::max<std::uint64_t>({32, stream.layout.node_count, max_tile_count});
}

std::uint64_t get_min_interval(const Stream& stream) { return get_min_interval(stream, get_max_tile_count(stream)); }

}  // namespace

SkewLimiter::SkewLimiter(Stream& stream, Engine& engine)
    : stream_(stream),
      engine_(engine),
      next_position_(stream.layout.node_count == 1 ? no_position : stream.position + get_min_interval(stream)),
      intervals_(max_open_round_count, get_min_interval(stream)),
      unblocked_round_count_(max_open_round_count) {}

void SkewLimiter::record_task_type(const TaskType& task) {
  if (stream_.layout.node_count == 1 || !task_name_hashes_.insert(task.name_hash).second) return;
  next_position_ = std::min(next_position_, stream_.position + get_min_interval(stream_));
  // The open rounds have old results, and as many later ones are measured against old completions.
  short_round_count_ = 2 * max_open_round_count + 1;
}

bool SkewLimiter::should_bound_execution() {
  if (engine_.get_messenger().needs_socket_polls()) return false;
  const Duration now = stream_.context.clock->get_coarse_time();
  for (; map_version_ < stream_.tile_map.get_version(); ++map_version_) migration_times_ = {migration_times_[1], now};
  return migration_times_[0] && now < *migration_times_[0] + execution_bound_duration;
}

void SkewLimiter::start_round() {
  const bool is_fence = should_bound_execution();
  ++unblocked_round_count_;
  if (stream_.layout.node_index == 0) max_tile_count_ = get_max_tile_count(stream_);
  if (intervals_.front() == 0) {
    engine_.get_executor().run_until([this] { return intervals_.front() != 0; });
    // Fences block every node, which costs nothing to one that still has operations.
    if (!is_fence || engine_.get_executor().is_drained()) unblocked_round_count_ = 0;
    engine_.get_executor().flush_before_return();
  }
  next_position_ = stream_.position + (short_round_count_ != 0 ? get_min_interval(stream_) : intervals_.front());
  if (short_round_count_ != 0) --short_round_count_;
  intervals_.pop_front();
  // The results of all open rounds may arrive together, so one wait counts for all of them.
  const bool is_blocked = unblocked_round_count_ < max_open_round_count;
  engine_.start_collective(
      {.purpose = Collectives::Purpose::skew_limit,
       .is_fence = is_fence,
       .contribute = [is_blocked] { return std::string(is_blocked ? "1" : "0"); },
       .merge = [](std::string& total, std::string_view part) { total = std::min(total, std::string(part)); },
       .finish =
           [this, position = stream_.position, task_position = stream_.report.task_position](const std::string& total) {
             const Completion round{position, task_position, stream_.context.clock->get_time()};
             return std::string(view_bytes(choose_interval(round, total == "1")));
           },
       .on_result = [&interval = intervals_.emplace_back(0)](
                        const std::string& result) { interval = parse_payload<std::uint64_t>(result); }});
}

std::uint64_t SkewLimiter::choose_interval(const Completion& round, bool is_every_node_blocked) {
  const auto [position, task_position, now] = round;
  completions_.push_back(round);
  if (completions_.size() > max_open_round_count + 1) completions_.pop_front();
  const auto [first_position, first_task_position, first_time] = completions_.front();
  const auto position_count = static_cast<double>(position - std::min(position, first_position));
  // Rounds that block every node are too short for the latency of a collective, however long they take. The growth
  // follows the completed rounds: growing from the last choice would compound over those that are still open.
  double interval = 2 * position_count / max_open_round_count;
  const Duration duration = get_round_duration(stream_.layout.node_count, engine_.get_messenger().needs_socket_polls());
  if (!is_every_node_blocked && now != first_time)
    interval = std::min(interval, position_count * duration / (now - first_time));
  const auto max_task_count = static_cast<double>(max_tile_count_ * (duration / min_task_duration));
  if (max_task_count != 0 && task_position > first_task_position)
    interval =
        std::min(interval, position_count * max_task_count / static_cast<double>(task_position - first_task_position));
  return std::max(get_min_interval(stream_, max_tile_count_), static_cast<std::uint64_t>(interval));
}

}  // namespace reprise
