// The calls of Runtime that concern tasks, futures and the run as a whole.
#include "reprise/runtime.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <locale>

#include "data/names.hpp"
#include "data/reduction.hpp"
#include "files/server_link.hpp"
#include "platform/base_directory.hpp"
#include "runtime/forked_child.hpp"
#include "runtime/frontend.hpp"

namespace reprise {
namespace {

[[noreturn]] void refuse_call(std::string_view call, CallSite site, std::string_view cause) {
  throw Error(fmt::format("{} at {}:{}: {}", call, site.file, site.line, cause));
}

FutureState& get_checked_state(detail::FutureHeader* future, std::string_view call, CallSite site) {
  if (future == nullptr)
    refuse_call(call, site, "the argument is an empty future, which was destroyed or never assigned");
  get_state(future).check_usable();
  return get_state(future);
}

void check_predicate(const TaskType& task, const DynamicLaunch& launch, CallSite site) {
  detail::FutureHeader* future = launch.predicate->future.get_header();
  std::string cause;
  if (future == nullptr) {
    cause = "the predicate is an empty future, which was destroyed or never assigned";
  } else if (!is_predicate_type(get_state(future).type)) {
    cause = fmt::format("the predicate is a future of {}, but must be a truth value or a fixed number of numbers",
                        format_element_type(get_state(future).type));
  } else if (get_state(future).type.stored_scalar == ScalarType::none && launch.predicate->threshold > 0) {
    cause = fmt::format("the predicate has the threshold {}, but is a future of {}, which is not a number",
                        launch.predicate->threshold, format_element_type(get_state(future).type));
  } else if (!launch.default_result.empty() && (!task.has_result || task.result_type.size != 0) &&
             launch.default_result.size() != task.result_type.size) {
    cause = fmt::format("default_result has {} bytes, but the task returns {}", launch.default_result.size(),
                        task.result_type.size);
  }
  if (!cause.empty()) throw Error(fmt::format("{}: {}", describe_task(task, site), cause));
}

/// The argument bytes of a launch, followed by the address of its closure if it has one. The digest leaves that out.
struct DynamicArguments : detail::ByteArguments {
  const std::shared_ptr<const void>& closure;
  detail::IssueState& state;

