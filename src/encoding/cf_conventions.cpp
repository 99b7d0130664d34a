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

/// Text may hold a number or a list.
json parse_attribute(const Attributes::mapped_type& attribute) {
  json value = std::visit([](const auto& content) { return json(content); }, attribute);
  if (!value.is_string()) return value;
  json parsed = json::parse(value.get<std::string>(), nullptr, false);
  return parsed.is_discarded() ? value : parsed;
}

/// CF states the limits of packed integers in their type. Real ones are such numbers if MATLAB has written them, and
/// unpacked values in NCEP's reanalysis. Returns the range of the integers, or nothing if both readings are plausible.
std::optional<Range> interpret_real_limits(Range limits, const std::string& data_type, Packing packing,
                                           const Attributes& attributes) {
  const auto pack_range = [&](Range range) {
    const auto [minimum, maximum] =
        std::minmax({std::round((range.minimum - packing.add_offset) / packing.scale_factor),
                     std::round((range.maximum - packing.add_offset) / packing.scale_factor)});
    return Range{minimum, maximum};
  };
  const Range packed = pack_range(limits);
  const double value_count = std::ldexp(1.0, 8 * static_cast<int>(get_scalar_size(data_type)));
  const auto is_storable = [&](double limit) { return std::isinf(limit) || encode_scalar(data_type, limit); };
  const auto is_remote = [&](double limit) { return std::isfinite(limit) && std::fabs(limit) > 2 * value_count; };
  if (!is_storable(limits.minimum) || !is_storable(limits.maximum)) return packed;
  if ((packed.minimum == limits.minimum && packed.maximum == limits.maximum) || is_remote(packed.minimum) ||
      is_remote(packed.maximum) || attributes.contains("unpacked_valid_range") ||
      (std::isfinite(limits.maximum - limits.minimum) && limits.maximum - limits.minimum >= value_count / 2))
    return limits;
  const json actual = attributes.contains("actual_range") ? parse_attribute(attributes.at("actual_range")) : json();
  if (!actual.is_array() || actual.size() != 2 || !actual[0].is_number() || !actual[1].is_number()) return std::nullopt;
  const Range used = pack_range({actual[0], actual[1]});
  const auto covers_values = [&](Range range) {
    return range.minimum <= used.minimum && used.maximum <= range.maximum;
  };
  if (covers_values(packed)) return packed;
  return covers_values(limits) ? std::optional(limits) : std::nullopt;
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
  const json value = parse_attribute(attributes.at(name));
  const json& number = value.is_array() && value.size() == 1 ? value.front() : value;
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

Range parse_valid_range(std::string_view name, const std::string& data_type, const Attributes& attributes) {
  const Packing packing = parse_packing(name, data_type, attributes);
  const bool has_packed_integers = data_type[1] != 'f' && (packing.scale_factor != 1 || packing.add_offset != 0);
  Range range;
  for (const auto& [attribute, has_minimum, has_maximum] :
       {std::tuple("valid_range", true, true), {"valid_min", true, false}, {"valid_max", false, true}}) {
    if (!attributes.contains(attribute)) continue;
    json limits = parse_attribute(attributes.at(attribute));
    if (!limits.is_array()) limits = json::array({limits});
    const auto is_number = [](const json& limit) { return encode_scalar("<f8", limit).has_value(); };
    if (limits.size() != (has_minimum && has_maximum ? 2U : 1U) || !std::ranges::all_of(limits, is_number)) {
      throw Error(fmt::format("the {} of \"{}\" is not {}", attribute, name,
                              has_minimum && has_maximum ? "two numbers" : "one number"));
    }
    const auto convert_limit = [&](const json& limit) {
      const double number = load_number<double>(encode_scalar("<f8", limit).value().data(), false);
      if (data_type.ends_with("f4") && std::fabs(number) <= std::numeric_limits<float>::max())
        return static_cast<double>(static_cast<float>(number));
      // Classic NetCDF stores the limits of an _Unsigned variable with a sign, too.
      const bool is_wrapped =
          limit.is_number_integer() && number < 0 && data_type[1] == 'u' && attributes.contains("_Unsigned");
      return is_wrapped ? number + std::ldexp(1.0, 8 * static_cast<int>(get_scalar_size(data_type))) : number;
    };
    Range stated;
    if (has_minimum) stated.minimum = convert_limit(limits.front());
    if (has_maximum) stated.maximum = convert_limit(limits.back());
    if (has_packed_integers && !limits.front().is_number_integer()) {
      const std::optional<Range> stored = interpret_real_limits(stated, data_type, packing, attributes);
      if (!stored) {
        throw Error(
            fmt::format("the {} of \"{}\" has real numbers, which may limit its packed or its unpacked values. "
                        "Give it packed values of the variable's type, or remove it",
                        attribute, name));
      }
      stated = *stored;
    }
    range = {std::fmax(range.minimum, stated.minimum), std::fmin(range.maximum, stated.maximum)};
    if (has_minimum && has_maximum) break;  // It takes precedence, as in netCDF4.
  }
  if (range.minimum > range.maximum) throw Error(fmt::format("the valid range of \"{}\" is empty", name));
  return range;
}

void decode_numbers(std::string_view scalars, const Encoding& encoding, Packing packing, std::span<double> numbers) {
  const auto load = find_number_loader(encoding.decoded_type);
  const std::size_t size = get_scalar_size(encoding.decoded_type);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const std::string_view scalar = scalars.substr(index * size, size);
    const double number = load(scalar.data(), encoding.decoded_type[0] == '>');
    const bool is_missing = number < packing.valid_range.minimum || number > packing.valid_range.maximum ||
                            std::ranges::count(encoding.missing_values, scalar) != 0;
    numbers[index] = is_missing ? std::nan("") : number * packing.scale_factor + packing.add_offset;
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
    if (!declared.contains(attribute) && value == default_value) continue;
    if (declared.contains(attribute) && (is_same || stored.at(attribute) == declared.at(attribute))) continue;
    throw Error(fmt::format("\"{}\" holds packed values: it has the attribute {} = {}, and the field has not", name,
                            attribute, value));
  }
}

}  // namespace reprise::cf
