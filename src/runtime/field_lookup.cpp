// The calls with which a library finds the fields of another.
#include <fmt/format.h>

#include <numeric>

#include "runtime/frontend.hpp"

namespace reprise {

Handle Runtime::find_field(std::string_view name, CallSite site) {
  const Registry& registry = frontend_->registry;
  std::vector<Handle> fields = registry.list_live_fields();
  std::erase_if(fields, [&](Handle field) { return registry.get_field(registry.find_field_key(field)).name != name; });
  if (fields.size() == 1) return fields.front();
  throw Error(fmt::format("find_field at {}:{}: {} live fields have the name \"{}\"", site.file, site.line,
                          fields.size(), name));
}

std::vector<std::size_t> Runtime::get_tile_sizes(Handle field, CallSite site) {
  get_element_type(field, site);  // Refuses a handle that is not live.
  const auto& offsets = frontend_->registry.get_field(frontend_->registry.find_field_key(field)).offsets;
  std::vector<std::size_t> sizes(offsets.size() - 1);
  std::adjacent_difference(offsets.begin() + 1, offsets.end(), sizes.begin());
  return sizes;
}

}  // namespace reprise
