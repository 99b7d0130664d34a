// A note declares something if it is a key with a value, such as "Units: feet". Any other note can only mention it.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

#include "io/dates.hpp"
#include "io/forcing_table.hpp"

namespace coastal::io {
namespace {

/// With single blanks, and a hyphen for an en dash or a minus sign.
std::string normalize_text(const std::string& text) {
  return join_unit_words(absl::StrReplaceAll(text, {{"\u2013", "-"}, {"\u2212", "-"}}));
}

std::vector<std::string> split_words(const std::string& text) {
  std::vector<std::string> words =
      absl::StrSplit(normalize_text(text), absl::ByAnyChar(" \t,;|=\"'#!()[]"), absl::SkipEmpty());
  for (std::string& word : words) word.erase(word.find_last_not_of(".:") + 1);
  std::erase(words, "");
  return words;
}

/// Rewrites a comma between digits: as a point if the table has decimal commas, and otherwise
/// appends the reading as a thousands separator to that as a list.
std::string join_digits(const std::string& text, char decimal_separator) {
  static const std::regex decimal_comma(R"((\d),(?=\d))");
  static const std::regex group_comma(R"((-\d{1,2}),(?=\d{3}\b))");
  return decimal_separator == ',' ? std::regex_replace(text, decimal_comma, "$1.")
                                  : text + ' ' + std::regex_replace(text, group_comma, "$1");
}

/// Returns the rest of a word that joins a vertical datum to it, such as "ft-NAVD88" or "MLLW/ft", and else `word`.
std::string strip_datum(const std::string& word) {
  static const std::string datum = R"((?:(?:NAVD|NGVD|IGLD)-?\d*|M(?:LL|L|H|HH)W|M[ST]L|LAT|CD|ODN|NAP|NH?N|AHD|STND))";
  static const std::regex joined_datum("^" + datum + "[-/]|[-/]" + datum + "$", std::regex::icase);
  return std::regex_replace(word, joined_datum, "");
}

/// Whether `word` is a pair such as "EST/EDT", or an offset that is_zone_name() rejects, such as "UTC+5.5".
bool is_compound_zone(const std::string& word) {
  static const std::regex offset(R"((UTC|GMT)[-+]\d{1,2}(\.\d+h?|h\d*|hrs?))", std::regex::icase);
  const std::vector<std::string> parts = absl::StrSplit(word, absl::ByAnyChar("/-"), absl::SkipEmpty());
  const auto is_utc = [](const std::string& part) { return contains_word("utc gmt z", normalize_name(part)); };
  return std::regex_match(word, offset) ||
         (std::ranges::all_of(parts, is_zone_name) && !std::ranges::all_of(parts, is_utc));
}

/// `words` end with the word to test.
bool mentions_other_zone(std::span<const std::string> words, bool is_last_word) {
  constexpr std::string_view regions = "eastern central mountain pacific atlantic alaska hawaii european";
  const std::string& word = words.back();
  const std::string previous_word = words.size() > 1 ? words[words.size() - 2] : "";
  const bool can_follow_in = is_last_word || previous_word == "US";  // Not in "time in Central harbour".
  std::size_t index = words.size() - 1;
  while (index > 0 && contains_word(can_follow_in ? "in is are us" : "is are", normalize_name(words[index - 1])))
    --index;
  const bool follows_time = index > 0 && contains_word("time times timestamps", normalize_name(words[index - 1]));
  const std::string previous_name = normalize_name(previous_word);
  const std::string name = normalize_name(word);
  if (contains_word("standardtime daylighttime summertime daylightsaving", previous_name + name) ||
      (contains_word(regions, previous_name) && name == "time") ||
      ((follows_time || previous_name == "are") && contains_word(regions, name)))
    return true;
  if (!absl::ascii_isalpha(word[0])) return contains_word("utc gmt", previous_name) && is_zone_name(word);
  return (is_zone_name(word) && !contains_word("utc gmt z", name)) || is_compound_zone(word);
}

/// Finds local time, or a zone, in the languages of other coasts. `words` end with the word to test.
bool mentions_foreign_zone(std::span<const std::string> words) {
  constexpr std::string_view zone_words =
      "ortszeit lokalzeit sommerzeit winterzeit normalzeit zomertijd wintertijd sommertid sommartid vintertid "
      "normaltid "
      "lokaltid";
  constexpr std::string_view time_words =
      "time times zeit zeiten uhrzeit zeitzone zeitangaben tijd tijden tijdzone heure heures fuseau horaire hora horas "
      "horario horaria horrio fuso huso ora orario tid tider tidszon tidszone tidssone zone waktu";
  // normalize_name() removes accented letters.
  constexpr std::string_view attributes =
      "locale locales lokal lokale legal legale lgale solare oficial officielle ete hiver verano invierno vero "
      "peninsular braslia brasilia gesetzliche gesetzlicher mitteleuropische mitteleuropischer nederlandse";
  const std::string& word = words.back();
  for (const char* text :
       {"\u5317\u4eac\u65f6", "\u65e5\u672c\u6642", "\u6a19\u6e96\u6642", "\u6807\u51c6\u65f6", "\u041c\u0421\u041a"}) {
    if (absl::StrContains(word, text)) return true;
  }
  const std::string name = word == "\u00e9t\u00e9" ? "ete" : normalize_name(word);
  if (contains_word(zone_words, name) || word.starts_with("TU+") || word.starts_with("TU-")) return true;
  std::size_t index = words.size() - 1;
  while (index > 0 && contains_word("in en em i d de is are sind", normalize_name(words[index - 1]))) --index;
  if (index == 0) return false;
  const std::string& previous_word = words[index - 1];
  const std::string previous_name = normalize_name(previous_word);
  if (contains_word(attributes, previous_name) && contains_word(time_words, name)) return true;
  // After "time", an unknown abbreviation such as MET is a zone, unless the whole text is in capitals.
  const bool is_abbreviation = word.size() >= 3 && word.size() <= 4 && std::ranges::all_of(word, absl::ascii_isupper) &&
                               (word.ends_with('T') || word.ends_with('Z') || word.starts_with('H')) &&
                               !contains_word("gmt hhmm", name) &&
                               std::ranges::any_of(previous_word, absl::ascii_islower);
  return contains_word(time_words, previous_name) && (contains_word(attributes, name) || is_abbreviation);
}

/// Conventions that change the meaning of a quantity, and that the model does not convert.
constexpr auto other_conventions = std::to_array<std::pair<Quantity, std::string_view>>(
    {{Quantity::time,
      "noleap allleap 360day 365day scalefactor addoffset intenths inhundredths inthousands multipliedby "
      "multiplyby dividedby divideby scaledby"},
     {Quantity::elevation, "positivedown positivedownward positivedownwards"},
     {Quantity::wind_direction,
      "toward towards blowingto blowsto blowto oceanographicconvention mathematicalconvention cartesianconvention "
      "counterclockwise anticlockwise magnetic"}});

class NoteReader {
 public:
  NoteReader(ForcingTable& table, const std::string& local_zone)
      : table_(table),
        times_(*table.find_column(Quantity::time)),
        has_dates_(!is_number(times_.entries[0].text)),
        local_zone_(local_zone) {}

