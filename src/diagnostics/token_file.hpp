// The token stream of a sequential run, as input for comparing repeat detectors: an array of TokenRecord.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "data/bytes.hpp"
#include "data/launch.hpp"
#include "platform/disk.hpp"

namespace reprise {

struct TokenRecord {
  /// What happened since the previous launch.
  enum class Boundary : std::uint16_t { none, call, wait };
  std::uint64_t token = 0;
  std::uint32_t weight = 1;  ///< Its stream positions: one for each task.
  Boundary boundary = Boundary::none;
  std::uint16_t is_internal = 0;  ///< Issued by the runtime itself, and left out of the task counts.
};

class TokenWriter {
 public:
  explicit TokenWriter(const std::string& path) : file_(get_system_disk().open_file(path, OpenMode::replace)) {}

  /// A gap between the stream positions of two launches is a call.
  void write_launch(LaunchView launch, std::uint64_t token, std::uint64_t position) {
    if (++record_count_ > max_record_count)
      throw Error("the token file has reached its limit of 2^26 launches (1 GiB)");
    TokenRecord record{.token = token,
                       .weight = static_cast<std::uint32_t>(launch.get_position_count()),
                       .is_internal = launch.get_task().is_internal};
    if (position != next_position_)
      record.boundary = has_waited_ ? TokenRecord::Boundary::wait : TokenRecord::Boundary::call;
    buffer_ += view_bytes(record);
    if (buffer_.size() >= max_buffer_bytes) write_buffer();
    next_position_ = position + record.weight;
    has_waited_ = false;
  }
  void record_wait() { has_waited_ = true; }
  void close() {
    write_buffer();
    file_->close();
  }

 private:
  static constexpr std::uint64_t max_record_count = std::uint64_t{1} << 26;
  static constexpr std::size_t max_buffer_bytes = std::size_t{64} << 10;

  void write_buffer() {
    file_->write(record_count_ * sizeof(TokenRecord) - buffer_.size(), buffer_);
    buffer_.clear();
  }

  std::unique_ptr<File> file_;
  std::string buffer_;
  std::uint64_t record_count_ = 0;
  std::uint64_t next_position_ = 0;
  bool has_waited_ = false;
};

}  // namespace reprise
