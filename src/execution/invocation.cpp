#include "execution/invocation.hpp"

#include <fmt/format.h>

#include <atomic>

#include "data/launch.hpp"
#include "files/server_link.hpp"
#include "output/open_files.hpp"

namespace reprise {
namespace {

std::atomic<bool> has_any_task_failed = false;

}  // namespace

constinit thread_local ActiveTask active_task{};

RunningTask get_running_task() { return active_task; }

std::string describe_running_task(const RunningTask& task) {
  return describe_task(*task.type, task.site) +
         (task.point != RunningTask::no_point ? fmt::format(", point {}", task.point + task.type->first_point) : "");
}

bool has_task_failed() { return has_any_task_failed; }

void throw_task_error(const TaskType& task, const TaskContext& context, bool is_index) {
  has_any_task_failed = true;
  store_atomically(active_task.type, nullptr);
  const std::string prefix = describe_running_task(
      {&task, {context.record->file, context.record->line}, is_index ? context.point : RunningTask::no_point});
  try {
    throw;
  } catch (const std::exception& exception) {
    throw Error(fmt::format("{} failed: {}", prefix, exception.what()));
  } catch (...) {
    throw Error(fmt::format("{} failed with an exception that is not a std::exception", prefix));
  }
}

void check_result_size(const TaskType& task, const TaskContext& context) {
  if (task.result_type.size != 0 && context.result->size() != task.result_type.size) {
    throw Error(fmt::format("its result has {} bytes, but its result type has {}", context.result->size(),
                            task.result_type.size));
  }
}

void invoke_output_task(const TaskType& task, TaskContext context, bool is_index, OutputService* outputs,
                        std::uint64_t position, bool is_checked) {
  if (skip_task(task, context)) return;
  const auto call_service = [&](const auto& function) {
    try {
      return function();
    } catch (const std::exception&) {
      throw_task_error(task, context, is_index);
    }
  };
  std::string final_path = context.record->get_output_path();
  call_service([&] {
    if (final_path.empty()) throw Error("its output path is empty");
    if (outputs == nullptr) throw Error("this node has no output service");
  });
  if (task.is_internal) {
    return call_service([&] {
      DirectoryPart part;
      context.user_data = &part;
      task.invoke(context);
      outputs->stage_directory_part(position - context.point, final_path, part);
    });
  }
  if (const std::size_t offset = final_path.find("{}"); is_index && offset != std::string::npos) {
    final_path.replace(offset, 2, std::to_string(context.point));
    final_path = files::resolve_point_path(std::move(final_path), position);
  }
  const std::string staging_path = call_service([&] { return outputs->create_staging_path(position, final_path); });
  context.staging_path = staging_path.c_str();
  std::exception_ptr failure;
  try {
    invoke_task(task, context, is_index, is_checked);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (failure) {
    outputs->handle_task_failure(position);
    std::rethrow_exception(failure);
  }
  call_service([&] {
    // A library may still have data in its buffers, which neither a checkpoint nor a copy of the file would include.
    if (!output::list_writable_descriptors(staging_path).empty()) {
      throw Error(
          fmt::format("it has not closed its output file '{}'; close the file before the task returns", final_path));
    }
    outputs->stage_output(position, staging_path, final_path);
  });
}

}  // namespace reprise
