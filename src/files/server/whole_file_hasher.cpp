#include "files/server/whole_file_hasher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// Each holds a descriptor.
constexpr std::size_t max_job_count = 64;
/// Part of the checkpoint format, since each block's hash seeds the next.
constexpr std::uint64_t block_bytes = std::uint64_t{1} << 20;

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

}  // namespace

WholeFileHasher::Hash WholeFileHasher::start_hashing(const FileState& file) {
  const std::scoped_lock lock(mutex_);
  if (jobs_.size() >= max_job_count) throw RetryRequest{};
  Descriptor descriptor = open_location(file, O_RDONLY);
  std::string note_name =
      fmt::format("content-{}-{}-{}", read_attributes(descriptor).inode, file.size, read_change_time(file.location));
  // This opens the journal, so that the other thread may use its notes.
  const std::optional<std::uint64_t> known_hash = journal_.read_note(note_name);
  Job& job = jobs_.emplace_back([this, known_hash, descriptor = std::move(descriptor), note_name = std::move(note_name),
                                 size = file.size, path = file.path](const std::stop_token& stop) mutable {
    const Descriptor content = std::move(descriptor);  // The job lives as long as its result.
    if (known_hash) return *known_hash;
    try {
      const std::uint64_t hash = hash_blocks(content, size, stop);
      if (hash != 0) journal_.write_note(note_name, hash);
      return hash;
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot compare the input file {} between machines: {}", path, error.what()));
    }
  });
  has_jobs_.notify_one();
  if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { run_jobs(stop); });
  return job.get_future().share();
}

void WholeFileHasher::run_jobs(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_jobs_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job(stop);
    lock.lock();
  }
}

}  // namespace reprise::files
