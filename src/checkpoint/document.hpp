// Parsers for documents from a disk or a peer. Malformed input throws nlohmann::json::exception. So does deep nesting,
// on which the library's own parsers and serializers would overflow the stack.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace reprise {

nlohmann::json decode_json(std::string_view text);
nlohmann::json decode_message_pack(std::string_view bytes);
std::string encode_message_pack(const nlohmann::json& document);

}  // namespace reprise
