#include "forcing/series_index.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <chrono>
#include <random>
#include <thread>

#include "encoding/structure_codec.hpp"
#include "files/memory_file.hpp"
#include "files/server_link.hpp"
#include "reprise/error.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {
namespace {

using namespace std::chrono_literals;

/// A node that waits for the scan of another one makes its own if that has read no file for this long.
constexpr auto scan_stall_timeout = 2s;

SeriesIndex scan_files(const SeriesSource& source, const std::function<void()>& report_progress) {
  SeriesIndex index;
  const bool has_wildcard_name = Path(source.pattern).filename().native().find_first_of("*?[") != std::string::npos;
  const std::vector<Path> paths = [&] {
    const files::UntrackedReads untracked(has_wildcard_name && source.state.output_version == 0);
    return zarr::expand_pattern(source.state.directory, source.pattern);
  }();
  const CoordinateExtent extent = paths.size() > 1 ? CoordinateExtent::whole : CoordinateExtent::samples;
  for (const Path& path : paths) {
    try {
      std::optional<SourceFile> file = read_source_file(source.resolve_path(path), source.variable, extent);
      report_progress();
      // Each variable may have its own files. If none has this one, the error lists those of the last.
      if (!file && index.files.empty() && &path == &paths.back())
        zarr::get_array(zarr::parse_metadata(zarr::read_metadata(source.resolve_path(path), 0)), source.variable);
      if (!file || file->time_axis.times.empty()) continue;
      if (index.files.empty()) index.layout = file->layout;
      const std::string first_name = index.files.empty() ? "" : fmt::format("in '{}'", index.files.front().path);
      if (const std::string difference = file->layout.describe_difference(index.layout, first_name);
          !difference.empty())
        throw Error(fmt::format("a record of \"{}\" has {}", source.variable, difference));
      for (Coordinate& coordinate : file->layout.coordinates) {
        if (index.layout.find_coordinate(coordinate.name) == nullptr)
          index.layout.coordinates.push_back(std::move(coordinate));
      }
      index.files.push_back({path, std::move(file->time_axis)});
    } catch (const std::runtime_error& error) {
      throw Error(fmt::format("'{}': {}", path.string(), error.what()));
    }
  }
  if (index.files.empty()) throw Error(fmt::format("'{}' has no record of \"{}\"", source.pattern, source.variable));
  for (Coordinate& coordinate : index.layout.coordinates) coordinate.all_values = {};
  index.match_count = paths.size();
  index.is_fresh = true;
  return index;
}

/// The file of one generation of an index, in the directory that the nodes share. The first to be published counts.
class SharedIndex {
 public:
  SharedIndex(const std::string& prefix, std::uint64_t generation)
      : generation_(generation), path_(fmt::format("{}-{}", prefix, generation)), marker_path_(path_ + ".scan") {}

  [[nodiscard]] bool exists() const { return access(path_.c_str(), F_OK) == 0; }

  [[nodiscard]] SeriesIndex load_index(const SeriesSource& source) const {
    const bool is_fresh = !exists();
    if (is_fresh) {
      // The marker grows during the scan.
      const Descriptor marker(open(marker_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
      const absl::Cleanup remove_marker = [&] {
        if (marker.get() >= 0) unlink(marker_path_.c_str());
      };
      if (marker.get() < 0) wait_for_scan();
      if (!exists()) publish_index(scan_files(source, [&] { std::ignore = write(marker.get(), ".", 1); }));
    }
    auto index = storage::decode<SeriesIndex>(files::read_bytes(
        Descriptor(check_system_call(open(path_.c_str(), O_RDONLY | O_CLOEXEC), "cannot read", path_))));
    index.is_fresh = is_fresh;
    return index;
  }

 private:
  void wait_for_scan() const {
    const auto start_time = std::chrono::steady_clock::now();
    auto progress_time = start_time;
    off_t size = 0;
    // NFS refreshes the attributes of a file when it is opened.
    for (struct stat status{};
         fstat(Descriptor(open(marker_path_.c_str(), O_RDONLY | O_CLOEXEC)).get(), &status) == 0;) {
      const auto now = std::chrono::steady_clock::now();
      if (std::exchange(size, status.st_size) != status.st_size) progress_time = now;
      if (now - progress_time > scan_stall_timeout || exists()) return;
      std::this_thread::sleep_for(std::clamp<std::chrono::nanoseconds>((now - start_time) / 8, 200us, 100ms));
    }
  }

  void publish_index(SeriesIndex index) const {
    index.generation = generation_;
    const std::string staging_path = fmt::format("{}.{:x}", path_, std::random_device()());
    const absl::Cleanup remove_staged_file = [&] { unlink(staging_path.c_str()); };
    Descriptor file(
        check_system_call(open(staging_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR),
                          "cannot write", path_));
    const std::string bytes = storage::encode(index);
    for (std::string_view rest = bytes; !rest.empty();)
      rest.remove_prefix(check_system_call(write(file.get(), rest.data(), rest.size()), "cannot write", path_));
    check_system_call(fsync(file.get()), "cannot write", path_);
    // Some file systems have no hard links.
    if (link(staging_path.c_str(), path_.c_str()) != 0 && errno != EEXIST)
      check_system_call(rename(staging_path.c_str(), path_.c_str()), "cannot write", path_);
  }

  std::uint64_t generation_;
  std::string path_;
  std::string marker_path_;
};

}  // namespace

SeriesIndex load_series_index(const SeriesSource& source, std::optional<std::uint64_t> generation) try {
  const files::UntrackedReads untracked;
  // Each node needs the metadata of a single file anyway.
  if (!source.is_original() || source.pattern.find_first_of("*?[") == std::string::npos)
    return scan_files(source, [] {});
  // The working directories of the machines may differ.
  const Path directory = Path(source.state.directory).lexically_relative(files::get_agent_directory());
  const std::string name = storage::encode(std::tie(directory.native(), source.pattern, source.variable));
  const std::string prefix =
      fmt::format("{}/{:016x}", files::get_index_directory(), XXH3_64bits(name.data(), name.size()));
  if (!generation) {
    for (generation = 0; SharedIndex(prefix, *generation + 1).exists();) ++*generation;
  }
  return SharedIndex(prefix, *generation).load_index(source);
} catch (const std::system_error& error) {
  throw Error(fmt::format("'{}': {}", source.pattern, error.what()));
}

}  // namespace reprise::forcing
