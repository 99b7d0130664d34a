// Acts on the files in data/ at random, outside tasks. It prints the result of each operation and passes it to a task,
// so a node or a recovery that gets another result fails the run.
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <random>
#include <reprise/reprise.hpp>
#include <set>

namespace promises {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t tile_count = 8;

struct Options {
  std::uint32_t seed = 1;
  int step_count = 300;
  int task_microseconds = 1000;
  bool is_reading_outputs = false;
  bool is_synchronous = false;
};

std::string read_text(const std::string& path) {
  std::ifstream file(path);
  return file ? (std::ostringstream() << file.rdbuf()).str() : "absent";
}

std::uint64_t hash_text(std::string_view text) { return std::hash<std::string_view>()(text); }

std::string format_result(long result) { return result < 0 ? strerrorname_np(errno) : "ok"; }

std::string join_names(const std::set<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += name + ' ';
  return text;
}

std::uint64_t update_tile(reprise::ReadWrite<std::uint64_t> tile, std::uint64_t result_hash, int microseconds) {
  usleep(microseconds);
  return tile[0] = tile[0] * 31 + result_hash + hash_text(read_text("data/table"));
}

void write_tile(reprise::Read<std::uint64_t> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << tile[0] << '\n';
}

class FileProgram {
 public:
  explicit FileProgram(const Options& options) : options_(options), random_(options.seed) {}

  void run_steps() {
    for (int index = 0; index < 20; ++index) apply_operation(false);
    std::ofstream log("data/log");
    reprise::Runtime& runtime = runtime_.emplace();
    tiles_ = runtime.create_partition(tile_count, tile_count);
    state_ = runtime.create_field<std::uint64_t>("state", tiles_);
    for (int step = 0; step < options_.step_count; ++step) {
      for (int index = 0; index < 3; ++index) apply_operation(true);
      const auto values =
          runtime.launch_index<update_tile>(tile_count, state_[tiles_], result_hash_, options_.task_microseconds);
      if (draw(4) == 0) log << runtime.wait(runtime.reduce(reprise::Reduction::sum, values)) << '\n';
      if (draw(20) == 0) log.flush();
    }
    std::cout << "checksum " << runtime.compute_checksum() << '\n';
    runtime.finish();
    for (int index = 0; index < 20; ++index) apply_operation(false);
  }

 private:
  std::uint32_t draw(std::uint32_t count) { return random_() % count; }

  std::string draw_directory() {
    std::string path = "data/d" + std::to_string(draw(3));
    if (draw(4) == 0) path += "/d" + std::to_string(draw(2));
    drawn_paths_ += ' ' + path;
    return path;
  }
  std::string draw_file() {
    const std::string name = "/f" + std::to_string(draw(4));
    const std::string directory = draw(3) == 0 ? "data" : draw_directory();
    drawn_paths_ += (directory == "data" ? " data" : "") + name;
    return directory + name;
  }

  void wait_for_tasks() {
    try {
      runtime_->describe_store("data/absent.zarr");  // It publishes the earlier outputs first.
    } catch (const reprise::Error&) {
    }
  }

  void apply_operation(bool can_launch) {
    if (can_launch && options_.is_synchronous) wait_for_tasks();
    const std::uint32_t group = draw(can_launch ? 10 : 8);
    const std::string path = draw_file();
    const std::string result = group < 3   ? write_file(path)
                               : group < 5 ? change_entry(path)
                               : group < 8 ? inspect_file(path)
                                           : use_task_file();
    std::cout << ++operation_count_ << std::exchange(drawn_paths_, {}) << ": " << result << '\n';
    result_hash_ = result_hash_ * 31 + hash_text(result);
  }

  std::string write_file(const std::string& path) {
    const std::string line = std::to_string(result_hash_) + '\n';
    constexpr std::array flags{O_WRONLY | O_CREAT | O_TRUNC, O_WRONLY | O_CREAT | O_APPEND, O_RDWR | O_CREAT, O_RDWR,
                               O_WRONLY | O_CREAT | O_EXCL};
    switch (const std::uint32_t choice = draw(flags.size() + 3)) {
      case flags.size():
        return "truncate " + format_result(truncate(path.c_str(), draw(30)));
      case flags.size() + 1: {
        std::FILE* stream = std::fopen(path.c_str(), "a");
        if (stream == nullptr) return "fopen " + format_result(-1);
        std::fprintf(stream, "at %ld: %s", std::ftell(stream), line.c_str());
        return "fclose " + format_result(std::fclose(stream));
      }
      case flags.size() + 2: {
        std::string temporary_path = path + ".XXXXXX";
        const int descriptor = mkstemp(temporary_path.data());
        if (descriptor < 0) return "mkstemp " + format_result(-1);
        dprintf(descriptor, "%s", line.c_str());
        close(descriptor);
        return "replace " + format_result(rename(temporary_path.c_str(), path.c_str()));
      }
      default:
        const int descriptor = open(path.c_str(), flags[choice], 0644);
        if (descriptor < 0) return "open " + format_result(-1);
        lseek(descriptor, draw(10), SEEK_SET);
        const std::string result = format_result(write(descriptor, line.data(), line.size()));
        close(descriptor);
        return "write " + result;
    }
  }

