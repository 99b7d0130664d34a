#pragma once

#include <cstddef>
#include <string>

namespace reprise::cli {

struct ExplainOptions {
  std::string run_directory;
  std::string html_path;
  std::string timeline_path;
  std::size_t row_limit = 20;
};

/// `reprise explain`. Throws std::exception with a message for the user.
void explain_run(const ExplainOptions& options);

/// Writes the timeline of a profiled run into its directory, and says so on standard error. Does not throw.
void write_default_timeline(const std::string& run_directory);

}  // namespace reprise::cli
