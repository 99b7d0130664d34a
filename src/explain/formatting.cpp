#include "explain/formatting.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace reprise::explain {

std::string format_count(std::uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

std::string format_percentage(double part, double total) {
  if (total <= 0) return "-";
  if (part == 0 || part == total) return part == 0 ? "0%" : "100%";
  // Near 100%, the remainder keeps two digits.
  const double remainder = 100 * (total - part) / total;
  const int digit_count = remainder > 0 && remainder < 1 ? 1 - static_cast<int>(std::floor(std::log10(remainder))) : 1;
  return fmt::format("{:.{}f}%", 100 - remainder, digit_count);
}

std::string format_duration(double nanoseconds) {
  if (nanoseconds < 1e3) return fmt::format("{:.0f} ns", nanoseconds);
  if (nanoseconds < 1e6) return fmt::format("{:.1f} us", nanoseconds / 1e3);
  if (nanoseconds < 1e9) return fmt::format("{:.1f} ms", nanoseconds / 1e6);
  return fmt::format("{:.2f} s", nanoseconds / 1e9);
}

std::string format_location(const SiteRecord& site, std::string_view directory) {
  std::string_view file = site.file;
  if (file.starts_with(directory)) file.remove_prefix(directory.size());
  return site.line == 0 ? std::string(file) : fmt::format("{}:{}", file, site.line);
}

std::string get_task_name(const SiteRecord& site) {
  return absl::StrReplaceAll(site.name, {{"{anonymous}::", ""}, {"(anonymous namespace)::", ""}});
}

std::string sanitize_text(std::string_view text) {
  using Json = nlohmann::json;
  std::string result = Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
  for (std::size_t index = 0; index < result.size(); ++index) {
    const auto byte = static_cast<unsigned char>(result[index]);
    if (byte < 0x20 || byte == 0x7f) result[index] = '?';
    // U+0080 to U+009F are control characters too.
    if (byte == 0xc2 && static_cast<unsigned char>(result[index + 1]) < 0xa0) result.replace(index, 2, "?");
  }
  return result;
}

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(sanitize_text(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

}  // namespace reprise::explain
