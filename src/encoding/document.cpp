#include "encoding/document.hpp"

namespace reprise {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_nesting_depth = 64;

[[noreturn]] void throw_parse_error(const std::string& cause) {
  throw Json::parse_error::create(101, 0, cause, nullptr);
}

class RestrictedBuilder : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;

  static bool number_float(double /*value*/, const std::string& /*text*/) {
    throw_parse_error("a number is not a 64-bit integer");
  }
  bool start_object(std::size_t size) {
    increase_depth();
    return json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    increase_depth();
    return json_sax_dom_parser::start_array(size);
  }
  bool end_object() {
    --depth_;
    return json_sax_dom_parser::end_object();
  }
  bool end_array() {
    --depth_;
    return json_sax_dom_parser::end_array();
  }

 private:
  void increase_depth() {
    if (++depth_ > max_nesting_depth)
      throw_parse_error("the nesting depth exceeds " + std::to_string(max_nesting_depth));
  }

  std::size_t depth_ = 0;
};

Json decode_document(std::string_view bytes, Json::input_format_t format) {
  Json document;
  RestrictedBuilder builder(document);
  Json::sax_parse(bytes, &builder, format);  // The builder throws on every error.
  return document;
}

}  // namespace

Json decode_json(std::string_view text) { return decode_document(text, Json::input_format_t::json); }

Json decode_message_pack(std::string_view bytes) { return decode_document(bytes, Json::input_format_t::msgpack); }

std::string encode_message_pack(const Json& document) {
  std::string bytes;
  Json::to_msgpack(document, bytes);
  return bytes;
}

void append_array_header(std::string& bytes, std::size_t element_count) {
  if (element_count < 16) {
    bytes += static_cast<char>(0x90 | element_count);
    return;
  }
  const bool is_short = element_count <= 0xffff;
  bytes += is_short ? '\xdc' : '\xdd';
  for (int shift = is_short ? 8 : 24; shift >= 0; shift -= 8) bytes += static_cast<char>(element_count >> shift);
}

}  // namespace reprise
