#include "encoding/cf_conventions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "encoding/scalars.hpp"
#include "reprise/error.hpp"

namespace reprise::cf {
namespace {

using nlohmann::json;

/// NetCDF files often have single-precision attributes, so numbers with one such rounding match. They must differ by at
/// most `tolerance`, or be that rounding and its shortest decimal.
bool is_same_packing_value(double left, double right, double tolerance) {
  const auto rounded = static_cast<float>(left);
  if (rounded != static_cast<float>(right)) return false;
  const double decimal = std::strtod(fmt::format("{}", rounded).c_str(), nullptr);
  const auto is_rounding = [&](double value) { return value == rounded || value == decimal; };
  return std::fabs(left - right) <= tolerance || (is_rounding(left) && is_rounding(right));
}

std::string decode_signedness(std::string data_type, const json& is_unsigned) {
  if (is_unsigned.is_null() || (data_type[1] != 'i' && data_type[1] != 'u')) return data_type;
  // xarray ignores other spellings, and netCDF4 does not.
  if (is_unsigned != "true" && is_unsigned != "false")
    throw Error(fmt::format(R"(_Unsigned is {}, expected "true" or "false")", is_unsigned.dump()));
  data_type[1] = is_unsigned == "true" ? 'u' : 'i';
  return data_type;
}

/// Returns the values that compare equal to the real number `part`.
std::vector<json> list_equal_parts(const json& part) {
  return part == 0 ? std::vector<json>{0.0, -0.0} : std::vector<json>(1, part);
}

/// Adds the scalars of `data_type` that equal `marker`, which is a value of the attribute `name`.
void add_missing_value(Encoding& encoding, const std::string& data_type, const char* name, const json& marker) {
  if (marker.is_null()) return;
  if (!encode_scalar(data_type[1] == 'c' ? "<c16" : "<f8", marker) && !(marker.is_boolean() && data_type[1] == 'b'))
    throw Error(fmt::format("{} has the value {}, expected a number", name, marker.dump()));
  if (!encode_scalar(data_type, marker)) return;
  if (std::find(marker.begin(), marker.end(), "NaN") != marker.end()) {
    encoding.is_nan_missing = true;
    return;
  }
  for (const json& real : list_equal_parts(marker.is_array() ? marker.at(0) : marker)) {
    for (const json& imaginary : list_equal_parts(marker.is_array() ? marker.at(1) : json(0))) {
      const std::string bytes =
          encode_scalar(data_type, data_type[1] == 'c' ? json::array({real, imaginary}) : real).value();
      if (std::ranges::count(encoding.missing_values, bytes) == 0) encoding.missing_values.push_back(bytes);
    }
  }
}

template <class T>
double load_number(const char* bytes, bool is_big_endian) {
  std::array<char, sizeof(T)> copy{};
  is_big_endian ? std::reverse_copy(bytes, bytes + sizeof(T), copy.begin())
                : std::copy_n(bytes, sizeof(T), copy.begin());
  return static_cast<double>(std::bit_cast<T>(copy));
}

/// Returns null unless `data_type` is an integer, or a floating-point number of single or double precision.
auto find_number_loader(const std::string& data_type) {
  static const auto& loaders = *new std::map<std::string, double (*)(const char*, bool)>{
      {"b1", load_number<std::uint8_t>},  {"u1", load_number<std::uint8_t>},  {"u2", load_number<std::uint16_t>},
      {"u4", load_number<std::uint32_t>}, {"u8", load_number<std::uint64_t>}, {"i1", load_number<std::int8_t>},
      {"i2", load_number<std::int16_t>},  {"i4", load_number<std::int32_t>},  {"i8", load_number<std::int64_t>},
      {"f4", load_number<float>},         {"f8", load_number<double>}};  // Tasks may outlive static objects.
  const auto loader = loaders.find(data_type.substr(1));
  return loader != loaders.end() ? loader->second : nullptr;
}

}  // namespace

double get_number_attribute(const Attributes& attributes, const char* name, double default_value) {
  if (!attributes.contains(name)) return default_value;
  nlohmann::json value = std::visit([](const auto& content) { return nlohmann::json(content); }, attributes.at(name));
  if (value.is_string()) value = nlohmann::json::parse(value.get<std::string>(), nullptr, false);
  const nlohmann::json& number = value.is_array() && value.size() == 1 ? value.front() : value;
  return number.is_number() ? number.get<double>() : std::nan("");
}

Packing parse_packing(std::string_view name, const std::string& data_type, const Attributes& attributes) {
  if (find_number_loader(data_type) == nullptr) {
    throw Error(fmt::format("\"{}\" has the type {}, expected integers, or real numbers of single or double precision",
                            name, data_type));
  }
  const Packing packing{get_number_attribute(attributes, "scale_factor", 1),
                        get_number_attribute(attributes, "add_offset", 0)};
  if (!std::isfinite(packing.scale_factor) || !std::isfinite(packing.add_offset))
    throw Error(fmt::format("the scale_factor or the add_offset of \"{}\" is not one finite number", name));
  return packing;
}

void decode_numbers(std::string_view scalars, const Encoding& encoding, Packing packing, std::span<double> numbers) {
  const auto load = find_number_loader(encoding.decoded_type);
  const std::size_t size = get_scalar_size(encoding.decoded_type);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const std::string_view scalar = scalars.substr(index * size, size);
    numbers[index] =
        std::ranges::count(encoding.missing_values, scalar) != 0
            ? std::nan("")
            : load(scalar.data(), encoding.decoded_type[0] == '>') * packing.scale_factor + packing.add_offset;
  }
}

