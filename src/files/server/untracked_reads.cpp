// The requests of FileServer for the files that the runtime reads under UntrackedReads.
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include "encoding/structure_codec.hpp"
#include "files/server/file_server.hpp"
#include "files/server/local_file_system.hpp"

namespace reprise::files {

FileReply FileServer::watch_pattern(const Request& request) {
  outputs_.add_declared_outputs();
  view_.get_deferred_outputs().expand_tree({});
  const std::string pattern = request.paths[0].substr(0, request.paths[0].find_last_not_of('/') + 1);
  const std::string directory = pattern.starts_with('/') ? "" : read_directory_path(request.pid, AT_FDCWD);
  const auto [state, is_volatile] = editor_.get_pattern_watches().get_status(
      directory, pattern, std::bind_front(&TaskReads::is_open_for_writing, &editor_.get_task_reads()));
  return {.descriptor = create_memory_file(storage::encode(state)), .value = is_volatile ? 1U : 0U};
}

FileReply FileServer::record_input_part(const Request& request) {
  const std::string& path = request.paths[0];
  const std::string& text = request.paths[1];
  const std::size_t separator = text.find('\n');
  InputPart part{path, text.substr(separator + 1), request.value, request.size, request.caller.position};
  const auto scope = static_cast<PartScope>(request.flags);
  if (scope == PartScope::listing) part.name = fmt::format("listing {:x} {}", options_.invocation_id, part.name);
  if (scope >= PartScope::pattern) {
    records_.record_part(std::move(part), "");
    return {};
  }
  std::vector<FileState> links;
  const FileState file = view_.resolve_path(path, true, {request.caller, request.pid}, &links);
  const auto changed_members = view_.get_overlay().list_descendants(file.path);
  if (!view_.is_input(file) || changed_members.begin() != changed_members.end()) return {};
  // Otherwise the path stays as it is spelled, so that it covers the user's links, and moves with the case.
  const auto is_changed = [](const FileState& state) {
    return state.source != FileSource::original || state.first_path != state.path;
  };
  if (is_changed(file) || std::ranges::any_of(links, is_changed)) part.path = file.first_path;
  if (scope == PartScope::copy) {
    const Descriptor members = open_path(fmt::format("/proc/{}/fd/{}", request.pid, request.directories[0]), O_RDONLY);
    records_.record_copy(std::move(part), file, absl::StrSplit(read_bytes(members), '\n', absl::SkipEmpty()));
    return {};
  }
  const std::string file_path = separator == 0 ? part.path : part.path + '/' + text.substr(0, separator);
  records_.record_part(std::move(part), scope == PartScope::values ? file_path : "");
  return {.value = scope == PartScope::file && options_.has_other_machines() && is_on_local_file_system(file.location)
                       ? 1U
                       : 0U};
}

std::string FileServer::create_index_directory() {
  const Path parent = journal_.get_home_directory() / "forcing-indices";
  const Path directory = parent / fmt::format("{:016x}", options_.invocation_id);
  if (!std::filesystem::create_directories(directory)) return directory;
  for (const Path& other : std::filesystem::directory_iterator(parent)) {
    if (std::error_code ignored; other != directory) std::filesystem::remove_all(other, ignored);
  }
  return directory;
}

void FileServer::forget_untracked_paths() {
  PathUsages& usages = view_.get_usages();
  const auto is_used_otherwise = [&](const std::string& path) {
    const PathUsage& usage = usages.get_usage(path);
    return records_.has_own_record(path) || view_.get_overlay().contains(path) || usages.is_listed(path) ||
           usage.is_above_output || usage.modification != Modification::none;
  };
  while (const auto entry = view_.get_untracked_paths().take_expired_entry()) {
    if (is_used_otherwise(entry->path)) continue;
    copies_.forget_readers(entry->content_key);
    editor_.get_task_reads().forget_file(entry->id);
    usages.forget_path(entry->path);
    for (std::string directory = get_parent_path(entry->path);
         strip_chunk_directories(directory) != directory && !is_used_otherwise(directory);
         directory = get_parent_path(directory))
      usages.forget_path(directory);
  }
}

}  // namespace reprise::files
