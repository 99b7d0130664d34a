#include "files/server/output_samples.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <sstream>

#include "files/server/system_files.hpp"
#include "identity/file_hash.hpp"

namespace reprise::files {
namespace {

constexpr const char* directory_name = "samples";
constexpr std::uint64_t link_count = 1024;
constexpr std::uint64_t sample_bytes = 4096;
constexpr std::uint64_t samples_per_file = 3;
/// In each directory of a store. Its metadata are among the first.
constexpr std::size_t sampled_member_count = 4;

std::uint64_t hash_samples(const std::string& path) {
  const FileAttributes file = read_attributes(path);
  std::uint64_t hash = file.size;
  if (file.is_directory()) {
    for (std::size_t index = 0; const auto& [name, kind] : read_directory(path)) {
      if (index++ < sampled_member_count) hash = 31 * hash + hash_samples(fmt::format("{}/{}", path, name));
    }
  } else if (file.kind == FileKind::regular) {
    const Descriptor content = open_path(path, O_RDONLY);
    const std::uint64_t size = std::min(file.size, sample_bytes);
    for (std::uint64_t index = 0; index < samples_per_file; ++index)
      hash = hash_file_range(content.get(), (file.size - size) * index / (samples_per_file - 1), size, hash);
  }
  return hash;
}

}  // namespace

std::uint64_t OutputSamples::hash_path(const std::string& path) const {
  const std::string name = view_.format_path(path);
  return XXH3_64bits(name.data(), name.size());
}

Path OutputSamples::get_link(const std::string& path) {
  return view_.journal.get_output_directory() / directory_name / std::to_string(hash_path(path) % link_count);
}

void OutputSamples::add_output(const std::string& path, const std::string& location, std::uint64_t position) try {
  // Elsewhere, a rank 0 with another journal may publish the same path.
  if (!is_within(path, view_.options.working_directory)) return;
  remove_output(path);
  const std::string text = fmt::format("{} {} {}", hash_path(path), position, hash_samples(location));
  const Path link = get_link(path);
  if (symlink(text.c_str(), link.c_str()) == 0) return;
  create_directories(link.parent_path());
  create_symlink(text, link);
} catch (const std::system_error&) {  // The disk is full, or the file is not readable.
}

void OutputSamples::remove_output(const std::string& path) { unlink(get_link(path).c_str()); }

bool OutputSamples::may_have_other_content() {
  return view_.records.is_resume() && !view_.role.is_changed_input_accepted &&
         exists(view_.journal.get_output_directory() / directory_name);
}

void OutputSamples::load_samples() {
  hashes_.clear();
  if (!may_have_other_content()) return;
  const Path directory = view_.journal.get_output_directory() / directory_name;
  for (const auto& [name, kind] : read_directory(directory)) {
    std::error_code ignored;
    std::pair<std::uint64_t, std::uint64_t> key;
    if (std::uint64_t hash = 0;
        std::istringstream(read_symlink(directory / name, ignored)) >> key.first >> key.second >> hash)
      hashes_[key] = hash;
  }
}

bool OutputSamples::has_other_content(const std::string& path, std::uint64_t position) const try {
  const auto hash = hashes_.find({hash_path(path), position});
  const auto changed_members = get_descendants(view_.changes, path);
  return hash != hashes_.end() && changed_members.begin() == changed_members.end() && read_attributes(path).exists() &&
         hash_samples(path) != hash->second;
} catch (const std::system_error&) {  // A read reports that.
  return false;
}

}  // namespace reprise::files
