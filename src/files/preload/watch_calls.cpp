// inotify watches an inode, which must be that of the view's file. Otherwise `tail -f` would wait for changes of the
// real file, which a fast-forward's copy replaces.
#include <fcntl.h>
#include <sys/inotify.h>

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

extern "C" int inotify_add_watch(int descriptor, const char* path, std::uint32_t mask) noexcept {
  if ((mask & IN_DONT_FOLLOW) != 0) return REPRISE_NEXT(inotify_add_watch)(descriptor, path, mask);
  const ServerCall reply(Operation::locate, {AT_FDCWD, path}, W_OK);
  if (reply.error == 0) return REPRISE_NEXT(inotify_add_watch)(descriptor, reply.get_path(), mask);
  // A watch cannot move to a copy. ENOSPC means too many watches, so callers such as `tail` fall back to polling.
  errno = reply.error == EBUSY ? ENOSPC : reply.error;
  return -1;
}
