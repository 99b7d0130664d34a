#include "cli/request_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "cli/run_directory.hpp"
#include "encoding/serialization.hpp"

namespace reprise::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UserRequest, drained_nodes, active_count, hosts, failure_domains)

namespace {

constexpr const char* request_file_name = "membership-request";
constexpr const char* refusal_file_name = "membership-refusal";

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
  replace_file(status_directory / request_file_name, serialize_line(request));
}

std::optional<std::string> withdraw_request(const Path& status_directory) {
  take_file(status_directory / request_file_name);
  return take_file(status_directory / refusal_file_name);
}

std::optional<UserRequest> take_request(const Path& status_directory) try {
  const auto content = take_file(status_directory / request_file_name);
  return content ? std::optional(deserialize_line<UserRequest>(*content)) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

void refuse_request(const Path& status_directory, const std::string& message) try {
  replace_file(status_directory / refusal_file_name, message);
} catch (const std::system_error&) {  // The command repeats its request.
}

}  // namespace reprise::cli
