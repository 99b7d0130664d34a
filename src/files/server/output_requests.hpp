#pragma once

#include <csignal>
#include <map>
#include <set>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// With `--output-location local`, rank 0's machine may lack an output or have an older version of it. The writer has
/// its runtime deliver each version that it uses, one at a time.
class OutputRequests {
 public:
  explicit OutputRequests(Counters& counters) : counters_(counters) {}

  /// Throws RetryRequest until the published output `file` is on this machine, or the runtime has ended.
  void require_delivery(const FileState& file) {
    if (!has_service() || delivered_versions_[file.first_path] >= file.version) return;
    if (!counters_.has_output_request) request_ = {file.first_path, file.version};
    counters_.has_output_request = true;
    throw RetryRequest{};
  }
  /// Whether the runtime has finished and ended without having delivered the output `file`.
  bool has_missed_delivery(const FileState& file) {
    return is_finished_ && !has_service() && delivered_versions_[file.first_path] < file.version &&
           !(final_path_ && is_within(file.first_path, *final_path_));
  }
  /// The service delivers the outputs at or below `final_path`, and no launch follows.
  void finish_service(std::optional<std::string> final_path) {
    is_finished_ = true;
    final_path_ = std::move(final_path);
  }
  /// An output service of the process `pid` starts or stops to serve requests.
  void report_service(pid_t pid, bool is_started) {
    service_pid_ = pid;
    service_count_ += is_started ? 1 : -1;
  }
  [[nodiscard]] const std::string& get_requested_path() const { return request_.first; }
  /// Whether the runtime has delivered a version of `path`, which it cannot if all of its tasks were skipped.
  [[nodiscard]] bool is_written(const std::string& path) const { return written_paths_.contains(path); }
  void finish_request(bool has_version) {
    written_paths_.erase(request_.first);
    if (has_version) written_paths_.insert(request_.first);
    delivered_versions_[request_.first] = request_.second;
    counters_.has_output_request = false;
  }

 private:
  [[nodiscard]] bool has_service() const { return service_count_ != 0 && kill(service_pid_, 0) == 0; }

  Counters& counters_;
  pid_t service_pid_ = 0;
  int service_count_ = 0;
  bool is_finished_ = false;
  std::optional<std::string> final_path_;
  std::pair<std::string, std::uint64_t> request_;            ///< A path and its version.
  std::map<std::string, std::uint64_t> delivered_versions_;  ///< By path.
  std::set<std::string> written_paths_;
};

}  // namespace reprise::files
