#include "files/server/content_hashes.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "identity/file_hash.hpp"
#include "platform/platform.hpp"

namespace reprise::files {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t sample_count = 16;
constexpr std::uint64_t sample_bytes = std::uint64_t{16} << 10;
/// After the first bytes of a file, the background thread reads one slice in each interval: 100 MB/s.
constexpr std::uint64_t unthrottled_bytes = std::uint64_t{2} << 30;
constexpr std::uint64_t slice_bytes = std::uint64_t{1} << 20;
constexpr auto slice_interval = 10ms;
constexpr auto hashing_timeout = 3s;

std::uint64_t hash_samples(const Descriptor& file, std::uint64_t size) {
  if (size <= max_small_file_bytes) return hash_file_range(file.get(), 0, size, 0);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  std::uint64_t hash = 0;
  for (std::uint64_t index = 0; index < sample_count; ++index)
    hash = hash_file_range(file.get(), (size - sample_bytes) * index / (sample_count - 1), sample_bytes, hash);
  return hash;
}

std::string get_note_name(const Fingerprint& fingerprint) {
  return fmt::format("hash-{}-{:x}-{}", fingerprint.size, fingerprint.hash, fingerprint.modification_time);
}

}  // namespace

Fingerprint ContentHashes::compute_fingerprint(const FileState& file) {
  const Descriptor descriptor = open_path(file.location, O_RDONLY);
  const std::uint64_t hash = hash_samples(descriptor, file.size);
  require_unchanged(file, read_attributes(descriptor));
  return {file.size, hash, file.modification_time, journal_.get_token()};
}

std::string ContentHashes::find_difference(const FileState& file, const Fingerprint& expected, bool is_thorough) {
  constexpr const char* difference = "its content differs";
  const Descriptor descriptor = open_path(file.location, O_RDONLY);
  require_unchanged(file, read_attributes(descriptor));
  if (file.size < expected.size || hash_samples(descriptor, expected.size) != expected.hash) return difference;
  if (expected.size <= max_small_file_bytes || file.modification_time == expected.modification_time ||
      expected.token != journal_.get_token() || !is_thorough) {
    return "";
  }
  const auto hash = journal_.read_note(get_note_name(expected));
  if (!hash) return "it was modified before the run had hashed all of it";
  return hash_file_range(open_path(file.location, O_RDONLY).get(), 0, expected.size, 0) == hash ? "" : difference;
}

void ContentHashes::start_hashing(const std::string& location, const Fingerprint& fingerprint) {
  if (fingerprint.size <= max_small_file_bytes || fingerprint.token != journal_.get_token()) return;
  const std::scoped_lock lock(mutex_);
  files_.emplace_back(location, fingerprint);
  has_changed_.notify_all();
  if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { hash_files(stop); });
}

void ContentHashes::start_hashing_once(const std::string& location, const Fingerprint& fingerprint,
                                       std::uint64_t epoch) {
  if (fingerprint.size <= max_small_file_bytes) return;
  const std::string note_name = fmt::format("started-{}-{}", epoch, get_note_name(fingerprint));
  if (journal_.read_note(note_name)) return;
  journal_.write_note(note_name, 1);
  start_hashing(location, fingerprint);
}

void ContentHashes::wait_for_hashing() {
  std::unique_lock lock(mutex_);
  has_changed_.wait_for(lock, hashing_timeout,
                        [this] { return files_.empty() || files_.front().second.size > unthrottled_bytes; });
}

// The journal is open by now, so its notes may be used from this thread.
void ContentHashes::hash_files(const std::stop_token& stop) {
  get_system_platform().lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (has_changed_.wait(lock, stop, [this] { return !files_.empty(); })) {
    const auto [location, fingerprint] = files_.front();
    lock.unlock();
    try {
      const Descriptor file = open_path(location, O_RDONLY);
      const std::uint64_t size = journal_.read_note(get_note_name(fingerprint)) ? 0 : fingerprint.size;
      std::uint64_t hash = 0;
      for (std::uint64_t offset = 0; offset < size; offset += slice_bytes) {
        if (stop.stop_requested()) return;
        if (offset > unthrottled_bytes) std::this_thread::sleep_for(slice_interval);
        hash = hash_file_range(file.get(), offset, std::min(slice_bytes, size - offset), hash);
      }
      if (read_attributes(file).modification_time == fingerprint.modification_time)
        journal_.write_note(get_note_name(fingerprint), hash);
    } catch (const std::system_error&) {  // Without the hash, a modified file is refused.
    }
    lock.lock();
    files_.pop_front();
    has_changed_.notify_all();
  }
}

}  // namespace reprise::files
