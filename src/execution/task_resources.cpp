#include "reprise/task_resources.hpp"

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <mutex>
#include <vector>

#include "execution/invocation.hpp"

namespace reprise {
namespace {

constexpr std::size_t scratch_alignment = 64;
constexpr std::size_t max_scratch_bytes = std::size_t{1} << 46;
/// After this many tasks, the arena shrinks if none of them needed half of it.
constexpr std::size_t shrink_task_count = 1024;

/// One worker's scratch memory. What does not fit the main block is allocated separately, and the block then grows.
class ScratchArena {
 public:
  void* allocate_bytes(std::size_t size) {
    size = (size / scratch_alignment + 1) * scratch_alignment;
    const std::size_t offset = std::exchange(used_bytes_, used_bytes_ + size);
    if (used_bytes_ > capacity_) return overflow_blocks_.emplace_back(allocate_block(size)).get();
    if (!block_) block_ = allocate_block(capacity_);
    return block_.get() + offset;
  }

  void release_all() {
    overflow_blocks_.clear();
    peak_bytes_ = std::max(peak_bytes_, std::exchange(used_bytes_, 0));
    const bool is_period_over = ++task_count_ % shrink_task_count == 0;
    if (peak_bytes_ > capacity_ || (is_period_over && peak_bytes_ < capacity_ / 2)) {
      capacity_ = peak_bytes_;
      block_.reset();
    }
    if (is_period_over) peak_bytes_ = 0;
  }

 private:
  struct FreeBlock {
    void operator()(std::byte* memory) const { std::free(memory); }
  };
  using Block = std::unique_ptr<std::byte, FreeBlock>;

  static Block allocate_block(std::size_t size) {
    Block block(static_cast<std::byte*>(std::aligned_alloc(scratch_alignment, size)));
    if (!block) throw Error(fmt::format("cannot allocate {} bytes of scratch memory", size));
    return block;
  }

  Block block_;
  std::vector<Block> overflow_blocks_;
  std::size_t capacity_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t peak_bytes_ = 0;
  std::size_t task_count_ = 0;
};

struct ThreadResources {
  ScratchArena scratch;
  std::vector<std::shared_ptr<const void>> objects;
  std::string lock_name;
  std::unique_lock<std::mutex> lock;
};

/// C and Fortran programs finish their tasks in exit(), after it has destroyed the later thread_local objects. It does
/// not call the destructor of a key.
ThreadResources& get_thread_resources() {
  static const pthread_key_t key = [] {
    pthread_key_t created{};
    if (pthread_key_create(&created, [](void* resources) { delete static_cast<ThreadResources*>(resources); }) != 0)
      throw Error("cannot create a thread-specific key for the resources of tasks");
    return created;
  }();
  auto* resources = static_cast<ThreadResources*>(pthread_getspecific(key));
  if (resources == nullptr) pthread_setspecific(key, resources = new ThreadResources);
  return *resources;
}

std::atomic<void (*)()> library_lock_hook = nullptr;

std::mutex& get_library_mutex(std::string_view name) {
  static std::mutex table_mutex;
  static auto& mutexes =
      *new std::map<std::string, std::mutex>;  // Tasks may still run while static objects are destroyed.
  const std::scoped_lock lock(table_mutex);
  return mutexes[std::string(name)];
}

}  // namespace

void* detail::allocate_scratch_bytes(std::size_t count, std::size_t element_size) {
  if (active_task.type == nullptr)
    throw Error("scratch memory is available only in a task, on the thread that runs it");
  if (element_size != 0 && count > max_scratch_bytes / element_size) {
    throw Error(fmt::format("cannot allocate scratch memory for {} elements of {} bytes",
                            static_cast<std::int64_t>(count), element_size));
  }
  active_task.has_resources = true;
  void* memory = get_thread_resources().scratch.allocate_bytes(count * element_size);
  if (active_task.is_checked) std::memset(memory, 0xff, count * element_size);
  return memory;
}

void hold_until_task_returns(std::shared_ptr<const void> object) {
  active_task.has_resources = true;
  if (std::ranges::count(get_thread_resources().objects, object) == 0)
    get_thread_resources().objects.push_back(std::move(object));
}

void lock_library(std::string_view name) {
  ThreadResources& resources = get_thread_resources();
  if (resources.lock && resources.lock_name == name) return;
  if (resources.lock) {
    throw Error(
        fmt::format("cannot lock the library \"{}\" while holding \"{}\", which could deadlock; use one name for both",
                    name, resources.lock_name));
  }
  if (const auto hook = library_lock_hook.load(); hook != nullptr && active_task.type == nullptr) hook();
  resources.lock = std::unique_lock(get_library_mutex(name));
  resources.lock_name = name;
  if (active_task.type != nullptr) active_task.has_resources = true;
}

void set_library_lock_hook(void (*hook)()) { library_lock_hook = hook; }

void unlock_library() { get_thread_resources().lock = {}; }

void release_task_resources() {
  active_task.has_resources = false;
  ThreadResources& resources = get_thread_resources();
  resources.scratch.release_all();
  resources.objects.clear();
  resources.lock = {};
}

}  // namespace reprise
