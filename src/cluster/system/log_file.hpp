#pragma once

#include <filesystem>
#include <string_view>

namespace reprise::cluster {

/// Creates the file if it is missing. Throws std::system_error.
void append_to_file(const std::filesystem::path& path, std::string_view text);

/// Prints the first `error` of this process on standard error.
void report_log_error(const std::system_error& error);

/// Appends `text` to the file `path`. A file of over 16 MiB first replaces `path` + ".old". A full disk must not end
/// the run, so errors only go to report_log_error().
void append_log(const std::filesystem::path& path, std::string_view text);

}  // namespace reprise::cluster
