#pragma once

#include <vector>

#include "explain/run_documents.hpp"

namespace reprise::explain {

/// The stream documents of all nodes, merged.
struct RunSummary {
  explicit RunSummary(const RunDocuments& documents);

  /// FILE:LINE, relative to `source_directory`.
  [[nodiscard]] std::string format_site(const SiteRecord& site) const;

  std::string source_directory;  ///< Holds the directories of all sites. It is empty or ends with a slash.
  /// Counters are summed over the nodes, except for those of waits, which come from the node that waited longest.
  std::vector<SiteRecord> sites;

  struct Mismatch {
    SiteRecord site;
    SiteRecord expected_site;
    MismatchRecord record;  ///< `tasks_analyzed` is summed over the nodes, and the counts are the largest of any node.
  };
  std::vector<Mismatch> mismatches;  ///< The costliest first.
};

}  // namespace reprise::explain
