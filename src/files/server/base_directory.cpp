#include "files/server/base_directory.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "files/server/task_outputs.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {

void BaseDirectory::select_directory(const std::string& path) {
  if (!path_.empty()) return;
  path_ = path;
  for (std::string directory = path; !directory.empty(); directory = get_parent_path(directory)) {
    if (view_.get_overlay().has_source(directory, FileSource::program)) created_path_ = directory;
  }
}

void BaseDirectory::expect_directory(std::string other_path) {
  checkpoint_path_ = std::move(other_path);
  verify_checkpoint_directory();
}

void BaseDirectory::check_output(const std::string& path, const Access& access) {
  if (!is_within(Path(path).lexically_normal().native(), created_path_.empty() ? path_ : created_path_)) return;
  first_output_position_ = std::min(first_output_position_, access.caller.position);
  if (!role_.is_executing) return verify_checkpoint_directory();
  if (!created_path_.empty() && verified_epoch_ != role_.epoch) verify_writer_directory(access);
  verified_epoch_ = role_.epoch;
}

void BaseDirectory::verify_checkpoint_directory() const {
  // A directory that precedes the run may have another path on each machine.
  if (!checkpoint_path_.empty() && first_output_position_ < role_.start_position &&
      (!created_path_.empty() || (role_.has_rank_zero && read_attributes(checkpoint_path_).exists())))
    refuse_directory("the run has its earlier ones", view_.format_path(checkpoint_path_));
}

void BaseDirectory::verify_writer_directory(const Access& access) {
  const std::uint64_t epoch = role_.epoch;
  const std::string note_name = fmt::format("base-directory-{}", epoch);
  const std::string name = absl::CEscape(view_.format_path(path_));  // JSON needs UTF-8.
  WriterNotes* notes = view_.get_options().writer_notes;
  if (role_.has_rank_zero)
    return notes != nullptr ? notes->publish_note(note_name, epoch, name)
                            : view_.get_journal().write_text_note(note_name, name);
  const std::string writer_name = notes != nullptr ? notes->find_note(note_name).value_or("").get<std::string>()
                                                   : view_.get_journal().read_text_note(note_name);
  if (writer_name.empty() && access.waited_milliseconds < TaskOutputs::progress_timeout_milliseconds)
    throw RetryRequest{};
  if (!writer_name.empty() && writer_name != name) refuse_directory("rank 0 has them", writer_name);
}

void BaseDirectory::refuse_directory(std::string_view owner, std::string_view other_name) const {
  throw Error(
      fmt::format("the program writes its outputs in {}, but {} in {}. Enter the same directory on every node "
                  "and in every job; create one with a dated or random name before `reprise` starts",
                  view_.format_path(path_), owner, other_name));
}

}  // namespace reprise::files
