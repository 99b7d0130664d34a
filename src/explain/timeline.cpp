#include "explain/timeline.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "explain/critical_path.hpp"
#include "explain/formatting.hpp"

namespace reprise::explain {
namespace {

// Perfetto gives process and thread 0 a special meaning, and expects thread ids to be unique among all processes.
// It shows the id after a name.
constexpr std::uint32_t path_process = 1;
constexpr std::uint32_t first_node_process = 2;
enum Track : std::uint32_t { wait_track, checkpoint_track, network_track, first_worker_track };
constexpr std::array track_names{"waits", "checkpoints", "network"};

std::string quote_text(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::uint32_t get_track(const ProfileEvent& event) {
  if (event.is_operation()) return first_worker_track + event.worker;
  if (event.kind == EventKind::wait) return wait_track;
  return event.kind == EventKind::checkpoint ? checkpoint_track : network_track;
}

class TimelineWriter {
 public:
  explicit TimelineWriter(const std::map<std::uint32_t, ProfileDocument>& profiles)
      : next_thread_(first_node_process + (profiles.empty() ? 0 : profiles.rbegin()->first + 1)) {
    for (const auto& [name, message] : match_messages(profiles)) {
      const std::size_t id = flow_ids_.size() + 1;
      flow_ids_[message.departure] = id;
      flow_ids_[message.arrival] = id;
    }
    add_process(path_process, "critical path");
    const std::uint32_t thread = add_thread(path_process, "critical path");
    const std::vector<PathSegment> path = find_critical_path(profiles);
    for (auto segment = path.rbegin(); segment != path.rend(); ++segment) {
      const char* activity = activity_names.at(static_cast<std::size_t>(segment->activity));
      add_slice(path_process, thread, "path",
                quote_text(segment->site != nullptr ? get_task_name(*segment->site) : activity), segment->start_time,
                segment->end_time, fmt::format(R"("args":{{"node":{}}})", segment->node));
    }
    for (const auto& [node, profile] : profiles) add_node(node, profile);
  }

  std::string take_text() { return std::move(text_) + "\n]}\n"; }

 private:
  template <class... Values>
  void add_record(fmt::format_string<Values...> format, Values&&... values) {
    text_ += text_.empty() ? "{\"displayTimeUnit\":\"ns\",\"traceEvents\":[\n" : ",\n";
    fmt::format_to(std::back_inserter(text_), format, std::forward<Values>(values)...);
  }

  void add_process(std::uint32_t process, const std::string& name) {
    add_record(R"({{"ph":"M","name":"process_name","pid":{},"args":{{"name":"{}, id"}}}})", process, name);
  }

  std::uint32_t add_thread(std::uint32_t process, const std::string& name) {
    add_record(R"({{"ph":"M","name":"thread_name","pid":{},"tid":{},"args":{{"name":"{}, id"}}}})", process,
               next_thread_, name);
    return next_thread_++;
  }

  void add_slice(std::uint32_t process, std::uint32_t thread, std::string_view category, std::string_view quoted_name,
                 std::int64_t start_time, std::int64_t end_time, std::string_view members) {
    add_record(R"({{"ph":"X","pid":{},"tid":{},"cat":"{}","name":{},"ts":{:.3f},"dur":{:.3f},{}}})", process, thread,
               category, quoted_name, static_cast<double>(start_time) / 1e3,
               static_cast<double>(end_time - start_time) / 1e3, members);
  }

  void add_node(std::uint32_t node, const ProfileDocument& profile) {
    const std::uint32_t process = first_node_process + node;
    add_process(process, fmt::format("node {}", node));
    std::map<std::uint32_t, std::vector<const ProfileEvent*>> tracks;
    for (const ProfileEvent& event : profile.events) tracks[get_track(event)].push_back(&event);
    for (auto& [track, events] : tracks) {
      const std::uint32_t thread =
          add_thread(process, track < first_worker_track ? track_names.at(track)
                                                         : fmt::format("worker {}", track - first_worker_track));
      std::ranges::stable_sort(events, {}, &ProfileEvent::start_time);
      for (const ProfileEvent* event : events) add_event(process, thread, *event, profile.sites[event->site]);
    }
  }

  void add_event(std::uint32_t process, std::uint32_t thread, const ProfileEvent& event, const SiteRecord& site) {
    // In the order of EventKind.
    static constexpr std::array names{"",
                                      "pack",
                                      "unpack",
                                      "fold from node {}",
                                      "snapshot",
                                      "send to node {}",
                                      "arrival from node {}",
                                      "flush to node {}",
                                      "",
                                      "checkpoint",
                                      "ghost cells"};
    static constexpr std::array categories{"task",    "transfer", "transfer", "transfer",   "checkpoint", "message",
                                           "message", "message",  "wait",     "checkpoint", "transfer"};
    const auto kind = static_cast<std::size_t>(event.kind);
    std::string name = fmt::format(fmt::runtime(names.at(kind)), event.peer);
    std::string members = fmt::format(R"("args":{{"position":{},)", event.position);
    if (name.empty()) {
      name = event.kind == EventKind::wait ? "wait at " + format_location(site, "") : get_task_name(site);
      members += fmt::format(R"("site":{},"point":{}}})", quote_text(format_location(site, "")), event.point);
    } else {
      members += fmt::format(R"("bytes":{}}})", event.byte_count);
    }
    if (const auto flow = flow_ids_.find(&event); flow != flow_ids_.end()) {
      members += fmt::format(R"(,"bind_id":"{:#x}","flow_{}":true)", flow->second,
                             event.kind == EventKind::message_sent ? "out" : "in");
    }
    add_slice(process, thread, categories.at(kind), quote_text(name), event.start_time, event.end_time, members);
  }

  std::string text_;
  std::uint32_t next_thread_;
  std::map<const ProfileEvent*, std::size_t> flow_ids_;
};

}  // namespace

std::string format_timeline(const std::map<std::uint32_t, ProfileDocument>& profiles) {
  return TimelineWriter(profiles).take_text();
}

}  // namespace reprise::explain
