#include "files/preload/message_count.hpp"

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

namespace {

std::atomic<std::uint64_t> message_count;

}  // namespace

void reprise::files::count_message(int descriptor) {
  if (descriptor == STDERR_FILENO || (descriptor == STDOUT_FILENO && is_in_task())) ++message_count;
}

std::uint64_t reprise::files::get_message_count() { return message_count; }
