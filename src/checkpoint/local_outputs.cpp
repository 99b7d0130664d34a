#include "checkpoint/local_outputs.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <set>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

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
    const auto name =
        fmt::format(".reprise-{}-{}{}", process_token_, file_count_++, Path(final_path).extension().string());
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

  Disk& disk_;
  std::unique_ptr<Monitor> monitor_;
  std::string process_token_;
  std::uint64_t file_count_ = 0;
  std::set<std::string> staging_paths_;
  std::multimap<std::uint64_t, StagedFile> staged_files_;
};

}  // namespace

std::shared_ptr<OutputService> create_local_output_service(Platform& platform) {
  return std::make_shared<LocalOutputService>(platform);
}

}  // namespace reprise