Encoding parse_encoding(const std::string& data_type, const json& attributes) {
  Encoding encoding{decode_signedness(data_type, attributes.value("_Unsigned", json()))};
  // _FillValue changes its signedness with the variable, and missing_value does not.
  const json fill_value = attributes.value("_FillValue", json());
  for (const std::string& type : {data_type, encoding.decoded_type}) {
    const bool is_list = fill_value.is_array() && type[1] != 'c';
    for (const json& marker : is_list ? fill_value : json::array({fill_value}))
      add_missing_value(encoding, type, "_FillValue", marker);
  }
  const json markers = attributes.value("missing_value", json());
  for (const json& marker : markers.is_array() ? markers : json::array({markers}))
    add_missing_value(encoding, encoding.decoded_type, "missing_value", marker);
  return encoding;
}

void replace_missing_values(std::span<char> scalars, std::span<const std::string> missing_values,
                            std::string_view marker) {
  for (std::size_t offset = 0; offset < scalars.size(); offset += marker.size()) {
    if (std::ranges::count(missing_values, std::string_view(&scalars[offset], marker.size())) != 0)
      std::ranges::copy(marker, &scalars[offset]);
  }
}

bool is_packed(const Attributes& attributes) {
  return attributes.contains("scale_factor") || attributes.contains("add_offset");
}

void check_packing(std::string_view name, const Attributes& stored, const Attributes& declared,
                   bool should_compare_values) {
  const double half_step = std::fabs(get_number_attribute(stored, "scale_factor", 1)) / 2;
  for (const auto& [attribute, default_value] : {std::pair("scale_factor", 1.0), {"add_offset", 0.0}}) {
    const double value = get_number_attribute(stored, attribute, default_value);
    const double expected = get_number_attribute(declared, attribute, default_value);
    const bool is_same = !should_compare_values || is_same_packing_value(value, expected, half_step);
    if (!stored.contains(attribute)) {
      if (is_same) continue;
      throw Error(fmt::format("\"{}\" has no attribute {}, but the field has {}", name, attribute, expected));
    }
    if (declared.contains(attribute) && (is_same || stored.at(attribute) == declared.at(attribute))) continue;
    throw Error(fmt::format("\"{}\" holds packed values: it has the attribute {} = {}, and the field has not", name,
                            attribute, value));
  }
}

}  // namespace reprise::cf
