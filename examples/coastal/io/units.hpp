// The units of a forcing file. No number is part of a unit, other than these exponents:
//
//     unit = symbol [ "3" ] [ "/" symbol | " " symbol "-1" ]
#pragma once

#include <optional>
#include <string>

namespace coastal::io {

/// A length is vertical, and a distance horizontal.
enum class Dimension { time, length, speed, angle, discharge, distance };

/// The model's unit: an SI unit, or the degree.
const char* get_model_unit(Dimension dimension);
/// The factor from `unit` to the model's unit, or nothing if `unit` is no customary one of `dimension`. Any unit but
/// the model's needs the database of UDUNITS, without which this throws InputError.
std::optional<double> find_unit_factor(Dimension dimension, const std::string& unit);
/// Rewrites a unit of several words, such as "cubic feet per second", as one word.
std::string join_unit_words(const std::string& text);

}  // namespace coastal::io
