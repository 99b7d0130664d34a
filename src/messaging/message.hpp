// The names, priorities and wire format of messages between nodes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "analysis/recording.hpp"
#include "data/bytes.hpp"

namespace reprise {

inline constexpr std::uint64_t no_position = ~std::uint64_t{0};
inline constexpr std::uint64_t no_operation = ~std::uint64_t{0};

/// With the source node, names a message. Both ends derive it from the stream, never from a trace.
struct MessageKey {
  std::uint64_t position = 0;
  std::uint64_t tag = 0;
  bool operator==(const MessageKey&) const = default;
};

/// The frames to one peer carry a byte stream of these headers, each followed by its payload.
struct MessageHeader {
  MessageKey key;
  std::uint64_t size = 0;
};

/// A received payload, valid during the call that it is passed to.
struct Payload {
  std::string_view bytes;
  std::string* buffer = nullptr;  ///< If not null, it holds exactly `bytes`, and the consumer may move from it.
  std::uint32_t source = 0;

  [[nodiscard]] std::string take_string() const { return buffer != nullptr ? std::move(*buffer) : std::string(bytes); }
};

/// Connects the messages that carry the elements of fields with the operations that send and receive them.
class TransferHandler {
 public:
  virtual ~TransferHandler() = default;
  /// `slice` is that of one part of `operation`.
  virtual void receive_transfer(std::uint64_t operation, const TileSlice& slice, Payload payload) = 0;
  /// The memory to which a message of `size` bytes may be written while it arrives, or null.
  virtual std::byte* find_destination(std::uint64_t operation, std::size_t size) = 0;
  /// The messenger has filled the memory of a receive, or no longer reads that of a send.
  virtual void finish_transfer(std::uint64_t operation) = 0;
};

/// A boundary of the stream, and the digest of everything before it.
struct StreamMark {
  std::uint64_t position = 0;
  std::uint64_t digest = 0;
};

/// Messages that go to a handler without being matched. They are small, and take no credit.
enum class Control : std::uint8_t {
  mark,
  credit_request,
  abort,
  probe,
  probe_reply,
  checkpoint_proposal,
  checkpoint_candidate,
  checkpoint_decision,
  relay,
  migration_proposal,
  migration_candidate,
  migration_decision,
  identity,
  load_request,
  load_report,
  reduction,
  stop_proposal,
  stop_candidate,
  stop_decision,
  schedule_choice,
  timestamp,
  slowdown_notice,
  count
};

constexpr MessageKey get_control_key(Control type) {
  return {static_cast<std::uint64_t>(type), make_tag(MessageKind::control)};
}

/// See RoundSchedule. The numbers wrap around, and those in flight are close together.
using Round = std::uint32_t;
constexpr bool is_earlier(Round left, Round right) { return static_cast<std::int32_t>(left - right) < 0; }

/// For which later messages to the same peer a message may wait. With the default, it waits for none.
struct Deadline {
  std::uint64_t position = 0;  ///< Of its first consumer.
  Round round = 0;

  [[nodiscard]] bool is_immediate() const { return position == 0; }
};

[[noreturn]] void throw_divergence(std::uint32_t node, std::uint32_t other_node, std::uint64_t position);

}  // namespace reprise
