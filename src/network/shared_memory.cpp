#include "network/shared_memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <array>
#include <bit>
#include <filesystem>
#include <sstream>

namespace reprise {
namespace {

/// The header and each ring have one slot of the sparse file. It is a multiple of every page size.
constexpr std::size_t slot_bytes = std::bit_ceil(sizeof(Ring));

/// Returns null on failure.
template <typename Type>
std::shared_ptr<Type> map_object(const Descriptor& file, std::size_t offset) {
  constexpr std::size_t size = sizeof(Type);
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (address == MAP_FAILED) return nullptr;
  return {static_cast<Type*>(address), [](Type* object) { ::munmap(object, size); }};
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

std::optional<RemoteInbox> RemoteInbox::attach(std::string_view offer, std::uint32_t sender_index) {
  std::string process;
  std::string name;
  int memory_descriptor = -1;
  int pipe_descriptor = -1;
  std::istringstream(std::string(offer)) >> process >> name >> memory_descriptor >> pipe_descriptor;
  // On another host or in another container, the process id names an unrelated process, whose files must not be opened.
  if (!read_process_link(process, fmt::format("fd/{}", memory_descriptor)).starts_with("/memfd:" + name) ||
      read_process_link(process, "ns/net") != read_process_link("self", "ns/net")) {
    return std::nullopt;
  }
  RemoteInbox inbox;
  inbox.wake_pipe_ = open_process_descriptor(process, pipe_descriptor);
  const Descriptor memory_file = open_process_descriptor(process, memory_descriptor);
  // The peer may have closed its inbox meanwhile and reused the descriptors. It closes the memory file first.
  if (!read_process_link("self", fmt::format("fd/{}", memory_file.get())).starts_with("/memfd:" + name))
    return std::nullopt;
  inbox.header_ = map_object<InboxHeader>(memory_file, 0);
  inbox.ring_ = map_object<Ring>(memory_file, (1 + sender_index) * slot_bytes);
  if (!inbox.header_ || !inbox.ring_ || inbox.wake_pipe_.get() < 0) return std::nullopt;
  return inbox;
}

void RemoteInbox::wake_owner() {
  if (!header_->is_sleeping.exchange(false)) return;
  [[maybe_unused]] const ssize_t result = ::write(wake_pipe_.get(), "", 1);  // A full pipe wakes the owner too.
}

SharedInbox::SharedInbox(Platform& platform, std::size_t sender_count)
    : name_(generate_name(platform)),
      memory_file_(check_system_call(::memfd_create(name_.c_str(), MFD_CLOEXEC), "memfd_create failed")) {
  const auto size = static_cast<off_t>((1 + sender_count) * slot_bytes);
  check_system_call(::ftruncate(memory_file_.get(), size), "cannot resize", name_);
  header_ = map_object<InboxHeader>(memory_file_, 0);
  check_system_call(header_ ? 0 : -1, "cannot map", name_);
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "cannot create a pipe");
  wake_pipe_ = Descriptor(ends[0]);
  pipe_write_end_ = Descriptor(ends[1]);
}

bool SharedInbox::is_within_file_size_limit(std::size_t sender_count) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_FSIZE, &limit), "cannot get RLIMIT_FSIZE");
  return (1 + sender_count) * slot_bytes <= limit.rlim_cur;
}

std::string SharedInbox::create_offer() const {
  return fmt::format("{} {} {} {}", ::getpid(), name_, memory_file_.get(), wake_pipe_.get());
}

std::shared_ptr<Ring> SharedInbox::map_ring(std::uint32_t sender_index) {
  std::shared_ptr<Ring> ring = map_object<Ring>(memory_file_, (1 + sender_index) * slot_bytes);
  check_system_call(ring ? 0 : -1, "cannot map", name_);
  return ring;
}

void SharedInbox::set_sleeping(bool is_sleeping) { header_->is_sleeping = is_sleeping; }

void SharedInbox::clear_wakeups() {
  std::array<char, 64> bytes{};
  [[maybe_unused]] const ssize_t result = ::read(wake_pipe_.get(), bytes.data(), bytes.size());
}

}  // namespace reprise
