#include "explain/run_summary.hpp"

#include <algorithm>

#include "explain/formatting.hpp"

namespace reprise::explain {
namespace {

using SiteKey = std::tuple<std::string, std::uint32_t, std::string>;

SiteKey get_site_key(const SiteRecord& site) { return {site.file, site.line, site.name}; }

void add_site(SiteRecord& total, const SiteRecord& site) {
  total.tasks_replayed += site.tasks_replayed;
  total.tasks_analyzed += site.tasks_analyzed;
  total.timed_task_count += site.timed_task_count;
  total.task_time += site.task_time;
  total.max_wait_time = std::max(total.max_wait_time, site.max_wait_time);
  if (!site.serializing_field.empty()) total.serializing_field = site.serializing_field;
  if (site.wait_time < total.wait_time) return;
  total.wait_count = site.wait_count;
  total.wait_time = site.wait_time;
  total.wait_idle_time = site.wait_idle_time;
}

void add_mismatch(MismatchRecord& total, const MismatchRecord& mismatch) {
  total.tasks_analyzed += mismatch.tasks_analyzed;
  total.count = std::max(total.count, mismatch.count);
  total.costly_count = std::max(total.costly_count, mismatch.costly_count);
}

std::string get_parent_directory(std::string_view path) { return std::string(path.substr(0, path.rfind('/') + 1)); }

/// Leaves at least one directory in each path, to name its library.
std::string find_source_directory(const std::vector<SiteRecord>& sites) {
  std::optional<std::string> common;
  for (const SiteRecord& site : sites) {
    std::string directory = get_parent_directory(site.file);
    if (directory.empty()) continue;
    directory.pop_back();
    if (common) directory.erase(std::ranges::mismatch(directory, *common).in1, directory.end());
    common = get_parent_directory(directory);
  }
  return common.value_or("");
}

}  // namespace

RunSummary::RunSummary(const RunDocuments& documents) {
  std::map<SiteKey, SiteRecord> sites_by_key;
  std::map<std::tuple<SiteKey, SiteKey, MismatchKind>, Mismatch> mismatches_by_key;
  for (const auto& [node, stream] : documents.streams) {
    for (const SiteRecord& site : stream.sites) {
      if (const auto [entry, is_new] = sites_by_key.try_emplace(get_site_key(site), site); !is_new) {
        add_site(entry->second, site);
      }
    }
    for (const MismatchRecord& record : stream.mismatches) {
      const Mismatch mismatch{stream.sites[record.site], stream.sites[record.expected_site], record};
      const auto [entry, is_new] = mismatches_by_key.try_emplace(
          {get_site_key(mismatch.site), get_site_key(mismatch.expected_site), record.kind}, mismatch);
      if (!is_new) add_mismatch(entry->second.record, record);
    }
  }
  for (auto& [key, site] : sites_by_key) sites.push_back(std::move(site));
  for (auto& [key, mismatch] : mismatches_by_key) mismatches.push_back(std::move(mismatch));
  std::ranges::stable_sort(mismatches, std::greater(), [](const Mismatch& mismatch) {
    return std::pair(mismatch.record.tasks_analyzed, mismatch.record.count);
  });
  source_directory = find_source_directory(sites);
}

std::string RunSummary::format_site(const SiteRecord& site) const { return format_location(site, source_directory); }

}  // namespace reprise::explain
