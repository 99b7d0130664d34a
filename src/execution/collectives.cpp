#include "execution/collectives.hpp"

namespace reprise {
namespace {
constexpr std::size_t max_open_count = 256;
}

void Collectives::start(StreamMark mark, Request request) {
  executor_.run_until([this] { return open_.size() < max_open_count; });
  const Table::key_type key{mark.position - 1, request.purpose};
  const auto collective = open_.try_emplace(key, Collective{std::move(request), mark.digest}).first;
  const Request& stored = collective->second.request;
  collective->second.pending_count = 1 + tree_.children.size() + stored.futures.size() + (stored.is_fence ? 1 : 0);
  const auto on_input = [this, collective] { complete_input(collective); };
  for (const auto& [entry_key, future] : stored.futures) future->call_when_ready(on_input);
  if (stored.is_fence) executor_.call_when_retired(on_input);
  for (const std::uint32_t child : tree_.children) {
    messenger_.expect(child, get_key(collective, MessageKind::gather),
                      [this, collective, child](const std::string& payload) {
                        if (parse_payload<std::uint64_t>(payload) != collective->second.digest) {
                          throw_divergence(layout_.node_index, child, collective->first.first);
                        }
                        merge_part(collective->second, std::string_view(payload).substr(sizeof(std::uint64_t)));
                        complete_input(collective);
                      });
  }
  if (tree_.parent) {
    messenger_.expect(*tree_.parent, get_key(collective, MessageKind::broadcast),
                      [this, collective](std::string result) { broadcast(collective, std::move(result)); });
  }
  complete_input(collective);
}

void Collectives::merge_part(Collective& collective, std::string_view part) {
  if (collective.request.merge && !collective.total.empty()) {
    collective.request.merge(collective.total, part);
  } else {
    collective.total += part;
  }
}

void Collectives::complete_input(Table::iterator collective) {
  Collective& state = collective->second;
  if (--state.pending_count != 0) return;
  if (state.request.contribute) merge_part(state, state.request.contribute());
  for (const auto& [key, future] : state.request.futures) future->append_entries(state.total, key);
  if (tree_.parent) {
    messenger_.send(*tree_.parent, get_key(collective, MessageKind::gather),
                    state.total.insert(0, view_bytes(state.digest)), get_urgency(state.request));
  } else {
    broadcast(collective, state.request.finish ? state.request.finish(std::move(state.total)) : std::move(state.total));
  }
}

void Collectives::broadcast(Table::iterator collective, std::string result) {
  for (const std::uint32_t child : tree_.children)
    messenger_.send(child, get_key(collective, MessageKind::broadcast), result,
                    get_urgency(collective->second.request));
  const auto on_result = std::move(collective->second.request.on_result);
  open_.erase(collective);
  if (on_result) on_result(std::move(result));
}

}  // namespace reprise
