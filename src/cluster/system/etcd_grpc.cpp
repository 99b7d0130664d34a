// The field numbers are those of etcd's rpc.proto and kv.proto.
#include "cluster/system/etcd_grpc.hpp"

#include <map>
#include <vector>

#include "cluster/host.hpp"
#include "encoding/serialization.hpp"

namespace reprise::cluster {
namespace {

// The two wire types of Protocol Buffers that these messages have.
constexpr std::uint64_t varint_type = 0;
constexpr std::uint64_t bytes_type = 2;

std::string encode_varint(std::uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

std::string encode_field(std::uint64_t number, std::uint64_t value) {
  return encode_varint(number << 3 | varint_type) + encode_varint(value);
}

std::string encode_field(std::uint64_t number, const std::string& bytes) {
  return encode_varint(number << 3 | bytes_type) + encode_varint(bytes.size()) + bytes;
}

[[noreturn]] void throw_malformed_response() { throw MetadataStoreError("etcd's gRPC response is malformed"); }

std::uint64_t take_varint(std::string_view& bytes) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  throw_malformed_response();
}

/// The values of field `number`. An integer is given in decimal.
std::vector<std::string> list_field_values(std::string_view message, std::uint64_t number) {
  std::vector<std::string> values;
  while (!message.empty()) {
    const std::uint64_t tag = take_varint(message);
    const std::uint64_t integer = take_varint(message);
    const bool has_bytes = (tag & 7) == bytes_type;
    if (has_bytes ? integer > message.size() : (tag & 7) != varint_type) throw_malformed_response();
    if (tag >> 3 == number)
      values.push_back(has_bytes ? std::string(message.substr(0, integer)) : std::to_string(integer));
    if (has_bytes) message.remove_prefix(integer);
  }
  return values;
}

/// Follows the field numbers of `path` through nested messages. Returns an empty string if one is absent.
std::string find_field_value(std::string message, std::initializer_list<std::uint64_t> path) {
  for (const std::uint64_t number : path) {
    const std::vector<std::string> values = list_field_values(message, number);
    message = values.empty() ? "" : values.front();
  }
  return message;
}

std::string get_binary_member(const nlohmann::json& object, const char* name) {
  return decode_base64(object.value(name, ""));
}

std::string encode_comparison(const nlohmann::json& comparison) {
  static const std::map<std::string, std::uint64_t> results{{"EQUAL", 0}, {"GREATER", 1}, {"LESS", 2}};
  const std::string message = encode_field(1, results.at(comparison.value("result", "EQUAL"))) +
                              encode_field(3, get_binary_member(comparison, "key"));
  if (comparison.at("target") == "VERSION")
    return message + encode_field(4, std::stoull(comparison.value("version", "0")));
  constexpr std::uint64_t value_target = 3;
  return message + encode_field(2, value_target) + encode_field(7, get_binary_member(comparison, "value"));
}

std::string encode_transaction(const nlohmann::json& transaction);

std::string encode_operation(const nlohmann::json& operation) {
  const nlohmann::json& request = operation.front();
  if (operation.contains("request_txn")) return encode_field(4, encode_transaction(request));
  const std::string key = encode_field(1, get_binary_member(request, "key"));
  if (operation.contains("request_range")) return encode_field(1, key);
  return encode_field(2, key + encode_field(2, get_binary_member(request, "value")));
}

std::string encode_transaction(const nlohmann::json& transaction) {
  std::string message;
  for (const nlohmann::json& comparison : transaction.value("compare", nlohmann::json::array()))
    message += encode_field(1, encode_comparison(comparison));
  for (const auto& [name, number] : {std::pair("success", 2), std::pair("failure", 3)}) {
    for (const nlohmann::json& operation : transaction.value(name, nlohmann::json::array()))
      message += encode_field(number, encode_operation(operation));
  }
  return message;
}

nlohmann::json decode_transaction(const std::string& message) {
  nlohmann::json responses = nlohmann::json::array();
  for (const std::string& response : list_field_values(message, 3))
    responses.emplace_back()["response_range"]["kvs"][0]["value"] =
        encode_base64(find_field_value(response, {1, 2, 5}));
  return {{"succeeded", find_field_value(message, {2}) == "1"}, {"responses", responses}};
}

int convert_to_http_status(int grpc_code) {
  static const std::map<int, int> statuses{{3, 400}, {4, 408}, {7, 403}, {8, 429}, {9, 400}, {11, 400}, {16, 401}};
  return statuses.contains(grpc_code) ? statuses.at(grpc_code) : 503;
}

}  // namespace

std::pair<int, nlohmann::json> post_over_grpc(GrpcConnection& connection, const std::string& path,
                                              const nlohmann::json& content, const std::string& token,
                                              Duration timeout) {
  const bool is_login = path == "auth/authenticate";
  const std::string request =
      is_login ? encode_field(1, content.value("name", "")) + encode_field(2, content.value("password", ""))
               : encode_transaction(content);
  const GrpcResponse response = connection.call_method(
      is_login ? "/etcdserverpb.Auth/Authenticate" : "/etcdserverpb.KV/Txn", request, token, timeout);
  if (response.code != 0) return {convert_to_http_status(response.code), {{"message", response.error}}};
  nlohmann::json body = is_login ? nlohmann::json{{"token", find_field_value(response.message, {2})}}
                                 : decode_transaction(response.message);
  body["header"] = nlohmann::json::object();
  return {200, std::move(body)};
}

}  // namespace reprise::cluster
