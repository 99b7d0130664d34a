#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "files/server/version_journal.hpp"
#include "platform/descriptor.hpp"

namespace reprise::files {

/// Hashes the large inputs of which each machine has its own copy, on a background thread. The journal keeps the
/// results, so that later epochs do not read an unchanged file again.
class WholeFileHasher {
 public:
  /// Never 0. It throws Error if the file could not be read.
  using Hash = std::shared_future<std::uint64_t>;

  explicit WholeFileHasher(VersionJournal& journal) : journal_(journal) {}

  /// Starts to hash the first `file.size` bytes. Throws RetryRequest while too many files are waiting.
  Hash start_hashing(const FileState& file);

 private:
  using Job = std::packaged_task<std::uint64_t(const std::stop_token&)>;

  void run_jobs(const std::stop_token& stop);

  VersionJournal& journal_;
  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

}  // namespace reprise::files
