#include <fmt/format.h>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

constexpr std::string_view page_head = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 1100px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 1.5em; overflow-wrap: anywhere }
h2 { font-size: 1.15em; margin: 1.8em 0 .4em }
p { margin: .25em 0; overflow-wrap: anywhere }
.table { max-height: 42em; overflow: auto; margin-top: .6em }
table { border-collapse: collapse; font-size: 13px }
th { position: sticky; top: 0; background: #eef1f5; text-align: left; white-space: nowrap }
th, td { padding: .3em .8em; border-bottom: 1px solid #dde2e8; vertical-align: top; overflow-wrap: anywhere }
td div + div { color: #566173; padding-left: 1em }
.number { text-align: right; white-space: nowrap; font-variant-numeric: tabular-nums }
svg { width: 100%; font-size: 12px; fill: #1c2430 }
.replayed { fill: #7fb2dd } .analyzed { fill: #d9541e } .row { fill: #f3f5f8 } .rate { fill: #8b96a6 } .known { fill: #566173 }
</style>
)";

std::string format_table(const Section& section) {
  const auto get_class = [&](std::size_t column) {
    return column < section.numeric_column_count ? " class=number" : "";
  };
  std::string html = "<div class=table><table>\n<tr>";
  for (std::size_t column = 0; column < section.headings.size(); ++column) {
    html += fmt::format("<th{}>{}</th>", get_class(column), escape_html(section.headings[column]));
  }
  for (const auto& row : section.rows) {
    html += "</tr>\n<tr>";
    for (std::size_t column = 0; column < row.size(); ++column) {
      html += fmt::format("<td{}>", get_class(column));
      for (const std::string& line : row[column]) html += fmt::format("<div>{}</div>", escape_html(line));
      html += "</td>";
    }
  }
  return html + "</tr>\n</table></div>\n";
}

}  // namespace

std::string format_html(const std::string& title, const std::vector<Section>& sections, const std::string& picture) {
  std::string html = fmt::format("{0}<title>{1}</title>\n<h1>{1}</h1>\n", page_head, escape_html(title));
  for (const Section& section : sections) {
    html += fmt::format("<h2>{}</h2>\n", escape_html(section.title));
    for (const std::string& paragraph : section.paragraphs) html += fmt::format("<p>{}</p>\n", escape_html(paragraph));
    if (!section.rows.empty()) html += format_table(section);
    if (&section == &sections.front() && !picture.empty()) html += "<h2>The stream over time</h2>\n" + picture;
  }
  return html + "</html>\n";
}

}  // namespace reprise::explain
