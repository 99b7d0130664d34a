#include "cli/request_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "cli/run_directory.hpp"
#include "encoding/serialization.hpp"

namespace reprise::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UserRequest, id, drained_nodes, active_count, hosts, failure_domains)

namespace {

constexpr const char* request_extension = ".request";
constexpr const char* answer_extension = ".answer";
constexpr std::string_view file_prefix = "membership-";

Path get_path(const Path& status_directory, const std::string& id, const char* extension) {
  return status_directory / (std::string(file_prefix) + id + extension);
}

std::vector<Path> list_files(const Path& status_directory, const char* extension) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(status_directory, error), end; entry != end; entry.increment(error)) {
    const Path& path = entry->path();
    if (path.extension() == extension && path.filename().native().starts_with(file_prefix)) paths.push_back(path);
  }
  return paths;
}

/// Returns the content of the file `path`, and removes it.
std::optional<std::string> take_file(const Path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  std::optional<std::string> content;
  if (S_ISREG(status.st_mode) && (status.st_uid == geteuid() || status.st_uid == 0)) {
    std::ifstream stream(path);
    content.emplace(std::istreambuf_iterator<char>(stream), std::istreambuf_iterator<char>());
  }
  unlink(path.c_str());
  return content;
}

}  // namespace

void write_request(const Path& status_directory, const UserRequest& request) {
  replace_file(get_path(status_directory, request.id, request_extension), serialize_line(request));
}

std::optional<std::string> withdraw_request(const Path& status_directory, const std::string& id) {
  take_file(get_path(status_directory, id, request_extension));
  return take_file(get_path(status_directory, id, answer_extension));
}

std::vector<UserRequest> take_requests(const Path& status_directory) {
  std::vector<UserRequest> requests;
  for (const Path& path : list_files(status_directory, request_extension)) {
    try {
      auto request = deserialize_line<UserRequest>(take_file(path).value_or(""));
      if (get_path(status_directory, request.id, request_extension) == path) requests.push_back(std::move(request));
    } catch (const std::exception&) {
      continue;
    }
  }
  return requests;
}

void answer_request(const Path& status_directory, const std::string& id, const std::string& error) try {
  replace_file(get_path(status_directory, id, answer_extension), error);
} catch (const std::system_error&) {  // The command repeats its request.
}

void clear_requests(const Path& status_directory) {
  for (const char* extension : {request_extension, answer_extension}) {
    for (const Path& path : list_files(status_directory, extension)) unlink(path.c_str());
  }
}

}  // namespace reprise::cli
