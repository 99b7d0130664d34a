#include "checkpoint/protocol.hpp"

#include <blosc.h>
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace reprise::storage {
namespace {

constexpr int blosc_thread_count = 1;

}  // namespace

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

std::string compress_data(std::string_view data) {
  constexpr int level = 1;
  constexpr std::size_t automatic_block_size = 0;
  std::string compressed(data.size() + BLOSC_MAX_OVERHEAD, '\0');
  const int size = blosc_compress_ctx(level, BLOSC_SHUFFLE, sizeof(double), data.size(), data.data(), compressed.data(),
                                      compressed.size(), BLOSC_LZ4_COMPNAME, automatic_block_size, blosc_thread_count);
  if (size <= 0) throw std::runtime_error(fmt::format("Blosc cannot compress {} bytes: error {}", data.size(), size));
  compressed.resize(size);
  return compressed;
}

std::string decompress_data(std::string_view compressed) {
  std::size_t size = 0;
  if (blosc_cbuffer_validate(compressed.data(), compressed.size(), &size) != 0 || size > max_block_bytes) return {};
  std::string data(size, '\0');
  data.resize(std::max(0, blosc_decompress_ctx(compressed.data(), data.data(), size, blosc_thread_count)));
  return data;
}

}  // namespace reprise::storage
