#include "encoding/document.hpp"

#include <vector>

namespace reprise {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_nesting_depth = 64;

/// Implements the interface of nlohmann::json_sax.
class RestrictedBuilder {
 public:
  explicit RestrictedBuilder(Json& document) : next_value_(&document) {}

  bool null() { return add_value(nullptr); }
  bool boolean(bool value) { return add_value(value); }
  bool number_integer(std::int64_t value) { return add_value(value); }
  bool number_unsigned(std::uint64_t value) { return add_value(value); }
  static bool number_float(double /*value*/, const std::string& /*text*/) {
    throw_parse_error("a number is not a 64-bit integer");
  }
  bool string(std::string& value) { return add_value(std::move(value)); }
  bool binary(Json::binary_t& value) { return add_value(std::move(value)); }
  bool start_object(std::size_t /*size*/) { return open_container(Json::object()); }
  bool start_array(std::size_t /*size*/) { return open_container(Json::array()); }
  bool end_object() { return close_container(); }
  bool end_array() { return close_container(); }
  bool key(std::string& name) {
    next_value_ = &(*containers_.back())[std::move(name)];
    return true;
  }
  template <class Exception>
  bool parse_error(std::size_t /*offset*/, const std::string& /*token*/, const Exception& error) {
    throw error;
  }

 private:
  bool add_value(Json value) {
    if (!containers_.empty() && containers_.back()->is_array()) next_value_ = &containers_.back()->emplace_back();
    *next_value_ = std::move(value);
    return true;
  }
  bool open_container(Json container) {
    if (containers_.size() == max_nesting_depth)
      throw_parse_error("the nesting depth exceeds " + std::to_string(max_nesting_depth));
    add_value(std::move(container));
    containers_.push_back(next_value_);
    return true;
  }
  bool close_container() {
    containers_.pop_back();
    return true;
  }

  Json* next_value_;
  std::vector<Json*> containers_;  ///< The open ones, from the outermost.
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

void throw_parse_error(const std::string& cause) { throw Json::parse_error::create(101, 0, cause, nullptr); }

}  // namespace reprise
