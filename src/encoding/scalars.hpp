// The data types of arrays, and single values of them such as fill values.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "reprise/data.hpp"

namespace reprise {

/// In NumPy's notation, such as "<f8".
std::string get_data_type(ScalarType scalar);
bool is_supported_type(std::string_view data_type);

// These require a supported `data_type`.
std::size_t get_scalar_size(std::string_view data_type);
/// Returns the bytes of `value`, or nothing if `data_type` cannot represent it. Floating-point types round it.
std::optional<std::string> encode_scalar(std::string_view data_type, const nlohmann::json& value);
/// Returns the fill_value that the format requires for `value`, which `data_type` can represent.
nlohmann::json format_scalar(std::string_view data_type, const nlohmann::json& value);
/// Overwrites each NaN in `scalars` with `marker`. `data_type` is a real or complex floating-point type.
void replace_nans(std::string_view data_type, std::span<char> scalars, std::string_view marker);

}  // namespace reprise
