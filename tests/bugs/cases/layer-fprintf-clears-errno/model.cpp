// Reports a missing optional input.
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <reprise/reprise.hpp>

int main(int, char** arguments) {
  reprise::Runtime runtime;
  if (std::fopen("tide.txt", "r") != nullptr) return 1;
  if (std::strcmp(arguments[1], "control") == 0) {
    std::fprintf(stdout, "cannot open tide.txt: %s\n", std::strerror(errno));
  } else {
    std::fprintf(stdout, "cannot open tide.txt: %m\n");
  }
}
