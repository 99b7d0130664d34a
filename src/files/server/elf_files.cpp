#include "files/server/elf_files.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <elf.h>

#include <fstream>

#include "files/server/directory_listing.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

template <class Record>
std::vector<Record> read_records(std::ifstream& file, std::uint64_t offset, std::uint64_t count) {
  constexpr std::uint64_t max_count = 65536;
  std::vector<Record> records(std::min(count, max_count));
  file.seekg(offset).read(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record));
  return file ? records : std::vector<Record>();
}

/// Returns no segments unless `file` is a 64-bit ELF file.
std::vector<Elf64_Phdr> read_segments(std::ifstream& file) {
  const auto headers = read_records<Elf64_Ehdr>(file, 0, 1);
  if (headers.empty() || std::memcmp(headers[0].e_ident, ELFMAG, SELFMAG) != 0 ||
      headers[0].e_ident[EI_CLASS] != ELFCLASS64)
    return {};
  return read_records<Elf64_Phdr>(file, headers[0].e_phoff, headers[0].e_phnum);
}

/// Returns DT_RUNPATH or DT_RPATH, or an empty text if `location` is not an ELF file with either.
std::string read_run_path(const std::string& location) {
  std::ifstream file(location);
  const auto segments = read_segments(file);
  const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end()) return {};
  std::map<Elf64_Sxword, Elf64_Xword> values;
  for (const Elf64_Dyn& entry : read_records<Elf64_Dyn>(file, dynamic->p_offset, dynamic->p_filesz / sizeof(Elf64_Dyn)))
    values[entry.d_tag] = entry.d_un.d_val;
  const auto text_offset = values.find(values.contains(DT_RUNPATH) ? DT_RUNPATH : DT_RPATH);
  std::string run_path;
  for (const Elf64_Phdr& segment : segments) {
    const std::uint64_t table_offset = values[DT_STRTAB] - segment.p_vaddr;
    if (text_offset != values.end() && segment.p_type == PT_LOAD && table_offset < segment.p_filesz)
      std::getline(file.seekg(segment.p_offset + table_offset + text_offset->second), run_path, '\0');
  }
  return run_path;
}

class LibrarySearch {
 public:
  LibrarySearch(FileView& view, const Access& access) : view_(view), access_(access) {}

  void add_run_path(const std::string& path, const std::string& location) {
    const std::string run_path = absl::StrReplaceAll(read_run_path(location), {{"${ORIGIN}", "$ORIGIN"}});
    for (const std::string& entry : std::vector<std::string>(absl::StrSplit(run_path, ':'))) {
      constexpr std::string_view origin = "$ORIGIN";
      if (!entry.starts_with(origin)) continue;
      const std::string directory =
          std::filesystem::path(get_parent_path(path) + entry.substr(origin.size()) + '/').lexically_normal();
      if (directories_.insert(directory).second) add_directory(directory);
    }
  }

  std::map<std::string, FileState> libraries;

 private:
  /// The loader ignores a path that it cannot resolve.
  FileState resolve_path(const std::string& path) try {
    return view_.resolve_path(path, true, access_);
  } catch (const std::system_error&) {
    return {};
  }

  void add_directory(const std::string& path) {
    const FileState directory = resolve_path(path);
    if (!directory.is_directory()) return;
    for (const auto& [name, kind] : list_entries(view_, directory, internal_access)) {
      if (!name.ends_with(".so") && name.find(".so.") == std::string::npos) continue;
      const FileState library = resolve_path(path + name);
      if (library.kind != FileKind::regular || library.location.empty()) continue;
      libraries[path + name] = library;
      add_run_path(path + name, library.location);
    }
  }

  FileView& view_;
  const Access& access_;
  std::set<std::string> directories_;
};

}  // namespace

bool is_statically_linked(const std::string& path) {
  std::ifstream file(path);
  const auto segments = read_segments(file);
  return !segments.empty() && std::ranges::count(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type) == 0;
}

bool is_go_program(const std::string& path) {
  constexpr std::array<char, 4> owner{'G', 'o'};
  constexpr Elf64_Word build_id_type = 4;
  struct Note : Elf64_Nhdr {
    std::array<char, 4> name;
  };
  std::ifstream file(path);
  const auto align_size = [](std::uint64_t size) { return (size + 3) / 4 * 4; };
  for (const Elf64_Phdr& segment : read_segments(file)) {
    for (std::uint64_t offset = 0; segment.p_type == PT_NOTE && offset + sizeof(Note) <= segment.p_filesz;) {
      const auto notes = read_records<Note>(file, segment.p_offset + offset, 1);
      if (notes.empty() || notes[0].n_namesz == 0) break;
      if (notes[0].n_type == build_id_type && notes[0].name == owner) return true;
      offset += sizeof(Elf64_Nhdr) + align_size(notes[0].n_namesz) + align_size(notes[0].n_descsz);
    }
  }
  return false;
}

std::map<std::string, FileState> list_origin_libraries(FileView& view, const FileState& file, const Access& access) {
  LibrarySearch search(view, access);
  search.add_run_path(file.path, file.location);
  return std::move(search.libraries);
}

}  // namespace reprise::files
