// Usage: model LIBRARY_0 LIBRARY_1. The task of member i loads, calls and unloads LIBRARY_i.
#include <dlfcn.h>

#include <cstdio>
#include <reprise/reprise.hpp>

char** library_paths = nullptr;

long evaluate_member(reprise::ReadWrite<long> level, int member) {
  void* library = dlopen(library_paths[member], RTLD_NOW);
  level[0] = reinterpret_cast<int (*)()>(dlsym(library, "get_value"))();
  dlclose(library);
  return level[0];
}

int main(int, char** arguments) {
  library_paths = arguments + 1;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int member = 0; member < 2; ++member)
    std::printf("%ld\n", runtime.wait(runtime.launch<evaluate_member>(level[tiles[member]], member)));
}
