#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "diagnostics/documents.hpp"

namespace reprise::explain {

/// With commas between thousands.
std::string format_count(std::uint64_t count);
/// "100%" only if `part` equals `total`, and "-" if `total` is 0.
std::string format_percentage(double part, double total);
std::string format_duration(double nanoseconds);
/// FILE:LINE, without `directory` at its start.
std::string format_location(const SiteRecord& site, std::string_view directory);
/// Without anonymous namespaces.
std::string get_task_name(const SiteRecord& site);

/// Replaces control characters and invalid UTF-8, so that a name cannot command a terminal.
std::string sanitize_text(std::string_view text);
std::string escape_html(std::string_view text);

}  // namespace reprise::explain