  void apply_declaration(const Entry& note) {
    const std::size_t separator = note.text.find_first_of(":=,;\t");
    if (separator == std::string::npos) return;
    const std::string key = normalize_name(note.text.substr(0, separator));
    std::string value = note.text.substr(separator + 1);
    std::erase(value, '"');
    for (const auto part : absl::StrSplit(value, absl::ByAnyChar(",;\t"))) {
      const std::string text = strip_unit(std::string(part));
      if (text.empty()) continue;
      if (key == "unit" || key == "units") declare_unit(note, text);
      if (contains_word("timezone tz utcoffset gmtoffset", key) && has_dates_) declare_zone(note, text);
      if (contains_word("timezone tz utcoffset gmtoffset", key) && !has_dates_ && lacks_zone()) {
        if (!is_zone_name(text)) table_.throw_error(note.line_number, "unknown time zone {}", quote_text(text));
        times_.unit += ' ' + text;
      }
    }
  }

  void refuse_mentions(const Entry& note) const {
    static const std::regex fort_name(R"(Ft\.? [A-Z][a-z])");
    std::string previous_word;
    const std::string text = normalize_text(note.text);
    const std::vector<std::string> words = split_words(note.text);
    for (const std::string& word : words) {
      const std::string phrase = normalize_name(previous_word + word);
      // A measure such as "6 minute" or "33 ft" says nothing about the columns.
      const bool is_measure =
          is_number(previous_word) && absl::StrContains(text, fmt::format("{} {}", previous_word, word));
      const bool is_fort = word == "Ft" && std::regex_search(text, fort_name);
      if (!is_measure && !is_fort && normalize_name(word) != "in") {
        refuse_unit(note, strip_datum(word), contains_word("englishunits imperialunits", phrase));
        if (const std::size_t index = word.find_last_of("_:"); index < word.size() - 1)
          refuse_unit(note, word.substr(index + 1), false);
      }
      refuse_convention(note, word, phrase);
      refuse_date_format(note, word);
      if (!local_zone_.empty() && lacks_zone()) refuse_contradicting_zone(note, words, &word - words.data());
      if (local_zone_.empty() && lacks_zone() &&
          (mentions_other_zone({words.data(), &word + 1}, &word == &words.back()) ||
           mentions_foreign_zone({words.data(), &word + 1}))) {
        table_.throw_error(note.line_number,
                           "the text mentions the time zone {}, but column {} has none; add it in brackets, or pass "
                           "--time-zone",
                           quote_text(word), quote_text(times_.title));
      }
      previous_word = word;
    }
  }

