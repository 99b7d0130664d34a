#include "files/server/launch_contexts.hpp"

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// A program may make no request, which would release them, while any number of its tasks make such a change.
constexpr std::size_t max_task_change_count = 1 << 16;

}  // namespace

void LaunchContexts::add_context(Context context) {
  if (contexts_.empty() || contexts_.back().end_position < context.end_position)
    contexts_.push_back(std::move(context));
}

void LaunchContexts::add_task_change(ContextPart part, const Access& access) {
  if (task_changes_.size() == max_task_change_count) task_changes_.erase(task_changes_.begin());
  task_changes_.emplace(access.caller.position, access.pid, part);
}

const LaunchContexts::Context* LaunchContexts::find_context(ContextPart part, const Access& access) const {
  const std::uint64_t position = access.caller.position;
  const auto context = std::ranges::upper_bound(contexts_, position, {}, &Context::end_position);
  if (access.caller.scope != Scope::task || context == contexts_.end() || has_task_change(part, access)) return nullptr;
  return &*context;
}

bool LaunchContexts::has_task_change(ContextPart part, const Access& access) const {
  const std::uint64_t position = access.caller.position;
  const auto first_change = task_changes_.lower_bound({position, 0, {}});
  if (first_change == task_changes_.end() || std::get<0>(*first_change) != position) return false;
  for (pid_t pid = access.pid; pid > 1; pid = read_parent_pid(pid)) {
    if (task_changes_.contains({position, pid, part})) return true;
  }
  return false;
}

std::uint64_t LaunchContexts::find_directory_change(std::uint64_t last_position,
                                                    std::string_view present_directory) const {
  std::string_view later_directory = present_directory;
  for (auto context = contexts_.rbegin(); context != contexts_.rend(); ++context) {
    if (context->end_position <= last_position && context->directory != later_directory) return context->end_position;
    later_directory = context->directory;
  }
  return 0;
}

void LaunchContexts::release_contexts(std::uint64_t position) {
  while (!contexts_.empty() && contexts_.front().end_position <= position) contexts_.pop_front();
  task_changes_.erase(task_changes_.begin(), task_changes_.lower_bound({position, 0, {}}));
}

}  // namespace reprise::files
