// The sections that say where the time went.
#include <fmt/format.h>

#include <algorithm>

#include "explain/critical_path.hpp"
#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

Section create_wait_section(const StreamDocument& stream, const RunSummary& summary) {
  Section section{
      "Waits",
      {"The time for which the program was blocked in a wait or a read, on the node where it was longest. "
       "Tasks run meanwhile; with --profile, the idle column is the part in which the waiting thread ran none."},
      {"blocked", "of the run", "idle", "times", "longest", "call site"},
      5};
  std::vector<SiteRecord> sites = summary.sites;
  std::ranges::stable_sort(sites, std::greater(), &SiteRecord::wait_time);
  for (const SiteRecord& site : sites) {
    if (site.wait_count == 0) continue;
    section.add_row(format_duration(site.wait_time), format_percentage(site.wait_time, stream.elapsed_time),
                    stream.is_profiling ? format_duration(site.wait_idle_time) : "-", format_count(site.wait_count),
                    format_duration(site.max_wait_time), summary.format_site(site));
  }
  if (section.rows.empty()) section.paragraphs = {"None."};
  return section;
}

Section create_node_section(const RunDocuments& documents) {
  struct Load {
    std::uint32_t node;
    const StreamDocument* stream;
    std::uint64_t task_count = 0;
    double amount = 0;  ///< Busy time for each worker if that is known, or else the task count.
  };
  const bool is_timed = documents.get_first_stream().is_profiling;
  std::vector<Load> loads;
  double total_amount = 0;
  for (const auto& [node, stream] : documents.streams) {
    Load& load = loads.emplace_back(Load{node, &stream});
    for (const SiteRecord& site : stream.sites) load.task_count += site.tasks_analyzed + site.tasks_replayed;
    load.amount = is_timed ? static_cast<double>(stream.operation_time) / stream.worker_count : load.task_count;
    total_amount += load.amount;
  }
  std::ranges::stable_sort(loads, std::greater(), &Load::amount);
  Section section{"Nodes", {}, {"node", "workers", "tasks", "busy", "of the run"}, 5};
  if (total_amount > 0) {
    section.paragraphs.push_back(fmt::format("The busiest node is node {}, with {:.2f} times the mean {}.",
                                             loads[0].node, loads[0].amount * loads.size() / total_amount,
                                             is_timed ? "busy time" : "task count"));
  }
  if (!is_timed) section.paragraphs.emplace_back("Run with --profile for task times and the critical path.");
  for (const Load& load : loads) {
    section.add_row(std::to_string(load.node), std::to_string(load.stream->worker_count), format_count(load.task_count),
                    is_timed ? format_duration(load.amount) : "-",
                    is_timed ? format_percentage(load.amount, load.stream->elapsed_time) : "-");
  }
  return section;
}

Section create_serialization_section(const RunSummary& summary) {
  Section section{
      "Tiles that ghost cells serialize",
      {"These launches take padded tiles with the read-write privilege. A tile's ghost cells then hold the "
       "results of its earlier neighbours, so the tiles run one after the other. If the task uses no ghost cell "
       "of the field, pass the interiors, or the padded tiles with the write privilege, which also keeps the "
       "values. Otherwise read this field and write another."},
      {"field", "call site", "task"},
      0};
  for (const SiteRecord& site : summary.sites) {
    if (!site.serializing_field.empty())
      section.add_row(site.serializing_field, summary.format_site(site), get_task_name(site));
  }
  return section;
}

Section create_task_time_section(const RunSummary& summary) {
  Section section{"Task time by call site", {}, {"total", "share", "mean", "call site", "task"}, 3};
  std::vector<SiteRecord> sites = summary.sites;
  std::ranges::stable_sort(sites, std::greater(), &SiteRecord::task_time);
  double total_time = 0;
  for (const SiteRecord& site : sites) total_time += site.task_time;
  for (const SiteRecord& site : sites) {
    if (site.timed_task_count == 0) continue;
    section.add_row(format_duration(site.task_time), format_percentage(site.task_time, total_time),
                    format_duration(static_cast<double>(site.task_time) / site.timed_task_count),
                    summary.format_site(site), get_task_name(site));
  }
  return section;
}

/// One row for each distinct `get_label(segment)` that is not empty, the longest first.
void add_path_rows(Section& section, const std::vector<PathSegment>& path, const auto& get_label) {
  struct Total {
    std::string label;
    std::int64_t time = 0;
    std::uint64_t count = 0;
  };
  std::map<std::string, Total> totals_by_label;
  for (const PathSegment& segment : path) {
    const std::string label = get_label(segment);
    Total& total = totals_by_label.try_emplace(label, Total{label}).first->second;
    total.time += segment.end_time - segment.start_time;
    ++total.count;
  }
  std::vector<Total> totals;
  for (const auto& [label, total] : totals_by_label) {
    if (!label.empty()) totals.push_back(total);
  }
  std::ranges::stable_sort(totals, std::greater(), &Total::time);
  for (const Total& total : totals) {
    section.add_row(format_duration(total.time),
                    format_percentage(total.time, path.front().end_time - path.back().start_time),
                    format_count(total.count), total.label);
  }
}

void add_path_sections(std::vector<Section>& sections, const RunDocuments& documents, const RunSummary& summary) {
  const std::vector<PathSegment> path = find_critical_path(documents.profiles);
  if (path.empty()) {
    sections.push_back({"Critical path", {"The nodes have saved no timeline yet."}});
    return;
  }
  const auto add_section = [&](const char* title, const char* heading, const auto& get_label) {
    add_path_rows(sections.emplace_back(Section{title, {}, {"time", "share", "count", heading}, 3}), path, get_label);
  };
  add_section("Critical path", "activity",
              [](const PathSegment& segment) { return activity_names.at(static_cast<std::size_t>(segment.activity)); });
  sections.back().paragraphs.push_back(
      fmt::format("The chain of events that the last task waited for, over the last {} of the timeline.",
                  format_duration(path.front().end_time - path.back().start_time)));
  add_section("Critical path by call site", "task", [&](const PathSegment& segment) {
    return segment.site != nullptr ? summary.format_site(*segment.site) + " " + get_task_name(*segment.site) : "";
  });
  if (documents.profiles.size() == 1) return;
  add_section("Critical path by node", "node",
              [](const PathSegment& segment) { return fmt::format("node {}", segment.node); });
}

}  // namespace

std::vector<Section> create_time_sections(const RunDocuments& documents, const RunSummary& summary) {
  const StreamDocument& stream = documents.get_first_stream();
  if (stream.is_sequential) return {};
  std::vector sections{create_wait_section(stream, summary), create_node_section(documents)};
  if (Section section = create_serialization_section(summary); !section.rows.empty())
    sections.push_back(std::move(section));
  if (!stream.is_profiling) return sections;
  sections.push_back(create_task_time_section(summary));
  add_path_sections(sections, documents, summary);
  return sections;
}

}  // namespace reprise::explain
