// The fields of /proc/PID/status. The functions throw std::system_error if the process has ended.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include <system_error>

#include "files/memory_file.hpp"

namespace reprise::files {

inline int read_status_field(pid_t pid, std::string_view label, int base) {
  const std::string path = fmt::format("/proc/{}/status", pid);
  const std::string status =
      read_bytes(Descriptor(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open", path)));
  const std::size_t offset = status.find(label);
  if (offset == std::string::npos) throw std::system_error(ESRCH, std::generic_category());
  return std::stoi(status.substr(offset + label.size()), nullptr, base);
}

/// Unlike umask(2), this does not change the mask for a moment.
inline mode_t read_umask(pid_t pid) { return read_status_field(pid, "\nUmask:", 8); }

}  // namespace reprise::files
