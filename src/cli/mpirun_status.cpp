#include "cli/mpirun_status.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "files/server/system_files.hpp"

namespace reprise::cli {

void report_failure_to_mpirun() {
  constexpr auto exit_delay = std::chrono::seconds(2);
  const char* has_recovery = std::getenv("OMPI_MCA_orte_enable_recovery");
  if (has_recovery == nullptr || std::string_view(has_recovery) != "1") return;
  for (pid_t pid = getppid(); pid > 1; pid = files::read_parent_pid(pid)) {
    const std::filesystem::path directory = fmt::format("/proc/{}", pid);
    // mpirun and mpiexec are links to this program.
    if (std::error_code ignored; read_symlink(directory / "exe", ignored).filename() != "orterun") continue;
    // A second signal would make it exit without cleaning up.
    const Descriptor lock(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return;
    std::this_thread::sleep_for(exit_delay);
    if (faccessat(lock.get(), "status", F_OK, 0) == 0) kill(pid, SIGTERM);  // Otherwise `pid` may have been reused.
    return;
  }
}

void report_early_failure_to_mpirun() {
  on_exit(
      [](int status, void*) {
        if (status != 0) report_failure_to_mpirun();
      },
      nullptr);
}

}  // namespace reprise::cli
