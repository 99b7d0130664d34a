#include "runtime/crash_report.hpp"

#include <cxxabi.h>
#include <elfutils/libdwfl.h>
#include <execinfo.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <span>

#include "platform/descriptor.hpp"
#include "supervision/agent_link_serialization.hpp"
#include "supervision/line_stream.hpp"
#include "supervision/process_link.hpp"

namespace reprise {
namespace {

// The agent shows the last 4 KiB of standard error, which must also hold the task's name.
constexpr std::size_t max_frame_count = 12;
constexpr std::size_t max_name_length = 100;
constexpr unsigned symbol_timeout_seconds = 5;

bool should_wait_for_debugger = false;

std::string demangle_name(const char* symbol) {
  char* name = abi::__cxa_demangle(symbol, nullptr, nullptr, nullptr);
  std::string result = name != nullptr ? name : symbol;
  std::free(name);
  return result.size() > max_name_length ? result.substr(0, max_name_length) + "..." : result;
}

void write_frames(std::span<void* const> frames) {
  // The standard search for separate debugging information may use the network.
  const auto find_nothing = [](Dwfl_Module*, void**, const char*, Dwarf_Addr, const char*, const char*, GElf_Word,
                               char**) { return -1; };
  const Dwfl_Callbacks callbacks{dwfl_linux_proc_find_elf, find_nothing, nullptr, nullptr};
  Dwfl* process = dwfl_begin(&callbacks);
  dwfl_linux_proc_report(process, getpid());
  dwfl_report_end(process, nullptr, nullptr);
  bool has_program_frame = false;
  for (std::size_t index = 0; index < std::min(frames.size(), max_frame_count); ++index) {
    // All but the first are return addresses, which may belong to the next line.
    const Dwarf_Addr address = reinterpret_cast<std::uintptr_t>(frames[index]) - (index == 0 ? 0 : 1);
    Dwfl_Module* module = dwfl_addrmodule(process, address);
    Dwarf_Addr start = 0;
    const char* object = dwfl_module_info(module, nullptr, &start, nullptr, nullptr, nullptr, nullptr, nullptr);
    const std::string object_name = Path(object != nullptr ? object : "").filename();
    const bool is_runtime_frame = object_name.starts_with("libreprise.");
    if (is_runtime_frame && has_program_frame) return;
    has_program_frame |= !is_runtime_frame && !object_name.starts_with("libc.");
    const char* symbol = dwfl_module_addrname(module, address);
    int line = 0;
    const char* file = dwfl_lineinfo(dwfl_module_getsrc(module, address), nullptr, &line, nullptr, nullptr, nullptr);
    write_all(STDERR_FILENO, fmt::format("  #{} {} at {}\n", index, symbol != nullptr ? demangle_name(symbol) : "?",
                                         file != nullptr ? fmt::format("{}:{}", file, line)
                                                         : fmt::format("{}+{:#x}", object_name, address - start)));
  }
}

void announce_waiting_process(pid_t pid) {
  utsname system{};
  uname(&system);
  const std::string message =
      fmt::format("the crashed program waits for a debugger; on {}, run: gdb -p {}", system.nodename, pid);
  write_all(STDERR_FILENO, "reprise: " + message + '\n');
  if (get_link_descriptor() >= 0) write_all(get_link_descriptor(), serialize_line(ProgramMessage(LongTask{message})));
}

bool has_debugger() {
  std::array<char, 1024> status{};
  const Descriptor file(open("/proc/self/status", O_RDONLY));
  return read(file.get(), status.data(), status.size() - 1) > 0 &&
         std::string_view(status.data()).find("TracerPid:\t0\n") == std::string_view::npos;
}

}  // namespace

void prepare_crash_report() {
  void* frame = nullptr;
  backtrace(&frame, 1);
  should_wait_for_debugger = std::getenv(debugger_variable) != nullptr;
}

void write_crash_report(const void* fault_address) {
  // Other tasks often crash in the same way, and must not end the process before the first report is complete.
  static std::atomic_flag has_crashed;
  static std::atomic<bool> is_reported;
  if (has_crashed.test_and_set()) {
    while (!is_reported) usleep(10'000);
    return;
  }
  std::array<void*, 32> buffer{};
  const std::span frames(buffer.data(), backtrace(buffer.data(), buffer.size()));
  // The heap may be corrupt or locked, so a child process reads the symbols. fork() would wait for that lock.
  const auto child = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  if (child == 0) {
    for (const int signal_number : {SIGALRM, SIGSEGV, SIGBUS, SIGABRT}) std::signal(signal_number, SIG_DFL);
    alarm(symbol_timeout_seconds);
    if (should_wait_for_debugger) announce_waiting_process(getppid());
    write_frames({std::ranges::find(frames, fault_address), frames.end()});
    _exit(0);
  }
  if (should_wait_for_debugger) prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  while (should_wait_for_debugger && !has_debugger()) usleep(10'000);
  is_reported = true;
}

}  // namespace reprise
