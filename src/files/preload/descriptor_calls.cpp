// Fortran opens its input files for reading and writing. Copying each of them would be far too slow, so the server
// returns a deferred descriptor, which is read-only. These functions make the native call, and turn to the server only
// for the first read from such a descriptor and after the first write has failed.
#include <aio.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/kept_descriptors.hpp"
#include "files/preload/shared_files.hpp"
#include "files/preload/write_reports.hpp"

namespace reprise::files {
namespace {

/// A flag stays set if its descriptor is closed unread. The server then ignores the report.
DescriptorTable<bool> is_read_watched;

/// Returns false, with errno unchanged, unless the server has replaced the file behind `descriptor`.
bool update_deferred_descriptor(Operation operation, int descriptor, int extra_flags = 0) {
  const int previous_error = errno;
  const auto flags = static_cast<int>(syscall(SYS_fcntl, descriptor, F_GETFL));
  errno = previous_error;
  if (flags < 0 || (flags & O_ACCMODE) != O_RDONLY) return false;
  const DescriptorKind kind = get_descriptor_kind(descriptor);
  if (kind.is_known && !kind.is_deferred) return false;
  const ServerCall reply(operation, {descriptor}, flags | extra_flags | (kind.is_from_library ? library_flag : 0));
  if (reply.descriptor < 0) return false;
  follow_replacements();
  if (!redirect_descriptor(descriptor, reply.descriptor)) return false;
  register_descriptor(descriptor, reply);
  watch_later_tasks(descriptor, reply);
  return true;
}

bool is_unread(int descriptor) {
  return DescriptorTable<bool>::contains(descriptor) && is_read_watched[descriptor].load(std::memory_order_relaxed);
}

void prepare_read(int descriptor) {
  follow_replacements();
  report_first_read(descriptor);
}

/// `descriptor` is about to be used in a way whose reads the server may learn only after a write.
void report_possible_read(int descriptor) {
  follow_replacements();
  if (is_unread(descriptor)) report_read(descriptor, precaution_flag);
}

/// Returns the result of `call`, which reads from `descriptor`.
template <class Call>
ssize_t call_reading(int descriptor, const Call& call) {
  prepare_read(descriptor);
  const ssize_t result = call();
  check_task_read(descriptor);
  return result;
}

/// The same for a `call` that reads at `offset`.
template <class Call>
ssize_t call_reading_at(int descriptor, off_t offset, const Call& call) {
  const ssize_t result = call_reading(descriptor, call);
  if (result > 0 && offset >= 0) record_read_end(descriptor, offset + result);
  return result;
}

/// `read_only_error` is the errno with which `call` fails on a read-only descriptor.
template <class Call>
auto call_writing(int descriptor, int read_only_error, const Call& call) {
  report_task_write(descriptor);
  const auto result = call();
  return result == -1 && errno == read_only_error && make_writable(descriptor) ? call() : result;
}

/// The same for a `call` that may change the content.
template <class Call>
auto change_content(int descriptor, int read_only_error, const Call& call) {
  prepare_write(descriptor);
  const auto result = call_writing(descriptor, read_only_error, call);
  if (result == -1) report_failed_write(descriptor, errno);
  return result;
}

/// The same for a `call` that takes the bytes from `source`.
template <class Call>
auto transfer_bytes(int source, const off_t* source_offset, int descriptor, const Call& call) {
  prepare_read(source);
  const auto result = change_content(descriptor, EBADF, call);
  check_task_read(source);
  if (source_offset != nullptr && result > 0) record_read_end(source, *source_offset);
  return result;
}

/// The same for a `call` that writes all `size` bytes to a regular file, unless its disk is full.
template <class Call>
ssize_t write_bytes(int descriptor, std::uint64_t size, const Call& call) {
  constexpr std::uint64_t max_transfer_bytes = 0x7fff0000;  // Linux limits each call.
  const ssize_t result = change_content(descriptor, EBADF, call);
  if (result >= 0 && std::cmp_less(result, std::min(size, max_transfer_bytes))) report_short_write(descriptor);
  return result;
}

std::uint64_t sum_sizes(const iovec* parts, int part_count) {
  std::uint64_t size = 0;
  for (int index = 0; parts != nullptr && index < part_count; ++index) size += parts[index].iov_len;
  return size;
}

/// The thread that carries out `request` makes calls that cannot be interposed.
void prepare_request(const aiocb& request, int operation) {
  if (operation == LIO_READ) {
    prepare_read(request.aio_fildes);
    share_with_task(request.aio_fildes);
    record_read_end(request.aio_fildes, request.aio_offset + request.aio_nbytes);
  }
  if (operation != LIO_WRITE) return;
  report_task_write(request.aio_fildes);
  make_writable(request.aio_fildes);
  prepare_write(request.aio_fildes);
}

/// Returns the result of `call`, which duplicates `descriptor` as `new_descriptor`, or as any if that is -1.
template <class Call>
int duplicate_descriptor(int descriptor, int new_descriptor, const Call& call) {
  // A new program may read its standard input.
  new_descriptor == STDIN_FILENO ? prepare_read(descriptor) : report_possible_read(descriptor);
  // Standard input stays deferred, also in children, as a descriptor of unknown kind.
  const bool is_input = new_descriptor == STDIN_FILENO && get_descriptor_kind(descriptor).is_deferred;
  if (!is_input) prepare_duplication(descriptor);
  const int duplicate = call();
  if (duplicate >= 0) register_duplicate(descriptor, duplicate);
  if (duplicate >= 0 && is_input) set_descriptor_kind(duplicate, {});
  return duplicate;
}

void visit_passed_descriptors(const msghdr* message, void (*visit)(int)) {
  for (cmsghdr* header = CMSG_FIRSTHDR(message); header != nullptr;
       header = CMSG_NXTHDR(const_cast<msghdr*>(message), header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) continue;
    const auto* descriptors = reinterpret_cast<const int*>(CMSG_DATA(header));
    std::for_each_n(descriptors, (header->cmsg_len - CMSG_LEN(0)) / sizeof(int), visit);
  }
}

}  // namespace

void register_duplicate(int descriptor, int duplicate) {
  set_descriptor_kind(duplicate, get_descriptor_kind(descriptor));
  if (DescriptorTable<bool>::contains(duplicate)) is_read_watched[duplicate] = is_unread(descriptor);
  if (duplicate != descriptor) unwatch_later_tasks(duplicate);
}

bool separate_descriptor(int descriptor, Separation separation) {
  follow_replacements();
  const int previous_error = errno;
  const auto flags = static_cast<int>(syscall(SYS_fcntl, descriptor, F_GETFL));
  struct stat status {};
  syscall(SYS_fstat, descriptor, &status);
  errno = previous_error;
  if (!S_ISREG(status.st_mode) || (flags & (O_ACCMODE | O_PATH)) != O_RDONLY) return true;
  const DescriptorKind kind = get_descriptor_kind(descriptor);
  const ServerCall reply(Operation::make_writable, {descriptor}, flags | static_cast<int>(separation));
  if (reply.descriptor >= 0) {
    transfer_file_id(descriptor, reply.descriptor);
    if (redirect_descriptor(descriptor, reply.descriptor)) set_descriptor_kind(descriptor, kind);
  }
  return reply.value == 0;
}

void watch_first_read(int descriptor, bool is_watched) {
  if (DescriptorTable<bool>::contains(descriptor)) {
    is_read_watched[descriptor] = is_watched;
  } else if (is_watched) {
    report_read(descriptor);
  }
}

void report_read(int descriptor, int extra_flags) {
  // A lock or a write may have made the descriptor writable already.
  if (const DescriptorKind kind = get_descriptor_kind(descriptor); kind.is_from_task && !kind.is_deferred) {
    const ServerCall reply(Operation::record_read, {descriptor}, extra_flags);
  } else {
    update_deferred_descriptor(Operation::record_read, descriptor, extra_flags);
  }
}

void report_first_read(int descriptor) {
  if (!is_unread(descriptor)) [[likely]]
    return;
  is_read_watched[descriptor] = false;
  report_read(descriptor);
}

bool make_writable(int descriptor, int extra_flags) {
  return update_deferred_descriptor(Operation::make_writable, descriptor, extra_flags);
}

}  // namespace reprise::files

