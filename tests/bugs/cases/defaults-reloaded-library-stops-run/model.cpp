// Usage: model same-path | distinct-paths. Generates, compiles, calls and unloads three kernels.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long add_value(reprise::ReadWrite<long> total, int value) { return total[0] += value; }

int evaluate_kernel(const std::string& path, int constant) {
  std::ofstream("kernel.c") << "int get_value(void) { return " << constant << "; }\n";
  if (std::system(("gcc -shared -fPIC kernel.c -o " + path).c_str()) != 0) std::exit(3);
  void* library = dlopen(path.c_str(), RTLD_NOW);
  const int value = reinterpret_cast<int (*)()>(dlsym(library, "get_value"))();
  dlclose(library);
  return value;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto total = runtime.create_field<long>("total", tiles);
  for (int constant = 1; constant <= 3; ++constant) {
    const std::string suffix = std::string(arguments[1]) == "same-path" ? "" : std::to_string(constant);
    const int value = evaluate_kernel("./kernel" + suffix + ".so", constant);
    std::printf("%ld\n", runtime.wait(runtime.launch<add_value>(total[tiles[0]], value)));
  }
}
