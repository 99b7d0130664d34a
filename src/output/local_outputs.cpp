#include "output/local_outputs.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "files/protocol.hpp"
#include "files/server_link.hpp"
#include "history/history_writer.hpp"
#include "output/output_files.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

constexpr std::size_t max_cleaned_directory_count = 1024;

/// Names the machine and the PID namespace, within which the process id that follows it identifies a file's owner.
std::string create_name_prefix() {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  std::error_code ignored;
  const std::string scope = host.data() + std::filesystem::read_symlink("/proc/self/ns/pid", ignored).string();
  return fmt::format("{}{:016x}-",
                     files::are_file_calls_intercepted() ? visible_staging_prefix : files::hidden_name_prefix,
                     XXH3_128bits(scope.data(), scope.size()).high64);
}

class LocalOutputService final : public OutputService {
 public:
  explicit LocalOutputService(Platform& platform)
      : disk_(files::are_file_calls_intercepted() ? get_unpinned_system_disk() : platform.get_disk()),
        monitor_(platform.create_monitor()),
        process_token_(storage::generate_token(platform)) {}

  ~LocalOutputService() override {
    for (const auto& [position, output] : outputs_) try_remove_staging_directory(output.staging_path.parent_path());
  }

  std::string create_staging_path(std::uint64_t position, const std::string& final_path) override {
    return add_output(position, final_path, nullptr);
  }

  void stage_output(std::uint64_t /*position*/, const std::string& staging_path,
                    const std::string& final_path) override {
    try {
      sync_file(disk_, staging_path);
      if (files::take_staged_mode(staging_path)) mark_explicit_mode(disk_, staging_path);
    } catch (const std::system_error& error) {
      throw Error(fmt::format("output file '{}' was not written to its staging_path: {}", final_path, error.what()));
    }
  }

  void stage_directory_part(std::uint64_t position, const std::string& final_path, const DirectoryPart& part) override {
    const Path directory = add_output(position, final_path, &part);
    try {
      write_directory_part(disk_, directory, part);
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot write '{}': {}", final_path, error.what()));
    }
  }

  void confirm_outputs(std::uint64_t position) override {
    const std::scoped_lock lock(*monitor_);
    for (; !outputs_.empty() && outputs_.begin()->first < position; outputs_.erase(outputs_.begin())) {
      publish_output(outputs_.begin()->second);
    }
  }

  void finish_outputs() override {}

  /// Returns the staging path. `part` is null for a file.
  Path add_output(std::uint64_t position, const std::string& final_path, const DirectoryPart* part) {
    const Path target = resolve_output_path(disk_, final_path, part != nullptr);
    const Path directory =
        target.parent_path() / fmt::format("{}{}-{}-{}.tmp", name_prefix_, getpid(), process_token_, position);
    const std::scoped_lock lock(*monitor_);
    if (!outputs_.contains(position)) {
      try {
        prepare_directory(target.parent_path());
        disk_.create_private_directory(directory);
      } catch (const std::system_error& error) {
        throw Error(fmt::format("cannot create the directory of output file '{}': {}", final_path, error.what()));
      }
    }
    Output& output = outputs_.emplace(position, Output{directory / target.filename(), target, {}}).first->second;
    if (part != nullptr) {
      for (const DirectoryPart::File& file : part->files) output.member_names.push_back(file.name);
      if (part->history_stamp) {
        const std::uint64_t hash = output.history_stamp.value_or(history::RecordStamp{}).hash;
        output.history_stamp = {part->history_stamp->time, hash + part->history_stamp->hash};
      }
    }
    return output.staging_path;
  }

 private:
  struct Output {
    Path staging_path;
    Path target;
    std::vector<std::string> member_names;
    std::optional<history::RecordStamp> history_stamp{};
  };

  struct History {
    history::HistoryWriter writer;
    history::RecordStamp last_stamp{};
  };

  // Nothing reports the program's changes here, so a store without the previous time begins a generation.
  void append_record(const Output& output, history::RecordStamp stamp) {
    History& history = histories_.try_emplace(output.target, History{{writer_context_, output.target}}).first->second;
    const history::HistoryStore store(disk_, output.target);
    const std::size_t count = store.count_records_until(history.last_stamp.time);
    if (count != 0 && store.read_time(count - 1) == history.last_stamp.time) {
      stamp.link_to(history.last_stamp);
    } else {
      history.writer.begin_generation(stamp, output.staging_path);
    }
    history.writer.append_records(std::array{history::StagedRecord{output.staging_path, stamp}}, [] { return true; });
    history.last_stamp = stamp;
  }

  void publish_output(const Output& output) {
    try {
      if (!output.member_names.empty()) sync_members(disk_, output.staging_path, output.member_names);
      output.history_stamp ? append_record(output, *output.history_stamp)
                           : rename_output(disk_, output.staging_path, output.target);
      disk_.sync_directory(output.target.parent_path());
    } catch (const std::system_error& error) {
      throw Error(fmt::format("cannot publish output file '{}': {}", output.target.string(), error.what()));
    }
    storage::try_remove(disk_, output.staging_path.parent_path());
  }

  void try_remove_staging_directory(const Path& directory) {
    try {
      remove_staging_directory(disk_, directory, directory.parent_path());
    } catch (const std::system_error&) {  // The next program that writes to the parent tries again.
    }
  }

  /// Creates `directory`, and removes from it the staging directories of programs that were killed.
  void prepare_directory(const Path& directory) {
    if (cleaned_directories_.contains(directory) && disk_.exists(directory)) return;
    create_directories(disk_, directory);
    if (cleaned_directories_.size() == max_cleaned_directory_count) cleaned_directories_.clear();
    cleaned_directories_.insert(directory);
    try {
      for (const std::string& name : disk_.list_directory(directory)) {
        if (!name.starts_with(name_prefix_)) continue;
        const auto owner = static_cast<pid_t>(std::strtol(&name[name_prefix_.size()], nullptr, 10));
        if (owner > 0 && kill(owner, 0) != 0 && errno == ESRCH) try_remove_staging_directory(directory / name);
      }
    } catch (const std::system_error&) {  // A directory may be writable but not readable.
    }
  }

  Disk& disk_;
  std::unique_ptr<Monitor> monitor_;
  std::string process_token_;
  std::string name_prefix_ = create_name_prefix();
  std::set<Path> cleaned_directories_;
  std::map<std::uint64_t, Output> outputs_;  ///< By position.
  const history::WriterContext writer_context_{disk_};
  std::map<Path, History> histories_;
};

}  // namespace

void publish_atomically(const std::string& final_path, bool is_directory,
                        const std::function<void(const Path&)>& write) {
  LocalOutputService service(get_system_platform());
  const DirectoryPart empty_part;
  write(service.add_output(0, final_path, is_directory ? &empty_part : nullptr));
  service.confirm_outputs(1);
}

void call_with_staging_path(const std::string& final_path, const std::function<void(const Path&)>& operation) {
  LocalOutputService service(get_system_platform());
  const DirectoryPart empty_part;
  operation(service.add_output(0, final_path, &empty_part));
}

}  // namespace reprise::output

namespace reprise {

std::shared_ptr<OutputService> create_local_output_service(Platform& platform) {
  return std::make_shared<output::LocalOutputService>(platform);
}

}  // namespace reprise
