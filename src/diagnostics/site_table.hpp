#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>
#include <vector>

#include "diagnostics/documents.hpp"
#include "reprise/error.hpp"

namespace reprise {

/// Numbers the call sites of launches and waits, and holds their counters.
class SiteTable {
 public:
  static constexpr std::size_t max_site_count = 2048;

  /// Sites are told apart by the addresses of `name` and `site.file`, which must stay valid.
  SiteId find_or_add(std::string_view name, CallSite site) {
    if (const Key key{name.data(), site.file, site.line}; key != last_key_) {
      last_key_ = key;
      const auto entry = ids_.find(key);
      last_id_ = entry != ids_.end() ? entry->second : add_site(name, site);
    }
    return last_id_;
  }
  SiteRecord& operator[](SiteId site) { return records_[site]; }
  [[nodiscard]] const std::vector<SiteRecord>& get_records() const { return records_; }

 private:
  using Key = std::tuple<const void*, const void*, std::uint32_t>;
  static constexpr std::size_t max_text_size = 400;

  SiteId add_site(std::string_view name, CallSite site) {
    if (records_.size() == max_site_count) return overflow_site;
    const std::string_view file = site.file;
    records_.push_back({std::string(name.substr(0, max_text_size)),
                        std::string(file.substr(file.size() - std::min(file.size(), max_text_size))), site.line});
    return ids_[last_key_] = static_cast<SiteId>(records_.size() - 1);
  }

  std::vector<SiteRecord> records_{{"", ""}, {"(other call sites)", ""}};
  absl::flat_hash_map<Key, SiteId> ids_;
  Key last_key_{};
  SiteId last_id_ = no_site;
};

}  // namespace reprise
