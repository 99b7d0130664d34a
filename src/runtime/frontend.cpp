#include "runtime/frontend.hpp"
#include "runtime/task_order.hpp"

#include <fmt/format.h>

#include "files/server_link.hpp"

namespace reprise {

namespace detail {
namespace {
constexpr std::uint64_t no_prediction = 0;
}

std::atomic<std::uint64_t> IssueState::next_position = 0;

Frontend::Frontend(IssueState& state, NodeContext context) : Stream(state, std::move(context)) {
  const RuntimeScope scope;
  const ServiceLock::Guard guard(service_lock);
  team_environment = get_float_environment();
  state.frontend = this;
  state.cursor = &no_prediction;
  backend_ = this->context.options.is_sequential ? create_sequential_backend(*this) : create_parallel_backend(*this);
  set_hooked_frontend(this);
  set_ordered_context(&this->context);
}

Frontend::~Frontend() {
  set_hooked_frontend(nullptr);
  set_ordered_context(nullptr);
  const InterpreterLockRelease release;
  const RuntimeScope scope;
  const ServiceLock::Guard guard(service_lock);
  backend_.reset();
}

void Frontend::throw_unusable() const {
  throw Error(active_task.type != nullptr ? "a task must not call the runtime" : close_reason_);
}

void Frontend::close(std::string reason) {
  is_closed_ = true;
  close_reason_ = std::move(reason);
  state.cursor = &no_prediction;
}

void Frontend::publish_positions() {
  if (std::uncaught_exceptions() != 0) return;
  IssueState::next_position.store(position + (is_closed_ ? 0 : backend_->count_unreleased_positions()),
                                  std::memory_order_relaxed);
  finished_position.store(is_closed_ ? position : std::min(position, backend_->get_oldest_task_position()),
                          std::memory_order_relaxed);
}

void Frontend::fail(const std::string& message) {
  close(message);
  diagnostics.save_final_state(RunState::failed);
  if (context.supervisor) context.supervisor->report_failure(message);
  backend_->abort_run(message);
  throw Error(message);
}

void Frontend::finish() {
  if (is_finished_) return;
  call_backend([this](Backend& backend) {
    backend.finish();
    close("the runtime was called after finish()");
  });
  files::report_published_outputs();
  files::finish_input_hashing();
  is_finished_ = true;
}

const TaskType& Frontend::define_task(std::string_view name, TaskType task) {
  for (auto [entry, end] = defined_tasks_.equal_range(name); entry != end; ++entry) {
    const TaskType& other = entry->second;
    if (other.invoke == task.invoke && other.user_data == task.user_data && other.has_result == task.has_result &&
        other.result_type == task.result_type && other.radius == task.radius) {
      return other;
    }
  }
  auto& [stored_name, stored_task] = *defined_tasks_.emplace(name, task);
  stored_task.name = stored_name;
  stored_task.name_hash = hash_name(name);
  return stored_task;
}

std::uint64_t Frontend::append_launch(std::uint64_t header, std::uint64_t form_value,
                                      std::span<const DynamicAccess> accesses, CallSite site) {
  check_usable();
  launch_words_.assign(1, header);
  if (LaunchView(&header).get_form() != Form::single) launch_words_.push_back(form_value);
  for (const DynamicAccess& access : accesses) launch_words_.push_back(state.encode_access(access));
  const LaunchView launch(launch_words_.data());
  validate_launch(registry, launch, accesses, site);
  return call_backend([&](Backend& backend) { return backend.append_launch(launch, site); });
}

void IssueState::grow_arena(std::size_t size) const { frontend->get_backend().grow_arena(size); }

std::uint64_t IssueState::append_launch(std::uint64_t header, std::uint64_t form_value,
                                        std::span<const DynamicAccess> accesses, CallSite site) const {
  return frontend->append_launch(header, form_value, accesses, site);
}

void IssueState::prepare_future(FutureHeader* future, const TaskType& task, CallSite site) const {
  if (future == nullptr) {
    throw Error(describe_task(task, site) + ": an argument is an empty future, which was destroyed or never assigned");
  }
  if (future->is_list)
    throw Error(describe_task(task, site) +
                ": an argument is the future list of an index launch; reduce or gather it first");
  get_state(future).check_usable();
  frontend->call_backend([future](Backend& backend) { backend.replicate_future(get_state(future)); });
}

void IssueState::route_future(FutureHeader* future, std::uint64_t action, std::size_t ordinal) const {
  frontend->call_backend([=](Backend& backend) {
    get_state(future).check_usable();
    backend.route_future(get_state(future), {action}, ordinal);
  });
}

FutureHeader* IssueState::create_future(const TaskType& task, Form form, std::uint64_t form_value,
                                        std::uint64_t action) const {
  FutureState& future =
      frontend->create_future(frontend->position + Action{action}.get_position_offset(), task.result_type);
  future.owner = Action{action}.get_owner();
  if (form == Form::index) {
    future.is_list = true;
    future.point_count = form_value;
    future.is_ready = true;  // Until a local point is released.
  }
  return &future;
}

void IssueState::hold_futures(const LaunchRecord& record) const {
  const ServiceLock::Guard guard(frontend->service_lock);
  frontend->get_backend().hold_futures(record);
}

std::uint64_t IssueState::end_fragment() const {
  frontend->call_backend([this](Backend& backend) {
    frontend->released_futures.clear();
    backend.end_fragment();
  });
  return argument_digest;
}

}  // namespace detail
}  // namespace reprise