  [[nodiscard]] std::size_t get_size() const { return bytes.size() + (closure ? sizeof(void*) : 0); }
  void copy_to(std::byte* destination) const {
    ByteArguments::copy_to(destination);
    if (!closure) return;
    const void* address = closure.get();
    std::memcpy(destination + bytes.size(), &address, sizeof(address));
    state.closures.push_back(closure);
  }
};

/// That of the latest Runtime of a program that runs without the reprise command.
std::atomic<detail::Frontend*> unsupervised_frontend = nullptr;

/// exit() does not destroy a local Runtime, so its pending tasks and output files would be lost with status 0.
void finish_at_exit(int exit_status, void* /*argument*/) {
  detail::Frontend* frontend = unsupervised_frontend;
  if (exit_status != 0 || frontend == nullptr || is_forked_child() || frontend->is_closed()) return;
  try {
    if (RuntimeScope::is_active() || !RuntimeScope::is_issuing_thread())
      throw Error("exit(0) was called inside a call of the runtime or on another thread, before Runtime::finish()");
    frontend->finish();
  } catch (const Error& error) {
    std::fprintf(stderr, "reprise: %s\n", error.what());
    std::fflush(nullptr);
    std::_Exit(1);
  }
}

void record_step(detail::Frontend& frontend, std::int64_t step, std::int64_t step_count) {
  if (frontend.context.options.node_index != 0 || frontend.is_following())
    return frontend.step_meter.skip_to_step(step, step_count);
  const std::uint64_t position = frontend.position + frontend.get_backend().count_unreleased_positions();
  frontend.step_meter.add_step(step, step_count, position);
  // The runtime reports whenever it has control. If it has long had none, the program's own code sets the pace.
  constexpr std::chrono::milliseconds max_report_delay(250);
  if (const Duration now = frontend.context.clock->get_coarse_time(); frontend.is_report_due(now - max_report_delay))
    frontend.call_backend([&](Backend&) { frontend.report_periodically(now, position); });
}

}  // namespace

Runtime::Runtime() : Runtime((files::report_base_directory(), pin_base_directory(), create_process_context())) {
  if (frontend_->context.supervisor) return;  // The agent reports an exit before the end of the runtime.
  [[maybe_unused]] static const int registration = on_exit(finish_at_exit, nullptr);
  unsupervised_frontend = frontend_.get();
}

Runtime::Runtime(NodeContext context) : frontend_(std::make_unique<detail::Frontend>(state_, std::move(context))) {
  runtime_owner_pid = getpid();
}

Runtime::~Runtime() {
  detail::Frontend* own_frontend = frontend_.get();
  unsupervised_frontend.compare_exchange_strong(own_frontend, nullptr);
  if (is_forked_child()) {
    std::ignore = frontend_.release();
    return;
  }
  if (frontend_->is_closed()) return;
  try {
    finish();
  } catch (const Error& error) {
    // An exception that is already propagating describes the cause better.
    if (std::uncaught_exceptions() != 0) return;
    if (!frontend_->context.supervisor) std::fprintf(stderr, "reprise: %s\n", error.what());
    frontend_.reset();  // Removes staging files.
    std::fflush(nullptr);
    std::_Exit(1);
  }
}

void Runtime::finish() {
  if (!is_forked_child()) frontend_->finish();
}

namespace {

bool is_next_call_before(detail::Frontend& frontend, std::uint64_t end_position) {
  if (frontend.position < end_position)
    frontend.call_backend([](Backend& backend) { backend.flush_launches(); });  // Brings the position up to date.
  return frontend.position < end_position;
}

}  // namespace

bool Runtime::is_replaying_legacy_call() { return is_next_call_before(*frontend_, frontend_->legacy_end_position); }

bool Runtime::is_replaying_call_before_upgrade() {
  return is_next_call_before(*frontend_, frontend_->upgrade_position);
}

bool Runtime::is_replaying_call_of_version_05() {
  return is_next_call_before(*frontend_, frontend_->version_05_end_position);
}

const TaskType& Runtime::define_task(std::string_view name, void (*function)(const TaskContext&), void* user_data,
                                     std::optional<ElementType> result_type) {
  if (function == nullptr) throw Error(fmt::format("define_task: the function of task {} is null", name));
  return frontend_->define_task(
      name, {name, 0, function, user_data, result_type.has_value(), result_type.value_or(ElementType{})});
}

DynamicFuture Runtime::launch_dynamic(const TaskType& task, const DynamicLaunch& launch, CallSite site) {
  const auto refuse = [&](std::string_view cause) {
    throw Error(fmt::format("{}: {}", describe_task(task, site), cause));
  };
  if (std::max(launch.accesses.size(), launch.futures.size()) > detail::max_access_count) {
    refuse(fmt::format("{} accesses and {} futures exceed the limit of {} of each", launch.accesses.size(),
                       launch.futures.size(), detail::max_access_count));
  }
  if (launch.placement && launch.point_count) refuse("an index launch cannot have a placement");
  absl::InlinedVector<detail::FutureHeader*, 8> futures;
  for (const DynamicFuture& future : launch.futures) futures.push_back(future.get_header());
  detail::LaunchOptions options{
      .has_output = !launch.output_path.empty(), .output_path = launch.output_path, .site = site};
  if (launch.placement) {
    options.form = detail::Form::placed;
    options.form_value = detail::encode_placement(*launch.placement);
  } else if (launch.point_count) {
    options.form = detail::Form::index;
    options.form_value = *launch.point_count;
  }
  detail::PredicateOptions predicate;
  if (launch.predicate) {
    check_predicate(task, launch, site);
    futures.push_back(launch.predicate->future.get_header());
    predicate = {launch.predicate->threshold, launch.default_result};
    options.predicate = &predicate;
  }
  return detail::issue_launch(state_, task, options, detail::AccessSpan{launch.accesses}, futures,
                              DynamicArguments{{launch.arguments}, launch.closure, state_});
}

const void* TaskContext::get_closure() const {
  return detail::load_value<const void*>(get_arguments().last(sizeof(void*)).data());
}

std::string_view Runtime::wait_dynamic(const DynamicFuture& future, CallSite site) {
  FutureState& state = get_checked_state(future.get_header(), "wait", site);
  if (state.is_list)
    refuse_call("wait", site, "the argument is the future list of an index launch; reduce or gather it first");
  frontend_->call_backend([&](Backend& backend) {
    std::optional<DiagnosticsCollector::WaitScope> scope;
    if (!frontend_->is_following()) scope.emplace(frontend_->diagnostics, site);
    backend.wait_for_future(state, site);
  });
  state.check_usable();
  if (state.has_overflow()) refuse_call("wait", site, state.describe_overflow());
  return state.value;
}

DynamicFuture Runtime::combine_futures(std::optional<Reduction> reduction,
                                       std::span<detail::FutureHeader* const> futures, CallSite site) {
  const std::string_view call = reduction ? "reduce" : "gather";
  const auto refuse = [&](std::string_view cause) { refuse_call(call, site, cause); };
  ElementType type;
  std::uint64_t value_count = 0;
  for (detail::FutureHeader* header : futures) {
    const FutureState& future = get_checked_state(header, call, site);
    if (future.is_list && futures.size() > 1)
      refuse(fmt::format("a future list cannot be combined with other futures, but is the {} of {}",
                         format_ordinal(value_count), futures.size()));
    if (reduction && future.type.scalar == ScalarType::none)
      refuse(fmt::format("the values are not numbers: the {} is {}", format_ordinal(value_count),
                         format_element_type(future.type)));
    if (reduction && value_count != 0 && future.type != type)
      refuse(fmt::format("the values have different types: the 1st is {}, and the {} is {}", format_element_type(type),
                         format_ordinal(value_count), format_element_type(future.type)));
    type = future.type;
    value_count += future.point_count;
  }
  if (reduction && value_count == 0) refuse("the list of futures is empty");
  return frontend_->call_backend([&](Backend& backend) {
    for (detail::FutureHeader* header : futures) {
      FutureState& future = get_state(header);
      if (!future.is_list && can_overflow(future.type.scalar))
        future.call_when_ready([&future] { future.check_overflow(); });
    }
    return backend.combine_futures(reduction, reduction ? type : ElementType{}, futures);
  });
}

Future<std::uint64_t> Runtime::request_checkpoint(CallSite /*site*/) {
  return Future<std::uint64_t>(
      frontend_->call_backend([](Backend& backend) { return backend.request_checkpoint({}, false); }));
}

Future<std::uint64_t> Runtime::request_checkpoint(std::string_view name, CallSite site) {
  const auto is_allowed = [](char character) {
    return std::isalnum(character, std::locale::classic()) ||
           std::string_view(".:_-").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, is_allowed)) {
    refuse_call("request_checkpoint", site,
                fmt::format("the name \"{}\" is not 1 to 64 letters, digits, and the characters .:_-", name));
  }
  if (name == "final" || name.starts_with("task-")) {
    refuse_call("request_checkpoint", site,
                fmt::format("the name \"{}\" is reserved for checkpoints without a name", name));
  }
  return Future<std::uint64_t>(
      frontend_->call_backend([&](Backend& backend) { return backend.request_checkpoint(name, false); }));
}

