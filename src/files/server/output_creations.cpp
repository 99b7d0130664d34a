#include "files/server/output_creations.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <iomanip>
#include <sstream>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// In the journal's output directory. It holds symbolic links whose texts are Creations.
constexpr const char* creations_directory_name = "last-creations";
/// Some archives and file systems round a time down to an even count of seconds.
constexpr std::int64_t coarse_time_error = 2 * nanoseconds_per_second;
/// Others keep 10 ms, and the clocks of two servers of a file system may differ.
constexpr std::int64_t fine_time_error = nanoseconds_per_second / 50;

struct Creation {
  CheckpointKey task;
  std::int64_t time = 0;   ///< By the clock of the output's file system, and before the rename.
  std::string path;        ///< From shorten_path().
  std::string first_path;  ///< Of the run's first output in that directory.
};

std::optional<Creation> read_creation(const Path& link) {
  std::error_code ignored;
  std::istringstream text(read_symlink(link, ignored));
  Creation creation;
  text >> creation.task.position >> creation.task.epoch >> creation.time >> std::quoted(creation.path) >>
      std::quoted(creation.first_path);
  return text ? std::optional(creation) : std::nullopt;
}

void write_creation(const Path& link, const Creation& creation) {
  std::ostringstream text;
  text << creation.task.position << ' ' << creation.task.epoch << ' ' << creation.time << ' '
       << std::quoted(creation.path) << ' ' << std::quoted(creation.first_path);
  std::error_code ignored;  // The disk may be full, or another node may write the same link.
  remove(link, ignored);
  create_symlink(text.str(), link, ignored);
}

}  // namespace

void record_output_creation(VersionJournal& journal, const std::string& working_directory, const std::string& path,
                            const std::string& staging_path, CheckpointKey task, std::uint64_t checkpoint_position) {
  const std::string short_path = shorten_path(path, working_directory);
  const std::string directory = Path(short_path).parent_path();
  const Path link = journal.get_output_directory() / creations_directory_name /
                    fmt::format("{:016x}", XXH3_64bits(directory.data(), directory.size()));
  const std::optional<Creation> previous = read_creation(link);
  std::error_code ignored;
  if (!previous) {
    create_directories(link.parent_path(), ignored);
  } else if (previous->task.position < checkpoint_position && checkpoint_position <= task.position) {
    rename(link, Path(link) += "-previous", ignored);
  }
  write_creation(link,
                 {task, read_change_time(staging_path), short_path, previous ? previous->first_path : short_path});
}

std::optional<std::string> find_omitted_output(const VersionJournal& journal, const std::string& working_directory,
                                               CheckpointKey checkpoint) {
  const Path directory = journal.find_output_directory() / creations_directory_name;
  for (const auto& [name, kind] : read_directory(directory)) {
    const std::optional<Creation> creation = read_creation(directory / name);
    if (!creation || creation->task.position >= checkpoint.position || creation->task.epoch > checkpoint.epoch)
      continue;
    const std::string path = expand_path(creation->path, working_directory);
    const std::optional<std::int64_t> time = read_directory_time(Path(path).parent_path());
    if (!time || *time + (*time % nanoseconds_per_second == 0 ? coarse_time_error : fine_time_error) >= creation->time)
      continue;
    // Without the first output, the directory may be an unrelated one with the same path.
    if (!read_attributes(path).exists() &&
        read_attributes(expand_path(creation->first_path, working_directory)).exists())
      return creation->path;
  }
  return std::nullopt;
}

}  // namespace reprise::files
