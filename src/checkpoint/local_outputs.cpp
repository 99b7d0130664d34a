#include "checkpoint/local_outputs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>
#include <system_error>

#include "checkpoint/format.hpp"
#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

/// Names the machine and the PID namespace, within which the process id that follows it identifies a file's owner.
std::string create_name_prefix() {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  std::error_code ignored;
  const std::string scope = host.data() + std::filesystem::read_symlink("/proc/self/ns/pid", ignored).string();
  return fmt::format(".reprise-{:016x}-", storage::compute_checksum(scope)[0]);
}

class LocalOutputService final : public OutputService {
 public:
  explicit LocalOutputService(Platform& platform)
      : disk_(platform.get_disk()),
        monitor_(platform.create_monitor()),
        process_token_(storage::generate_token(platform)) {}

  ~LocalOutputService() override {
    for (const auto& path : staging_paths_) storage::try_remove(disk_, path);
  }

  std::string create_staging_path(std::uint64_t /*position*/, const std::string& final_path) override {
    const Path target = storage::resolve_output_path(disk_, final_path);
    try {
      create_directories(disk_, target.parent_path());
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot create the directory of output file '{}': {}", final_path, error.what()));
    }
    const std::scoped_lock lock(*monitor_);
    if (cleaned_directories_.insert(target.parent_path()).second) remove_abandoned_files(target.parent_path());
    const auto name = fmt::format("{}{}-{}-{}{}", name_prefix_, getpid(), process_token_, file_count_++,
                                  Path(final_path).extension().string());
    return *staging_paths_.insert((target.parent_path() / name).string()).first;
  }

  void stage_output(std::uint64_t position, const std::string& staging_path, const std::string& final_path) override {
    try {
      disk_.open_file(staging_path, OpenMode::read)->sync();
    } catch (const std::system_error& error) {
      throw Error(fmt::format("output file '{}' was not written to its staging_path: {}", final_path, error.what()));
    }
    const Path target = storage::resolve_output_path(disk_, final_path);
    const std::scoped_lock lock(*monitor_);
    staged_files_.emplace(position, StagedFile{staging_path, target});
  }

  void confirm_outputs(std::uint64_t position) override {
    const std::scoped_lock lock(*monitor_);
    while (!staged_files_.empty() && staged_files_.begin()->first < position) {
      const StagedFile file = std::move(staged_files_.extract(staged_files_.begin()).mapped());
      try {
        disk_.rename(file.staging_path, file.final_path);
        disk_.sync_directory(file.final_path.parent_path());
      } catch (const std::system_error& error) {
        throw Error(fmt::format("cannot publish output file '{}': {}", file.final_path.string(), error.what()));
      }
      staging_paths_.erase(file.staging_path);
    }
  }

  void finish_outputs() override {}

 private:
  struct StagedFile {
    std::string staging_path;
    Path final_path;
  };

  /// Removes the staging files of programs that were killed.
  void remove_abandoned_files(const Path& directory) {
    try {
      for (const std::string& name : disk_.list_directory(directory)) {
        if (!name.starts_with(name_prefix_)) continue;
        const auto owner = static_cast<pid_t>(std::strtol(&name[name_prefix_.size()], nullptr, 10));
        if (owner > 0 && kill(owner, 0) != 0 && errno == ESRCH) storage::try_remove(disk_, directory / name);
      }
    } catch (const std::system_error&) {  // A directory may be writable but not readable.
    }
  }

  Disk& disk_;
  std::unique_ptr<Monitor> monitor_;
  std::string process_token_;
  std::string name_prefix_ = create_name_prefix();
  std::set<Path> cleaned_directories_;
  std::uint64_t file_count_ = 0;
  std::set<std::string> staging_paths_;
  std::multimap<std::uint64_t, StagedFile> staged_files_;
};

}  // namespace

std::shared_ptr<OutputService> create_local_output_service(Platform& platform) {
  return std::make_shared<LocalOutputService>(platform);
}

}  // namespace reprise
