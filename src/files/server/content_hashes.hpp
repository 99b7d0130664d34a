#pragma once

#include "files/server/hash_queue.hpp"
#include "files/server/version_journal.hpp"
#include "platform/descriptor.hpp"

namespace reprise::files {

/// Identifies the content of an input file, at a cost that does not grow with its size.
struct Fingerprint {
  std::uint64_t size = 0;
  std::uint64_t hash = 0;  ///< Of samples, if the file is large.
  std::int64_t modification_time = 0;
  std::uint64_t token = 0;       ///< Of the journal. Times are comparable only within one file system.
  std::uint64_t whole_hash = 0;  ///< From start_whole_hash(), or 0.
};

/// The Fingerprint::hash of a larger file covers only samples.
inline constexpr std::uint64_t max_small_file_bytes = std::uint64_t{8} << 20;

/// Computes and compares fingerprints. The whole content of a large file is hashed in the background, and is read again
/// only if its status changes.
class ContentHashes {
 public:
  explicit ContentHashes(VersionJournal& journal) : journal_(journal) {}

  Fingerprint compute_fingerprint(const FileState& file);
  /// Returns why the first `expected.size` bytes of `file` are not the expected ones, or an empty text.
  /// `is_thorough` is false if another node reads the whole of a large file.
  std::string find_difference(const FileState& file, const Fingerprint& expected, bool is_thorough);
  void start_hashing(const std::string& location, const Fingerprint& fingerprint);
  /// As start_hashing(), unless another process with this journal has called this for the same content in `epoch`.
  void start_hashing_once(const std::string& location, const Fingerprint& fingerprint, std::uint64_t epoch);
  /// Blocks for at most a few seconds while the background thread has a file that it may finish by then.
  void wait_for_hashing();

  // A request waits for these hashes. Each throws if its file cannot be read.

  /// Of the first `file.size` bytes of a large input of which each machine has its own copy. It is never 0, and the
  /// journal keeps it for later epochs. Throws RetryRequest while too many files are waiting.
  HashQueue::Hash start_whole_hash(const FileState& file);
  /// Of the files at `paths`, which may be missing.
  HashQueue::Hash start_member_hash(std::vector<std::string> paths);
  /// See hash_output().
  HashQueue::Hash start_output_hash(const std::string& path);

 private:
  std::uint64_t record_hash(const std::string& location, const Fingerprint& fingerprint, const std::stop_token& stop);

  VersionJournal& journal_;
  HashQueue::Hash last_slow_hash_;   ///< Of a throttled file.
  HashQueue::Hash last_quick_hash_;  ///< Of a file that neither is throttled nor has followed such a file.
  HashQueue awaited_queue_{HashQueue::Priority::normal};
  HashQueue background_queue_{HashQueue::Priority::low};
};

}  // namespace reprise::files
