#include "checkpoint/block_loader.hpp"

#include <algorithm>
#include <deque>
#include <exception>
#include <memory>
#include <mutex>
#include <vector>

namespace reprise::storage {
namespace {

/// Two requests are then in flight to each of two surviving holders.
constexpr std::uint64_t max_loader_count = 4;
constexpr std::uint64_t remote_bytes_per_loader = std::uint64_t{1} << 20;
constexpr std::uint64_t local_bytes_per_loader = std::uint64_t{32} << 20;

std::size_t count_loaders(const StorageClientOptions& options, const PackTable& packs, std::span<const Block> blocks) {
  std::uint64_t local_bytes = 0;
  std::uint64_t remote_bytes = 0;
  for (const Block& block : blocks) {
    const bool is_local = is_holder(get_pack(packs, block.pack), options.members[options.node_index].id);
    (is_local ? local_bytes : remote_bytes) += block.size;
  }
  return std::clamp<std::uint64_t>(local_bytes / local_bytes_per_loader + remote_bytes / remote_bytes_per_loader, 1,
                                   max_loader_count);
}

}  // namespace

void load_blocks(Platform& platform, const StorageClientOptions& options, ReplicatedStore& store,
                 const PackTable& packs, std::span<const Block> blocks, std::span<std::byte* const> destinations) {
  const auto load_range = [&](ReplicatedStore& source, std::size_t begin, std::size_t end) {
    source.read_blocks(packs, blocks.subspan(begin, end - begin), [&](std::string_view bytes) {
      std::ranges::copy(std::as_bytes(std::span(bytes)), destinations[begin++]);
    });
  };
  const std::size_t loader_count = count_loaders(options, packs, blocks);
  if (loader_count == 1) return load_range(store, 0, blocks.size());

  std::deque<ReplicatedStore> stores;
  for (std::size_t index = 0; index < loader_count; ++index) {
    stores.emplace_back(platform, options);
    if (index % 2 != 0) stores.back().reverse_search_order();
  }
  const std::unique_ptr<Monitor> monitor = platform.create_monitor();
  std::exception_ptr first_failure;
  const auto run_loader = [&](std::size_t index, std::size_t begin, std::size_t end) {
    std::exception_ptr failure;
    try {
      load_range(stores[index], begin, end);
    } catch (const Cancelled&) {  // Another loader has failed.
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    if (!failure) return;
    const std::scoped_lock lock(*monitor);
    if (!first_failure) first_failure = failure;
    for (ReplicatedStore& other : stores) other.cancel();
  };
  std::vector<std::unique_ptr<Thread>> threads;
  const std::uint64_t total_bytes = get_total_size(blocks);
  std::uint64_t assigned_bytes = 0;
  for (std::size_t index = 0, end = 0; index < loader_count; ++index) {
    const std::size_t begin = end;
    while (end < blocks.size() && assigned_bytes * loader_count < total_bytes * (index + 1))
      assigned_bytes += blocks[end++].size;
    threads.push_back(platform.start_thread([&run_loader, index, begin, end] { run_loader(index, begin, end); }));
  }
  threads.clear();
  if (first_failure) std::rethrow_exception(first_failure);
}

}  // namespace reprise::storage
