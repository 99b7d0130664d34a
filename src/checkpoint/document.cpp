#include "checkpoint/document.hpp"

namespace reprise {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_nesting_depth = 64;

class DepthLimitedBuilder : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;

  bool start_object(std::size_t size) {
    return ++depth_ <= max_nesting_depth && json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) { return ++depth_ <= max_nesting_depth && json_sax_dom_parser::start_array(size); }
  bool end_object() {
    --depth_;
    return json_sax_dom_parser::end_object();
  }
  bool end_array() {
    --depth_;
    return json_sax_dom_parser::end_array();
  }

 private:
  std::size_t depth_ = 0;
};

Json decode_document(std::string_view bytes, Json::input_format_t format) {
  Json document;
  DepthLimitedBuilder builder(document);
  // The builder throws on every other error.
  if (Json::sax_parse(bytes, &builder, format)) return document;
  throw Json::parse_error::create(101, 0, "the nesting depth exceeds " + std::to_string(max_nesting_depth), nullptr);
}

}  // namespace

Json decode_json(std::string_view text) { return decode_document(text, Json::input_format_t::json); }

Json decode_message_pack(std::string_view bytes) { return decode_document(bytes, Json::input_format_t::msgpack); }

std::string encode_message_pack(const Json& document) {
  std::string bytes;
  Json::to_msgpack(document, bytes);
  return bytes;
}

}  // namespace reprise
