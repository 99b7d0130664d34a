#include "execution/mirrored_buffer.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

#include "platform/descriptor.hpp"

namespace reprise {
namespace {

std::size_t round_up_to_pages(std::size_t size) {
  static const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return (size + page_size - 1) / page_size * page_size;
}

std::byte* check_mapping(void* address) {
  if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap for a buffer of rows");
  return static_cast<std::byte*>(address);
}

}  // namespace

MirroredBuffer::MirroredBuffer(std::size_t size, std::size_t margin_bytes)
    : size_(round_up_to_pages(size)), mapping_(nullptr, {2 * (size_ + round_up_to_pages(margin_bytes))}) {
  mapping_.reset(
      check_mapping(mmap(nullptr, mapping_.get_deleter().size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)));
  ring_ = mapping_.get() + round_up_to_pages(margin_bytes);
  const Descriptor file(check_system_call(memfd_create("reprise-rows", MFD_CLOEXEC), "memfd_create"));
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size_)), "ftruncate for a buffer of rows");
  for (std::byte* address : {ring_, ring_ + size_})
    check_mapping(mmap(address, size_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_POPULATE, file.get(), 0));
}

void MirroredBuffer::Unmapper::operator()(std::byte* memory) const { munmap(memory, size); }

}  // namespace reprise
