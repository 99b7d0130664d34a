#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <system_error>

namespace promises {

inline double get_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// This process's file of JSON lines. Each event is one unbuffered append, so threads may share it and SIGKILL loses
/// none. A forked standby starts a file of its own at its first event.
class EventLog {
 public:
  explicit EventLog(std::filesystem::path directory) : directory_(std::move(directory)) {
    create_directories(directory_);
    create_file();
  }
  ~EventLog() { close(descriptor_); }
  EventLog(const EventLog&) = delete;
  EventLog& operator=(const EventLog&) = delete;

  void append_event(const nlohmann::json& event) const {
    if (pid_ != getpid()) create_file();
    write_line(event);
  }

 private:
  void create_file() const {
    const std::scoped_lock lock(creation_mutex_);
    if (pid_ == getpid()) return;
    const auto path =
        directory_ / ("program-" + std::to_string(get_unix_time()) + "-" + std::to_string(getpid()) + ".jsonl");
    if (descriptor_ >= 0) close(descriptor_);
    descriptor_ = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
    write_line({"start", get_unix_time()});
    pid_ = getpid();
  }

  void write_line(const nlohmann::json& event) const {
    const std::string line = event.dump() + '\n';
    if (write(descriptor_, line.data(), line.size()) != static_cast<ssize_t>(line.size())) {
      throw std::system_error(errno, std::generic_category(), "cannot append to the record");
    }
  }

  std::filesystem::path directory_;
  mutable std::mutex creation_mutex_;
  mutable std::atomic<pid_t> pid_ = 0;  ///< Of the process that opened `descriptor_`.
  mutable int descriptor_ = -1;
};

}  // namespace promises
