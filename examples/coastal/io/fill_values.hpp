// Finds the numbers that stand for a missing value. All values are in the unit of the file.
#pragma once

#include <span>

namespace coastal::io {

/// Whether `value` has the form of a customary fill value, such as -999, 99.9, -9.99, -32767 or 1e20.
bool has_fill_form(double value);
/// Replaces with NaN each value of that form that the surrounding ones do not lead to. A tide in millimetres may well
/// pass through -999.
void remove_fill_values(std::span<double> values);

}  // namespace coastal::io