 private:
  [[nodiscard]] bool is_numeric(const Column& column) const { return &column != &times_ || !has_dates_; }

  /// The first date, or the origin of times such as "hours since DATE". Empty for model time.
  [[nodiscard]] std::string get_first_date() const {
    constexpr std::string_view separator = " since ";
    const std::size_t offset = times_.unit.find(separator);
    if (has_dates_) return times_.entries[0].text;
    return offset == std::string::npos ? "" : times_.unit.substr(offset + separator.size());
  }

  /// Whether the times are dates to which the default zone applies.
  [[nodiscard]] bool lacks_zone() const {
    const std::vector<std::string> words = absl::StrSplit(times_.unit, absl::ByAnyChar(" ,"));
    return !get_first_date().empty() && !has_own_zone(get_first_date()) &&
           (!has_dates_ || std::ranges::none_of(words, is_zone_name));
  }

  /// Refuses `words[index]` if it is a zone that --time-zone cannot stand for.
  void refuse_contradicting_zone(const Entry& note, std::span<const std::string> words, std::size_t index) const {
    std::string zone = words[index];
    if (index + 2 < words.size() && is_complete_zone(zone + words[index + 1] + words[index + 2])) {
      zone += words[index + 1] + words[index + 2];
    } else if (index + 1 < words.size() && is_complete_zone(zone + words[index + 1])) {
      zone += words[index + 1];
    }
    if (index > 0 && contains_word("am pm", normalize_name(words[index - 1]))) return;
    const auto is_local = [](const std::string& word) {
      return contains_word("local localtime", normalize_name(word));
    };
    // A zone after a time of day is that of the download.
    if (zone.size() < 3 || !absl::ascii_isalpha(zone[0]) || !is_complete_zone(zone) ||
        (index > 0 && absl::ascii_isdigit(words[index - 1][0])) || std::ranges::any_of(words, is_local))
      return;
    const auto convert_date = [&](const std::string& name) {
      const std::vector<double> dates = parse_dates(std::array{Entry{note.line_number, get_first_date()}}, table_.name,
                                                    {name, "", absl::StartsWithIgnoreCase(times_.unit, "dd")});
      return dates.empty() ? 0 : dates[0];
    };
    // An offset often names a region whose clock is an hour ahead in summer.
    const double tolerance = absl::StrContains(zone, '+') || absl::StrContains(zone, '-') ? 3600 : 0;
    if (std::abs(convert_date(zone) - convert_date(local_zone_)) <= tolerance) return;
    table_.throw_error(
        note.line_number,
        "the text mentions the time zone {}, but --time-zone is {}; name the zone of column {} in brackets",
        quote_text(zone), local_zone_, quote_text(times_.title));
  }

  void declare_unit(const Entry& note, const std::string& unit) {
    if (has_dates_ && is_zone_name(unit)) return declare_zone(note, unit);
    bool is_used = false;
    bool is_needed = false;
    for (Column& column : table_.columns) {
      if (!is_numeric(column)) continue;
      is_needed |= column.unit.empty() && &column != &times_;
      const Dimension dimension = get_dimension(column.quantity);
      const std::optional<double> factor = find_unit_factor(dimension, unit);
      if (!factor) continue;
      is_used = true;
      if (column.unit.empty()) column.unit = unit;
      if (factor != find_unit_factor(dimension, column.unit)) {
        table_.throw_error(note.line_number, "the unit {} contradicts the unit {} of column {}", quote_text(unit),
                           quote_text(column.unit), quote_text(column.title));
      }
    }
    if (is_needed && !is_used) {
      table_.throw_error(note.line_number,
                         "{} is not a unit of any column; write each unit in brackets after its column's name",
                         quote_text(unit));
    }
  }

