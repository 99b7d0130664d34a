#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace reprise::cluster {

/// For a copy of what the program prints, whose destination may be private.
inline constexpr mode_t private_log_mode = 0600;

/// Creates the file if it is missing. Throws std::system_error.
void append_to_file(const std::filesystem::path& path, std::string_view text, mode_t mode = private_log_mode);

/// Prints the first `error` of this process on standard error.
void report_log_error(const std::system_error& error);

/// Appends `text` to the file `path`. A file of over 16 MiB first replaces `path` + ".old". A full disk must not end
/// the run, so errors only go to report_log_error().
void append_log(const std::filesystem::path& path, std::string_view text, mode_t mode = private_log_mode);

}  // namespace reprise::cluster
