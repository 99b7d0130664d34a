#include "engine/future_router.hpp"

#include <algorithm>

#include "stream/combination.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

/// A value may arrive twice, as a task's argument and by replication, and a task may already be reading it.
std::function<void(std::string)> create_setter(FutureState& state) {
  return [future = FutureReference(state)](std::string value) {
    if (future->is_ready) return;
    future->value = std::move(value);
    future->set_ready();
  };
}

}  // namespace

void FutureRouter::route_future(FutureState& future, std::uint32_t destination, MessageKey key) {
  const std::uint32_t node = stream_.layout.node_index;
  if (destination == node && !std::exchange(future.is_expected, true)) {
    engine_.get_messenger().expect(
        future.owner, key, [set_value = create_setter(future)](Payload value) { set_value(value.take_string()); });
  } else if (future.owner == node &&
             std::count(future.destinations.begin(), future.destinations.end(), destination) == 0) {
    future.destinations.push_back(destination);
    future.call_when_ready(
        [this, &future, destination, key] { engine_.get_messenger().send(destination, key, future.value); });
  }
}

void FutureRouter::start_replication(FutureState& future) {
  Collectives::Request request;
  if (future.owner == stream_.layout.node_index) request.futures.emplace_back(0, future);
  request.finish = [](std::string entries) { return combine_entries(std::nullopt, {}, std::move(entries)); };
  ++open_replication_count_;
  request.on_result = [this, set_value = create_setter(future)](std::string value) {
    --open_replication_count_;
    set_value(std::move(value));
  };
  engine_.start_collective(std::move(request));
}

void FutureRouter::start_verification() {
  ++open_replication_count_;
  engine_.start_collective({.on_result = [this](const std::string&) { experiment::note("Rverified"); --open_replication_count_; }});
}

void FutureRouter::start_combination(std::optional<Reduction> reduction, std::span<detail::FutureHeader* const> futures,
                                     FutureState& result) {
  for (detail::FutureHeader* future : futures) get_state(future).record_use(result.position);
  if (const FutureState* list = reduction ? &get_state(futures[0]) : nullptr;
      list != nullptr && stream_.layout.node_count == 1 && list->is_list && list->result_buffer != nullptr &&
      list->result_buffer->attach_reduction(*reduction, result))
    return;
  if (reduction && engine_.start_if_critical(*reduction, futures, result)) return;
  Collectives::Request request;
  for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
    FutureState& future = get_state(futures[ordinal]);
    if (future.is_contributed_by(stream_.layout.node_index)) request.futures.emplace_back(ordinal, future);
  }
  request.result = &result;
  request.finish = [reduction, type = result.type, environment = get_float_environment()](std::string entries) {
    const FloatEnvironmentScope scope(environment);
    return combine_entries(reduction, type, std::move(entries));
  };
  request.on_result = create_setter(result);
  if (!reduction) {
    limit_open_gathers(request);
  } else if (reduction != Reduction::sum && result.type.size != 0) {
    request.is_finished_locally = true;
    request.merge = create_fold(*reduction, result.type.scalar);
  }
  engine_.start_collective(std::move(request));
}

void FutureRouter::limit_open_gathers(Collectives::Request& request) {
  // Another node may block here at the next position, so no frame may hold the gather for a later send.
  request.result->record_use(request.result->position + 1);
  engine_.get_executor().run_until([this] {
    return static_cast<std::size_t>(gather_size_.use_count() - 1) * gather_size_->get_bytes() <=
           stream_.context.options.window_bytes;
  });
  request.on_result = [size = gather_size_, set_value = std::move(request.on_result)](std::string value) {
    size->add_sample(value.size());
    set_value(std::move(value));
  };
}

}  // namespace reprise
