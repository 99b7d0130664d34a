// The sections that say what repeats and what interrupts replay.
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

std::uint64_t count_tasks(const SiteRecord& site) { return site.tasks_replayed + site.tasks_analyzed; }

std::string format_replayed_fraction(const SiteRecord& site) {
  return format_percentage(static_cast<double>(site.tasks_replayed), static_cast<double>(count_tasks(site)));
}

void add_tasks(SiteRecord& total, const SiteRecord& site) {
  total.tasks_replayed += site.tasks_replayed;
  total.tasks_analyzed += site.tasks_analyzed;
}

std::string describe_state(const StreamDocument& stream) {
  static constexpr std::array formats{"The run's latest data is from {} after its start", "The run finished after {}",
                                      "The run failed after {}", "The run was stopped after {}"};
  return fmt::format(fmt::runtime(formats.at(static_cast<std::size_t>(stream.state))),
                     format_duration(static_cast<double>(stream.elapsed_time)));
}

Section create_overview(const RunDocuments& documents, const RunSummary& summary) {
  const StreamDocument& stream = documents.get_first_stream();
  Section section{"Overview"};
  std::vector<std::string>& paragraphs = section.paragraphs;
  paragraphs.push_back(
      fmt::format("{}, on {} node{}.", describe_state(stream), stream.node_count, stream.node_count == 1 ? "" : "s"));
  if (stream.is_sequential) {
    paragraphs.emplace_back("It was sequential, so nothing was traced.");
    return section;
  }
  if (!stream.is_tracing) paragraphs.emplace_back("Tracing was off.");
  const auto current_count = static_cast<std::size_t>(
      std::ranges::count(documents.streams, stream.state, [](const auto& entry) { return entry.second.state; }));
  if (current_count < stream.node_count) {
    paragraphs.push_back(
        fmt::format("The data of {} nodes is older or not in this directory, so the counts are too low.",
                    stream.node_count - current_count));
  }
  if (!stream.samples.empty() && stream.samples.front().position != 0) {
    paragraphs.push_back(fmt::format("The data starts at task {}, where the program last resumed from a checkpoint.",
                                     format_count(stream.samples.front().position)));
  }
  SiteRecord total;
  for (const SiteRecord& site : summary.sites) add_tasks(total, site);
  std::uint64_t mismatch_task_count = 0;
  for (const RunSummary::Mismatch& mismatch : summary.mismatches) mismatch_task_count += mismatch.record.tasks_analyzed;
  paragraphs.push_back(fmt::format("Of {} tasks, {} were replayed ({}).", format_count(count_tasks(total)),
                                   format_count(total.tasks_replayed), format_replayed_fraction(total)));
  paragraphs.push_back(fmt::format("Analyzed after a mismatch: {}. Analyzed where nothing was predicted yet: {}.",
                                   format_count(mismatch_task_count),
                                   format_count(total.tasks_analyzed - mismatch_task_count)));
  if (!summary.source_directory.empty()) paragraphs.push_back("Paths are relative to " + summary.source_directory);
  return section;
}

Section create_library_section(const RunSummary& summary) {
  Section section{"Replay by library", {}, {"tasks", "analyzed", "replayed", "source directory"}, 3};
  std::map<std::string, SiteRecord> libraries;
  for (const SiteRecord& site : summary.sites) {
    if (count_tasks(site) == 0) continue;
    const std::string location = summary.format_site(site);
    const std::size_t slash = location.rfind('/');
    add_tasks(libraries[slash == std::string::npos ? "." : location.substr(0, slash)], site);
  }
  for (const auto& [directory, total] : libraries) {
    section.add_row(format_count(count_tasks(total)), format_count(total.tasks_analyzed),
                    format_replayed_fraction(total), directory);
  }
  return section;
}

Section create_site_section(const RunSummary& summary) {
  Section section{"Replay by call site", {}, {"tasks", "analyzed", "replayed", "call site", "task"}, 3};
  std::vector<SiteRecord> sites = summary.sites;
  std::ranges::stable_sort(sites, std::greater(), &SiteRecord::tasks_analyzed);
  for (const SiteRecord& site : sites) {
    if (count_tasks(site) == 0) continue;
    section.add_row(format_count(count_tasks(site)), format_count(site.tasks_analyzed), format_replayed_fraction(site),
                    summary.format_site(site), get_task_name(site));
  }
  return section;
}

std::string describe_call(const RunSummary& summary, const SiteRecord& site) {
  if (site.name.empty()) return "a reduction or another call";
  return site.file.empty() ? site.name : fmt::format("{} {}", summary.format_site(site), get_task_name(site));
}

Section create_mismatch_section(const RunSummary& summary) {
  Section section{
      "Mismatches",
      {"Where the stream left the prediction. The cost is the number of tasks analyzed until replay resumed."},
      {"cost", "times", "with cost", "first at task", "call site and difference"},
      4};
  for (const auto& [site, expected_site, record] : summary.mismatches) {
    std::vector lines{describe_call(summary, site), "  " + record.difference};
    if (!expected_site.name.empty() && describe_call(summary, expected_site) != lines.front()) {
      lines.push_back("  expected " + describe_call(summary, expected_site));
    }
    section.add_row(format_count(record.tasks_analyzed), format_count(record.count), format_count(record.costly_count),
                    format_count(record.first_position), std::move(lines));
  }
  if (section.rows.empty()) section.paragraphs = {"None."};
  return section;
}

Section create_fragment_section(const StreamDocument& stream, const RunSummary& summary) {
  Section section{
      "Repeated fragments",
      {fmt::format("{} fragments are stored, and {} were evicted. A row holds those that recur equally often "
                   "and come mostly from one call site. The period is in tasks.",
                   format_count(stream.stored_fragment_count), format_count(stream.evicted_fragment_count))},
      {"fragments", "their tasks", "occurrences", "period", "call sites"},
      4};
  for (const FragmentGroup& group : stream.fragment_groups) {
    std::vector<std::string> lines;
    for (const SiteId site : group.sites)
      lines.push_back((lines.empty() ? "" : "  with ") + describe_call(summary, stream.sites[site]));
    section.add_row(format_count(group.fragment_count), format_count(group.task_count),
                    format_count((group.occurrence_count + group.fragment_count / 2) / group.fragment_count),
                    format_count(group.period), std::move(lines));
  }
  return section;
}

}  // namespace

std::vector<Section> create_tracing_sections(const RunDocuments& documents, const RunSummary& summary) {
  std::vector sections{create_overview(documents, summary)};
  const StreamDocument& stream = documents.get_first_stream();
  if (stream.is_sequential) return sections;
  sections.insert(sections.end(),
                  {create_mismatch_section(summary), create_library_section(summary), create_site_section(summary)});
  if (stream.node_index == 0) sections.push_back(create_fragment_section(stream, summary));
  return sections;
}

}  // namespace reprise::explain
