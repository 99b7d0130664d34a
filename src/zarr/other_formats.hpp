// Describes NetCDF files and stores of version 3 by the metadata files of version 2, so that one parser, one set of
// checks and one wait log serve all three. Failures are thrown as reprise::Error or nlohmann::json::exception.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "zarr/zarr_format.hpp"

namespace reprise::zarr {

/// The member of a .zarray with what version 2 cannot express.
inline constexpr const char* extension_member = "reprise_extension";
/// The value of the entry `writer_suffix` for an array that Reprise has not written.
inline constexpr const char* other_writer = "other";

MetadataFiles read_netcdf_metadata(const Path& path);
/// Adds the files of the array `name` to `files`, from its zarr.json.
void translate_version_3_array(const std::string& name, const nlohmann::json& document, MetadataFiles& files);
/// Applies the `extension_member` of its .zarray to `array`.
void parse_extension(const nlohmann::json& extension, Array& array);

}  // namespace reprise::zarr
