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

}  // namespace

void reprise_save_fields(const char* path, const reprise_named_field* fields, size_t field_count,
                         const reprise_attribute* attributes, size_t attribute_count) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    std::vector<NamedField> named_fields = convert_fields(fields, field_count);
    Attributes store_attributes;
    for (const reprise_attribute& attribute : std::span(attributes, attribute_count)) {
      Attributes* target = &store_attributes;
      if (attribute.field_name != nullptr) {
        const auto field = std::ranges::find(named_fields, attribute.field_name, &NamedField::name);
        if (field == named_fields.end())
          throw UsageError(fmt::format("no field has the name \"{}\"", attribute.field_name));
        target = &field->attributes;
      }
      auto& value = (*target)[check_text(attribute.name, "an attribute's name")];
      attribute.text != nullptr ? value = attribute.text : value = attribute.number;
    }
    state.runtime.save_fields(check_text(path, "path"), named_fields, store_attributes, site);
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

double reprise_load_attribute(const char* path, const char* name) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    Attributes attributes = state.runtime.describe_store(check_text(path, "path"), site).attributes;
    const auto& value = attributes[check_text(name, "name")];
    if (const auto* integer = std::get_if<std::int64_t>(&value)) return static_cast<double>(*integer);
    if (const auto* number = std::get_if<double>(&value)) return *number;
    throw UsageError(fmt::format("'{}' has no numeric attribute \"{}\"", path, name));
  });
}
