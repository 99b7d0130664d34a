#pragma once

#include <string>

namespace reprise {

/// Such as "1.2.0". The processes of a run must all have the same, since its protocols have no other version.
std::string get_version();

}  // namespace reprise
