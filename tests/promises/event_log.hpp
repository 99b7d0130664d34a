#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <system_error>

#include "../bugs/programs/direct_calls.h"

namespace promises {

inline double get_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// This process's file of JSON lines. Each event is one unbuffered append, so threads may share it and SIGKILL loses
/// none.
class EventLog {
 public:
  EventLog(const std::filesystem::path& directory, std::uint64_t job) {
    const auto path = directory / ("program-" + std::to_string(get_unix_time()) + "-job" + std::to_string(job) + "-" +
                                   std::to_string(getpid()) + ".jsonl");
    // Through the C library, only rank 0 would create a real file.
    descriptor_ = syscall(SYS_openat, AT_FDCWD, path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
    append_event({"start", get_unix_time()});
  }
  ~EventLog() { close(descriptor_); }
  EventLog(const EventLog&) = delete;
  EventLog& operator=(const EventLog&) = delete;

  void append_event(const nlohmann::json& event) const {
    const std::string line = event.dump() + '\n';
    if (write(descriptor_, line.data(), line.size()) != static_cast<ssize_t>(line.size())) {
      throw std::system_error(errno, std::generic_category(), "cannot append to the record");
    }
  }

 private:
  int descriptor_ = -1;
};

}  // namespace promises
