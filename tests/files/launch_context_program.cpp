// Usage: launch_context_program SEED STEP_COUNT
//
// Changes files, the working directory, the umask and the environment at random, between launches that it does not wait
// for. Each task describes what it sees. The descriptions are printed at the end.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <reprise/reprise.hpp>
#include <set>
#include <sstream>
#include <thread>

namespace {

namespace fs = std::filesystem;

void describe_files(std::ostream& text) {
  text << fs::current_path().filename();
  for (const fs::path& path : std::set<fs::path>(fs::directory_iterator("."), {})) {
    std::ostringstream content;
    content << std::ifstream(path).rdbuf();
    text << ' ' << path.filename().string() << ':' << file_size(path) << ':' << std::hash<std::string>()(content.str());
  }
}

std::array<char, 512> describe_context(reprise::ReadWrite<int> /*tile*/, int step) {
  usleep(500);
  std::ostringstream text;
  text << step << ' ' << (std::getenv("SEASON") != nullptr ? std::getenv("SEASON") : "unset") << ' ';
  if (step % 3 == 0) {
    std::thread([&] { describe_files(text); }).join();
  } else {
    describe_files(text);
  }
  std::array<char, 512> result{};
  const std::size_t size = text.str().copy(result.data(), 400);
  if (step % 7 == 0) {
    std::FILE* pipe = popen("cat a b c 2> /dev/null | cksum | tr '\\n' ' '; cd ../east; echo *", "r");
    std::ignore = std::fread(&result[size], 1, 100, pipe);
    pclose(pipe);
  }
  return result;
}

void write_output(reprise::ReadWrite<int> /*tile*/, reprise::OutputFile file) { std::ofstream(file.staging_path) << 1; }

class RandomChanges {
 public:
  explicit RandomChanges(unsigned seed) : random_(seed) {}

  void make_change() {
    const std::string path = choose_name();
    const std::string bytes(1 + choose_number(choose_number(4) == 0 ? 300'000 : 6000), 'a' + choose_number(26));
    switch (choose_number(16)) {
      case 0:
        std::ofstream(path) << bytes;
        break;
      case 1:
        std::ofstream(path, std::ios::app) << bytes;
        break;
      case 2:
        std::remove(path.c_str());
        break;
      case 3:
        std::rename(path.c_str(), choose_name().c_str());
        break;
      case 4:
        std::ignore = link(path.c_str(), choose_name().c_str());
        break;
      case 5:
        close(std::exchange(descriptor_, open(path.c_str(), O_WRONLY | O_CREAT, 0600)));
        break;
      case 6:
        std::ignore = write(descriptor_, bytes.data(), bytes.size());
        break;
      case 7:
        std::ignore = pwrite(descriptor_, bytes.data(), bytes.size(), choose_number(20'000));
        break;
      case 8:
        std::ignore = ftruncate(descriptor_, choose_number(20'000));
        break;
      case 9:
        std::ignore = chdir(choose_number(2) == 0 ? "../east" : "../west");
        break;
      case 10:
        choose_number(3) == 0 ? unsetenv("SEASON") : setenv("SEASON", path.c_str(), 1);
        break;
      case 11:
        umask(choose_number(2) == 0 ? 077 : 002);
        break;
      default:
        change_stream(path, bytes);
    }
  }

 private:
  std::size_t choose_number(std::size_t limit) { return random_() % limit; }
  std::string choose_name() { return {static_cast<char>('a' + choose_number(3))}; }

  void change_stream(const std::string& path, const std::string& bytes) {
    const std::size_t choice = choose_number(8);
    if (stream_ == nullptr) {
      stream_ = std::fopen(path.c_str(), "r+");
    } else if (choice == 0) {
      std::fclose(std::exchange(stream_, nullptr));
    } else if (choice == 1) {
      std::fseek(stream_, choose_number(10'000), SEEK_SET);
    } else if (choice == 2) {
      std::fflush(stream_);
      std::fgetc(stream_);
      std::fseek(stream_, 0, SEEK_CUR);
    } else if (choice == 3) {
      std::fprintf(stream_, "%s\n", bytes.c_str());
    } else {
      std::fwrite(bytes.data(), 1, std::min<std::size_t>(bytes.size(), choice == 4 ? 50 : 9000), stream_);
    }
    // The C library chooses the buffer's size by the file system, which differs between the nodes' copies.
    if (stream_ != nullptr) std::fflush(choose_number(2) == 0 ? stream_ : nullptr);
  }

  std::mt19937 random_;
  int descriptor_ = -1;
  std::FILE* stream_ = nullptr;
};

}  // namespace

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto field = runtime.create_field<int>("field", tiles);
  for (const char* name : {"east", "west"}) fs::create_directory(name);
  fs::current_path("east");
  RandomChanges changes(std::stoi(arguments[1]));
  std::vector<reprise::Future<std::array<char, 512>>> descriptions;
  for (int step = 0; step < std::stoi(arguments[2]); ++step) {
    for (int count = step % 4; count != 0; --count) changes.make_change();
    descriptions.push_back(runtime.launch<describe_context>(field[tiles[step % 4]], step));
    if (step % 10 == 0) runtime.launch<write_output>(field[tiles[step % 4]], "../outputs/" + std::to_string(step));
  }
  for (const auto& description : descriptions) std::cout << runtime.wait(description).data() << '\n';
}