using namespace reprise::files;

extern "C" {

ssize_t read(int descriptor, void* buffer, size_t size) {
  const ssize_t result = call_reading(descriptor, [&] { return REPRISE_NEXT(read)(descriptor, buffer, size); });
  follow_replacements();  // The data may come from a process that has just written a file.
  return result;
}

ssize_t __read_chk(int descriptor, void* buffer, size_t size, size_t buffer_size) {  // NOLINT(*-identifier-naming)
  if (size > buffer_size) std::abort();
  return read(descriptor, buffer, size);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return call_reading_at(descriptor, offset, [&] { return REPRISE_NEXT(pread)(descriptor, buffer, size, offset); });
}
REPRISE_ALIAS(pread64, pread);

ssize_t __pread_chk(int descriptor, void* buffer, size_t size, off_t offset,  // NOLINT(*-identifier-naming)
                    size_t buffer_size) {
  if (size > buffer_size) std::abort();
  return pread(descriptor, buffer, size, offset);
}
REPRISE_ALIAS(__pread64_chk, __pread_chk);

ssize_t preadv(int descriptor, const iovec* parts, int part_count, off_t offset) {
  return call_reading_at(descriptor, offset,
                         [&] { return REPRISE_NEXT(preadv)(descriptor, parts, part_count, offset); });
}
REPRISE_ALIAS(preadv64, preadv);

ssize_t preadv2(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  return call_reading_at(descriptor, offset,
                         [&] { return REPRISE_NEXT(preadv2)(descriptor, parts, part_count, offset, flags); });
}
REPRISE_ALIAS(preadv64v2, preadv2);

ssize_t readv(int descriptor, const iovec* parts, int part_count) {
  return call_reading(descriptor, [&] { return REPRISE_NEXT(readv)(descriptor, parts, part_count); });
}

off_t lseek(int descriptor, off_t offset, int origin) noexcept {
  if (origin != SEEK_CUR || offset < 0) prepare_seek(descriptor);
  if (origin == SEEK_SET || origin == SEEK_CUR) return REPRISE_NEXT(lseek)(descriptor, offset, origin);
  follow_replacements();
  const off_t result = REPRISE_NEXT(lseek)(descriptor, offset, origin);
  check_task_read(descriptor);
  return result;
}
REPRISE_ALIAS(lseek64, lseek);

ssize_t write(int descriptor, const void* buffer, size_t size) {
  return write_bytes(descriptor, size, [&] { return REPRISE_NEXT(write)(descriptor, buffer, size); });
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return write_bytes(descriptor, size, [&] { return REPRISE_NEXT(pwrite)(descriptor, buffer, size, offset); });
}
REPRISE_ALIAS(pwrite64, pwrite);

ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  return write_bytes(descriptor, sum_sizes(parts, part_count),
                     [&] { return REPRISE_NEXT(writev)(descriptor, parts, part_count); });
}

ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  return write_bytes(descriptor, sum_sizes(parts, part_count),
                     [&] { return REPRISE_NEXT(pwritev)(descriptor, parts, part_count, offset); });
}
REPRISE_ALIAS(pwritev64, pwritev);

