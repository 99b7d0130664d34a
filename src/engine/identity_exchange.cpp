#include "engine/identity_exchange.hpp"

#include <fmt/format.h>

#include <set>

#include "files/server_link.hpp"
#include "identity/program_identity.hpp"

namespace reprise {

namespace {

constexpr std::uint64_t first_entry_key = ~std::uint64_t{0} << 32;
constexpr std::uint64_t first_input_key = ~std::uint64_t{0} << 31;

}  // namespace

IdentityExchange::IdentityExchange(const Stream& stream, Engine& engine)
    : identity_(stream.context.identity.get()),
      node_index_(stream.layout.node_index),
      messenger_(engine.get_messenger()),
      parent_(engine.get_control_tree().parent) {
  if (identity_ == nullptr) return;
  missing_child_count_ = engine.get_control_tree().children.size();
  messenger_.set_control_handler(Control::identity, [this](std::uint32_t child, std::string_view payload) {
    compare_components(identity_->get_initial_components(), decode_components(payload),
                       fmt::format("the nodes with ranks {} and {}", node_index_, child));
    --missing_child_count_;
    report_if_verified();
  });
  report_if_verified();
}

std::string IdentityExchange::take_new_entries() {
  std::string entries;
  const ComponentHashes components = identity_ != nullptr ? identity_->take_new_components() : ComponentHashes{};
  if (!components.empty()) append_entry(entries, first_entry_key + node_index_, encode_components(components));
  if (const std::string records = files::take_new_input_records(); !records.empty())
    append_entry(entries, first_input_key + node_index_, records);
  return entries;
}

std::string IdentityExchange::merge_entries(std::string entries) {
  if (identity_ == nullptr) return entries;
  std::set<std::string_view> input_records;
  for (const ValueEntry& entry : parse_entries(entries)) {
    if (entry.key >= first_input_key) {
      if (input_records.insert(entry.value).second) files::merge_input_records(entry.value);
    } else if (entry.key >= first_entry_key) {
      identity_->add_components_of_node(decode_components(entry.value), entry.key - first_entry_key);
    }
  }
  erase_entries(entries, [](const ValueEntry& entry) { return entry.key >= first_entry_key; });
  return entries;
}

void IdentityExchange::report_if_verified() {
  if (parent_ && is_verified())
    messenger_.send_control(*parent_, Control::identity, encode_components(identity_->get_initial_components()));
}

}  // namespace reprise
