// The progress of a run, as the progress line and `reprise status` show it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "diagnostics/step_meter.hpp"

namespace reprise::cli {

/// The member `progress` of the status. Null unless the program has reported a step.
nlohmann::ordered_json encode_progress(const StepProgress& progress);
/// Such as "step 120 of 1000, 35.2 steps/s, 25 s remaining". `progress` is an object from encode_progress().
std::string describe_progress(const nlohmann::ordered_json& progress);
/// Such as "25 s" or "3 h 20 min".
std::string describe_seconds(double seconds);

}  // namespace reprise::cli
