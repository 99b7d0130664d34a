// Writes two versions of state.txt, requests a checkpoint, and has a thread print the file.
// Usage: model thread|main
#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

void write_state(reprise::ReadWrite<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "version " << ++level[0] << '\n';
}

void print_state() {
  std::string line;
  std::getline(std::ifstream("state.txt"), line);
  std::puts(line.c_str());
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 2; ++step) runtime.launch<write_state>(level[tiles[0]], std::string("state.txt"));
  runtime.wait(runtime.request_checkpoint());
  if (std::string(arguments[1]) == "thread") {
    std::thread(print_state).join();
  } else {
    print_state();
  }
}
