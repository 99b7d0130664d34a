#include "output/output_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "files/output_hash.hpp"
#include "files/server_link.hpp"
#include "output/output_copies.hpp"
#include "output/output_fence.hpp"
#include "output/output_files.hpp"

namespace reprise::output {
namespace {

using namespace storage;
using Location = StagedOutput::Location;

/// A smaller file is not worth the fsyncs of a separate pack.
constexpr std::uint64_t min_separate_bytes = std::uint64_t{16} << 10;
constexpr std::size_t max_path_hash_count = 1 << 14;
/// What the writer of a later version renames a staged file to.
constexpr const char* superseded_name = ".superseded";

/// Returns false if the source of `operation` is missing.
bool call_if_present(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return false;
  }
}

}  // namespace

OutputWriter::OutputWriter(OutputContext& context)
    : context_(context),
      store_(context.platform, context.options),
      replicator_(context.platform, store_, context.options, output_writer_flag) {}

std::vector<OutputReport> OutputWriter::save_outputs(std::span<const StagedOutput> outputs, std::uint64_t position) {
  for (const StagedOutput& output : outputs) {
    if (output.location == Location::node_directory || output.point_count != 0) continue;
    call_unless_fenced(output, [&] {
      const auto file = open_staged_file(output);
      file->start_sync();
      file->close();
    });
  }
  context_.directories.sync_list();
  PackWriter writer(replicator_, position, 1);
  PackWriter overwriting_writer(replicator_, position, 1);
  std::vector<OutputReport> reports;
  for (const StagedOutput& output : outputs) {
    // A file that is written once would keep the superseded versions in its pack from being removed.
    if (path_hashes_.size() == max_path_hash_count) path_hashes_.clear();
    const bool is_separate =
        output.size >= min_separate_bytes && !path_hashes_.insert(compute_checksum(output.final_path)[0]).second;
    call_unless_fenced(output,
                       [&] { reports.push_back(save_output(is_separate ? overwriting_writer : writer, output)); });
  }
  PackTable packs;
  insert_packs(packs, writer.finish_packs());
  const std::vector<Pack> overwriting_packs = overwriting_writer.finish_packs();
  insert_packs(packs, overwriting_packs);
  for (const Pack& pack : overwriting_packs) overwriting_bytes_ += pack.size;
  for (OutputReport& report : reports) {
    for (Pack& pack : report.record.packs) pack = get_pack(packs, pack.id);
  }
  for (const StagedOutput& output : outputs) {
    if (output.location == Location::node_directory) context_.disk.remove(output.staging_path.parent_path());
  }
  publish_locally(outputs, reports);
  return reports;
}

OutputReport OutputWriter::save_output(PackWriter& writer, const StagedOutput& output) {
  OutputReport report{{output.final_path, output.position, output.size, output.mode, output.point_count}};
  report.record.is_mode_explicit = output.is_mode_explicit;
  report.is_staged = output.location == Location::shared_target;
  report.is_replicated = !report.is_staged || context_.location == OutputLocation::local;
  report.written_point_count = output.written_point_count;
  report.member_count = output.member_names.size();
  if (output.history_stamp) {
    report.record.history_stamp = history::encode_stamp(*output.history_stamp);
    report.hash = output.history_stamp->hash;
  }
  if (report.is_replicated) replicate_output(writer, output, report.record);
  if (report.is_replicated && !report.record.is_directory())
    report.record.modification_time = files::find_output_time(output.staging_path, output.position);
  if (output.location == Location::local_target) set_recorded_time(report.record, output.staging_path);
  if (output.location == Location::node_directory) return report;
  if (report.is_staged && files::has_server() && !output.history_stamp) {
    report.hash = report.record.is_directory() ? files::hash_members(output.staging_path, output.member_names)
                                               : files::hash_output(output.staging_path);
  }
  if (report.record.is_directory()) {
    sync_members(context_.disk, output.staging_path, output.member_names);
  } else {
    const auto file = open_staged_file(output);
    file->sync();
    file->close();
  }
  return report;
}

