// A structure with get_fields() is encoded as the array of those fields. If it has a required_field_count, the
// array may end after that many, and the other fields keep their defaults.
#pragma once

#include <concepts>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "encoding/document.hpp"
#include "encoding/message_pack.hpp"

namespace reprise::storage {

template <class T>
concept Structure = requires(T& value) {
  T::get_fields(value);
};

template <class T>
concept TupleLike = requires {
  std::tuple_size<T>::value;
};

template <class T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;

template <class T>
concept Unsigned = std::unsigned_integral<T> && !std::same_as<T, bool>;

template <class T>
constexpr bool is_required_field(std::size_t index) {
  if constexpr (requires { T::required_field_count; }) return index < T::required_field_count;
  return true;
}

template <Structure T>
void to_json(nlohmann::json& json, const T& value) {
  json = nlohmann::json::array();
  std::apply([&](const auto&... fields) { (json.emplace_back(fields), ...); }, T::get_fields(value));
}

template <Structure T>
void from_json(const nlohmann::json& json, T& value) {
  std::size_t index = 0;
  const auto read_field = [&](auto& field) {
    if (index < json.size() || is_required_field<T>(index)) json.at(index++).get_to(field);
  };
  std::apply([&](auto&... fields) { (read_field(fields), ...); }, T::get_fields(value));
}

template <class T>
void append_encoded(std::string& bytes, const T& value) {
  if constexpr (Structure<T>) {
    append_encoded(bytes, T::get_fields(value));
  } else if constexpr (TupleLike<T>) {
    append_array_header(bytes, std::tuple_size_v<T>);
    std::apply([&](const auto&... fields) { (append_encoded(bytes, fields), ...); }, value);
  } else if constexpr (Vector<T>) {
    append_array_header(bytes, value.size());
    for (const auto& element : value) append_encoded(bytes, element);
  } else if constexpr (Unsigned<T>) {
    append_unsigned(bytes, value);
  } else {
    nlohmann::json::to_msgpack(value, bytes);
  }
}

template <class T>
void read_encoded(MessagePackReader& reader, T& value) {
  const auto read_fields = [&reader](auto&... fields) {
    const std::size_t count = reader.read_array_header();
    if (count < sizeof...(fields) && is_required_field<T>(count))
      throw_parse_error("an array has " + std::to_string(count) + " of " + std::to_string(sizeof...(fields)) +
                        " fields");
    std::size_t index = 0;
    ((index++ < count ? read_encoded(reader, fields) : void()), ...);
    for (; index < count; ++index) reader.read_encoded_value();
  };
  if constexpr (Structure<T>) {
    std::apply(read_fields, T::get_fields(value));
  } else if constexpr (TupleLike<T>) {
    std::apply(read_fields, value);
  } else if constexpr (Vector<T>) {
    value.clear();
    for (std::size_t count = reader.read_array_header(); count != 0; --count)
      read_encoded(reader, value.emplace_back());
  } else if constexpr (Unsigned<T>) {
    value = static_cast<T>(reader.read_unsigned());
  } else {
    decode_message_pack(reader.read_encoded_value()).get_to(value);
  }
}

template <class T>
std::string encode(const T& value) {
  std::string bytes;
  append_encoded(bytes, value);
  return bytes;
}

/// Throws nlohmann::json::exception if `bytes` is malformed.
template <class T>
T decode(std::string_view bytes) {
  MessagePackReader reader(bytes);
  T value{};
  read_encoded(reader, value);
  reader.check_end();
  return value;
}

}  // namespace reprise::storage