bool Runtime::exchange_loop_state(detail::LoopState& state) {
  const bool has_jumped = frontend_->call_backend([&](Backend& backend) { return backend.exchange_loop_state(state); });
  if (!has_jumped && state.step >= 0 && !frontend_->has_reported_step) record_step(*frontend_, state.step, 0);
  return has_jumped;
}

void Runtime::record_view_bounds(const std::vector<const void*>& bounds) {
  if (!frontend_->initial_view_bounds) frontend_->initial_view_bounds = bounds;
  frontend_->have_loop_views_moved = bounds != frontend_->initial_view_bounds;
}

void Runtime::report_progress(std::int64_t step, std::int64_t step_count, CallSite site) {
  frontend_->check_usable();
  if (step < 0 || step_count < 0) {
    throw Error(fmt::format("report_progress at {}:{}: step {} and step_count {} must be at least 0", site.file,
                            site.line, step, step_count));
  }
  frontend_->has_reported_step = true;
  record_step(*frontend_, step, step_count);
}

void Runtime::flush_launches() {
  frontend_->call_backend([](Backend& backend) { backend.flush_launches(); });
}

void Runtime::mark_time() {
  frontend_->call_backend([](Backend& backend) { backend.mark_time(); });
}

std::vector<double> Runtime::collect_times(CallSite /*site*/) {
  return frontend_->call_backend([](Backend& backend) { return backend.collect_times(); });
}

Statistics Runtime::collect_statistics(CallSite /*site*/) {
  return frontend_->call_backend([](Backend& backend) { return backend.collect_statistics(); });
}

}  // namespace reprise
