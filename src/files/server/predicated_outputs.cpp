#include "files/server/predicated_outputs.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

/// Version 0 names the note of the latest version, which never expires.
std::string get_kind_note_name(const FileView& view, const std::string& path, std::uint64_t version) {
  return view.get_note_name(version != 0 ? fmt::format("{}kind-{}", output_note_prefix, version) : "kind", path);
}

}  // namespace

bool needs_kind_notes(const FileView& view) {
  return view.get_role().is_writer() && view.get_role().are_outputs_synchronous &&
         view.get_options().has_other_machines() && !view.get_options().are_outputs_local;
}

bool publish_predicated_kind(FileView& view, const std::string& path) {
  const std::uint64_t version = view.get_usages().use_path(path).output.last_version;
  if (version > view.get_output_resolver().get_published_position()) return false;
  WriterNotes& notes = *view.get_options().writer_notes;
  const std::string name = get_kind_note_name(view, path, 0);
  // A task that precedes the launch of `version` may be unfinished until the next checkpoint.
  if (const auto previous = notes.find_note(name, view.get_role().epoch))
    notes.publish_note(get_kind_note_name(view, path, previous->at(0)), view.get_role().epoch, *previous,
                       {version, {}});
  notes.publish_note(name, view.get_role().epoch, {version, view.resolve_path(path, false, internal_access).kind});
  return true;
}

FileKind find_predicated_kind(const FileView& view, const std::string& path, std::uint64_t version) {
  for (const std::uint64_t note_version : {std::uint64_t{0}, version}) {
    const auto note =
        view.get_options().writer_notes->find_note(get_kind_note_name(view, path, note_version), view.get_role().epoch);
    if (note && note->at(0) == version) return note->at(1);
  }
  throw RetryRequest{};
}

void check_predicated_output(FileView& view, const FileState& file) {
  if (!view.get_options().has_other_machines() || view.get_role().epoch == 1 ||
      !view.get_usages().has_predicated_output(file.path, file.version) ||
      view.get_output_resolver().get_requests().is_written(file.path) || !read_attributes(file.path).exists())
    return;
  throw Error(fmt::format(
      "the program uses {}, whose predicated launches may all have been skipped, so the file may be from another "
      "branch or a failed epoch. Use another --output-location than local, or put the step in the name",
      view.format_path(file.path)));
}

}  // namespace reprise::files
