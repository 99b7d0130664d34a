#include "network/shared_memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <sstream>

namespace reprise {
namespace {

constexpr std::size_t false_sharing_bytes = 128;
constexpr std::size_t slot_bytes = std::size_t{256} << 10;  // The header and each ring have one slot of the file.
constexpr std::size_t ring_bytes = slot_bytes - 2 * false_sharing_bytes;
constexpr std::size_t first_page_bytes = 4096 - 2 * false_sharing_bytes;  // Of a ring's `bytes`.

/// Returns null on failure.
template <typename Type>
std::shared_ptr<Type> map_objects(const Descriptor& file, std::size_t offset, std::size_t count = 1) {
  const std::size_t size = count * sizeof(Type);
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (address == MAP_FAILED) return nullptr;
  ::madvise(address, size, MADV_DONTFORK);  // A standby process gets rings of its own.
  return {static_cast<Type*>(address), [size](Type* objects) { ::munmap(objects, size); }};
}

/// A pipe that is open for both reading and writing never raises SIGPIPE and never reports a hang-up.
Descriptor open_process_descriptor(const std::string& process, int descriptor) {
  return Descriptor(
      ::open(fmt::format("/proc/{}/fd/{}", process, descriptor).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

/// Returns an empty string on failure.
std::string read_process_link(const std::string& process, const std::string& name) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process, name), error);
}

std::string generate_name(Platform& platform) {
  std::string name = "reprise-";
  for (const char byte : platform.generate_random_bytes(16))
    name += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  return name;
}

}  // namespace

// Zero bytes are the initial state of both structures. Each flag pairs with a counter in sequentially consistent order:
// one side stores the flag and loads the counter, and the other stores the counter and loads the flag.
struct InboxHeader {
  std::atomic<bool> is_sleeping;
};

struct Ring {
  alignas(false_sharing_bytes) std::atomic<std::uint64_t> write_count;
  /// The count of the byte at index 0, modulo ring_bytes. It changes only while the ring is empty, so it is constant
  /// from when the reader sees unread bytes until it stores read_count.
  std::atomic<std::uint64_t> origin_count;
  alignas(false_sharing_bytes) std::atomic<std::uint64_t> read_count;
  std::atomic<bool> is_space_requested;
  alignas(false_sharing_bytes) std::array<char, ring_bytes> bytes;
};
static_assert(sizeof(Ring) == slot_bytes);

bool RingReader::has_bytes() const { return ring_->write_count != read_count_; }

std::size_t RingReader::read(std::span<char> buffer) {
  const std::size_t count = std::min(buffer.size(), ring_->write_count - read_count_);
  if (count == 0) return 0;
  const std::size_t start = (read_count_ - ring_->origin_count.load(std::memory_order_relaxed)) % ring_bytes;
  const std::size_t first_count = std::min(count, ring_bytes - start);
  std::copy_n(ring_->bytes.data() + start, first_count, buffer.data());
  std::copy_n(ring_->bytes.data(), count - first_count, buffer.data() + first_count);
  read_count_ += count;
  ring_->read_count = read_count_;
  return count;
}

bool RingReader::take_space_request() { return ring_->is_space_requested && ring_->is_space_requested.exchange(false); }

std::unique_ptr<RingWriter> RingWriter::attach(std::string_view offer, std::uint32_t sender_index) {
  std::string process;
  std::string name;
  int memory_descriptor = -1;
  int pipe_descriptor = -1;
  std::istringstream(std::string(offer)) >> process >> name >> memory_descriptor >> pipe_descriptor;
  // On another host or in another container, the process id names an unrelated process, whose files must not be opened.
  if (!read_process_link(process, fmt::format("fd/{}", memory_descriptor)).starts_with("/memfd:" + name) ||
      read_process_link(process, "ns/net") != read_process_link("self", "ns/net")) {
    return nullptr;
  }
  auto writer = std::make_unique<RingWriter>();
  writer->wake_pipe_ = open_process_descriptor(process, pipe_descriptor);
  const Descriptor memory_file = open_process_descriptor(process, memory_descriptor);
  // The peer may have closed its inbox meanwhile and reused the descriptors. It closes the memory file first.
  if (!read_process_link("self", fmt::format("fd/{}", memory_file.get())).starts_with("/memfd:" + name)) return nullptr;
  writer->header_ = map_objects<InboxHeader>(memory_file, 0);
  writer->ring_ = map_objects<Ring>(memory_file, (1 + sender_index) * slot_bytes);
  return writer->header_ && writer->ring_ && writer->wake_pipe_.get() >= 0 ? std::move(writer) : nullptr;
}

std::size_t RingWriter::write(std::string_view head, std::string_view tail) {
  const std::size_t size = head.size() + tail.size();
  if (write_count_ - origin_count_ + size > first_page_bytes) rewind_if_empty();
  if (write_count_ + size > cached_read_count_ + ring_bytes) {
    ring_->is_space_requested = true;
    cached_read_count_ = ring_->read_count;
  }
  std::size_t count = append(head);
  count += append(tail);
  if (count == 0) return 0;
  ring_->write_count = write_count_;
  if (header_->is_sleeping && header_->is_sleeping.exchange(false)) {
    [[maybe_unused]] const ssize_t result = ::write(wake_pipe_.get(), "", 1);  // A full pipe wakes the reader too.
  }
  return count;
}

void RingWriter::rewind_if_empty() {
  cached_read_count_ = ring_->read_count;
  if (cached_read_count_ != write_count_) return;
  origin_count_ = write_count_;
  ring_->origin_count.store(origin_count_, std::memory_order_relaxed);  // The next store of write_count publishes it.
}

std::size_t RingWriter::append(std::string_view bytes) {
  bytes = bytes.substr(0, cached_read_count_ + ring_bytes - write_count_);
  const std::size_t start = (write_count_ - origin_count_) % ring_bytes;
  const std::size_t first_count = bytes.copy(ring_->bytes.data() + start, ring_bytes - start);
  bytes.copy(ring_->bytes.data(), ring_bytes, first_count);
  write_count_ += bytes.size();
  return bytes.size();
}

SharedInbox::SharedInbox(Platform& platform, std::size_t sender_count)
    : name_(generate_name(platform)),
      memory_file_(check_system_call(::memfd_create(name_.c_str(), MFD_CLOEXEC), "memfd_create failed")) {
  const auto size = static_cast<off_t>((1 + sender_count) * slot_bytes);
  check_system_call(::ftruncate(memory_file_.get(), size), "cannot resize", name_);
  header_ = map_objects<InboxHeader>(memory_file_, 0);
  rings_ = map_objects<Ring>(memory_file_, slot_bytes, sender_count);
  check_system_call(header_ && rings_ ? 0 : -1, "cannot map", name_);
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "cannot create a pipe");
  wake_pipe_ = Descriptor(ends[0]);
  pipe_write_end_ = Descriptor(ends[1]);
}

std::string SharedInbox::create_offer() const {
  return fmt::format("{} {} {} {}", ::getpid(), name_, memory_file_.get(), wake_pipe_.get());
}

RingReader SharedInbox::create_reader(std::uint32_t sender_index) { return RingReader(rings_.get()[sender_index]); }

void SharedInbox::set_sleeping(bool is_sleeping) { header_->is_sleeping = is_sleeping; }

void SharedInbox::clear_wakeups() {
  std::array<char, 64> bytes{};
  [[maybe_unused]] const ssize_t result = ::read(wake_pipe_.get(), bytes.data(), bytes.size());
}

}  // namespace reprise
