#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

int read_last_byte(bool is_control) {
  static const int descriptor = open("series.bin", O_RDONLY);
  static void* address = nullptr;
  static std::size_t size = 0;
  struct stat status {};
  fstat(descriptor, &status);
  address = address == nullptr || is_control ? mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0)
                                             : mremap(address, size, status.st_size, MREMAP_MAYMOVE);
  size = status.st_size;
  return static_cast<const char*>(address)[size - 1];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  for (char step = 1; step <= 6; ++step) {
    std::ofstream("series.bin", std::ios::app) << std::string(4096, step);
    std::printf("%d ", runtime.wait(runtime.launch<read_last_byte>(std::string(arguments[1]) == "control")));
  }
  std::printf("\n");
}