  std::string change_entry(const std::string& path) {
    const std::string directory = draw_directory();
    std::error_code error;
    switch (draw(16)) {
      case 0:
        return "unlink " + format_result(unlink(path.c_str()));
      case 1:
      case 2:
        return "rename " + format_result(rename(path.c_str(), draw_file().c_str()));
      case 3:
        return "rename directory " + std::to_string(rename(directory.c_str(), draw_directory().c_str()));
      case 4:
        return "rmdir " + format_result(rmdir(directory.c_str()));
      case 5:
        return "remove_all " + std::to_string(fs::remove_all(directory, error));
      case 6:
        return "symlink " + format_result(symlink("f0", path.c_str()));
      case 7:
        return run_shell_command(path, directory);
      case 8:
      case 9:
        return "link " + format_result(link(path.c_str(), draw_file().c_str()));
      case 10:
        return "chmod " + format_result(chmod(path.c_str(), 0600 | draw(0200)));
      case 11: {
        const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {draw(1000), 0}}};
        struct stat status {};
        if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0) stat(path.c_str(), &status);
        return "time " + std::to_string(status.st_mtime);
      }
      default:
        return "mkdir " + format_result(mkdir(directory.c_str(), 0755));
    }
  }

  std::string run_shell_command(const std::string& path, const std::string& directory) {
    const std::array commands{
        "echo child >> " + path,        "mkdir -p " + directory + " && cd " + directory + " && ls > f1",
        "rm -r " + directory,           "cp " + path + ' ' + directory,
        "mv " + path + ' ' + directory, "sed -i s/1/one/ " + path};
    const std::string& command = commands[draw(commands.size())];
    return command + ' ' + std::to_string(std::system(("exec 2> /dev/null; " + command).c_str()));
  }

  std::string inspect_file(const std::string& path) {
    static std::set<std::string> names;
    names.clear();
    std::error_code error;
    switch (draw(9)) {
      case 0:
        return "size " + std::to_string(fs::file_size(path, error));
      case 1:
        return "access " + format_result(access(path.c_str(), W_OK));
      case 2:
        for (const fs::path& entry : fs::directory_iterator(draw_directory(), error)) names.insert(entry);
        return "list " + join_names(names);
      case 3: {
        glob_t matches{};
        glob("data/d*/f[01]", 0, nullptr, &matches);
        names.insert(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
        globfree(&matches);
        return "glob " + join_names(names);
      }
      case 4: {
        const auto add_name = [](const char* name, const struct stat*, int, FTW*) { return names.insert(name), 0; };
        nftw(draw_directory().c_str(), add_name, 8, FTW_PHYS);
        return "walk " + join_names(names);
      }
      case 5:
        return "mode " + std::to_string(static_cast<int>(fs::status(path, error).permissions()));
      default:
        return "read " + std::to_string(hash_text(read_text(path)));
    }
  }

  /// The other operations reach the outputs only if those are in their directories.
  std::string use_task_file() {
    const std::string directory = (options_.is_reading_outputs ? "data/d" : "data/outputs") + std::to_string(draw(3));
    const std::string path = directory + "/f" + std::to_string(draw(4));
    const std::string store = "data/state" + std::to_string(draw(2)) + ".zarr";
    std::error_code error;
    switch (draw(14)) {
      case 0:
        std::ofstream("data/table") << result_hash_;
        return "table";
      case 1:
        return "remove output " + format_result(remove(path.c_str()));
      case 2:
        fs::remove_all(directory);
        return "remove outputs";
      case 3:
        return "output exists " + std::to_string(fs::exists(path, error));
      case 4:
      case 5:
        runtime_->save_fields(store, {{"state", state_}});
        return "save " + store;
      case 6:
        if (options_.is_reading_outputs && fs::exists(store)) runtime_->load_fields(store, {{"state", state_}});
        return "load " + store;
      case 7:
        fs::remove_all(store);
        return "remove " + store;
      default:
        if (fs::is_symlink(path, error) || fs::is_symlink(directory) || fs::is_regular_file(directory))
          return "no output";
        runtime_->launch<write_tile>(state_[tiles_[draw(tile_count)]], path);
        return "output " + path;
    }
  }

  const Options options_;
  std::mt19937 random_;
  std::uint64_t result_hash_ = 0;
  std::uint64_t operation_count_ = 0;
  std::string drawn_paths_;  ///< For the current operation.
  std::optional<reprise::Runtime> runtime_;
  reprise::Partition tiles_;
  reprise::Field<std::uint64_t> state_;
};

}  // namespace
}  // namespace promises

int main(int argument_count, char** arguments) {
  promises::Options options;
  CLI::App app("Acts on the files in data/ at random, outside tasks.");
  app.add_option("--seed", options.seed)->capture_default_str();
  app.add_option("--steps", options.step_count)->capture_default_str();
  app.add_option("--task-us", options.task_microseconds, "Sleep of a task")->capture_default_str();
  app.add_flag("--read-outputs", options.is_reading_outputs, "Also read and rename the outputs of tasks");
  app.add_flag("--synchronous", options.is_synchronous, "Wait for all tasks before each operation");
  CLI11_PARSE(app, argument_count, arguments);
  promises::FileProgram(options).run_steps();
}
