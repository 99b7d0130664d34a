#include "cli/progress_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace reprise::cli {

nlohmann::ordered_json encode_progress(const StepProgress& progress) {
  if (progress.step < 0) return nullptr;
  nlohmann::ordered_json document{
      {"step", progress.step}, {"step_count", nullptr}, {"steps_per_second", nullptr}, {"remaining_seconds", nullptr}};
  const double step_seconds = to_seconds(progress.step_time);
  if (step_seconds > 0) document["steps_per_second"] = 1 / step_seconds;
  if (progress.step_count == 0) return document;
  document["step_count"] = progress.step_count;
  if (progress.step >= progress.step_count) {
    document["remaining_seconds"] = 0.0;
  } else if (step_seconds > 0) {
    document["remaining_seconds"] = static_cast<double>(progress.step_count - progress.step) * step_seconds;
  }
  return document;
}

std::string describe_progress(const nlohmann::ordered_json& progress) {
  std::string text = "step " + progress.at("step").dump();
  if (const auto& count = progress.at("step_count"); !count.is_null()) text += " of " + count.dump();
  if (const auto& rate = progress.at("steps_per_second"); !rate.is_null()) {
    const double value = rate;
    text += value < 100 ? fmt::format(", {:.3g} steps/s", value) : fmt::format(", {:.0f} steps/s", value);
  }
  if (const auto& seconds = progress.at("remaining_seconds"); !seconds.is_null() && seconds > 0)
    text += ", " + describe_seconds(seconds) + " remaining";
  return text;
}

std::string describe_seconds(double seconds) {
  const auto count = std::llround(std::clamp(seconds, 0.0, 1e15));
  if (count < 60) return fmt::format("{} s", count);
  if (count < 3600) return fmt::format("{} min {} s", count / 60, count % 60);
  if (count < 86400) return fmt::format("{} h {} min", count / 3600, count / 60 % 60);
  return fmt::format("{} d {} h", count / 86400, count / 3600 % 24);
}

}  // namespace reprise::cli
