#include "engine/load_monitor.hpp"

#include <numeric>

#include "balancing/float_exception_mask.hpp"
#include "balancing/tile_totals.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_stored_phase_count = std::size_t{1} << 16;
/// Phases that stay after their window, so that those which are as long as a window can recur too.
constexpr std::ptrdiff_t kept_phase_count = 32;
/// A phase that occurs less often in a window gets the id 0.
constexpr int min_phase_occurrence_count = 3;
/// What the event loop spends on a task. The rest of its time is attributed to messages.
constexpr Duration scheduling_duration = std::chrono::nanoseconds(100);

/// Followed by the elements of NodeLoad::tiles and NodeLoad::traffic.
struct ReportHeader {
  NodeTotals totals;
  std::uint32_t tile_count = 0;
  std::uint32_t traffic_count = 0;
};

float convert_to_seconds(Duration duration) { return std::chrono::duration<float>(duration).count(); }

template <class T>
std::vector<T> take_elements(std::string_view& bytes, std::size_t count) {
  auto elements = detail::decode_result<std::vector<T>>(bytes.substr(0, count * sizeof(T)));
  bytes = bytes.substr(count * sizeof(T));
  return elements;
}

}  // namespace

LoadMonitor::LoadMonitor(Stream& stream, Engine& engine)
    : stream_(stream),
      engine_(engine),
      sampler_(engine.get_executor().create_sampler(*stream.context.clock)),
      report_time_(sampler_.get_time()) {
  Messenger& messenger = engine.get_messenger();
  messenger.set_control_handler(Control::load_request, [this](std::uint32_t, std::string_view payload) {
    request_window(parse_payload<Request>(payload));
  });
  messenger.set_control_handler(Control::load_report, [this](std::uint32_t, std::string_view payload) {
    reports_ += payload;
    --missing_child_count_;
    make_progress();
  });
}

void LoadMonitor::record_wait(std::uint64_t future_position) {
  // Waiting for a value that lags behind does not synchronize the nodes.
  const std::uint64_t previous_position = std::exchange(last_wait_position_, stream_.position);
  if (future_position < std::midpoint(previous_position, stream_.position)) return;
  if (phases_.size() == max_stored_phase_count) phases_.pop_front();
  phases_.push_back({stream_.position, static_cast<std::uint32_t>(std::exchange(phase_digest_, 0) >> 32)});
}

std::uint64_t LoadMonitor::get_issued_position() const {
  return std::max({fragment_position_, last_wait_position_,
                   std::min(stream_.position, engine_.get_executor().get_oldest_position())});
}

Duration LoadMonitor::get_min_window_duration() const {
  return std::chrono::milliseconds(engine_.get_messenger().needs_socket_polls() ? 150 : 50);
}

void LoadMonitor::request_window(const Request& request) {
  if (is_closed_) return;
  engine_.send_to_children(Control::load_request, view_bytes(request));
  request_ = request;
  missing_child_count_ = engine_.get_control_tree().children.size();
  make_progress();
}

void LoadMonitor::make_progress() {
  if (request_ && get_issued_position() >= request_->end_position) {
    const NodeLoad load = measure_load(*request_);
    request_.reset();
    reports_ += view_bytes(ReportHeader{load, static_cast<std::uint32_t>(load.tiles.size()),
                                        static_cast<std::uint32_t>(load.traffic.size())});
    reports_ += view_elements(load.tiles);
    reports_ += view_elements(load.traffic);
  }
  const std::optional<std::uint32_t> parent = engine_.get_control_tree().parent;
  if (request_ || missing_child_count_ != 0 || reports_.empty() || !parent || is_closed_) return;
  engine_.get_messenger().send_control(*parent, Control::load_report, std::exchange(reports_, {}));
}

std::optional<LoadWindow> LoadMonitor::take_window() {
  if (request_ || missing_child_count_ != 0 || reports_.empty()) return std::nullopt;
  LoadWindow window{.nodes = std::vector<NodeLoad>(stream_.layout.node_count)};
  for (std::string_view bytes = reports_; !bytes.empty();) {
    const ReportHeader header = take_elements<ReportHeader>(bytes, 1).front();
    window.nodes.at(header.totals.node) = {header.totals, take_elements<TileLoad>(bytes, header.tile_count),
                                           take_elements<TileTraffic>(bytes, header.traffic_count)};
  }
  reports_.clear();
  const std::uint64_t reduction_count = engine_.get_critical_reduction_count();
  window.critical_reduction_count = reduction_count - std::exchange(reported_reduction_count_, reduction_count);
  return window;
}

