#include <fstream>
#include <nlohmann/json.hpp>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {

std::optional<Section> create_recovery_section(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return std::nullopt;
  Section section{"Recoveries", {}, {"time lost", "detection", "new epoch", "start", "repeated work", "cause"}, 5};
  double total_nanoseconds = 0;
  for (const auto& recovery : nlohmann::json::parse(file)) {
    const auto get_nanoseconds = [&](const char* name) { return 1e9 * recovery.at(name).get<double>(); };
    total_nanoseconds += get_nanoseconds("lost_seconds");
    section.add_row(format_duration(get_nanoseconds("lost_seconds")),
                    format_duration(get_nanoseconds("detection_seconds")),
                    format_duration(get_nanoseconds("election_seconds")),
                    format_duration(get_nanoseconds("fast_forward_seconds") + get_nanoseconds("restore_seconds")),
                    format_duration(get_nanoseconds("repeated_seconds")), recovery.at("cause").get<std::string>());
  }
  section.paragraphs.push_back("The run lost " + format_duration(total_nanoseconds) + " to these restarts.");
  return section;
}

}  // namespace reprise::explain