ssize_t pwritev2(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  return write_bytes(descriptor, sum_sizes(parts, part_count),
                     [&] { return REPRISE_NEXT(pwritev2)(descriptor, parts, part_count, offset, flags); });
}
REPRISE_ALIAS(pwritev64v2, pwritev2);

int aio_read(aiocb* request) noexcept {
  prepare_request(*request, LIO_READ);
  return REPRISE_NEXT(aio_read)(request);
}
REPRISE_ALIAS(aio_read64, aio_read);

int aio_write(aiocb* request) noexcept {
  prepare_request(*request, LIO_WRITE);
  return REPRISE_NEXT(aio_write)(request);
}
REPRISE_ALIAS(aio_write64, aio_write);

int lio_listio(int mode, aiocb* const requests[], int request_count, sigevent* event) noexcept {
  for (int index = 0; index < request_count; ++index) {
    if (requests[index] != nullptr) prepare_request(*requests[index], requests[index]->aio_lio_opcode);
  }
  return REPRISE_NEXT(lio_listio)(mode, requests, request_count, event);
}
REPRISE_ALIAS(lio_listio64, lio_listio);

ssize_t splice(int source, off64_t* source_offset, int destination, off64_t* destination_offset, size_t size,
               unsigned flags) {
  share_with_task(source);  // A pipe or a socket gets references to the pages, which show later writes.
  return transfer_bytes(source, source_offset, destination, [&] {
    return REPRISE_NEXT(splice)(source, source_offset, destination, destination_offset, size, flags);
  });
}

int ioctl(int descriptor, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  const auto call = [&] { return REPRISE_NEXT(ioctl)(descriptor, request, argument); };
  if (request == FIONREAD) {
    follow_replacements();
    share_with_task(descriptor);
  }
  if (request != FICLONE && request != FICLONERANGE) return call();
  const auto source = static_cast<int>(request == FICLONE ? reinterpret_cast<std::intptr_t>(argument)
                                                          : static_cast<file_clone_range*>(argument)->src_fd);
  record_read_end(source, unknown_size);
  return transfer_bytes(source, nullptr, descriptor, call);
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  visit_passed_descriptors(message, prepare_duplication);
  visit_passed_descriptors(message, share_with_task);
  prepare_message(socket);
  return REPRISE_NEXT(sendmsg)(socket, message, flags);
}

ssize_t sendto(int socket, const void* buffer, size_t size, int flags, const sockaddr* address,
               socklen_t address_size) {
  prepare_message(socket);
  return REPRISE_NEXT(sendto)(socket, buffer, size, flags, address, address_size);
}
ssize_t send(int socket, const void* buffer, size_t size, int flags) {
  return sendto(socket, buffer, size, flags, nullptr, 0);
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t result = REPRISE_NEXT(recvmsg)(socket, message, flags);
  if (result >= 0) visit_passed_descriptors(message, index_descriptor);
  return result;
}