NodeLoad LoadMonitor::measure_load(const Request& request) {
  const FloatExceptionMask mask;
  const std::size_t old_sample_count = samples_.size();
  TaskSampler::Traffic traffic;
  sampler_.take_samples(samples_, traffic);
  sampler_.set_records_traffic(request.should_record_traffic != 0);

  // The overheads are those since the last report, whatever the positions of the operations.
  const std::uint32_t worker_count = stream_.context.options.worker_count;
  const auto take_difference = [](Duration& previous, Duration current) {
    return current - std::exchange(previous, current);
  };
  const Duration elapsed = take_difference(report_time_, sampler_.get_time());
  const Duration issue_time = elapsed - take_difference(reported_loop_time_, engine_.get_executor().get_loop_time());
  const Duration busy_time =
      worker_count * (elapsed - take_difference(reported_idle_time_, engine_.get_executor().get_idle_time()));
  Duration overhead = busy_time;
  std::int64_t task_count = 0;
  for (const TaskSampler::Sample& sample : std::span(samples_).subspan(old_sample_count)) {
    overhead -= sample.duration;
    task_count += sample.task_count;
  }
  // A node sends the messages of reductions wherever the tiles are.
  const auto message_time = std::chrono::duration_cast<Duration>(
      (overhead - issue_time - task_count * scheduling_duration) * engine_.get_messenger().take_transfer_share());
  NodeLoad load{{stream_.layout.node_index, worker_count, convert_to_seconds(elapsed), convert_to_seconds(overhead),
                 convert_to_seconds(message_time), convert_to_seconds(busy_time)},
                take_tile_loads(request, old_sample_count)};
  load.round_trip_seconds =
      convert_to_seconds(engine_.get_messenger().take_mean_round_trip_time(*stream_.context.clock));
  if (engine_.get_messenger().needs_socket_polls()) {
    const MachineTimes times = stream_.context.clock->read_machine_times();
    const MachineTimes previous = std::exchange(reported_machine_times_, times);
    load.machine_busy_seconds = convert_to_seconds(times.busy_time - previous.busy_time);
    load.machine_steal_seconds = convert_to_seconds(times.steal_time - previous.steal_time);
  }
  for (const auto& [tiles, accesses] : traffic) {
    const auto count = static_cast<float>(accesses.count);
    load.traffic.push_back(
        {tiles.first, tiles.second, count, static_cast<float>(accesses.bytes) + count * transfer_overhead_bytes});
  }
  std::ranges::sort(load.traffic, {}, [](const TileTraffic& entry) { return std::pair(entry.tile, entry.other_tile); });
  return load;
}

std::vector<TileLoad> LoadMonitor::take_tile_loads(const Request& request, std::size_t old_sample_count) {
  absl::flat_hash_map<std::uint32_t, int> occurrence_counts;
  // A node that is ahead knows further phases, but all nodes must give a task the same id.
  const auto phases_end = std::ranges::lower_bound(phases_, request.end_position, {}, &Phase::end_position);
  for (auto phase = phases_.begin(); phase != phases_end; ++phase) ++occurrence_counts[phase->id];
  TileTotalsMap totals;
  const auto get_totals = [&](TileId tile, std::uint64_t position) -> TileTotals& {
    const auto phase = std::ranges::upper_bound(phases_.begin(), phases_end, position, {}, &Phase::end_position);
    const bool is_known = phase != phases_end && occurrence_counts[phase->id] >= min_phase_occurrence_count;
    return totals[{tile, is_known ? phase->id : 0}];
  };
  const auto is_in_window = [&](std::uint64_t position) {
    return position >= request.begin_position && position < request.end_position;
  };
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    const TaskSampler::Sample& sample = samples_[index];
    TileTotals& entry = get_totals(sample.tile, sample.position);
    if (is_in_window(sample.position)) entry.task_count += sample.task_count;
    if (index < old_sample_count) continue;
    ++entry.sample_count;
    entry.timed_task_count += sample.task_count;
    entry.duration += sample.duration;
  }
  engine_.get_executor().for_each_pending_task([&](const OperationPlan& plan, std::uint64_t position) {
    if (is_in_window(position))
      ++get_totals(get_tile_id(plan.placement.tile, plan.placement.tile_count), position).task_count;
  });
  std::erase_if(samples_, [&](const TaskSampler::Sample& sample) { return sample.position < request.end_position; });
  if (phases_end - phases_.begin() > kept_phase_count) phases_.erase(phases_.begin(), phases_end - kept_phase_count);
  return compute_tile_loads(totals);
}

}  // namespace reprise