void OutputWriter::replicate_output(PackWriter& writer, const StagedOutput& output, OutputRecord& record) {
  if (!record.is_directory()) record.content = append_file(writer, *open_staged_file(output), record);
  append_members(writer, output.member_names, record, [&](const std::string& name) {
    return context_.disk.open_file(output.staging_path / name, OpenMode::read);
  });
}

std::unique_ptr<File> OutputWriter::open_staged_file(const StagedOutput& output) {
  Disk& disk = context_.disk;
  if (output.location != Location::local_target) return disk.open_file(output.staging_path, OpenMode::read);
  std::unique_ptr<File> file;
  if (call_if_present([&] { file = disk.open_file(output.staging_path, OpenMode::read); })) return file;
  return disk.open_file(output.staging_path.parent_path() / superseded_name, OpenMode::read);
}

void OutputWriter::publish_locally(std::span<const StagedOutput> outputs, std::span<const OutputReport> reports) {
  if (std::ranges::count(outputs, Location::local_target, &StagedOutput::location) == 0) return;
  // Only the nodes of this machine can write here. One that joins a newer epoch later removes the staged files.
  const std::string& machine = context_.options.members[context_.options.node_index].machine;
  store_.retry_until_success("publishing an output file", [&] {
    if (colocated_agents_.empty()) colocated_agents_ = store_.list_agents();
    std::erase_if(colocated_agents_, [&](const StoragePeer& peer) { return peer.machine != machine; });
    for (Reply& reply : store_.call_servers(colocated_agents_, Operation::check_epoch)) {
      if (reply.is_success) continue;
      colocated_agents_.clear();
      return std::move(reply);
    }
    return Reply{true, {}};
  });
  std::set<Path> directories;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    const StagedOutput& output = outputs[index];
    if (output.location != Location::local_target) continue;
    call_unless_fenced(output, [&] { publish_output(output, reports[index].record); });
    directories.insert(output.target.parent_path());
  }
  for (const Path& directory : directories) context_.disk.sync_directory(directory);
  for (const StagedOutput& output : outputs) {
    if (output.location == Location::local_target) context_.directories.remove_entry(output.staging_path.parent_path());
  }
}

void OutputWriter::publish_output(const StagedOutput& output, const OutputRecord& record) {
  const Path directory = output.target.parent_path();
  if (directory != exclusive_directory_) remove_older_directories(context_, store_, directory);
  exclusive_directory_ = directory;
  const auto rename_to = [&](const Path& target) {
    files::prepare_local_publication(target, output.staging_path,
                                     output.point_count != 0 ? files::max_position : output.position,
                                     !record.is_directory());
    rename_output(context_.disk, output.staging_path, target);
  };
  if (output.point_count != 0) {
    const NodeId id = context_.options.members[context_.options.node_index].id;
    return rename_to(output.target.string() + files::part_suffix + std::to_string(id));
  }
  supersede_older_versions(output);
  if (call_if_present([&] { rename_to(output.target); }))
    return files::report_local_output(output.target, output.position, hash_content(record));
  open_staged_file(output);  // Throws unless the file was superseded.
}

// All tasks before a confirmed one have finished, so the older versions that other nodes of this machine have yet to
// publish are staged already. Renaming them makes their publication fail, and the nodes need no messages.
void OutputWriter::supersede_older_versions(const StagedOutput& output) {
  const Path entry = output.staging_path.parent_path();
  const std::string own_name = entry.filename();
  const std::string prefix = own_name.substr(0, own_name.find('-') + 1);
  for (const std::string& name : context_.disk.list_directory(entry.parent_path())) {
    if (!name.starts_with(prefix) || std::stoull(name.substr(prefix.size())) >= output.position) continue;
    const Path older_entry = entry.parent_path() / name;
    call_if_present(
        [&] { context_.disk.rename(older_entry / output.target.filename(), older_entry / superseded_name); });
  }
}

void OutputWriter::call_unless_fenced(const StagedOutput& output, const std::function<void()>& operation) {
  std::optional<std::system_error> failure;
  try {
    return operation();
  } catch (const std::system_error& error) {
    failure = error;
  }
  store_.check_epoch();  // A node whose files a newer epoch has removed must not fail the run.
  throw_publication_error(output.final_path, *failure);
}

}  // namespace reprise::output