  void declare_zone(const Entry& note, const std::string& zone) {
    if (is_zone_name(times_.unit)) {
      const auto convert_date = [&](const std::string& name) {
        return parse_dates(std::span(times_.entries).first(1), table_.name, {name});
      };
      if (zone == times_.unit ||
          (is_complete_zone(zone) && is_complete_zone(times_.unit) && convert_date(zone) == convert_date(times_.unit)))
        return;
      table_.throw_error(note.line_number, "the time zone {} differs from that of column {}", quote_text(zone),
                         quote_text(times_.title));
    }
    if (!is_zone_name(zone)) table_.throw_error(note.line_number, "unknown time zone {}", quote_text(zone));
    times_.unit = strip_unit(times_.unit + ' ' + zone);
  }

  /// `phrase` is `word` with the word before it.
  void refuse_convention(const Entry& note, const std::string& word, const std::string& phrase) const {
    const bool is_destination = contains_word("goingto goesto headingto movingto pointingto", phrase) &&
                                absl::StrContains(normalize_name(note.text), "direction");
    for (const auto& [quantity, names] : other_conventions) {
      if (table_.find_column(quantity) != nullptr &&
          (contains_word(names, normalize_name(word)) || contains_word(names, phrase) ||
           (is_destination && quantity == Quantity::wind_direction)))
        table_.throw_error(note.line_number,
                           "{} suggests a convention that is not applied; convert the values, and remove this text",
                           quote_text(word));
    }
  }

  /// Refuses a format that would exchange the day and the month of dates whose column declares none.
  void refuse_date_format(const Entry& note, const std::string& word) const {
    static const std::regex month_first(R"(mm?\.dd?\.y+)", std::regex::icase);
    static const std::regex day_after_year(R"(y+[-/]dd?[-/]mm?)", std::regex::icase);
    if (!has_dates_ || absl::StrContains(normalize_name(times_.unit), "yy")) return;
    const bool has_points = absl::StrContains(times_.entries[0].text.substr(0, 3), '.');
    if (!std::regex_match(word, has_points ? month_first : day_after_year)) return;
    table_.throw_error(note.line_number, "the text mentions the date format {}; add it in brackets to column {}",
                       quote_text(word), quote_text(times_.title));
  }

  void refuse_unit(const Entry& note, const std::string& word, bool is_unit_system) const {
    for (const Column& column : table_.columns) {
      if (!is_numeric(column) || !column.unit.empty()) continue;
      const Dimension dimension = get_dimension(column.quantity);
      if (is_unit_system ? dimension == Dimension::time || dimension == Dimension::angle
                         : find_unit_factor(dimension, word).value_or(1) == 1 || !absl::ascii_isalpha(word[0]))
        continue;
      table_.throw_error(
          note.line_number,
          "the text mentions the unit {}, but column {} has none; name it in a header, as in \"{} ({})\"",
          quote_text(word), quote_text(column.title), column.title, get_model_unit(dimension));
    }
  }

  ForcingTable& table_;
  Column& times_;
  bool has_dates_;
  const std::string& local_zone_;
};

}  // namespace

std::vector<double> apply_notes(ForcingTable& table, const std::string& local_zone) {
  NoteReader reader(table, local_zone);
  for (const Entry& note : table.notes) reader.apply_declaration(note);
  std::vector<double> fill_values;
  bool needs_datum_warning = table.find_column(Quantity::elevation) != nullptr;
  for (const Entry& note : table.notes) {
    reader.refuse_mentions(note);
    const std::vector<std::string> words = split_words(join_digits(note.text, table.decimal_separator));
    const auto names_fill = [](const std::string& word) {
      return contains_word("missing missingvalue fill fillvalue nodata nodatavalue null", normalize_name(word));
    };
    const bool is_about_fill =
        std::ranges::any_of(words, names_fill) || absl::StrContains(normalize_name(note.text), "nodata");
    bool follows_key = false;
    for (const std::string& word : words) {
      const std::string name = normalize_name(word);
      const std::optional<double> number = parse_real(word);
      if (number && (follows_key || (is_about_fill && *number < 0))) fill_values.push_back(*number);
      follows_key = names_fill(word) ||
                    (follows_key && (number || contains_word("value values data code flag is are as or", name)));
      if (name == "datum" && std::exchange(needs_datum_warning, false)) {
        table.warnings.push_back(fmt::format(
            "line {} names a datum; the levels are used unchanged, so the mesh's depths must refer to the same one",
            note.line_number));
      }
    }
  }
  return fill_values;
}

}  // namespace coastal::io
