#include "files/server/published_outputs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "files/output_hash.hpp"

namespace reprise::files {

Path PublishedOutputs::get_link(const std::string& path) {
  return view_.get_journal().get_output_directory() / "published" / view_.get_note_name("path", path);
}

std::optional<PublishedOutputs::Record> PublishedOutputs::read_record(const std::string& path) {
  std::error_code ignored;
  std::istringstream text(read_symlink(get_link(path), ignored));
  Record record;
  text >> record.first_position >> record.last.position >> record.last.hash >> record.last.is_delivered;
  return text ? std::optional(record) : std::nullopt;
}

void PublishedOutputs::add_output(const std::string& path, const Publication& publication) {
  Record record{publication.position, publication};
  if (const auto previous = read_record(path); previous && previous->last.hash == publication.hash) {
    record.first_position = std::min(previous->first_position, publication.position);
    record.last.position = std::max(previous->last.position, publication.position);
  }
  remove_output(path);
  // An output inside a store changes the hash of that.
  for (std::string parent = get_parent_path(path); !parent.empty(); parent = get_parent_path(parent)) {
    if (const OverlayEntry* change = view_.get_overlay().find_entry(parent);
        change != nullptr && change->source == FileSource::output)
      remove_output(parent);
  }
  // There, a rank 0 with another journal may publish the same path.
  if (view_.get_options().has_other_machines() && !is_within(path, view_.get_options().working_directory)) return;
  const std::string text = fmt::format("{} {} {} {:d}", record.first_position, record.last.position, record.last.hash,
                                       record.last.is_delivered);
  const Path link = get_link(path);
  if (symlink(text.c_str(), link.c_str()) != 0) {
    std::error_code ignored;  // The disk may be full.
    create_directories(link.parent_path(), ignored);
    create_symlink(text, link, ignored);
  }
}

void PublishedOutputs::remove_output(const std::string& path) {
  jobs_.erase(path);
  // A power loss must not bring the record of an earlier version back.
  if (const Path link = get_link(path); unlink(link.c_str()) == 0)
    view_.get_journal().add_unsynced_path(link.parent_path());
}

std::uint64_t PublishedOutputs::hash_real_file(const std::string& path) {
  if (!jobs_.contains(path)) {
    std::packaged_task task([path](const std::stop_token& stop) { return hash_output(path, stop); });
    jobs_[path] = {task.get_future(), std::jthread(std::move(task))};
  }
  HashJob& job = jobs_.at(path);
  if (job.hash.wait_for(std::chrono::seconds(0)) != std::future_status::ready) throw RetryRequest{};
  job.thread = {};
  return job.hash.get();
}

bool PublishedOutputs::has_other_content(const std::string& path, const PathUsage& usage) {
  const std::uint64_t position = usage.output.task_position;
  const std::optional<Record> record = read_record(path);
  if (!record) return false;
  if (position >= record->first_position && position <= record->last.position)
    return hash_real_file(path) != record->last.hash;
  if (usage.output.is_predicated && position > record->last.position) return false;
  if (record->last.is_delivered) return false;  // The publisher compares the file with the checkpoint's copies.
  // The journal is from another time than the checkpoint, unless another machine has published that version.
  return !view_.get_options().has_other_machines() || hash_real_file(path) == record->last.hash;
}

}  // namespace reprise::files
