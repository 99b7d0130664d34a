// The text of a forcing file, by column.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/record_reader.hpp"
#include "io/forcing_columns.hpp"

namespace coastal::io {

struct ForcingTable {
  std::string name;
  std::size_t header_line_number = 0;
  char delimiter = ',';
  char decimal_separator = 0;     ///< 0 if it is not known.
  std::vector<Column> columns{};  ///< A column that is used has an entry for each of at least two rows.
  std::vector<Entry> notes{};     ///< Title rows and comments.
  std::vector<std::string> warnings{};
  bool has_ndbc_unit_row = false;

  /// Returns the first column of `quantity`, or null.
  Column* find_column(Quantity quantity);

  template <class... Values>
  [[noreturn]] void throw_error(std::size_t line_number, fmt::format_string<Values...> format,
                                Values&&... values) const {
    throw InputError(name, line_number, fmt::format(format, std::forward<Values>(values)...));
  }
};

// The stages of reading a file, in order. Each throws InputError with the line number.

/// Finds the header and splits the rows. Without a header, the columns are time, elevation and, optionally, two wind
/// components.
ForcingTable read_forcing_table(std::string_view text, const std::string& name,
                                std::span<const ColumnOverride> overrides);
/// Applies the conventions of data providers. Leaves one column for the time, and one for each quantity of the forcing.
void select_columns(ForcingTable& table, const std::string& local_zone);
/// Gives the columns the units and the time zone that the notes declare, and returns the declared fill values. Refuses
/// a note that mentions a unit or a zone other than the default that would apply.
std::vector<double> apply_notes(ForcingTable& table, const std::string& local_zone);

}  // namespace coastal::io
