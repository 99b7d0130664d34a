#include "zarr/store_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "files/shell_pattern.hpp"
#include "reprise/error.hpp"

namespace reprise::zarr {

namespace fs = std::filesystem;

bool check_existence(const Path& path) {
  for (Path ancestor = path; !ancestor.empty(); ancestor = ancestor.parent_path()) {
    if (fs::exists(ancestor)) return ancestor == path;
    if (fs::is_symlink(ancestor))
      throw Error(fmt::format("{} is a link to {}, which does not exist", ancestor.string(),
                              fs::read_symlink(ancestor).string()));
  }
  return false;
}

Descriptor open_chunk_file(const Path& store, const std::string& name) {
  const Path path = get_chunk_path(store, name);
  // Without O_NONBLOCK, a FIFO would block.
  Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const int error = errno;
  // A store that has vanished as a whole must not read as fill values.
  if (file.get() >= 0 || (!name.empty() && !check_existence(path) && check_existence(store))) return file;
  throw Error(fmt::format("{} cannot be read: {}", name.empty() ? "it" : "the chunk " + name,
                          std::generic_category().message(error)));
}

std::vector<Path> expand_pattern(const std::string& directory, const std::string& pattern) {
  const std::string prefix = pattern.starts_with('/') ? "" : directory + '/';
  if (pattern.find_first_of("*?[") == std::string::npos || check_existence(prefix + pattern)) return {pattern};
  const auto paths = files::list_matches(directory, pattern);
  if (!paths || paths->empty())
    throw Error(fmt::format("'{}' matches {}", pattern, paths ? "no file" : "a directory that cannot be read"));
  return {paths->begin(), paths->end()};
}

std::vector<fs::directory_entry> list_chunk_entries(const Path& directory) {
  std::vector<fs::directory_entry> entries;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (name != "c" && !name.starts_with("c.") && name.find_first_of("0123456789") != 0) continue;
    if (entry.is_symlink() && !check_existence(entry.path())) continue;
    entries.push_back(entry);
    if (entry.is_directory()) std::ranges::move(list_chunk_entries(entry.path()), std::back_inserter(entries));
  }
  return entries;
}

std::optional<std::string> find_undeclared_chunk_key(const Path& directory, const Array& array) {
  const std::string index = "(0|[1-9][0-9]*)";
  const std::regex declared_key(index + "([" + array.separator + "]" + index + "){" +
                                std::to_string(std::max<std::size_t>(array.shape.size(), 1) - 1) + "}");
  // Version 3 of the format has the prefix "c", and some stores append the compressor's extension.
  const std::regex any_key("(c[./])?[0-9]+([./_-][0-9]+)*([.](gz|zst|bz2|xz|lz4|blosc))?");
  std::optional<std::string> undeclared_key;
  std::size_t declared_count = 0;
  for (const auto& entry : list_chunk_entries(directory)) {
    if (entry.is_directory()) continue;
    const std::string key = entry.path().lexically_relative(directory);
    if (std::regex_match(key, declared_key)) {
      ++declared_count;
    } else if (std::regex_match(key, any_key) && (!undeclared_key || key < *undeclared_key)) {
      undeclared_key = key;
    }
  }
  return declared_count < array.get_chunk_count() ? undeclared_key : std::nullopt;
}

}  // namespace reprise::zarr
