// Converts the blank-padded texts of the Fortran calls for Zarr stores to those of the C API.
#include <array>
#include <deque>
#include <sstream>

#include "c/api_call.hpp"
#include "fortran/descriptor.hpp"

using namespace reprise::bindings;

namespace {

// These mirror the types of reprise.f90.

struct FortranNamedField {
  std::array<char, 256> name;
  reprise_field field;
  std::array<char, 256> dimensions;
};

constexpr double absent_number = -1.2345678901234567e300;

struct FortranAttribute {
  std::array<char, 256> name;
  double number;
  std::array<char, 1024> text;
  std::array<char, 256> field_name;
};

/// Owns the converted texts.
class Converter {
 public:
  const char* convert_text(std::string_view text) { return texts_.emplace_back(text).c_str(); }

  /// Returns null for a blank component.
  const char* convert_component(std::span<const char> characters) {
    const std::string_view text(characters.data(), characters.size());
    if (text.back() != ' ') {
      throw UsageError("the text \"" + std::string(text.substr(0, 20)) + "...\" has more than " +
                       std::to_string(text.size() - 1) + " characters");
    }
    const std::size_t length = text.find_last_not_of(' ') + 1;
    return length == 0 ? nullptr : convert_text(text.substr(0, length));
  }

  std::vector<reprise_named_field> convert_fields(std::span<const FortranNamedField> fields) {
    std::vector<reprise_named_field> converted;
    for (const FortranNamedField& field : fields) {
      // The first dimension of a Fortran array varies fastest, and so is the last one of the store.
      std::string dimensions;
      std::istringstream words(std::string(field.dimensions.begin(), field.dimensions.end()));
      for (std::string word; words >> word;) dimensions.insert(0, word + ' ');
      converted.push_back({convert_component(field.name), field.field, convert_text(dimensions)});
    }
    return converted;
  }

  std::vector<reprise_attribute> convert_attributes(std::span<const FortranAttribute> attributes) {
    std::vector<reprise_attribute> converted;
    for (const FortranAttribute& attribute : attributes) {
      converted.push_back({convert_component(attribute.name), attribute.number, convert_component(attribute.text),
                           convert_component(attribute.field_name)});
      if (converted.back().text != nullptr || attribute.number != absent_number) continue;
      converted.back().number = 0;  // The digest of a run of Reprise 0.7.0 has that.
      if (!get_binding_state().frontend.is_run_of_version_07) converted.back().text = "";
    }
    return converted;
  }

  /// Returns null for a blank argument.
  const char* convert_argument(Descriptor argument) {
    const std::string_view text = get_trimmed_text(*argument);
    return text.empty() ? nullptr : convert_text(text);
  }

 private:
  std::deque<std::string> texts_;
};

template <class T>
std::span<const T> get_elements(ArrayPacker& packer, Descriptor array, const char* name) {
  if (array == nullptr) return {};
  if (array->elem_len != sizeof(T)) throw UsageError(std::string("the argument ") + name + " has the wrong type");
  const std::span<std::byte> bytes = packer.pack_bytes(*array);
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

}  // namespace

extern "C" {

void reprise_fortran_save_fields(Descriptor path, Descriptor fields, Descriptor attributes) {
  report_errors("reprise_save_fields", [&] {
    ArrayPacker packer;
    Converter converter;
    const auto named_fields = converter.convert_fields(get_elements<FortranNamedField>(packer, fields, "fields"));
    const auto converted =
        converter.convert_attributes(get_elements<FortranAttribute>(packer, attributes, "attributes"));
    reprise_save_fields(converter.convert_text(get_trimmed_text(*path)), named_fields.data(), named_fields.size(),
                        converted.data(), converted.size());
  });
}

void reprise_fortran_append_fields(Descriptor path, Descriptor fields, double time, Descriptor attributes,
                                   Descriptor constants, Descriptor time_units, Descriptor calendar,
                                   bool is_single_precision) {
  report_errors("reprise_append_fields", [&] {
    ArrayPacker packer;
    Converter converter;
    const auto named_fields = converter.convert_fields(get_elements<FortranNamedField>(packer, fields, "fields"));
    const auto named_constants =
        converter.convert_fields(get_elements<FortranNamedField>(packer, constants, "constants"));
    const auto converted =
        converter.convert_attributes(get_elements<FortranAttribute>(packer, attributes, "attributes"));
    const reprise_history_options options{converter.convert_argument(time_units),
                                          converter.convert_argument(calendar),
                                          is_single_precision,
                                          named_constants.data(),
                                          named_constants.size(),
                                          converted.data(),
                                          converted.size()};
    reprise_append_fields(converter.convert_text(get_trimmed_text(*path)), named_fields.data(), named_fields.size(),
                          time, &options);
  });
}

void reprise_fortran_load_fields(Descriptor path, Descriptor fields, const int* record) {
  report_errors("reprise_load_fields", [&] {
    ArrayPacker packer;
    Converter converter;
    const auto named_fields = converter.convert_fields(get_elements<FortranNamedField>(packer, fields, "fields"));
    const char* store_path = converter.convert_text(get_trimmed_text(*path));
    if (record == nullptr) return reprise_load_fields(store_path, named_fields.data(), named_fields.size());
    check_minimum("record", *record, 1);
    reprise_load_record(store_path, named_fields.data(), named_fields.size(), *record - 1);
  });
}

void reprise_fortran_load_forcing(Descriptor path, Descriptor fields, const reprise_partition* tiles, double time,
                                  Descriptor attributes, Descriptor time_units, Descriptor calendar,
                                  const double* max_interval, const reprise_field* indices) {
  report_errors("reprise_load_forcing", [&] {
    ArrayPacker packer;
    Converter converter;
    const auto named_fields = converter.convert_fields(get_elements<FortranNamedField>(packer, fields, "fields"));
    const auto converted =
        converter.convert_attributes(get_elements<FortranAttribute>(packer, attributes, "attributes"));
    const reprise_forcing_options options{converter.convert_argument(time_units),
                                          converter.convert_argument(calendar),
                                          max_interval != nullptr ? *max_interval : 0,
                                          indices != nullptr ? *indices : reprise_field{},
                                          1,
                                          converted.data(),
                                          converted.size()};
    reprise_load_forcing(converter.convert_text(get_trimmed_text(*path)), named_fields.data(), named_fields.size(),
                         tiles, time, &options);
  });
}

void reprise_fortran_describe_forcing(Descriptor path, Descriptor variable, Descriptor time_units, Descriptor calendar,
                                      reprise_forcing_description* description) {
  Converter converter;
  reprise_forcing_options options{};
  options.time_units = converter.convert_argument(time_units);
  options.calendar = converter.convert_argument(calendar);
  *description = reprise_describe_forcing(converter.convert_text(get_trimmed_text(*path)),
                                          converter.convert_text(get_trimmed_text(*variable)), &options);
}

double reprise_fortran_load_attribute(Descriptor path, Descriptor name) {
  Converter converter;
  return reprise_load_attribute(converter.convert_text(get_trimmed_text(*path)),
                                converter.convert_text(get_trimmed_text(*name)));
}
}
