// Futures, checkpoints and measurement in the C API.
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "c/api_call.hpp"
#include "reprise/input_file.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

void combine_futures(BindingState& state, std::optional<Reduction> reduction, std::span<const reprise_future> futures,
                     reprise_future& result, CallSite site) {
  if (futures.empty()) throw UsageError("the list of futures is empty");
  ElementType type = state.futures.get_future(futures[0]).type;
  absl::InlinedVector<detail::FutureHeader*, 8> headers;
  for (const reprise_future& handle : futures) {
    const TypedFuture& member = state.futures.get_future(handle);
    if (member.type.scalar != type.scalar)
      check_type(fmt::format("the {} future", format_ordinal(headers.size())), get_c_type(member.type),
                 get_c_type(type));
    headers.push_back(member.future.get_header());
  }
  if (!reduction) type.size = 0;
  state.futures.store_future({state.runtime.combine_futures(reduction, headers, site), type}, result);
}

/// The variables of reprise_register_loop_state(), in types that Runtime::register_loop_state() takes.
struct LoopVariables {
  std::vector<std::byte> counter;  ///< A copy of the first variable that is not a future.
  std::vector<std::byte> bytes;
  std::vector<Future<std::byte>> futures;
  std::vector<ElementType> future_types;
};

std::span<reprise_future> get_futures(const reprise_value& variable) {
  return {static_cast<reprise_future*>(variable.data), variable.length};
}

LoopVariables save_variables(const FutureTable& table, std::span<const reprise_value> variables) {
  LoopVariables saved;
  for (const reprise_value& variable : variables) {
    if (variable.type != REPRISE_FUTURE) {
      std::ranges::copy(get_bytes(variable), std::back_inserter(saved.bytes));
      if (saved.counter.empty()) saved.counter = saved.bytes;
      continue;
    }
    for (const reprise_future& handle : get_futures(variable)) {
      const TypedFuture value = handle.generation == 0 ? TypedFuture{} : table.get_future(handle);
      saved.futures.emplace_back(value.future);
      saved.future_types.push_back(value.type);
    }
  }
  return saved;
}

/// As Runtime::register_loop_state(), with the range of each of `variables`. Returns whether it has replaced `saved`.
bool exchange_variables(Runtime& runtime, LoopVariables& saved, std::span<const reprise_value> variables,
                        CallSite site) {
  detail::LoopState state{site};
  state.save(saved.counter);
  state.counter_size = state.bytes.size();
  if (!variables.empty() && variables[0].length == 1) {
    if (variables[0].type == REPRISE_INT32) state.step = detail::load_value<std::int32_t>(variables[0].data);
    if (variables[0].type == REPRISE_INT64) state.step = detail::load_value<std::int64_t>(variables[0].data);
  }
  state.save(saved.bytes);
  std::size_t offset = state.bytes.size() - saved.bytes.size();
  for (const reprise_value& variable : variables) {
    const std::size_t size = variable.type == REPRISE_FUTURE ? 0 : get_bytes(variable).size();
    state.variables.emplace_back(offset, offset + size);
    offset += size;
  }
  state.save(saved.futures);
  state.save(saved.future_types);
  if (!runtime.exchange_loop_state(state)) return false;
  state.load(saved.counter);
  state.load(saved.bytes);
  state.load(saved.futures);
  state.load(saved.future_types);
  return true;
}

void restore_variables(FutureTable& table, const LoopVariables& saved, std::span<const reprise_value> variables) {
  auto bytes = saved.bytes.begin();
  std::size_t index = 0;
  for (const reprise_value& variable : variables) {
    if (variable.type != REPRISE_FUTURE) {
      for (std::byte& byte : get_bytes(variable)) byte = *bytes++;
      continue;
    }
    for (reprise_future& handle : get_futures(variable)) {
      const bool is_unchanged =
          handle.generation != 0 && table.get_future(handle).future.get_header() == saved.futures[index].get_header();
      if (!is_unchanged) table.store_future({saved.futures[index], saved.future_types[index]}, handle);
      ++index;
    }
  }
}

}  // namespace

void reprise::export_dynamic_future(DynamicFuture future, ElementType type, reprise_future* result) {
  get_binding_state().futures.store_future({std::move(future), type}, *result);
}

DynamicFuture reprise::import_dynamic_future(reprise_future future, ElementType type) {
  const TypedFuture& value = get_binding_state().futures.get_future(future);
  if (value.type != type)
    throw Error(fmt::format("import_future: the future holds {}, but the call expects {}",
                            format_element_type(value.type), format_element_type(type)));
  return value.future;
}

