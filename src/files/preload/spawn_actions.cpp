#include "files/preload/spawn_actions.hpp"

#include <sys/syscall.h>

#include <cstdio>
#include <cstdlib>

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {

/// glibc's struct __spawn_action.
struct SpawnActions::Action {
  enum class Tag : int { close, dup2, open, chdir, fchdir };  // NOLINT(performance-enum-size)

  Tag tag;
  union {
    struct {
      int source;  ///< Also the descriptor of close and fchdir.
      int target;
    } descriptors;
    struct {
      int descriptor;
      const char* path;
      int flags;
      mode_t mode;
    } file;
    const char* directory_path;
  };
};

struct SpawnActions::Resources {
  char* path;
  int descriptor;
};

SpawnActions::SpawnActions(const posix_spawn_file_actions_t* actions) : actions_(actions) {
  const int count = actions != nullptr ? actions->__used : 0;
  if (count == 0 || !is_intercepting()) return;
  list_ = static_cast<Action*>(std::calloc(count, sizeof(Action)));
  resources_ = static_cast<Resources*>(std::calloc(count, sizeof(Resources)));
  if (list_ == nullptr || resources_ == nullptr) std::abort();
  std::copy_n(reinterpret_cast<const Action*>(actions->__actions), count, list_);
  std::fill_n(resources_, count, Resources{nullptr, -1});
  copy_.__used = copy_.__allocated = count;
  copy_.__actions = reinterpret_cast<decltype(copy_.__actions)>(list_);
  actions_ = &copy_;
  for (int index = 0; index < copy_.__used && error_ == 0; ++index) {
    Action& action = list_[index];
    if (action.tag == Action::Tag::open) error_ = translate_open(action, resources_[index]);
    if (action.tag == Action::Tag::chdir) error_ = translate_chdir(action, resources_[index]);
    if (action.tag == Action::Tag::fchdir) directory_ = find_source(action.descriptors.source, index);
    if (action.tag != Action::Tag::dup2) continue;
    const int source = find_source(action.descriptors.source, index);
    share_with_task(source);
    prepare_duplication(source);
  }
}

SpawnActions::~SpawnActions() {
  for (int index = 0; index < copy_.__used; ++index) {
    std::free(resources_[index].path);
    if (resources_[index].descriptor >= 0) syscall(SYS_close, resources_[index].descriptor);
  }
  std::free(resources_);
  std::free(list_);
}

int SpawnActions::translate_open(Action& action, Resources& resources) const {
  auto& [descriptor, path, flags, mode] = action.file;
  ServerCall reply(Operation::open, {directory_, path}, flags, mode);
  if (reply.is_direct()) {
    path = resources.path = strdup(reply.get_path());
    // A later action may make it the working directory.
    resources.descriptor = static_cast<int>(syscall(SYS_openat, directory_, path, O_PATH | O_DIRECTORY | O_CLOEXEC));
    return path != nullptr ? 0 : ENOMEM;
  }
  if (reply.error != 0) return reply.error;
  resources.descriptor = std::exchange(reply.descriptor, -1);
  register_descriptor(resources.descriptor, reply);
  prepare_duplication(resources.descriptor);
  make_writable(resources.descriptor);
  // Earlier actions may close or replace the child's copy of the descriptor.
  if (asprintf(&resources.path, "/proc/%d/fd/%d", getpid(), resources.descriptor) < 0) std::abort();
  path = resources.path;
  flags &= ~(O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW);
  return 0;
}

int SpawnActions::translate_chdir(Action& action, Resources& resources) {
  const ServerCall reply(Operation::locate, {directory_, action.directory_path});
  if (reply.error != 0) return reply.error;
  action.directory_path = resources.path = strdup(reply.get_path());
  if (resources.path == nullptr) return ENOMEM;
  directory_ = resources.descriptor =
      static_cast<int>(syscall(SYS_openat, directory_, resources.path, O_PATH | O_DIRECTORY | O_CLOEXEC));
  return directory_ >= 0 ? 0 : errno;
}

int SpawnActions::find_source(int descriptor, int index) const {
  while (index-- != 0) {
    const Action& action = list_[index];
    if (action.tag == Action::Tag::open && action.file.descriptor == descriptor) return resources_[index].descriptor;
    if (action.tag == Action::Tag::close && action.descriptors.source == descriptor) return -1;
    if (action.tag == Action::Tag::dup2 && action.descriptors.target == descriptor)
      descriptor = action.descriptors.source;
  }
  return descriptor;
}

}  // namespace reprise::files
