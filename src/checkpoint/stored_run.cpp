#include "checkpoint/stored_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/pack_file.hpp"
#include "checkpoint/stored_state.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {

StoredRun::StoredRun(Path directory) : directory_(std::move(directory)) {
  Disk& disk = get_system_disk();
  if (!is_directory(directory_)) throw Error(directory_.string() + " is not a directory");
  std::vector<StoredState> states{read_shared_state(disk, directory_), read_stored_state(disk, directory_)};
  pack_directories_.push_back(directory_ / pack_directory_name);
  std::vector<std::uint32_t> nodes;
  for (const std::string& name : disk.list_directory(directory_)) {
    if (!name.starts_with("node-") || name.find_last_not_of("0123456789") != name.find('-')) continue;
    nodes.push_back(std::strtoul(&name[name.find('-') + 1], nullptr, 10));
    pack_directories_.push_back(directory_ / name / pack_directory_name);
  }
  std::ranges::move(read_stored_states(disk, directory_, nodes), std::back_inserter(states));
  auto record = decode_commit_record(select_stored_state(states).record);
  if (!record) throw Error(directory_.string() + " holds no acknowledged checkpoint");
  record_ = *std::move(record);

  const ManifestLocation location = get_manifest_location(record_);
  insert_packs(packs_, location.packs);
  manifest_ = decode<Manifest>(read_blob(location.manifest));
  insert_packs(packs_, manifest_.packs);
}

Manifest StoredRun::read_manifest(std::uint32_t index) const {
  if (index == 0) return manifest_;
  const CommitRecord record{0, record_.retained.at(index - 1), manifest_.retained.at(index - 1).manifest_location};
  return decode<Manifest>(read_blob(get_manifest_location(record).manifest));
}

template <class Function>
auto StoredRun::read_any_copy(const Pack& pack, const Function& read_copy) const {
  std::vector<Path> holder_directories;
  holder_directories.reserve(pack.holders.size());
  for (const NodeId holder : pack.holders)
    holder_directories.push_back(directory_ / fmt::format("node-{}/checkpoints", holder));
  std::string denial;
  for (const auto* directories : {&std::as_const(holder_directories), &pack_directories_}) {
    for (const Path& directory : *directories) {
      try {
        return read_copy(directory);
      } catch (const std::system_error& error) {
        if (error.code() == std::errc::permission_denied) denial = error.what();
      } catch (const std::runtime_error&) {  // This copy is corrupt.
      }
    }
  }
  if (!denial.empty()) throw Error(denial + "; the owner of the run can share it with chmod -R g+rX");
  throw Error(fmt::format(
      "{} has no intact copy of the checkpoint file {}, which nodes {} stored. Copy the directories of nodes on other "
      "machines there, or name the run's --checkpoint-directory. If the run is active, a newer checkpoint may have "
      "replaced it",
      directory_.string(), format_file_name(pack), fmt::join(pack.holders, ", ")));
}

std::filesystem::file_time_type StoredRun::get_time(const Manifest& manifest) const {
  const Pack& pack = get_pack(packs_, manifest.metadata.at(manifest.metadata.size() - 1).pack);
  return read_any_copy(pack,
                       [&](const Path& directory) { return last_write_time(directory / format_file_name(pack)); });
}

std::string StoredRun::read_blob(std::span<const Block> blocks) const {
  std::string content;
  for (const Block& block : blocks) {
    const Pack& pack = get_pack(packs_, block.pack);
    content += read_any_copy(pack, [&](const Path& directory) {
      return read_blocks(*open_pack(get_system_disk(), directory, pack), {&block, 1});
    });
  }
  return content;
}

}  // namespace reprise::storage
