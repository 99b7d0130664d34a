// What each node saves for `reprise explain`. Times are nanoseconds of the node's monotonic clock.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace reprise {

inline constexpr const char* stream_document_name = "stream";
inline constexpr const char* profile_document_name = "profile";

/// An index into StreamDocument::sites. Each node numbers its sites by itself.
using SiteId = std::uint16_t;
inline constexpr SiteId no_site = 0;        ///< Stands for a call that is not a launch or a wait.
inline constexpr SiteId overflow_site = 1;  ///< Stands for all sites beyond the limit.

/// One task function launched from one source line, or one wait. The counters cover this node's own tasks.
struct SiteRecord {
  std::string name;
  std::string file;
  std::uint32_t line = 0;
  std::uint64_t tasks_replayed = 0;
  std::uint64_t tasks_analyzed = 0;
  std::uint64_t wait_count = 0;
  std::int64_t wait_time = 0;
  std::int64_t max_wait_time = 0;
  /// Names a field of which neighbouring tasks take padded tiles for read-write, so that each waits for the previous.
  std::string serializing_field{};
  // Measured only while profiling.
  std::uint64_t timed_task_count = 0;
  std::int64_t task_time = 0;
  std::int64_t wait_idle_time = 0;  ///< The part of `wait_time` in which the waiting thread ran no operation.
};

enum class MismatchKind : std::uint8_t {
  task,
  shape,
  field,
  subset,
  privilege,
  early_end,
  late_end,
  new_site,
  no_recording,
  overflow
};

/// All mismatches of one kind between one pair of sites.
struct MismatchRecord {
  SiteId site = no_site;
  SiteId expected_site = no_site;
  MismatchKind kind = MismatchKind::task;
  std::string difference;  ///< At the first occurrence.
  std::uint64_t first_position = 0;
  std::uint64_t count = 0;
  std::uint64_t costly_count = 0;    ///< Occurrences after which this node analyzed a fragment.
  std::uint64_t tasks_analyzed = 0;  ///< This node's tasks, from each occurrence until replay resumed.
  // On node 0: task positions of the occurrences, at most one for each interval between samples.
  std::vector<std::uint64_t> positions{};
  std::vector<std::uint64_t> costly_positions{};
};

/// Stored fragments that recur with about the same period, and whose launches come mostly from the same site.
struct FragmentGroup {
  std::uint64_t period = 0;  ///< Mean number of tasks from one occurrence of a fragment to its next.
  std::uint64_t fragment_count = 0;
  std::uint64_t task_count = 0;        ///< In one occurrence of every fragment.
  std::uint64_t occurrence_count = 0;  ///< Summed over the fragments.
  std::uint64_t covered_task_count = 0;
  std::vector<SiteId> sites;  ///< The main site first.
};

struct StreamSample {
  std::uint64_t position = 0;  ///< Tasks launched so far.
  std::int64_t time = 0;
  std::uint64_t tasks_analyzed = 0;  ///< Tasks of all nodes, in the fragments that this node has analyzed so far.
};

enum class RunState : std::uint8_t { running, finished, failed, stopped };

struct StreamDocument {
  std::uint32_t node_index = 0;
  std::uint32_t node_count = 1;
  std::uint32_t worker_count = 1;
  bool is_sequential = false;
  bool is_tracing = true;
  bool is_profiling = false;
  RunState state = RunState::running;
  std::int64_t elapsed_time = 0;
  std::int64_t operation_time = 0;  ///< Spent by all workers in tasks and transfers. Measured only while profiling.
  std::vector<SiteRecord> sites{};
  std::vector<MismatchRecord> mismatches{};
  // On node 0.
  std::uint64_t stored_fragment_count = 0;
  std::uint64_t evicted_fragment_count = 0;
  std::vector<FragmentGroup> fragment_groups{};
  std::vector<StreamSample> samples{};
};

enum class EventKind : std::uint8_t {
  // Operations.
  task,
  send,
  receive,
  fold,
  snapshot,
  // Events of the issuing thread.
  message_sent,
  message_arrived,
  flush,
  wait,
  checkpoint,
  ghost_fill  ///< An operation.
};

struct ProfileEvent {
  std::int64_t start_time = 0;
  std::int64_t end_time = 0;
  std::uint64_t position = 0;  ///< In the stream. With `tag` and the two nodes, it names a message.
  std::uint64_t tag = 0;
  std::uint64_t operation_index = 0;
  std::int64_t issue_time = 0;
  std::int64_t gate_time = 0;              ///< When the last message or future that the operation needs was there.
  std::uint32_t predecessor_distance = 0;  ///< To the predecessor that finished last, or 0 if there is none.
  std::uint32_t peer = 0;
  std::uint32_t byte_count = 0;
  std::uint32_t point = 0;
  SiteId site = no_site;
  std::uint16_t worker = 0;
  EventKind kind = EventKind::task;

  [[nodiscard]] bool is_operation() const { return kind <= EventKind::snapshot || kind == EventKind::ghost_fill; }
};

struct ProfileDocument {
  std::vector<SiteRecord> sites;
  std::vector<ProfileEvent> events;
};

std::string encode_document(const StreamDocument& document);
std::string encode_document(const ProfileDocument& document);
/// These throw std::exception if `bytes` is malformed or has another format version.
StreamDocument decode_stream_document(std::string_view bytes);
ProfileDocument decode_profile_document(std::string_view bytes);

}  // namespace reprise