ssize_t sendfile(int destination, int source, off_t* offset, size_t size) noexcept {
  share_with_task(source);
  return transfer_bytes(source, offset, destination,
                        [&] { return REPRISE_NEXT(sendfile)(destination, source, offset, size); });
}
REPRISE_ALIAS(sendfile64, sendfile);

ssize_t copy_file_range(int source, off64_t* source_offset, int destination, off64_t* destination_offset, size_t size,
                        unsigned flags) {
  return transfer_bytes(source, source_offset, destination, [&] {
    return REPRISE_NEXT(copy_file_range)(source, source_offset, destination, destination_offset, size, flags);
  });
}

int ftruncate(int descriptor, off_t length) noexcept {
  return change_content(descriptor, EINVAL, [&] { return REPRISE_NEXT(ftruncate)(descriptor, length); });
}
REPRISE_ALIAS(ftruncate64, ftruncate);

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  return change_content(descriptor, EBADF, [&] { return REPRISE_NEXT(fallocate)(descriptor, mode, offset, length); });
}
REPRISE_ALIAS(fallocate64, fallocate);

int posix_fallocate(int descriptor, off_t offset, off_t length) {
  make_writable(descriptor);
  prepare_write(descriptor);
  const int error = REPRISE_NEXT(posix_fallocate)(descriptor, offset, length);
  report_failed_write(descriptor, error);
  return error;
}
REPRISE_ALIAS(posix_fallocate64, posix_fallocate);

int flock(int descriptor, int operation) noexcept {
  record_lock();
  if ((operation & LOCK_EX) != 0) make_writable(descriptor);  // Other nodes have the same original open.
  if ((operation & (LOCK_EX | LOCK_SH)) != 0 &&
      !separate_descriptor(descriptor,
                           (operation & LOCK_EX) != 0 ? Separation::exclusive_lock : Separation::shared_lock))
    return 0;
  return REPRISE_NEXT(flock)(descriptor, operation);
}

int lockf(int descriptor, int command, off_t length) {
  record_lock();
  return call_writing(descriptor, EBADF, [&] { return REPRISE_NEXT(lockf)(descriptor, command, length); });
}
REPRISE_ALIAS(lockf64, lockf);

int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  // A lock belongs to the file, so the file must not be replaced afterwards.
  if (command == F_SETLK || command == F_SETLKW || command == F_OFD_SETLK || command == F_OFD_SETLKW) {
    record_lock();
    const auto* lock = static_cast<const struct flock*>(argument);
    make_writable(descriptor, lock != nullptr && lock->l_type != F_WRLCK ? read_lock_flag : 0);
  }
  const auto call = [&] { return REPRISE_NEXT(fcntl)(descriptor, command, argument); };
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) return duplicate_descriptor(descriptor, -1, call);
  const int result = call();
  const bool is_deferred_mode = command == F_GETFL && result >= 0 && (result & O_ACCMODE) == O_RDONLY &&
                                get_descriptor_kind(descriptor).is_deferred;
  return is_deferred_mode ? result | O_RDWR : result;
}
REPRISE_ALIAS(fcntl64, fcntl);

int dup(int descriptor) noexcept {
  return duplicate_descriptor(descriptor, -1, [&] { return REPRISE_NEXT(dup)(descriptor); });
}

int dup2(int descriptor, int new_descriptor) noexcept {
  return duplicate_descriptor(descriptor, new_descriptor,
                              [&] { return REPRISE_NEXT(dup2)(descriptor, new_descriptor); });
}

int dup3(int descriptor, int new_descriptor, int flags) noexcept {
  return duplicate_descriptor(descriptor, new_descriptor,
                              [&] { return REPRISE_NEXT(dup3)(descriptor, new_descriptor, flags); });
}

void* mmap(void* address, size_t length, int protection, int flags, int descriptor, off_t offset) noexcept {
  prepare_read(descriptor);
  const auto map_file = [&] { return REPRISE_NEXT(mmap)(address, length, protection, flags, descriptor, offset); };
  void* result = map_file();
  if (result == MAP_FAILED && errno == EACCES && make_writable(descriptor)) result = map_file();
  if (result == MAP_FAILED || (flags & MAP_ANONYMOUS) != 0) return result;
  record_read_end(descriptor, offset + length);
  const bool is_shared = (flags & MAP_SHARED) != 0;
  if (is_shared && (protection & PROT_WRITE) != 0) {
    report_mapping(descriptor, result);
    prepare_write(descriptor);
  } else {
    report_read_mapping(descriptor, result, is_shared);
  }
  return result;
}
REPRISE_ALIAS(mmap64, mmap);

FILE* fdopen(int descriptor, const char* mode) noexcept {
  report_possible_read(descriptor);
  if (std::strpbrk(mode, "wa+") != nullptr) make_writable(descriptor);
  return REPRISE_NEXT(fdopen)(descriptor, mode);
}
}
