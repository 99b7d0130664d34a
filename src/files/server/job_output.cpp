#include "files/server/job_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/file_storage.hpp"
#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

/// A process may poll the file for the whole run.
constexpr std::uint64_t max_call_count = 64;
/// The writer may not make the call.
constexpr std::uint64_t call_timeout_milliseconds = 30'000;

void publish_value(FileView& view, const std::string& name, std::uint64_t value) {
  WriterNotes* notes = view.get_options().writer_notes;
  notes != nullptr ? notes->publish_note(name, view.get_role().epoch, value)
                   : view.get_journal().try_write_note(name, value);
}

std::optional<std::uint64_t> find_value(FileView& view, const std::string& name) {
  WriterNotes* notes = view.get_options().writer_notes;
  if (notes == nullptr) return view.get_journal().read_note(name);
  const auto note = notes->find_note(name);
  return note ? std::optional(note->get<std::uint64_t>()) : std::nullopt;
}

}  // namespace

std::optional<Fingerprint> JobOutput::match_writer(const FileState& file, const Access& access) {
  const ViewRole& role = view_.get_role();
  const std::string& path = view_.get_options().standard_output_path;
  if (file.path != path || file.location != path || file.kind != FileKind::regular || !role.is_executing ||
      role.is_follower)
    return std::nullopt;
  if (std::exchange(epoch_, role.epoch) != role.epoch) call_count_ = 0;
  if (call_count_ == max_call_count) return std::nullopt;
  const std::string name = fmt::format("job-output-{:x}-{}-{}", view_.get_options().invocation_id, epoch_, call_count_);
  if (role.is_writer()) {
    publish_value(view_, name + "-time", file.modification_time);
    publish_value(view_, name + "-size", file.size);
    ++call_count_;
    return std::nullopt;
  }
  const std::optional<std::uint64_t> size = find_value(view_, name + "-size");
  const std::optional<std::uint64_t> time = find_value(view_, name + "-time");
  if ((!size || !time) && access.waited_milliseconds < call_timeout_milliseconds) throw RetryRequest{};
  call_count_ = size && time ? call_count_ + 1 : max_call_count;
  // Another machine may have its own file at that path. A network file system revalidates the size at an opening.
  if (!size || !time || read_attributes(open_location(file, O_RDONLY)).size < *size) return std::nullopt;
  return Fingerprint{.size = *size, .modification_time = static_cast<std::int64_t>(*time)};
}

}  // namespace reprise::files
