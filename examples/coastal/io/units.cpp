#include "io/units.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <udunits2.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <regex>

#include "common/record_reader.hpp"
#include "io/table.hpp"

namespace coastal::io {
namespace {

constexpr std::size_t maximum_unit_length = 40;

/// The range of factors keeps words such as "dam" and "pm" from being lengths, and months from having a fixed duration.
struct ModelUnit {
  const char* name;
  double minimum_factor, maximum_factor;
};
constexpr auto model_units = std::to_array<ModelUnit>({{"s", 1e-3, 7 * 86400},
                                                       {"m", 1e-3, 2},
                                                       {"m/s", 1e-2, 2},
                                                       {"degree", 1, 58},
                                                       {"m3/s", 1e-5, 1e3},
                                                       {"m", 0.3, 2000}});

/// Spellings of data providers that UDUNITS lacks or reads otherwise, without case and punctuation.
struct Alias {
  Dimension dimension;
  const char* unit;
  std::string_view names;
};
constexpr auto aliases = std::to_array<Alias>({{Dimension::time, "minute", "mins"},
                                               {Dimension::time, "hour", "hrs"},
                                               {Dimension::speed, "m/s", "ms ms1 mps msec"},
                                               {Dimension::speed, "km/h", "kmh kmh1 kph"},
                                               {Dimension::speed, "knot", "kn"},
                                               {Dimension::speed, "mile/hour", "mph"},
                                               {Dimension::angle, "degree", "deg degt degtrue degreestrue"},
                                               {Dimension::discharge, "m3/s", "m3s m3s1 cms cumecs"},
                                               {Dimension::discharge, "ft3/s", "ft3s cfs cusecs"}});

std::optional<double> convert_unit(const std::string& source, const ModelUnit& target) {
  static std::mutex mutex;  // The parser of UDUNITS has global state.
  const std::scoped_lock lock(mutex);
  ut_set_error_message_handler(ut_ignore);
  static ut_system* const system = ut_read_xml(nullptr);
  if (system == nullptr) {
    throw InputError(fmt::format("the unit {} needs the database of UDUNITS; install it, or set UDUNITS2_XML_PATH",
                                 quote_text(source)));
  }
  using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;
  const Unit from(ut_parse(system, source.c_str(), UT_UTF8), ut_free);
  const Unit to(ut_parse(system, target.name, UT_UTF8), ut_free);
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(ut_get_converter(from.get(), to.get()), cv_free);
  // UDUNITS also converts to a reciprocal unit, and from one with an offset.
  if (!converter || cv_convert_double(converter.get(), 0) != 0) return std::nullopt;
  const double factor = cv_convert_double(converter.get(), 1);
  return factor >= target.minimum_factor && factor <= target.maximum_factor ? std::optional(factor) : std::nullopt;
}

}  // namespace

const char* get_model_unit(Dimension dimension) { return model_units[static_cast<std::size_t>(dimension)].name; }

std::optional<double> find_unit_factor(Dimension dimension, const std::string& unit) {
  const ModelUnit& target = model_units[static_cast<std::size_t>(dimension)];
  if (unit.empty() || unit == target.name) return 1;
  if (unit.size() > maximum_unit_length) return std::nullopt;
  for (const Alias& alias : aliases) {
    // "cm/s" is a speed, although "cms" is a discharge.
    if (alias.dimension == dimension && contains_word(alias.names, normalize_name(unit)) &&
        !absl::StrContains(unit, '/'))
      return find_unit_factor(dimension, alias.unit);
  }
  const std::string text = absl::StrReplaceAll(
      join_unit_words(unit),
      {{"\u00b3", "3"}, {"\u207b\u00b9", "-1"}, {"\u00b7", " "}, {"\u00b0", "degree"}, {"**", ""}, {"^", ""}});
  // UDUNITS would also accept a product with any number or dimensionless unit.
  static const std::regex symbol("[A-Za-z_]+");
  static const std::regex rate("[A-Za-z_]+3?( ?/ ?[A-Za-z]+|[ .*][A-Za-z]+-1)?");
  const bool is_rate = dimension == Dimension::speed || dimension == Dimension::discharge;
  if (!std::regex_match(text, is_rate ? rate : symbol)) return std::nullopt;
  const std::optional<double> factor = convert_unit(text, target);
  return factor ? factor : convert_unit(absl::AsciiStrToLower(text), target);
}

std::string join_unit_words(const std::string& text) {
  std::string result;
  std::string previous_word;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, ' ', absl::SkipEmpty()))) {
    const bool is_cubic = std::exchange(previous_word, absl::AsciiStrToLower(word)) == "cubic";
    if (previous_word == "per") {
      result += '/';
    } else if (previous_word != "cubic") {
      result += fmt::format("{}{}{}", result.empty() || result.ends_with('/') ? "" : " ", word, is_cubic ? "^3" : "");
    }
  }
  return result;
}

}  // namespace coastal::io
