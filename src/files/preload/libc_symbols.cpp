#include "files/preload/libc_symbols.hpp"

#include <gnu/lib-names.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <span>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

using Symbol = ElfW(Sym);

/// Set with the addresses of REPRISE_NEXT, which must be known before the table changes.
bool is_initialized = false;
[[gnu::constructor]] void mark_initialized() { is_initialized = true; }

template <class T>
T* find_table(const link_map& object, ElfW(Sxword) tag) {
  const ElfW(Dyn)* entry = object.l_ld;
  while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
  // The loader relocates these addresses only on some architectures.
  const ElfW(Addr) address = entry->d_un.d_ptr < object.l_addr ? object.l_addr + entry->d_un.d_ptr : entry->d_un.d_ptr;
  return entry->d_tag == tag ? reinterpret_cast<T*>(address) : nullptr;  // NOLINT(performance-no-int-to-ptr)
}

/// Only the hash table tells the number of symbols: its last chain ends with the last one.
std::span<Symbol> get_symbols(const link_map& object) {
  const auto* header = find_table<const std::uint32_t>(object, DT_GNU_HASH);
  const std::size_t filter_word_count = header[2] * sizeof(ElfW(Addr)) / sizeof(std::uint32_t);
  const std::uint32_t* buckets = header + 4 + filter_word_count;
  const std::uint32_t* chains = buckets + header[0];
  std::uint32_t last = *std::max_element(buckets, chains);
  while ((chains[last - header[1]] & 1U) == 0) ++last;
  return {find_table<Symbol>(object, DT_SYMTAB), last + 1};
}

/// The PROT_ flags of the segment that holds `address`.
int find_protection(void* address) {
  const auto visit_object = [](dl_phdr_info* object, std::size_t, void* target) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD &&
          reinterpret_cast<std::uintptr_t>(target) - object->dlpi_addr - segment.p_vaddr < segment.p_memsz)
        return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
               ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
    return 0;
  };
  return dl_iterate_phdr(visit_object, address);
}

void protect_symbols(std::span<Symbol> symbols, int protection) {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(symbols.data()) % getpagesize();
  if (mprotect(reinterpret_cast<char*>(symbols.data()) - offset, offset + symbols.size_bytes(), protection) == 0)
    return;
  std::perror("reprise: cannot intercept the file calls of a library that is loaded with RTLD_DEEPBIND");
  std::_Exit(1);
}

link_map& find_object(const void* address) {
  Dl_info information;
  link_map* object = nullptr;
  dladdr1(address, &information, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP);
  return *object;
}

void redirect_symbols() {
  void* libc_handle = REPRISE_NEXT(dlopen)(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  link_map* libc = nullptr;
  dlinfo(libc_handle, RTLD_DI_LINKMAP, static_cast<void*>(&libc));
  const link_map& self = find_object(&is_initialized);
  const std::span<Symbol> symbols = get_symbols(*libc);
  const char* libc_names = find_table<const char>(*libc, DT_STRTAB);
  const int protection = find_protection(symbols.data());
  protect_symbols(symbols, protection | PROT_WRITE);
  for (const Symbol& wrapper : get_symbols(self)) {
    const char* name = find_table<const char>(self, DT_STRTAB) + wrapper.st_name;
    if (wrapper.st_shndx == SHN_UNDEF || *name == '\0') continue;
    // A library between the two may yet look for the C library's definition, and must not find this one.
    if (dlsym(RTLD_NEXT, name) != dlsym(libc_handle, name)) continue;
    for (Symbol& symbol : symbols) {
      if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_shndx != SHN_UNDEF &&
          std::strcmp(libc_names + symbol.st_name, name) == 0)
        symbol.st_value = self.l_addr + wrapper.st_value - libc->l_addr;
    }
  }
  protect_symbols(symbols, protection);
}

}  // namespace

void redirect_libc_symbols() {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  if (is_initialized) pthread_once(&once, redirect_symbols);
}

}  // namespace reprise::files
