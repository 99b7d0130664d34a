// Requests to a StorageServer. A connection carries one request at a time, and each request gets one reply.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/format.hpp"
#include "network/credentials.hpp"

namespace reprise::storage {

enum class Operation : std::uint8_t {
  // Accepted from any epoch.
  read_blocks,    ///< Returns `blocks` of `pack` from the server's disk.
  read_chunk,     ///< Returns the content of `pack` from offset `index`, for rebuilding a copy.
  relay_block,    ///< Like read_blocks for one block that all nodes need, from wherever it is stored.
  list_peers,     ///< Returns the live agents.
  get_directory,  ///< Returns the absolute path of the server's directory.
  forward,        ///< Sends the data, which is an encoded request, to node `index`, and returns its reply.
  find_file,      ///< Returns "1" if the path in the data exists on the server's machine, and else "0".
  check_release,  ///< Returns up to which position the output files of the epoch of `pack` are released, or fails.
  get_quorum,     ///< Returns the Quorum of the newest membership that the server's agent knows.
  // Refused if `epoch` is stale.
  check_epoch,
  write_chunk,   ///< Appends the data at offset `index` of `pack`. The reply to the last chunk follows the fsync.
  adopt_pack,    ///< Moves the synced file of `pack`, whose path is the data, into the server's directory.
  verify_packs,  ///< Succeeds if the server has an intact, durable copy of each Pack in the data that it should hold.
  remove_packs,  ///< Removes the server's copy of each Pack in the data.
  post_message,  ///< Appends the data to the queue `topic`, unless `sender` has already used the sequence `index`.
  receive_message,  ///< Waits for message number `index` of the queue `topic`, and discards the earlier ones.
  find_packs        ///< Like verify_packs, but checks only the size and the header of each copy.
};

struct Request {
  Operation operation = Operation::check_epoch;
  std::uint64_t epoch = 0;
  Pack pack{};
  std::vector<Block> blocks{};
  std::uint64_t index = 0;
  std::string topic{};
  std::uint32_t sender = 0;
  bool is_compressed = false;  ///< The data of write_chunk, or of the reply to read_blocks, is from compress_data().
  /// How long the request may wait for the end of the restores that the server is serving.
  std::uint32_t max_delay_milliseconds = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.operation, self.epoch, self.pack, self.blocks, self.index, self.topic, self.sender,
                    self.is_compressed, self.max_delay_milliseconds);
  }
};

struct Reply {
  bool is_success = false;
  std::string data;  ///< The result, or the cause of the failure.
};

/// Part of the failure of a read that has tried all nodes.
inline constexpr std::string_view missing_copy_text = "no running node has an intact copy";

inline bool is_missing_copy_message(std::string_view message) {
  return message.find(missing_copy_text) != std::string_view::npos;
}

struct PeerEntry : StoragePeer {
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.machine, self.address.host, self.address.port, self.machine_index, self.machine_count,
                    self.domain, self.required_domain_count, self.is_leaving, self.incarnation, self.is_degraded);
  }
};

Credentials get_storage_credentials(const Credentials& run_credentials, NodeId id);

/// The request's data follows the result in its frame.
std::string encode_request(const Request& request);
/// Leaves the request's data in `frame`. Throws if the frame is malformed.
Request decode_request(std::string_view& frame);
std::string encode_reply(Reply reply);
Reply decode_reply(std::string_view frame);

/// For at most max_block_bytes of field data or output files. See journal/checkpoint-data-path.md.
std::string compress_data(std::string_view data);
/// Returns an empty string if `compressed` is malformed.
std::string decompress_data(std::string_view compressed);

}  // namespace reprise::storage
