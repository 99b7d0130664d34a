// Encodes control messages. A message type needs NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE; strings may hold any bytes.
#pragma once

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>

#include "encoding/document.hpp"
#include "platform/clock.hpp"

namespace nlohmann {

template <>
struct adl_serializer<reprise::Duration> {
  static void to_json(json& document, reprise::Duration value) { document = value.count(); }
  static void from_json(const json& document, reprise::Duration& value) {
    value = reprise::Duration(document.get<std::int64_t>());
  }
};

template <class T>
struct adl_serializer<std::optional<T>> {
  static void to_json(json& document, const std::optional<T>& value) { document = value ? json(*value) : json(); }
  static void from_json(const json& document, std::optional<T>& value) {
    value = document.is_null() ? std::nullopt : std::optional(document.get<T>());
  }
};

template <class... Alternatives>
struct adl_serializer<std::variant<Alternatives...>> {
  static void to_json(json& document, const std::variant<Alternatives...>& value) {
    std::visit([&](const auto& alternative) { document = json::array({value.index(), alternative}); }, value);
  }
  static void from_json(const json& document, std::variant<Alternatives...>& value) {
    const auto expected_index = document.at(0).get<std::size_t>();
    std::size_t index = 0;
    const bool is_known = ((index++ == expected_index && (value = document.at(1).get<Alternatives>(), true)) || ...);
    if (!is_known) throw std::invalid_argument("unknown message type " + std::to_string(expected_index));
  }
};

}  // namespace nlohmann

namespace reprise {

template <class T>
std::string serialize(const T& value) {
  return encode_message_pack(nlohmann::json(value));
}

/// Throws std::exception if `bytes` is malformed.
template <class T>
T deserialize(std::string_view bytes) {
  return decode_message_pack(bytes).get<T>();
}

inline std::string encode_base64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

inline std::string decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) throw std::invalid_argument("invalid base64 text");
  return bytes;
}

/// Returns one line of ASCII text with its newline, for a pipe between processes.
template <class T>
std::string serialize_line(const T& value) {
  return encode_base64(serialize(value)) + '\n';
}

template <class T>
T deserialize_line(std::string_view line) {
  return deserialize<T>(decode_base64(line));
}

}  // namespace reprise
