#pragma once

#include <string>

#include "common/fields.hpp"
#include "io/forcing.hpp"

namespace coastal {

/// Throws InputError unless each river has a discharge.
void check_discharge_count(const std::string& mesh_name, const StructureCounts& structures,
                           const io::ForcingOptions& forcing);

/// For a start from still water at elevation 0. Throws InputError if the mesh can never hold water, or if the only
/// forcing cannot act on it. Returns a warning if part of the forcing has no effect or there is none, else nothing.
std::string check_forcing_effect(const std::string& mesh_name, const DepthRange& depths,
                                 const StructureCounts& structures, const io::ForcingOptions& forcing);

}  // namespace coastal
