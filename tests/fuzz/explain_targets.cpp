// The documents of a run directory that `reprise explain` reads. An accepted one is also turned into the report.
#include "explain/report.hpp"
#include "explain/timeline.hpp"
#include "fuzz/input_file.hpp"
#include "fuzz/targets.hpp"

namespace reprise::fuzzing {
namespace {

using namespace explain;

StreamDocument create_stream() {
  StreamDocument stream{.node_count = 2, .is_profiling = true, .elapsed_time = 900'000, .operation_time = 400'000};
  stream.sites.resize(4);
  for (SiteRecord& site : stream.sites) {
    site.name = "advance";
    site.line = &site - stream.sites.data();
    site.tasks_replayed = site.timed_task_count = 900;
    site.tasks_analyzed = site.wait_count = 10;
    site.task_time = site.wait_time = site.max_wait_time = 5000;
  }
  stream.mismatches.push_back({2, 3, MismatchKind::field, "another field", 10, 3, 1, 40, {10, 500, 990}, {500}});
  stream.fragment_groups.push_back({100, 1, 100, 9, 900, {2, 3}});
  stream.samples = {{0, 0, 0}, {500, 400'000, 100}, {1000, 900'000, 100}};
  return stream;
}

ProfileDocument create_profile(std::uint32_t peer) {
  ProfileDocument profile{create_stream().sites, {}};
  for (std::uint32_t index = 0; index <= static_cast<std::uint32_t>(EventKind::ghost_fill); ++index) {
    const std::int64_t time = std::int64_t{1000} * index;
    profile.events.push_back({.start_time = time,
                              .end_time = time + 500,
                              .position = 1,
                              .operation_index = index,
                              .gate_time = time,
                              .predecessor_distance = 1,
                              .peer = peer,
                              .site = 2,
                              .kind = static_cast<EventKind>(index)});
  }
  return profile;
}

void format_report(const StreamDocument& stream, const ProfileDocument& profile) {
  RunDocuments documents{{{0, stream}, {1, create_stream()}}, {{0, profile}, {1, create_profile(0)}}};
  align_clocks(documents.profiles);
  format_timeline(documents.profiles);
  const RunSummary summary(documents);
  format_text(create_time_sections(documents, summary), 10);
  format_html("title", create_tracing_sections(documents, summary), draw_stream(stream, summary));
}

void parse_stream_document(std::string_view input) {
  StreamDocument stream;
  if (try_parse([&] { stream = decode_stream_document(input); })) format_report(stream, create_profile(1));
}

void parse_profile_document(std::string_view input) {
  ProfileDocument profile;
  if (try_parse([&] { profile = decode_profile_document(input); })) format_report(create_stream(), profile);
}

void parse_run_history(std::string_view input) {
  const std::filesystem::path path = write_input_file("history", input);
  try_parse([&] { format_text(create_placement_sections(path), 10); });
  try_parse([&] { format_text({create_recovery_section(path).value()}, 10); });
}

}  // namespace

std::vector<Target> list_explain_targets() {
  return {{"stream_document", parse_stream_document, {encode_document(create_stream())}},
          {"profile_document",
           parse_profile_document,
           {encode_document(decode_profile_document(encode_document(create_profile(1))))}},
          {"run_history",
           parse_run_history,
           {(R"({"intervals":[{"end_seconds":0.5,"task_percentages":[10,100]}],"migration_count":2,)"
             R"("migrations":[{"time_seconds":0.2,"task_position":9,"tile_count":1,"bytes":64,"seconds":0.01}]})"),
            (R"([{"lost_seconds":2,"detection_seconds":1,"election_seconds":0.1,"fast_forward_seconds":0.2,)"
             R"("restore_seconds":0.3,"repeated_seconds":0.4,"cause":"node 1 failed"}])")}}};
}

}  // namespace reprise::fuzzing
