// The API of NOAA CO-OPS serves metric and English units under the same titles.
#pragma once

#include <span>
#include <string>

#include "io/forcing_table.hpp"

namespace coastal::io {

/// Whether `column` has no unit, and one of those titles.
bool has_ambiguous_unit(const Column& column);
/// Throws InputError unless `titles` are those of a download of observations, and the `values` of `column` rule out
/// English units. Missing values are NaN.
void require_metric_download(ForcingTable& table, const Column& column, std::span<const std::string> titles,
                             std::span<const double> values);

}  // namespace coastal::io
