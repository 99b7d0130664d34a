// Usage: action_program ACTION...
//
//   sh:COMMAND       runs a shell command outside tasks, and prints its exit status
//   task:COMMAND     runs it in a task of the last node, and prints what it has printed
//   launch:COMMAND   starts that task, and does not wait for it
//   output:PATH      a task of the last node writes the number of the action. skipped:PATH has a false predicate
//   points:PATH      an index launch writes that number to PATH with 0 and with 1 in the place of {}
//   save:PATH        adds 1 to the state, and saves it. load:PATH loads and prints it
//   save-many:COUNT  saves the state under COUNT long names in the store ./many
//   open:PATH        opens the file for appending, and leaves it open. Prints whether its inode is the previous one's
//   append:PATH      appends the iteration to the file, and closes it
//   size:PATH        appends the file's size, or -1, to ./sizes, and prints it through a global that a task reads
//   open-size:PATH   does the same with a descriptor that is open for reading and writing
//   remove:PATH      calls remove_all, and prints the count through that global
//   call:NAME        calls a function of ./plugin.so. task-call:NAME calls it in a task of each node
//   checkpoint:NAME  waits for a checkpoint
//   crash:PATH       kills the first process that gets here and can create the directory PATH
//   gate:PATH        creates the directory PATH-reached, and waits until PATH exists
//   loop:COUNT       repeats the remaining actions with registered loop state. $STEP is the iteration
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <regex>
#include <reprise/reprise.hpp>

#include "../bugs/programs/direct_calls.h"

namespace {

std::int64_t global_file_size = 0;

std::int64_t get_global_file_size(reprise::ReadWrite<double> /*tile*/) { return global_file_size; }
void increment_tile(reprise::ReadWrite<double> tile) { tile[0] += 1; }
bool return_false() { return false; }

void write_number(reprise::Read<double> /*tile*/, int number, reprise::OutputFile file) {
  usleep(20'000);
  std::ofstream(file.staging_path) << number << '\n';
}

std::vector<char> capture_command(reprise::Read<double> /*tile*/, std::string_view command) {
  std::FILE* pipe = popen(std::string(command).c_str(), "r");
  std::vector<char> text(4096);
  text.resize(std::fread(text.data(), 1, text.size(), pipe));
  pclose(pipe);
  return text;
}

void call_plugin(const std::string& name) {
  static void* const plugin = dlopen("./plugin.so", RTLD_NOW);
  reinterpret_cast<void (*)()>(dlsym(plugin, name.c_str()))();
}

bool call_plugin_in_task(reprise::ReadWrite<double> /*tile*/, std::string_view name) {
  call_plugin(std::string(name));
  return true;
}

class ActionProgram {
 public:
  void run_actions(std::span<char*> actions) {
    for (std::size_t index = 0; index < actions.size(); ++index) {
      const std::string action = std::regex_replace(actions[index], std::regex("\\$STEP"), std::to_string(step_));
      const std::string argument = action.substr(action.find(':') + 1);
      if (!action.starts_with("loop:")) {
        run_action(action.substr(0, action.find(':')), argument, index);
        continue;
      }
      for (int step = 0; step < std::stoi(argument); ++step) {
        runtime_.register_loop_state(step);
        std::cerr << "iteration " << step << '\n';
        step_ = step;
        run_actions(actions.subspan(index + 1));
      }
      return;
    }
  }

 private:
  void run_action(const std::string& name, const std::string& argument, int number) {
    if (name == "sh") {
      const int status = std::system(argument.c_str());
      // All nodes must get the same status.
      runtime_.launch<capture_command>(state_[tiles_[1]], ": " + std::to_string(status));
      if (status != 0) std::cout << "status " << WEXITSTATUS(status) << '\n';
    } else if (name == "task") {
      const std::vector<char> text = runtime_.wait(runtime_.launch<capture_command>(state_[tiles_[1]], argument));
      std::cout << std::string_view(text.data(), text.size());
    } else if (name == "launch") {
      runtime_.launch<capture_command>(state_[tiles_[1]], argument);
      runtime_.flush_launches();
    } else if (name == "output") {
      runtime_.launch<write_number>(state_[tiles_[1]], number, argument);
    } else if (name == "points") {
      runtime_.launch_index<write_number>(2, state_[tiles_], number, argument);
    } else if (name == "skipped") {
      runtime_.launch_if<write_number>(runtime_.launch<return_false>(), state_[tiles_[1]], number, argument);
    } else if (name == "save") {
      runtime_.launch_index<increment_tile>(2, state_[tiles_]);
      runtime_.save_fields(argument, {{"state", state_}});
    } else if (name == "save-many") {
      std::vector<reprise::NamedField> fields;
      for (int index = std::stoi(argument); index > 0; --index)
        fields.push_back({std::string(200, 'a') + std::to_string(index), state_});
      runtime_.save_fields("many", fields);
    } else if (name == "load") {
      runtime_.load_fields(argument, {{"state", state_}});
      std::cout << "loaded " << runtime_.read(state_[tiles_[1]])[0] << '\n';
    } else if (name == "open") {
      struct stat status {};
      fstat(open(argument.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), &status);
      std::cout << (std::exchange(inode_, status.st_ino) == status.st_ino ? "same\n" : "new\n");
    } else if (name == "append") {
      std::ofstream(argument, std::ios::app) << step_ << '\n';
    } else if (name == "size" || name == "open-size") {
      struct stat status {};
      const int result =
          name == "size" ? stat(argument.c_str(), &status) : fstat(open(argument.c_str(), O_RDWR), &status);
      global_file_size = result == 0 ? status.st_size : -1;
      std::cout << runtime_.wait(runtime_.launch<get_global_file_size>(state_[tiles_[1]])) << '\n';
      std::ofstream("sizes", std::ios::app) << global_file_size << '\n';
    } else if (name == "remove") {
      global_file_size = std::filesystem::remove_all(argument);
      std::cout << runtime_.wait(runtime_.launch<get_global_file_size>(state_[tiles_[1]])) << '\n';
    } else if (name == "call") {
      call_plugin(argument);
    } else if (name == "task-call") {
      for (const int index : {0, 1})
        runtime_.wait(runtime_.launch<call_plugin_in_task>(state_[tiles_[index]], argument));
    } else if (name == "checkpoint") {
      runtime_.wait(argument.empty() ? runtime_.request_checkpoint() : runtime_.request_checkpoint(argument));
    } else if (name == "gate") {
      create_directory_directly((argument + "-reached").c_str());
      while (syscall(SYS_faccessat, AT_FDCWD, argument.c_str(), F_OK) != 0) usleep(10'000);
    } else if (name == "crash" && create_directory_directly(argument.c_str()) == 0) {
      raise(SIGKILL);
    }
  }

  reprise::Runtime runtime_;
  reprise::Partition tiles_ = runtime_.create_partition(1 << 17, 2);  ///< Each is one chunk of a store.
  reprise::Field<double> state_ = runtime_.create_field<double>("state", tiles_);
  int step_ = 0;
  ino_t inode_ = 0;
};

}  // namespace

int main(int argument_count, char** arguments) {
  ActionProgram().run_actions({arguments + 1, arguments + argument_count});
}
