#include "supervision/process_fork.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <vector>

#include "platform/background_threads.hpp"
#include "supervision/program_streams.hpp"

namespace reprise {
namespace {

namespace fs = std::filesystem;

constexpr Duration pause_timeout = std::chrono::milliseconds(5);
/// A thread can be parked with a mutex that another one needs, and then only a new attempt helps.
constexpr int max_pause_attempt_count = 7;

/// How the copy replaces one descriptor of the program.
struct Replacement {
  int descriptor = 0;
  std::optional<std::size_t> stream;  ///< The stream that it duplicates. Otherwise it is a file, which is opened again.
  off_t offset = 0;
};

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

bool is_same_file(const struct stat& status, const std::string& path) {
  struct stat other {};
  return stat(path.c_str(), &other) == 0 && other.st_dev == status.st_dev && other.st_ino == status.st_ino;
}

/// Returns nothing if the copy can share `descriptor`.
std::optional<Replacement> plan_replacement(int descriptor, const struct stat& status) {
  // From a file that is open for both reading and writing, the copy would read what this process writes later.
  const bool is_read_write = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR;
  if ((S_ISREG(status.st_mode) && !is_read_write) || S_ISDIR(status.st_mode))
    return Replacement{descriptor, std::nullopt, lseek(descriptor, 0, SEEK_CUR)};
  if (S_ISCHR(status.st_mode) && major(status.st_rdev) == MEM_MAJOR) return std::nullopt;
  for (std::size_t index = 0; index < stream_count; ++index) {
    if (is_same_file(status, get_descriptor_path(program_descriptors[index]))) return Replacement{descriptor, index};
  }
  // A new process would inherit this one too.
  if (is_same_file(status, fmt::format("/proc/{}/fd/{}", getppid(), descriptor))) return std::nullopt;
  throw std::runtime_error("the program has opened " + fs::read_symlink(get_descriptor_path(descriptor)).string());
}

/// Throws if the copy would see this process's later writes to memory.
void check_shared_mappings() {
  std::ifstream file("/proc/self/maps");
  for (std::string range, permissions, rest; std::getline(file >> range >> permissions, rest);) {
    if (permissions[1] == 'w' && permissions[3] == 's' && rest.find("/memfd:reprise") == std::string::npos)
      throw std::runtime_error("the program has a writable shared mapping");
  }
}

std::vector<int> list_numbered_entries(const char* directory) {
  std::vector<int> numbers;
  for (const auto& entry : fs::directory_iterator(directory)) numbers.push_back(std::stoi(entry.path().filename()));
  return numbers;
}

void replace_descriptor(const Replacement& replacement, const StreamEnds& streams) {
  const int descriptor = replacement.descriptor;
  Descriptor file;
  if (!replacement.stream) {
    file = Descriptor(
        open(get_descriptor_path(descriptor).c_str(), fcntl(descriptor, F_GETFL) & ~(O_NOFOLLOW | O_TMPFILE)));
    lseek(file.get(), replacement.offset, SEEK_SET);
  }
  const int flags = (fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  if (dup3(replacement.stream ? streams[*replacement.stream].get() : file.get(), descriptor, flags) < 0) std::_Exit(1);
}

/// Returns 0 in the copy. The intermediate process exits, so that the agent, a subreaper, inherits the copy.
pid_t fork_twice(const ProgramStreams& streams) {
  const pid_t intermediate_pid = check_system_call(fork(), "cannot fork");
  pid_t pid = -1;
  if (intermediate_pid == 0) {
    pid = fork();
    if (pid == 0) return 0;
    setpgid(pid, pid);
    std::_Exit(write(streams.program_ends[standby_stream].get(), &pid, sizeof(pid)) < 0 ? 1 : 0);
  }
  TEMP_FAILURE_RETRY(waitpid(intermediate_pid, nullptr, 0));
  recv(streams.agent_ends[standby_stream].get(), &pid, sizeof(pid), MSG_DONTWAIT);
  if (pid < 0) throw std::runtime_error("cannot fork a second time");
  return pid;
}

bool fork_paused_process(std::uint64_t position) {
  std::vector<Replacement> replacements;
  std::vector<int> runtime_descriptors;
  for (const int descriptor : list_numbered_entries("/proc/self/fd")) {
    struct stat status {};
    if (Descriptor::is_owned(descriptor)) {
      runtime_descriptors.push_back(descriptor);
    } else if (fstat(descriptor, &status) == 0) {
      if (const auto replacement = plan_replacement(descriptor, status)) replacements.push_back(*replacement);
    }
  }
  ProgramStreams streams;
  const pid_t pid = fork_twice(streams);
  if (pid == 0) {
    for (const int descriptor : runtime_descriptors) Descriptor::close_abandoned(descriptor);
    for (const Replacement& replacement : replacements) replace_descriptor(replacement, streams.program_ends);
    return true;
  }
  // Counted only now, because a library that supports fork, such as OpenBLAS, ends its threads in a fork handler.
  // The copy exits when its streams close.
  if (list_numbered_entries("/proc/self/task").size() != 1 + count_background_threads())
    throw std::runtime_error("the program has threads of its own");
  send_forked_process(program_descriptors[standby_stream], {pid, position, std::move(streams.agent_ends)});
  return false;
}

}  // namespace

bool fork_standby_process(std::uint64_t position) {
  if (getpgrp() != getpid()) throw std::runtime_error("a wrapper has started the program without exec");
  check_shared_mappings();
  std::cout.flush();
  std::fflush(nullptr);
  for (int count = 1; !pause_background_threads(pause_timeout * (1 << count)); ++count) {
    if (count == max_pause_attempt_count) throw std::runtime_error("a background thread stays busy");
  }
  try {
    const bool is_copy = fork_paused_process(position);
    is_copy ? forget_background_threads() : resume_background_threads();
    return is_copy;
  } catch (...) {
    resume_background_threads();
    throw;
  }
}

}  // namespace reprise
