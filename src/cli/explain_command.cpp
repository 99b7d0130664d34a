#include "cli/explain_command.hpp"

#include <fmt/format.h>

#include <fstream>

#include "balancing/placement_history.hpp"
#include "cli/run_directory.hpp"
#include "cluster/recovery_timer.hpp"
#include "explain/report.hpp"
#include "explain/timeline.hpp"

namespace reprise::cli {
namespace {

Path get_document_directory(const Path& run_directory, const std::string& name) {
  return get_diagnostics_path(run_directory, name, 0).parent_path();
}

explain::RunDocuments load_run(const Path& run_directory) {
  explain::RunDocuments documents =
      explain::load_documents([&](const std::string& name) { return get_document_directory(run_directory, name); });
  if (!documents.streams.empty()) return documents;
  throw std::invalid_argument(run_directory.string() + (list_node_directories(run_directory).empty()
                                                            ? " is not the directory of a run"
                                                            : " holds no diagnostics: the program has saved none yet"));
}

/// The path may name a device or a pipe, so it is written in place.
void write_output(const Path& path, const std::string& content) {
  std::ofstream file(path, std::ios::binary);
  file << content;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

void write_timeline(const explain::RunDocuments& documents, const Path& path) {
  if (documents.profiles.empty()) {
    throw std::invalid_argument(documents.get_first_stream().is_profiling ? "the nodes have saved no timeline yet"
                                                                          : "the run was not started with --profile");
  }
  write_output(path, explain::format_timeline(documents.profiles));
}

}  // namespace

void explain_run(const ExplainOptions& options) {
  const explain::RunDocuments documents = load_run(options.run_directory);
  if (!options.timeline_path.empty()) write_timeline(documents, options.timeline_path);
  const explain::RunSummary summary(documents);
  std::vector sections = explain::create_tracing_sections(documents, summary);
  std::ranges::move(explain::create_time_sections(documents, summary), std::back_inserter(sections));
  std::ranges::move(
      explain::create_placement_sections(get_diagnostics_path(options.run_directory, placement_document_name, 0)),
      std::back_inserter(sections));
  if (auto section = explain::create_recovery_section(
          get_diagnostics_path(options.run_directory, cluster::recovery_document_name, 0)))
    sections.push_back(*std::move(section));
  if (!options.html_path.empty()) {
    write_output(options.html_path, explain::format_html("reprise explain: " + options.run_directory, sections,
                                                         explain::draw_stream(documents.get_first_stream(), summary)));
  }
  fmt::print("{}", explain::format_text(sections, options.row_limit));
}

void write_default_timeline(const std::string& run_directory) {
  const Path path = get_document_directory(run_directory, "timeline.json");
  try {
    write_timeline(load_run(run_directory), path);
    fmt::print(stderr, "reprise: the timeline is in {}; open it with Perfetto\n", path.string());
  } catch (const std::exception& error) {
    fmt::print(stderr, "reprise: no timeline was written: {}\n", error.what());
  }
}

}  // namespace reprise::cli
