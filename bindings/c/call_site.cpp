#include "c/call_site.hpp"

#include <dlfcn.h>
#include <elfutils/libdw.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <unistd.h>
#include <unwind.h>

#include <filesystem>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>

namespace reprise::bindings {
namespace {

struct SourceLine {
  std::string file;
  int line = 0;
};

/// `offset` is an address of the object file at `path`. Returns an empty file name if the object has no line table.
SourceLine read_line_table(const char* path, std::uintptr_t offset) {
  SourceLine source;
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  Dwarf* dwarf = dwarf_begin(descriptor, DWARF_C_READ);
  Dwarf_CU* unit = nullptr;
  Dwarf_Die root;
  // dwarf_addrdie() needs .debug_aranges, which Clang does not emit.
  while (dwarf_get_units(dwarf, unit, &unit, nullptr, nullptr, &root, nullptr) == 0) {
    if (dwarf_haspc(&root, offset) != 1) continue;
    Dwarf_Line* row = dwarf_getsrc_die(&root, offset);
    const char* file = dwarf_linesrc(row, nullptr, nullptr);
    if (file != nullptr && dwarf_lineno(row, &source.line) == 0) source.file = file;
    break;
  }
  dwarf_end(dwarf);
  close(descriptor);
  return source;
}

SourceLine find_source_line(const void* return_address) {
  Dl_info symbol;
  link_map* object = nullptr;
  if (dladdr1(return_address, &symbol, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) == 0) return {"unknown"};
  const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(return_address) - 1 - object->l_addr;
  SourceLine source = read_line_table(*object->l_name == '\0' ? "/proc/self/exe" : object->l_name, offset);
  if (source.file.empty())
    source.file = fmt::format("{}+{:#x} (compile with -g for the source line)",
                              std::filesystem::path(symbol.dli_fname).filename().string(), offset);
  return source;
}

struct AddressRange {
  std::uintptr_t start = 0;
  std::size_t size = 0;

  [[nodiscard]] bool contains(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - start < size;
  }
};

/// The loaded segment that holds this library's code.
AddressRange find_own_code() {
  AddressRange code;
  const auto visit_object = [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
    for (const ElfW(Phdr) & header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const AddressRange segment{object->dlpi_addr + header.p_vaddr, header.p_memsz};
      if (header.p_type != PT_LOAD || !segment.contains(reinterpret_cast<void*>(&find_own_code))) continue;
      *static_cast<AddressRange*>(result) = segment;
      return 1;
    }
    return 0;
  };
  dl_iterate_phdr(visit_object, &code);
  return code;
}

_Unwind_Reason_Code stop_at_external_frame(_Unwind_Context* frame, void* result) {
  auto* address = reinterpret_cast<void*>(_Unwind_GetIP(frame));
  if (is_internal_address(address)) return _URC_NO_REASON;
  *static_cast<void**>(result) = address;
  return _URC_END_OF_STACK;
}

}  // namespace

CallSite resolve_call_site(const void* return_address) {
  static std::mutex mutex;
  // Never destroyed: tasks that finish during exit() still refer to the file names.
  static auto& sources = *new std::unordered_map<const void*, SourceLine>;
  const std::scoped_lock lock(mutex);
  const auto [entry, is_new] = sources.try_emplace(return_address);
  if (is_new) entry->second = find_source_line(return_address);
  return {entry->second.file.c_str(), static_cast<std::uint32_t>(entry->second.line)};
}

bool is_internal_address(const void* address) {
  static const AddressRange own_code = find_own_code();
  return own_code.contains(address);
}

CallSite find_external_call_site() {
  void* return_address = nullptr;
  _Unwind_Backtrace(stop_at_external_frame, &return_address);
  return resolve_call_site(return_address);
}

}  // namespace reprise::bindings
