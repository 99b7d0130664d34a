// Usage: model program|library STEP_COUNT. Each task gets a value from ./factor, which it starts or briefly loads.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

int read_factor(bool is_library) {
  if (!is_library) return WEXITSTATUS(std::system("./factor"));
  void* library = dlopen("./factor", RTLD_NOW);
  const int factor = reinterpret_cast<int (*)()>(dlsym(library, "get_factor"))();
  dlclose(library);
  return factor;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  int sum = 0;
  for (int step = 1; step <= std::stoi(arguments[2]); ++step) {
    sum += runtime.wait(runtime.launch<read_factor>(std::string(arguments[1]) == "library"));
    runtime.wait(runtime.request_checkpoint());
  }
  std::printf("%d\n", sum);
}
