#include "checkpoint/protocol.hpp"

#include <fmt/format.h>

#include <stdexcept>

namespace reprise::storage {

Credentials get_storage_credentials(const Credentials& run_credentials, NodeId id) {
  return {run_credentials.secret, run_credentials.run_id, "storage", 0, id};
}

// A request is the decimal length of the encoded Request, a space, the encoded Request and the data.
std::string encode_request(const Request& request) {
  const std::string header = encode(request);
  return fmt::format("{} {}", header.size(), header);
}

Request decode_request(std::string_view& frame) {
  const std::size_t separator = frame.find(' ');
  if (separator == std::string_view::npos) throw std::runtime_error("the request has no header length");
  const auto header = frame.substr(separator + 1, std::stoul(std::string(frame.substr(0, separator))));
  frame.remove_prefix(separator + 1 + header.size());
  return decode<Request>(header);
}

// A reply is its data, followed by '+' for success or '-' for failure.
std::string encode_reply(Reply reply) {
  reply.data += reply.is_success ? '+' : '-';
  return std::move(reply.data);
}

Reply decode_reply(std::string_view frame) {
  return {frame.ends_with('+'), std::string(frame.substr(0, frame.size() - 1))};
}

}  // namespace reprise::storage
