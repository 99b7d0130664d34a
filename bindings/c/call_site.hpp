// Source locations of calls from C and Fortran, which have no default arguments to carry them.
#pragma once

#include <array>
#include <cstdint>

#include "reprise/error.hpp"

namespace reprise::bindings {

/// The file and line of the call that returns to `return_address`. Without debug information, the file is the
/// object's name and the offset in it, and the line is 0. Neither depends on the load address.
CallSite resolve_call_site(const void* return_address);

/// Whether `address` is in the Reprise library, which includes the Fortran module.
bool is_internal_address(const void* address);

/// The innermost call on this thread's stack from outside the Reprise library. Takes about a microsecond.
CallSite find_external_call_site();

/// A direct-mapped cache of resolve_call_site(), for the launch path.
class CallSiteCache {
 public:
  const CallSite& get_call_site(const void* return_address) {
    Entry& entry = entries_[(reinterpret_cast<std::uintptr_t>(return_address) >> 4U) % entries_.size()];
    if (entry.address != return_address) [[unlikely]]
      entry = {return_address, resolve_call_site(return_address)};
    return entry.site;
  }

 private:
  struct Entry {
    const void* address = nullptr;
    CallSite site;
  };
  std::array<Entry, 512> entries_;
};

}  // namespace reprise::bindings
