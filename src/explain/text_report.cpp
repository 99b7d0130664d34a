#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

constexpr std::size_t line_width = 100;

std::string wrap_paragraph(const std::string& paragraph) {
  std::string text = " ";
  std::size_t line_start = 0;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(sanitize_text(paragraph), ' '))) {
    if (text.size() - line_start > 1 && text.size() - line_start + word.size() >= line_width) {
      line_start = text.size() + 1;
      text += "\n ";
    }
    text += ' ' + word;
  }
  return text + '\n';
}

std::string format_table(const Section& section, std::size_t row_count) {
  std::vector<std::vector<std::string>> lines{section.headings};
  for (const auto& row : std::span(section.rows).first(row_count)) {
    const std::size_t first_line = lines.size();
    for (std::size_t column = 0; column < row.size(); ++column) {
      lines.resize(std::max(lines.size(), first_line + row[column].size()), std::vector<std::string>(row.size()));
      for (std::size_t index = 0; index < row[column].size(); ++index) {
        lines[first_line + index][column] = sanitize_text(row[column][index]);
      }
    }
  }
  std::vector<std::size_t> widths(section.headings.size());
  for (const auto& line : lines) {
    for (std::size_t column = 0; column < line.size(); ++column)
      widths[column] = std::max(widths[column], line[column].size());
  }
  std::string text;
  for (const auto& line : lines) {
    for (std::size_t column = 0; column < line.size(); ++column) {
      text += fmt::format(fmt::runtime(column < section.numeric_column_count ? "  {:>{}}" : "  {:<{}}"), line[column],
                          widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  }
  return text;
}

}  // namespace

std::string format_text(const std::vector<Section>& sections, std::size_t row_limit) {
  std::string text;
  for (const Section& section : sections) {
    text += fmt::format("{}{}\n", text.empty() ? "" : "\n", section.title);
    for (const std::string& paragraph : section.paragraphs) text += wrap_paragraph(paragraph);
    if (!section.rows.empty()) text += format_table(section, std::min(section.rows.size(), row_limit));
    if (section.rows.size() > row_limit)
      text += fmt::format("  and {} more; --rows shows them\n", section.rows.size() - row_limit);
  }
  return text;
}

}  // namespace reprise::explain
