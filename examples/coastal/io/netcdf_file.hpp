#pragma once

#include <cstddef>
#include <map>
#include <reprise/field_store.hpp>
#include <string>
#include <variant>
#include <vector>

namespace coastal::io {

/// The content of a NetCDF file, collected without calling the library, which is not thread-safe.
struct NetcdfFile {
  using Attributes = reprise::Attributes;  ///< Numbers are written as int or float.
  struct Variable {
    std::string name;
    std::vector<std::string> dimensions;
    std::variant<std::vector<int>, std::vector<float>, std::vector<double>> values;
    Attributes attributes;
  };

  std::map<std::string, std::size_t> dimensions;  ///< Length 0 is the record dimension, which gets one record.
  std::vector<Variable> variables;
  Attributes attributes;
};

/// Thread-safe. Writes the classic 64-bit offset format, whose bytes depend only on the content.
void write_netcdf_file(const NetcdfFile& file, const char* path);

}  // namespace coastal::io
