// Executes the file operations in its arguments, such as "out a.txt" or "mv a.txt b.txt".
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <sstream>
#include <vector>

namespace fs = std::filesystem;

void write_output(int index, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "task " << index << std::string(index, '.') << '\n';
}

void write_large_output(int index, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "task " << index << '\n' << std::string(100 << 20, '.');
}

void write_at_tile(reprise::ReadWrite<double>, int index, reprise::OutputFile file) { write_output(index, file); }

int read_at_tile(reprise::ReadWrite<double>, char name) {
  std::string line;
  getline(std::ifstream(std::string(1, name)), line);
  return int(line.size());
}

int count_at_tile(reprise::ReadWrite<double>, int delay_microseconds) {
  usleep(delay_microseconds);
  return int(std::distance(fs::directory_iterator("."), {}));
}

/// The directory of the barrier is the only entry of REPRISE_DIRECT_PATHS.
int wait_at_barrier() {
  const fs::path directory = std::getenv("REPRISE_DIRECT_PATHS");
  std::ofstream(directory / "reached").close();
  while (!fs::exists(directory / "open")) usleep(10000);
  return 0;
}

double advance(reprise::ReadWrite<double> level, int microseconds) {
  usleep(microseconds);
  return level[0] += 1;
}

int main(int argument_count, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  const auto run_step = [&](int microseconds) {
    return runtime.reduce(reprise::Reduction::max, runtime.launch_index<advance>(4, level[tiles], microseconds));
  };
  std::vector<reprise::Future<int>> counts;
  for (int index = 2; index < argument_count; ++index) {
    std::string name, path, other;
    std::istringstream(arguments[index]) >> name >> path >> other;
    if (name == "out") runtime.launch<write_output>(index, path);
    if (name == "large") runtime.launch<write_large_output>(index, path);
    if (name == "tile-out") runtime.launch<write_at_tile>(level[tiles[std::stoi(other)]], index, path);
    if (name == "tile-read")  // The path has one letter.
      std::printf("length %d\n", runtime.wait(runtime.launch<read_at_tile>(level[tiles[std::stoi(other)]], path[0])));
    if (name == "tile-count")  // The arguments are a tile and a delay.
      counts.push_back(runtime.launch<count_at_tile>(level[tiles[std::stoi(path)]], std::stoi(other)));
    if (name == "points") runtime.launch_index<write_output>(3, index, path);
    if (name == "skip") runtime.launch_if<write_output>(reprise::Predicate(run_step(0), 1e9), index, path);
    if (name == "out-if") runtime.launch_if<write_output>(reprise::Predicate(run_step(0), 0.5), index, path);
    if (name == "store") run_step(0), runtime.save_fields(path, {{"level", level}}, {{"index", double(index)}});
    if (name == "load") runtime.load_fields(path, {{"level", level}});
    if (name == "load-index")
      std::printf("index %g\n", std::get<double>(runtime.load_fields(path, {{"level", level}}).at("index")));
    if (name == "mv") fs::rename(path, other);
    if (name == "cp") std::ofstream(other) << std::ifstream(path).rdbuf();
    if (name == "rm") fs::remove_all(path);
    if (name == "ln") fs::create_hard_link(path, other);
    if (name == "symlink") fs::create_symlink(path, other);
    if (name == "mkdir") fs::create_directories(path);
    if (name == "chmod") fs::permissions(path, fs::perms(std::stoi(other, nullptr, 8)));
    if (name == "fchmod") {
      const int descriptor = open(path.c_str(), O_RDONLY);
      fchmod(descriptor, std::stoi(other, nullptr, 8));
      close(descriptor);
    }
    if (name == "count") std::printf("count %s %td\n", path.c_str(), std::distance(fs::directory_iterator(path), {}));
    if (name == "links") std::printf("links %s %d\n", path.c_str(), int(fs::hard_link_count(path)));
    if (name == "load-if-present" && fs::exists(path)) run_step(0), runtime.load_fields(path, {{"level", level}});
    if (name == "exit-if-present" && fs::exists(path)) return std::puts("found"), std::stoi(other);
    if (name == "write") std::ofstream(path) << "main " << index << '\n';
    if (name == "append") std::ofstream(path, std::ios::app) << "appended " << index << '\n';
    if (name == "size") std::printf("size %s %d\n", path.c_str(), fs::exists(path) ? int(fs::file_size(path)) : -1);
    if (std::string line; name == "read") getline(std::ifstream(path), line), std::printf("read %s\n", line.c_str());
    if (name == "barrier") runtime.wait(runtime.launch<wait_at_barrier>());
    if (name == "step") runtime.wait(run_step(0));
    if (name == "checkpoint") {
      runtime.wait(run_step(0));
      runtime.wait(runtime.request_checkpoint(path));
      runtime.wait(run_step(0));
    }
    if (name == "pause") {
      runtime.wait(run_step(0));
      std::printf("pause %s\n", path.c_str());
      std::fflush(stdout);
      for (int step = 0; step < 10; ++step) runtime.wait(run_step(std::stoi(arguments[1])));
    }
  }
  for (const auto& count : counts) std::printf("entries %d\n", runtime.wait(count));
}
