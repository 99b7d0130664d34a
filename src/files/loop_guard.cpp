#include "files/loop_guard.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <functional>

#include "files/process_status.hpp"
#include "files/server_link.hpp"

namespace reprise::files {
namespace {

/// Every checkpoint holds the declarations that its jump repeats.
constexpr std::size_t max_declaration_bytes = std::size_t{8} << 20;

/// Whether `descriptor` is a pipe to another process than the agent. The transport's pipes do not block.
bool is_program_pipe(int descriptor, const std::filesystem::path& link) {
  std::error_code ignored;
  return is_fifo(link, ignored) && (descriptor <= STDERR_FILENO || (fcntl(descriptor, F_GETFL) & O_NONBLOCK) == 0) &&
         !is_agent_pipe(descriptor);
}

/// The skipped iterations may advance the offset of a file, or only that of a library's buffer, and may exchange data
/// with another process.
std::string find_open_stream() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (std::error_code ignored;
        fcntl(descriptor, F_GETSIG) == program_descriptor_signal && !is_character_file(entry.path(), ignored))
      return fmt::format("{} is open at the start of the loop", read_symlink(entry.path(), ignored).string());
    if (is_program_pipe(descriptor, entry.path()))
      return fmt::format("descriptor {} of the program is a pipe to another process", descriptor);
  }
  return "";
}

}  // namespace

LoopGuard::LoopGuard() {
  if (!has_server()) return;
  path_call_count_ = get_path_call_count();
  initial_state_ = read_process_state();
  lasting_obstacle_ = find_open_stream();
  if (lasting_obstacle_.empty() && LoopWriteDetector().has_written())
    lasting_obstacle_ = "a child process exists, or a file is open for writing, at the start of the loop";
  set_declaration_listener(std::bind_front(&LoopGuard::add_declaration, this));
}

LoopGuard::~LoopGuard() {
  if (has_server()) set_declaration_listener({});
}

LoopGuard::ProcessState LoopGuard::read_process_state() {
  std::error_code ignored;
  ProcessState state{std::filesystem::current_path(ignored), read_umask(getpid())};
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable)
    state.environment_hash += XXH3_64bits(*variable, std::strlen(*variable));
  return state;
}

void LoopGuard::add_declaration(const PathDeclaration& declaration) {
  if (!lasting_obstacle_.empty()) return;
  declarations_.add_declaration(declaration);
  if (declarations_.get_byte_count() > max_declaration_bytes)
    set_lasting_obstacle(
        fmt::format("the paths of the loop's output files exceed {} MiB", max_declaration_bytes >> 20));
}

void LoopGuard::set_lasting_obstacle(std::string obstacle) {
  if (lasting_obstacle_.empty()) lasting_obstacle_ = std::move(obstacle);
}

const std::string& LoopGuard::find_lasting_obstacle() {
  if (lasting_obstacle_.empty() && get_path_call_count() != path_call_count_)
    lasting_obstacle_ = fmt::format("code outside tasks has used {} in the loop", get_last_used_path());
  return lasting_obstacle_;
}

std::string LoopGuard::find_temporary_obstacle() const {
  if (!has_server()) return "";
  const ProcessState state = read_process_state();
  if (state.working_directory != initial_state_.working_directory) return "the loop has changed the working directory";
  if (state.umask != initial_state_.umask) return "the loop has changed the umask";
  if (state.environment_hash != initial_state_.environment_hash) return "the loop has changed the environment";
  return has_child_process() ? "the loop has started a child process, which still exists" : "";
}

}  // namespace reprise::files
