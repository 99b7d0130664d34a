// Parsers for documents from a disk or a peer. Malformed input throws nlohmann::json::exception. So do deep nesting, on
// which the library would overflow the stack, and floating-point numbers, whose conversion to integers may be
// undefined.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace reprise {

nlohmann::json decode_json(std::string_view text);
nlohmann::json decode_message_pack(std::string_view bytes);
std::string encode_message_pack(const nlohmann::json& document);
[[noreturn]] void throw_parse_error(const std::string& cause);

}  // namespace reprise