void reprise_wait(reprise_future future, reprise_value value) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const TypedFuture& source = state.futures.get_future(future);
    const std::string_view bytes = state.runtime.wait_dynamic(source.future, site);
    copy_values("the future", get_c_type(source.type), std::as_bytes(std::span(bytes)), value);
  });
}

size_t reprise_get_future_length(reprise_future future) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const TypedFuture& source = state.futures.get_future(future);
    return state.runtime.wait_dynamic(source.future, site).size() / get_scalar_size(get_c_type(source.type));
  });
}

void reprise_reduce(reprise_privilege reduction, const reprise_future* futures, size_t future_count,
                    reprise_future* result) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    if (reduction < REPRISE_SUM || reduction > REPRISE_MAX) throw UsageError("reduction must be sum, min or max");
    combine_futures(state, static_cast<Reduction>(reduction - REPRISE_SUM), {futures, future_count}, *result, site);
  });
}

void reprise_gather(const reprise_future* futures, size_t future_count, reprise_future* result) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    combine_futures(state, std::nullopt, {futures, future_count}, *result, site);
  });
}

void reprise_copy_future(reprise_future future, reprise_future* result) {
  call_runtime(__func__, [&](BindingState& state, CallSite) {
    state.futures.store_future(state.futures.get_future(future), *result);
  });
}

void reprise_destroy_future(reprise_future* future) {
  call_runtime(__func__, [&](BindingState& state, CallSite) { state.futures.destroy_future(*future); });
}

void reprise_request_checkpoint(reprise_future* result) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const DynamicFuture future = state.runtime.request_checkpoint(site);
    if (result != nullptr) state.futures.store_future({future, element_type_of<std::int64_t>}, *result);
  });
}

void reprise_request_named_checkpoint(const char* name, reprise_future* result) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const DynamicFuture future = state.runtime.request_checkpoint(name != nullptr ? name : "", site);
    if (result != nullptr) state.futures.store_future({future, element_type_of<std::int64_t>}, *result);
  });
}

void reprise_declare_input_file(const char* path) {
  report_errors(__func__, [&] {
    if (path == nullptr) throw UsageError("path must not be null");
    declare_input_file(path);
  });
}

void reprise_register_loop_state(const reprise_value* variables, size_t variable_count) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    // A jump overwrites the variables of the first call, so it can lead only to an iteration in which they fit.
    std::vector<std::size_t> lengths(variable_count);
    std::ranges::transform(std::span(variables, variable_count), lengths.begin(), &reprise_value::length);
    if (state.loop_state_lengths.try_emplace({site.file, site.line}, lengths).first->second != lengths) return;
    LoopVariables saved = save_variables(state.futures, {variables, variable_count});
    const std::size_t byte_count = saved.bytes.size();
    const std::size_t future_count = saved.futures.size();
    if (!exchange_variables(state.runtime, saved, {variables, variable_count}, site)) return;
    if (saved.bytes.size() != byte_count || saved.futures.size() != future_count)
      throw UsageError(fmt::format("the checkpoint holds {} bytes and {} futures, but the variables hold {} and {}",
                                   saved.bytes.size(), saved.futures.size(), byte_count, future_count));
    restore_variables(state.futures, saved, {variables, variable_count});
  });
}

void reprise_flush_launches() {
  call_runtime(__func__, [](BindingState& state, CallSite) { state.runtime.flush_launches(); });
}

void reprise_report_progress(int64_t step, int64_t step_count) {
  call_runtime(__func__,
               [&](BindingState& state, CallSite site) { state.runtime.report_progress(step, step_count, site); });
}

void reprise_mark_time() {
  call_runtime(__func__, [](BindingState& state, CallSite) { state.runtime.mark_time(); });
}

const double* reprise_collect_times(size_t* mark_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.times = state.runtime.collect_times(site);
    *mark_count = state.times.size();
    return state.times.data();
  });
}

reprise_statistics reprise_collect_statistics() {
  return call_runtime(__func__, [](BindingState& state, CallSite site) {
    const Statistics counts = state.runtime.collect_statistics(site);
    return reprise_statistics{counts.tasks_issued, counts.tasks_analyzed, counts.tasks_replayed, counts.mismatch_count};
  });
}

double reprise_minimum(double left, double right) { return minimum(left, right); }
double reprise_maximum(double left, double right) { return maximum(left, right); }
float reprise_minimumf(float left, float right) { return minimum(left, right); }
float reprise_maximumf(float left, float right) { return maximum(left, right); }
