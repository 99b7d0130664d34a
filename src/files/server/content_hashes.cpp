#include "files/server/content_hashes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <functional>

#include "files/output_hash.hpp"
#include "files/server/system_files.hpp"
#include "identity/file_hash.hpp"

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
/// Each holds a descriptor.
constexpr std::size_t max_job_count = 64;
/// Part of the checkpoint format, since each block's hash seeds the next.
constexpr std::uint64_t block_bytes = std::uint64_t{1} << 20;

std::uint64_t hash_samples(const Descriptor& file, std::uint64_t size) {
  if (size <= max_small_file_bytes) return hash_file_range(file.get(), 0, size, 0);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  std::uint64_t hash = 0;
  for (std::uint64_t index = 0; index < sample_count; ++index)
    hash = hash_file_range(file.get(), (size - sample_bytes) * index / (sample_count - 1), sample_bytes, hash);
  return hash;
}

/// Blocks of zeros do not count, so that the holes of a sparse file need not be read. Returns 0 after `stop`.
std::uint64_t hash_blocks(const Descriptor& file, std::uint64_t size, const std::stop_token& stop) {
  const std::string zeros(block_bytes, '\0');
  std::string block;
  std::uint64_t hash = size;
  for (std::uint64_t offset = 0; offset < size; offset += block_bytes) {
    if (stop.stop_requested()) return 0;
    const off_t data_offset = lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) break;
    offset = check_system_call(data_offset, "lseek") / block_bytes * block_bytes;
    if (offset >= size) break;
    block.resize(std::min(block_bytes, size - offset));
    block.resize(check_system_call(pread(file.get(), block.data(), block.size(), static_cast<off_t>(offset)), "pread"));
    if (!zeros.starts_with(block)) hash = XXH3_64bits_withSeed(block.data(), block.size(), hash + offset);
  }
  return std::max<std::uint64_t>(hash, 1);
}

std::string get_note_name(const Fingerprint& fingerprint) {
  return fmt::format("hash-{}-{:x}-{}", fingerprint.size, fingerprint.hash, fingerprint.modification_time);
}

/// Of the note that the file at `location`, in its present status, has the content of `fingerprint`.
std::string get_status_note_name(const Fingerprint& fingerprint, const std::string& location) {
  return fmt::format("{}-{}", get_note_name(fingerprint), read_change_time(location));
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
  if (expected.size <= max_small_file_bytes || expected.token != journal_.get_token() || !is_thorough) return "";
  const auto hash = journal_.read_note(get_note_name(expected));
  const bool has_same_time = file.modification_time == expected.modification_time;
  if (!hash) return has_same_time ? "" : "it was modified before the run had hashed all of it";
  // A tool may have restored the modification time, but not that of the status change.
  const std::string status_note_name = get_status_note_name(expected, file.location);
  if ((has_same_time && file.location != file.first_path) || journal_.read_note(status_note_name)) return "";
  if (hash_file_range(open_path(file.location, O_RDONLY).get(), 0, expected.size, 0) != hash) return difference;
  journal_.try_write_note(status_note_name, 1);
  return "";
}

void ContentHashes::start_hashing(const std::string& location, const Fingerprint& fingerprint) {
  if (fingerprint.size <= max_small_file_bytes || fingerprint.token != journal_.get_token()) return;
  const HashQueue::Hash hash = background_queue_.add_job(
      HashQueue::Job(std::bind_front(&ContentHashes::record_hash, this, location, fingerprint)));
  if (fingerprint.size > unthrottled_bytes) last_slow_hash_ = hash;
  if (!last_slow_hash_.valid() || is_ready(last_slow_hash_)) last_quick_hash_ = hash;
}

void ContentHashes::start_hashing_once(const std::string& location, const Fingerprint& fingerprint,
                                       std::uint64_t epoch) {
  if (fingerprint.size <= max_small_file_bytes) return;
  const std::string note_name = fmt::format("started-{}-{}", epoch, get_note_name(fingerprint));
  if (journal_.read_note(note_name)) return;
  journal_.try_write_note(note_name, 1);
  start_hashing(location, fingerprint);
}

void ContentHashes::wait_for_hashing() {
  if (last_quick_hash_.valid()) last_quick_hash_.wait_for(hashing_timeout);
}

// The journal is open by now, so its notes may be used from this thread. Without the note, a modified file is refused.
std::uint64_t ContentHashes::record_hash(const std::string& location, const Fingerprint& fingerprint,
                                         const std::stop_token& stop) {
  if (const auto known_hash = journal_.read_note(get_note_name(fingerprint))) return *known_hash;
  const std::string status_note_name = get_status_note_name(fingerprint, location);
  const Descriptor file = open_path(location, O_RDONLY);
  std::uint64_t hash = 0;
  for (std::uint64_t offset = 0; offset < fingerprint.size; offset += slice_bytes) {
    if (stop.stop_requested()) return 0;
    if (offset > unthrottled_bytes) std::this_thread::sleep_for(slice_interval);
    hash = hash_file_range(file.get(), offset, std::min(slice_bytes, fingerprint.size - offset), hash);
  }
  if (read_attributes(file).modification_time != fingerprint.modification_time) return hash;
  journal_.try_write_note(status_note_name, 1);
  journal_.try_write_note(get_note_name(fingerprint), hash);
  return hash;
}

HashQueue::Hash ContentHashes::start_whole_hash(const FileState& file) {
  if (awaited_queue_.count_waiting_jobs() >= max_job_count) throw RetryRequest{};
  Descriptor descriptor = open_location(file, O_RDONLY);
  std::string note_name =
      fmt::format("content-{}-{}-{}", read_attributes(descriptor).inode, file.size, read_change_time(file.location));
  // This opens the journal, so that the other thread may use its notes.
  const std::optional<std::uint64_t> known_hash = journal_.read_note(note_name);
  HashQueue::Job job([this, known_hash, descriptor = std::move(descriptor), note_name = std::move(note_name),
                      size = file.size, path = file.path](const std::stop_token& stop) mutable {
    const Descriptor content = std::move(descriptor);  // The job lives as long as its result.
    if (known_hash) return *known_hash;
    try {
      const std::uint64_t hash = hash_blocks(content, size, stop);
      if (hash != 0) journal_.try_write_note(note_name, hash);
      return hash;
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot compare the input file {} between machines: {}", path, error.what()));
    }
  });
  return awaited_queue_.add_job(std::move(job));
}

HashQueue::Hash ContentHashes::start_member_hash(std::vector<std::string> paths) {
  if (awaited_queue_.count_waiting_jobs() >= max_job_count) throw RetryRequest{};
  return awaited_queue_.add_job(HashQueue::Job([paths = std::move(paths)](const std::stop_token& stop) {
    std::uint64_t hash = 0;
    for (const std::string& path : paths) {
      std::uint64_t member_hash = 0;
      try {
        const Descriptor file = open_path(path, O_RDONLY | O_NONBLOCK);
        member_hash = hash_blocks(file, read_attributes(file).size, stop);
      } catch (const std::system_error& error) {
        if (error.code().value() != ENOENT)
          throw Error(fmt::format("cannot compare the input file {} between machines: {}", path, error.what()));
      }
      hash = XXH3_64bits_withSeed(&member_hash, sizeof member_hash, hash);
    }
    return hash;
  }));
}

HashQueue::Hash ContentHashes::start_output_hash(const std::string& path) {
  return awaited_queue_.add_job(
      HashQueue::Job([path](const std::stop_token& stop) { return hash_output(path, stop); }));
}

}  // namespace reprise::files
