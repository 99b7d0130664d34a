// Zarr stores in the C API.
#include <fmt/format.h>

#include <charconv>
#include <sstream>

#include "c/api_call.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

const char* check_text(const char* text, std::string_view name) {
  if (text == nullptr) throw UsageError(fmt::format("{} is null", name));
  return text;
}

void parse_dimensions(const char* text, NamedField& field) {
  std::istringstream words(text != nullptr ? text : "");
  for (std::string word; words >> word;) {
    const std::size_t separator = word.find('=');
    field.dimensions.push_back(word.substr(0, separator));
    if (separator == std::string::npos) continue;
    const char* end = word.data() + word.size();
    const auto result = std::from_chars(&word[separator + 1], end, field.shape.emplace_back());
    if (result.ec != std::errc() || result.ptr != end || field.shape.size() != field.dimensions.size()) {
      throw UsageError(
          fmt::format(R"(the dimensions "{}" of "{}" are not of the form NAME=LENGTH ...)", text, field.name));
    }
  }
}

std::vector<NamedField> convert_fields(const reprise_named_field* fields, std::size_t field_count) {
  std::vector<NamedField> converted;
  for (const reprise_named_field& field : std::span(fields, field_count)) {
    parse_dimensions(field.dimensions,
                     converted.emplace_back(check_text(field.name, "a field's name"), get_handle(field.field)));
  }
  return converted;
}

/// Adds each attribute that names a field to that one of `fields`, and returns the others.
Attributes distribute_attributes(std::span<const reprise_attribute> attributes, std::vector<NamedField>& fields) {
  Attributes store_attributes;
  for (const reprise_attribute& attribute : attributes) {
    Attributes* target = &store_attributes;
    if (attribute.field_name != nullptr) {
      const auto field = std::ranges::find(fields, attribute.field_name, &NamedField::name);
      if (field == fields.end()) throw UsageError(fmt::format("no field has the name \"{}\"", attribute.field_name));
      target = &field->attributes;
    }
    auto& value = (*target)[check_text(attribute.name, "an attribute's name")];
    attribute.text != nullptr ? value = attribute.text : value = attribute.number;
  }
  return store_attributes;
}

ForcingOptions convert_options(const reprise_forcing_options& given) {
  ForcingOptions converted{.max_interval = given.max_interval, .first_index = given.first_index};
  if (given.time_units != nullptr) converted.time_units = given.time_units;
  if (given.calendar != nullptr) converted.calendar = given.calendar;
  if (get_handle(given.indices) != Handle{}) converted.indices = {get_handle(given.indices)};
  return converted;
}

}  // namespace

void reprise_save_fields(const char* path, const reprise_named_field* fields, size_t field_count,
                         const reprise_attribute* attributes, size_t attribute_count) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    std::vector<NamedField> named_fields = convert_fields(fields, field_count);
    const Attributes store_attributes = distribute_attributes({attributes, attribute_count}, named_fields);
    state.runtime.save_fields(check_text(path, "path"), named_fields, store_attributes, site);
  });
}

void reprise_append_fields(const char* path, const reprise_named_field* fields, size_t field_count, double time,
                           const reprise_history_options* options) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const reprise_history_options given = options != nullptr ? *options : reprise_history_options{};
    HistoryOptions converted{.is_single_precision = given.is_single_precision};
    if (given.time_units != nullptr) converted.time_units = given.time_units;
    if (given.calendar != nullptr) converted.calendar = given.calendar;
    std::vector<NamedField> named_fields = convert_fields(fields, field_count);
    std::ranges::move(convert_fields(given.constants, given.constant_count), std::back_inserter(named_fields));
    converted.attributes = distribute_attributes({given.attributes, given.attribute_count}, named_fields);
    const auto first_constant = named_fields.begin() + static_cast<std::ptrdiff_t>(field_count);
    converted.constants.assign(first_constant, named_fields.end());
    named_fields.erase(first_constant, named_fields.end());
    state.runtime.append_fields(check_text(path, "path"), named_fields, time, converted, site);
  });
}

reprise_field reprise_create_mean(const char* name, const reprise_partition* tiles, size_t component_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const Handle mean =
        state.runtime.create_dynamic_mean(check_text(name, "name"), import_partition(tiles), component_count, site);
    return reprise_field{mean.slot, mean.generation};
  });
}

void reprise_add_to_mean(reprise_field mean, reprise_field field, const reprise_partition* tiles, double duration) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.runtime.add_to_dynamic_mean(get_handle(mean), get_handle(field), import_partition(tiles), duration, site);
  });
}

void reprise_load_fields(const char* path, const reprise_named_field* fields, size_t field_count) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.runtime.load_fields(check_text(path, "path"), convert_fields(fields, field_count), site);
  });
}

void reprise_load_record(const char* path, const reprise_named_field* fields, size_t field_count, int64_t record) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.runtime.load_fields(check_text(path, "path"), convert_fields(fields, field_count), record, site);
  });
}

void reprise_load_forcing(const char* path, const reprise_named_field* fields, size_t field_count,
                          const reprise_partition* tiles, double time, const reprise_forcing_options* options) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const reprise_forcing_options given = options != nullptr ? *options : reprise_forcing_options{};
    std::vector<NamedField> named_fields = convert_fields(fields, field_count);
    if (!distribute_attributes({given.attributes, given.attribute_count}, named_fields).empty())
      throw UsageError("an attribute has no field_name");
    state.runtime.load_forcing(check_text(path, "path"), named_fields, import_partition(tiles), time,
                               convert_options(given), site);
  });
}

reprise_forcing_description reprise_describe_forcing(const char* path, const char* variable,
                                                     const reprise_forcing_options* options) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const ForcingDescription& description = state.forcing_description = state.runtime.describe_forcing(
        check_text(path, "path"), check_text(variable, "variable"),
        convert_options(options != nullptr ? *options : reprise_forcing_options{}), site);
    state.forcing_axes.clear();
    for (const ForcingAxis& axis : description.axes) {
      state.forcing_axes.push_back({axis.name.c_str(), axis.length,
                                    axis.coordinates.empty() ? nullptr : axis.coordinates.data(), axis.units.c_str()});
    }
    return reprise_forcing_description{description.first_time, description.last_time, description.units.c_str(),
                                       state.forcing_axes.data(), state.forcing_axes.size()};
  });
}

double reprise_load_attribute(const char* path, const char* name) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    Attributes attributes = state.runtime.describe_store(check_text(path, "path"), site).attributes;
    const auto& value = attributes[check_text(name, "name")];
    if (const auto* integer = std::get_if<std::int64_t>(&value)) return static_cast<double>(*integer);
    if (const auto* number = std::get_if<double>(&value)) return *number;
    throw UsageError(fmt::format("'{}' has no numeric attribute \"{}\"", path, name));
  });
}
