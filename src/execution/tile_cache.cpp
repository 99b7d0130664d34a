// The implementation of get_cached().
#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <mutex>
#include <vector>

#include "platform/clock.hpp"
#include "reprise/detail/issue_state.hpp"
#include "reprise/task_resources.hpp"

namespace reprise {
namespace {

// An entry expires, as after its tile has moved, once it has been unused for both of these times.
constexpr Duration min_idle_time = std::chrono::seconds(10);
constexpr int idle_time_per_build_time = 1000;

struct Entry {
  XXH128_hash_t input_hash{};
  std::shared_ptr<const void> object;
  Duration max_idle_time{};
  Duration use_time{};
};

struct Cache {
  std::mutex mutex;
  absl::flat_hash_map<std::pair<const void*, std::size_t>, Entry> entries;
  Duration next_sweep_time{};

  /// Returns the expired objects, so that they are destroyed without the mutex.
  std::vector<std::shared_ptr<const void>> remove_expired_entries(Duration now) {
    std::vector<std::shared_ptr<const void>> objects;
    if (now < next_sweep_time) return objects;
    next_sweep_time = now + min_idle_time / 4;
    absl::erase_if(entries, [&](const auto& item) {
      const bool is_expired = now - item.second.use_time > item.second.max_idle_time;
      if (is_expired) objects.push_back(item.second.object);
      return is_expired;
    });
    return objects;
  }
};

/// The floating-point modes are an input too.
XXH128_hash_t hash_inputs(std::span<const detail::CacheInput> inputs) {
  const auto environment = detail::get_float_environment();
  XXH128_hash_t hash = XXH3_128bits(&environment, sizeof(environment));
  for (const detail::CacheInput input : inputs) {
    const std::array parts{hash, XXH3_128bits(input.data(), input.size())};
    hash = XXH3_128bits(parts.data(), sizeof(parts));
  }
  return hash;
}

}  // namespace

std::shared_ptr<const void> detail::get_cached_object(const void* builder, std::size_t tile,
                                                      std::span<const CacheInput> inputs,
                                                      const std::function<std::shared_ptr<const void>()>& build) {
  static Cache& cache = *new Cache;  // Tasks may still run while static objects are destroyed.
  const XXH128_hash_t input_hash = hash_inputs(inputs);
  const Duration start_time = get_system_clock().get_time();
  std::vector<std::shared_ptr<const void>> stale_objects;
  {
    const std::scoped_lock lock(cache.mutex);
    cache.entries[{builder, tile}].use_time = start_time;
    stale_objects = cache.remove_expired_entries(start_time);
    Entry& entry = cache.entries[{builder, tile}];
    if (entry.object.use_count() != 0 && XXH128_isEqual(entry.input_hash, input_hash) != 0) return entry.object;
    stale_objects.push_back(std::move(entry.object));
  }
  stale_objects.clear();
  std::shared_ptr<const void> object = build();
  const Duration end_time = get_system_clock().get_time();
  Entry entry{input_hash, object, std::max(min_idle_time, idle_time_per_build_time * (end_time - start_time)),
              end_time};
  const std::scoped_lock lock(cache.mutex);
  std::swap(cache.entries[{builder, tile}], entry);
  return object;
}

}  // namespace reprise
