// What a run records about the files of its program. The paths in an input are never opened.
#include <elf.h>
#include <xxhash.h>

#include "data/bytes.hpp"
#include "encoding/document.hpp"
#include "files/server/elf_files.hpp"
#include "files/server/input_records.hpp"
#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"
#include "fuzz/input_file.hpp"
#include "fuzz/targets.hpp"

namespace reprise::fuzzing {
namespace {

files::VersionJournal create_journal() {
  static const testing::TemporaryDirectory directory;
  return {directory / "journals", "history", directory.get_path(), [](const std::string&) {}};
}

/// The input is one entry with a valid checksum, followed by itself as the raw rest of the file.
void parse_version_journal(std::string_view input) {
  files::VersionJournal journal = create_journal();
  journal.get_token();
  const std::array<std::uint64_t, 2> header{input.size(), XXH3_64bits(input.data(), input.size())};
  replace_file(Path(journal.get_fence_directory()).parent_path() / "entries",
               std::string(view_bytes(header)).append(input).append(input));
  try_parse([&] { journal.read_new_entries("log.txt"); });
}

void parse_input_records(std::string_view input) {
  const auto convert_records = [](std::string_view bytes) {
    files::VersionJournal journal = create_journal();
    const files::ViewRole role;
    std::atomic<std::uint64_t> record_count = 0;
    files::InputRecords records(journal, role, "/model", record_count, {});
    records.expect_records(bytes, 100, true);
    return records.encode_known_records({}, 200);
  };
  std::string canonical;
  if (try_parse([&] { canonical = convert_records(input); }))
    require_property(try_parse([&] { convert_records(canonical); }), "the next checkpoint's records are readable");
}

void parse_writer_notes(std::string_view input) {
  files::WriterNotes notes([] {});
  try_parse([&] { notes.merge_notes(input); });
  notes.find_note("output-1");
  notes.send_notes([](const std::string&) { require_property(false, "received notes are not published again"); });
}

void parse_executable(std::string_view input) { files::is_statically_linked(write_input_file("executable", input)); }

std::string create_executable() {
  Elf64_Ehdr header{};
  std::copy_n(ELFMAG, SELFMAG, header.e_ident);
  header.e_ident[EI_CLASS] = ELFCLASS64;
  header.e_phoff = sizeof header;
  header.e_phnum = 1;
  Elf64_Phdr segment{};
  segment.p_type = PT_INTERP;
  return std::string(view_bytes(header)).append(view_bytes(segment));
}

std::string encode_seed(const char* text) { return encode_message_pack(nlohmann::json::parse(text)); }

}  // namespace

std::vector<Target> list_file_targets() {
  return {
      {"executable", parse_executable, {create_executable()}},
      {"writer_notes", parse_writer_notes, {R"({"output-1":[2,[1,420,9,1]],"prefix-2":[1,[7,4,5,true]]})"}},
      {"version_journal",
       parse_version_journal,
       {encode_seed(R"([0,1,"",5])"), encode_seed(R"([2,1,"log.txt"])"), encode_seed(R"([3,1,"output",1,["a","b"]])"),
        encode_seed(R"([1,1,"log.txt",{"kind":1,"mode":420,"size":9,"modification_time":1,"version":2,)"
                    R"("end_position":8,"expiry_position":9,"is_permanent":false,"is_complete":true,)"
                    R"("is_temporary":false,"content_name":"1-1","inode":7,"link_count":2,)"
                    R"("is_changed_by_program":true}])"),
        encode_seed(R"([5,1,"log.txt",3,420,1])")}},
      {"input_records",
       parse_input_records,
       {encode_seed(R"({"tide.csv":[1,2,3,40,5,6,7,true,false]})"),
        encode_seed(R"({"":[{"log":{"size":4,"hash":5,"is_retained":true}},[[1,1,420,2,3]]]})")}}};
}

}  // namespace reprise::fuzzing
