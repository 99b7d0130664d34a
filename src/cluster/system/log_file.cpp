#include "cluster/system/log_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>

#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {

void append_to_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  Descriptor file = open_descriptor(path, O_WRONLY | O_CREAT | O_APPEND, mode);
  check_system_call(write_all(file.get(), text) ? file.close() : -1, "cannot write", path.native());
}

void report_log_error(const std::system_error& error) {
  static std::atomic_flag has_reported_error;
  if (!has_reported_error.test_and_set())
    write_all(STDERR_FILENO, fmt::format("reprise: {}; the log is incomplete\n", error.what()));
}

void append_log(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  constexpr std::uintmax_t max_log_bytes = std::uintmax_t{16} << 20;
  try {
    std::error_code error;
    const std::uintmax_t size = file_size(path, error);
    if (!error && size > max_log_bytes) rename(path, std::filesystem::path(path) += ".old");
    append_to_file(path, text, mode);
  } catch (const std::system_error& error) {
    report_log_error(error);
  }
}

}  // namespace reprise::cluster
