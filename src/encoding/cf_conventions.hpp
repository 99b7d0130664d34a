// The attributes of the CF conventions that change the meaning of stored numbers, as xarray decodes them. They apply
// to any file format. Failures are thrown as reprise::Error.
#pragma once

#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "reprise/field_store.hpp"

namespace reprise::cf {

struct Encoding {
  std::string decoded_type{};  ///< The stored type with the signedness that the attribute _Unsigned gives.
  std::vector<std::string> missing_values{};  ///< The bytes of the numbers that xarray reads as NaN.
  bool is_nan_missing = false;                ///< The variable encodes missing values as NaN itself.
};

/// Interprets _Unsigned, _FillValue and missing_value for a variable of the supported `data_type`.
Encoding parse_encoding(const std::string& data_type, const nlohmann::json& attributes);
/// Overwrites each of the `missing_values` in `scalars` with `marker`.
void replace_missing_values(std::span<char> scalars, std::span<const std::string> missing_values,
                            std::string_view marker);

/// Returns the number in the attribute `name`, which may be text or a list of one number, or NaN if it has none.
double get_number_attribute(const Attributes& attributes, const char* name, double default_value);

struct Range {
  double minimum = -std::numeric_limits<double>::infinity();
  double maximum = std::numeric_limits<double>::infinity();
};

struct Packing {
  double scale_factor = 1;
  double add_offset = 0;
  Range valid_range{};  ///< Of the stored numbers. The others are missing.
};

/// Throws unless decode_numbers() accepts the `data_type` and the packing of the variable `name`.
Packing parse_packing(std::string_view name, const std::string& data_type, const Attributes& attributes);
/// Interprets valid_range, valid_min and valid_max for the variable `name`, whose Encoding::decoded_type is
/// `data_type`. Throws for real limits of packed integers, unless it is evident whether they are packed.
Range parse_valid_range(std::string_view name, const std::string& data_type, const Attributes& attributes);
/// Unpacks the stored `scalars`, of `encoding.decoded_type`, into as many `numbers`. Missing values become NaN.
void decode_numbers(std::string_view scalars, const Encoding& encoding, Packing packing, std::span<double> numbers);

[[nodiscard]] bool is_packed(const Attributes& attributes);
/// Throws unless the numbers of the variable `name` unpack to the same values with `stored` and `declared`. Without
/// `should_compare_values`, it only requires that `declared` has each packing attribute of `stored`.
void check_packing(std::string_view name, const Attributes& stored, const Attributes& declared,
                   bool should_compare_values);

}  // namespace reprise::cf
