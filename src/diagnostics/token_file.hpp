// The token stream of a sequential run, as input for comparing repeat detectors: an array of TokenRecord.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>

#include "reprise/error.hpp"

namespace reprise {

struct TokenRecord {
  /// What happened since the previous launch.
  enum class Boundary : std::uint32_t { none, call, wait };
  std::uint64_t token = 0;
  std::uint32_t task_count = 0;
  Boundary boundary = Boundary::none;
};

class TokenWriter {
 public:
  explicit TokenWriter(const std::string& path) : file_(path, std::ios::binary) {
    if (!file_) throw Error("cannot create the token file " + path);
    file_.exceptions(std::ios::badbit);
  }

  /// A gap between the stream positions of two launches is a call.
  void write_launch(std::uint64_t token, std::uint64_t position, std::uint64_t position_count) {
    TokenRecord record{token, static_cast<std::uint32_t>(position_count)};
    if (position != next_position_)
      record.boundary = has_waited_ ? TokenRecord::Boundary::wait : TokenRecord::Boundary::call;
    file_.write(reinterpret_cast<const char*>(&record), sizeof(record));
    next_position_ = position + position_count;
    has_waited_ = false;
  }
  void record_wait() { has_waited_ = true; }
  void flush() { file_.flush(); }

 private:
  std::ofstream file_;
  std::uint64_t next_position_ = 0;
  bool has_waited_ = false;
};

}  // namespace reprise
