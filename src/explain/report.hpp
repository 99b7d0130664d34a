// The content of `reprise explain`, apart from its form as text or as a page.
#pragma once

#include <string>
#include <vector>

#include "explain/run_summary.hpp"

namespace reprise::explain {

struct Section {
  std::string title;
  std::vector<std::string> paragraphs{};
  std::vector<std::string> headings{};
  std::size_t numeric_column_count = 0;  ///< The first columns, which are aligned to the right.
  /// A cell is a list of lines.
  std::vector<std::vector<std::vector<std::string>>> rows{};

  template <class... Cells>
  void add_row(Cells&&... cells) {
    rows.push_back({std::vector<std::string>{std::forward<Cells>(cells)}...});
  }
};

/// The overview comes first.
std::vector<Section> create_tracing_sections(const RunDocuments& documents, const RunSummary& summary);
std::vector<Section> create_time_sections(const RunDocuments& documents, const RunSummary& summary);
/// `path` is the list of recoveries that the coordinator saves. Returns nothing if there is none.
std::optional<Section> create_recovery_section(const std::filesystem::path& path);
/// `path` is the PlacementHistory that node 0 saves. Returns nothing if there is none.
std::vector<Section> create_placement_sections(const std::filesystem::path& path);

/// Prints at most `row_limit` rows of each section.
std::string format_text(const std::vector<Section>& sections, std::size_t row_limit);
/// One page that loads nothing and has no script.
std::string format_html(const std::string& title, const std::vector<Section>& sections, const std::string& picture);
/// An SVG element that shows the stream from its first task to its last, or nothing if `stream` has no samples.
std::string draw_stream(const StreamDocument& stream, const RunSummary& summary);

}  // namespace reprise::explain
