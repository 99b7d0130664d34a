#pragma once

namespace reprise {

/// The environment variable that gives the audit library the canonical path of the pin directory.
inline constexpr const char* pin_directory_variable = "REPRISE_PIN_DIRECTORY";

}  // namespace reprise
