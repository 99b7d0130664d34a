// With LD_PRELOAD, flips one bit in the bytes that a program receives from a TCP socket, once in a run.
// FLIP_READ_INDEX counts the program's reads, and the file FLIP_MARKER records that the flip has happened.
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

extern "C" ssize_t recv(int socket, void* buffer, std::size_t size, int flags) {
  static std::atomic<long> remaining_read_count = std::atol(std::getenv("FLIP_READ_INDEX"));
  const ssize_t byte_count = recvfrom(socket, buffer, size, flags, nullptr, nullptr);
  if (byte_count > 0 && gettid() == getpid() && --remaining_read_count == 0 &&
      close(open(std::getenv("FLIP_MARKER"), O_WRONLY | O_CREAT | O_EXCL, 0600)) == 0) {
    static_cast<char*>(buffer)[byte_count - 1] ^= 1;
  }
  return byte_count;
}
