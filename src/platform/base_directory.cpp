#include "platform/base_directory.hpp"

#include <mutex>

namespace reprise {
namespace {

struct BaseDirectory {
  std::mutex mutex;
  std::filesystem::path path;
};

BaseDirectory& get_instance() {
  static auto* const instance = new BaseDirectory;  // Files may be published while static objects are destroyed.
  return *instance;
}

std::filesystem::path get_working_directory() {
  std::error_code ignored;
  return std::filesystem::current_path(ignored);
}

}  // namespace

void pin_base_directory() {
  const std::scoped_lock lock(get_instance().mutex);
  get_instance().path = get_working_directory();
}

std::filesystem::path get_base_directory() {
  const std::scoped_lock lock(get_instance().mutex);
  return get_instance().path;
}

std::filesystem::path rebase_path(const std::filesystem::path& path) {
  if (path.empty() || path.is_absolute()) return path;
  const std::filesystem::path prefix = get_working_directory().lexically_relative(get_base_directory());
  return prefix == "." ? path : prefix / path;
}

}  // namespace reprise
