// Byte streams between the processes of one host.
//
// Each node owns an inbox: an anonymous memory file with one ring for each sender, and a pipe that wakes the node.
// Peers open both through /proc, so nothing has a name that could outlive the processes, and only the same user has
// access.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "platform/descriptor.hpp"
#include "platform/platform.hpp"

namespace reprise {

struct InboxHeader;
struct Ring;

class RingReader {
 public:
  explicit RingReader(Ring& ring) : ring_(&ring) {}

  [[nodiscard]] bool has_bytes() const;
  /// Returns how many bytes it copied to `buffer`.
  std::size_t read(std::span<char> buffer);
  /// Returns true once each time that the writer has found the ring full. The caller must then wake the writer.
  bool take_space_request();

 private:
  Ring* ring_;
  std::uint64_t read_count_ = 0;
};

class RingWriter {
 public:
  /// Returns null unless the inbox described by `offer` is accessible and in this network namespace.
  static std::unique_ptr<RingWriter> attach(std::string_view offer, std::uint32_t sender_index);

  /// Writes a prefix of the concatenation of `head` and `tail`, wakes a sleeping reader, and returns the prefix's size.
  /// After a short write, the reader takes a space request.
  std::size_t write(std::string_view head, std::string_view tail);

 private:
  /// Restarts an empty ring at index 0, so that it touches only as many pages as its longest backlog needs.
  void rewind_if_empty();
  std::size_t append(std::string_view bytes);

  std::shared_ptr<InboxHeader> header_;
  std::shared_ptr<Ring> ring_;
  Descriptor wake_pipe_;
  std::uint64_t write_count_ = 0;
  std::uint64_t origin_count_ = 0;
  std::uint64_t cached_read_count_ = 0;
};

/// Readable after a writer has woken the node.
class SharedInbox final : public Pollable {
 public:
  SharedInbox(Platform& platform, std::size_t sender_count);

  /// Describes this inbox for RingWriter::attach.
  [[nodiscard]] std::string create_offer() const;
  RingReader create_reader(std::uint32_t sender_index);
  /// Writers wake the node only while this is set. After setting it, check all readers before blocking.
  void set_sleeping(bool is_sleeping);
  void clear_wakeups();
  [[nodiscard]] int get_descriptor() const override { return wake_pipe_.get(); }

 private:
  std::string name_;
  Descriptor wake_pipe_;
  Descriptor pipe_write_end_;  ///< Without a writer, the pipe would report a hang-up.
  Descriptor memory_file_;
  std::shared_ptr<InboxHeader> header_;
  std::shared_ptr<Ring> rings_;
};

}  // namespace reprise
