// A child process maps state.txt. The parent updates the file in place, and tells the child through shared memory.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <reprise/reprise.hpp>

struct Exchange {
  std::atomic<bool> is_updated;
  char text[4];
};

int main(int, char** arguments) {
  const int reader = open("state.txt", O_RDONLY);
  const bool is_mapped = std::string(arguments[1]) == "mapping";
  const void* mapping = is_mapped ? mmap(nullptr, 4, PROT_READ, MAP_SHARED, reader, 0) : nullptr;
  auto* exchange = static_cast<Exchange*>(
      mmap(nullptr, sizeof(Exchange), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const pid_t child = fork();
  if (child == 0) {
    for (int attempt = 0; attempt < 20000 && !exchange->is_updated; ++attempt) usleep(1000);
    if (!is_mapped) _exit(read(reader, exchange->text, 3) != 3);
    std::memcpy(exchange->text, mapping, 3);
    _exit(0);
  }
  const int writer = open("state.txt", O_WRONLY);
  if (write(writer, "new", 3) != 3) return 3;
  close(writer);
  exchange->is_updated = true;
  waitpid(child, nullptr, 0);
  reprise::Runtime runtime;
  std::printf("the child sees %s\n", exchange->text);
}
