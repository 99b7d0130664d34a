#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "data/bytes.hpp"

namespace reprise {

/// Gives objects of the derived class `T` their memory from a per-thread pool. For objects that are created with each
/// launch and freed in batches, which exceed the per-thread cache of malloc.
template <class T>
class Pooled {
 public:
  static void* operator new(std::size_t size) {
    if (pool.count > prefetch_distance) prefetch_memory(pool.blocks[pool.count - prefetch_distance], sizeof(T));
    return pool.count != 0 ? pool.blocks[--pool.count] : allocate_block(size);
  }
  static void operator delete(void* memory) {
    if (pool.count == pool.capacity) return free_block(memory);
    pool.blocks[pool.count++] = memory;
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  static constexpr std::size_t max_capacity = 0;  // Reuse would hide a use after free.
#else
  static constexpr std::size_t max_capacity = 8192;
#endif
  static constexpr std::size_t prefetch_distance = 16;

  /// A stack of free blocks. Unlike a linked list, it lets the cache misses of consecutive allocations overlap. It has
  /// no destructor, because a static object may be freed after the thread's destructors have run.
  struct Pool {
    void** blocks;
    std::size_t count;
    std::size_t capacity;  ///< 0 before and after the lifetime of the thread's Storage.
  };
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Pool pool{};

  struct Storage {
    Storage() { pool = {blocks.data(), 0, blocks.size()}; }
    ~Storage() {
      for (void* block : std::span(blocks).first(pool.count)) free_block(block);
      pool = {};
    }
    std::vector<void*> blocks = std::vector<void*>(max_capacity);
  };

  [[gnu::noinline]] static void* allocate_block(std::size_t size) {
    thread_local const Storage storage;
    return ::operator new(size);
  }
  [[gnu::noinline]] static void free_block(void* memory) { ::operator delete(memory); }
};

}  // namespace reprise
