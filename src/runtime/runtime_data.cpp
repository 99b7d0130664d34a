// The calls of Runtime that concern fields and subsets. Those that touch elements do so through internal tasks.
#include <fmt/format.h>

#include <cstring>
#include <numeric>
#include <set>

#include "data/checksum.hpp"
#include "reprise/runtime.hpp"
#include "runtime/internal_tasks.hpp"
#include "runtime/time_means.hpp"
#include "stream/combination.hpp"

namespace reprise {
namespace {

/// A smaller read is a task, which waits only for the writers of its elements.
constexpr std::size_t min_direct_read_bytes = std::size_t{1} << 20;
/// A smaller write to one tile copies its values, so that it need not block.
constexpr std::size_t min_borrowed_write_bytes = std::size_t{8} << 20;

/// Whether all doubles in `bytes` are +0 or -0.
bool are_zeros(std::span<const std::byte> bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(double)) {
    if (detail::load_value<std::uint64_t>(&bytes[offset]) << 1 != 0) return false;
  }
  return true;
}

template <class... Values>
[[noreturn]] void refuse(std::string_view call, CallSite site, fmt::format_string<Values...> format,
                         Values&&... values) {
  throw Error(
      fmt::format("{} at {}:{}: {}", call, site.file, site.line, fmt::format(format, std::forward<Values>(values)...)));
}

[[noreturn]] void refuse_handle(std::string_view call, CallSite site, std::string_view kind, Handle handle) {
  refuse(call, site, "the {} was destroyed or never created (slot {}, generation {})", kind, handle.slot,
         handle.generation);
}

std::span<std::byte> get_first_view_bytes(const TaskContext& context) {
  return {static_cast<std::byte*>(context.views[0].data), context.views[0].size * context.access_types[0].element.size};
}

void clear_elements(const TaskContext& context) {
  const std::span<std::byte> bytes = get_first_view_bytes(context);
  std::fill(bytes.begin(), bytes.end(), std::byte{0});
}

void read_elements(const TaskContext& context) { context.set_result(get_first_view_bytes(context)); }

void write_elements(const TaskContext& context) {
  detail::ByteArguments{context.get_arguments()}.copy_to(get_first_view_bytes(context).data());
}

/// Stands for ByteArguments in the digest, but passes only the address, so the bytes must outlive the task.
struct BorrowedArguments : detail::ByteArguments {
  [[nodiscard]] static std::size_t get_size() { return sizeof(std::span<const std::byte>); }
  void copy_to(std::byte* destination) const { detail::store_value(destination, bytes); }
};

void write_borrowed_elements(const TaskContext& context) {
  std::ranges::copy(detail::load_value<std::span<const std::byte>>(context.get_arguments().data()),
                    get_first_view_bytes(context).data());
}

void hash_elements(const TaskContext& context) {
  const std::span<std::byte> bytes = get_first_view_bytes(context);
  const ElementType type = context.access_types[0].element;
  // C and Fortran pass the types that they lack as bytes, so every element below 4 bytes counts as an integer.
  const bool is_integer = type.scalar == ScalarType::none
                              ? type.size < 4
                              : type.scalar != ScalarType::float32 && type.scalar != ScalarType::float64;
  const bool is_single_word =
      bytes.size() == 8 && (type.scalar == ScalarType::int64 || type.scalar == ScalarType::uint64);
  const std::uint64_t hash = hash_tile(bytes, context.point, is_integer && !is_single_word);
  context.set_result(std::as_bytes(std::span(&hash, 1)));
}

/// A run keeps its hash, since the program may compare a checksum with one from before the upgrade.
void hash_elements_as_version_07(const TaskContext& context) {
  const std::span<std::byte> bytes = get_first_view_bytes(context);
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), context.point);
  context.set_result(std::as_bytes(std::span(&hash, 1)));
}

constexpr TaskType clear_task = define_internal_task("create_field", clear_elements);
constexpr TaskType read_task = define_internal_task("read", read_elements, ElementType{});
constexpr TaskType write_task = define_internal_task("write", write_elements);
constexpr TaskType borrowing_write_task = define_internal_task("write", write_borrowed_elements);
constexpr TaskType hash_task = define_internal_task("compute_checksum", hash_elements, element_type_of<std::uint64_t>);
constexpr TaskType version_07_hash_task =
    define_internal_task("compute_checksum", hash_elements_as_version_07, element_type_of<std::uint64_t>);

void destroy_subset(detail::Frontend& frontend, Handle handle, CallSite site) {
  const std::uint32_t key = frontend.registry.find_subset_key(handle);
  if (key == 0) refuse_handle("destroy", site, "subset", handle);
  const std::uint64_t hash = frontend.registry.get_subset(key).hash;
  frontend.registry.destroy_subset(handle);
  record_registry_change(frontend, ~hash);
}

std::array<std::uint64_t, 2> encode_launch(const detail::Frontend& frontend, const TaskType& task,
                                           const DynamicAccess& access) {
  return {detail::encode_header(task, detail::Form::single, false, 1), frontend.state.encode_access(access)};
}

/// Refuses what a launch of `task` with this access would refuse, and returns the field.
const FieldEntry& validate_access(const detail::Frontend& frontend, const TaskType& task, const DynamicAccess& access,
                                  CallSite site) {
  const std::array words = encode_launch(frontend, task, access);
  validate_launch(frontend.registry, LaunchView(words.data()), {&access, 1}, site);
  return frontend.registry.get_field(frontend.registry.find_field_key(access.field));
}

void check_tile_count(std::size_t tile_count, CallSite site) {
  if (tile_count == 0 || tile_count > max_tile_count) {
    refuse("create_partition", site, "the tile count {} is not between 1 and {}", static_cast<std::int64_t>(tile_count),
           max_tile_count);
  }
}

}  // namespace

void Partition::throw_tile_out_of_range(std::size_t tile) const {
  throw Error(fmt::format("tile {} is out of range for a partition of {} tiles", static_cast<std::int64_t>(tile),
                          tiles_.size()));
}

Partition Runtime::create_partition(std::size_t element_count, std::size_t tile_count, CallSite site) {
  check_tile_count(tile_count, site);
  std::vector<std::size_t> sizes(tile_count, element_count / tile_count);
  for (std::size_t tile = 0; tile < element_count % tile_count; ++tile) ++sizes[tile];
  return create_partition(sizes, site);
}

Partition Runtime::create_partition(std::span<const std::size_t> tile_sizes, CallSite site) {
  check_tile_count(tile_sizes.size(), site);
  Partition partition;
  for (const std::size_t size : tile_sizes) {
    if (size > max_element_count - partition.offsets_.back()) {
      refuse("create_partition", site, "a tile of {} elements takes the total past the limit of {}", size,
             max_element_count);
    }
    partition.offsets_.push_back(partition.offsets_.back() + size);
  }
  for (std::size_t tile = 0; tile < tile_sizes.size(); ++tile) {
    partition.tiles_.push_back(create_range(partition.offsets_[tile], partition.offsets_[tile + 1], site));
  }
  partition.list_ = create_subset_list(partition.tiles_, site);
  partition.whole_ = create_range(0, partition.get_element_count(), site);
  return partition;
}

Subset Runtime::create_range(std::size_t begin, std::size_t end, CallSite site) {
  if (begin > end || end > max_element_count) {
    refuse("create_range", site, "begin {} and end {} do not satisfy 0 <= begin <= end <= {}",
           static_cast<std::int64_t>(begin), static_cast<std::int64_t>(end), max_element_count);
  }
  return register_subset(*frontend_, IndexSet::create_range({begin, end}));
}

Subset Runtime::create_subset(std::span<const std::size_t> indices, CallSite site) {
  std::vector<IndexRange> runs;
  for (const std::size_t index : indices) {
    if (index >= max_element_count) {
      refuse("create_subset", site, "index {} is out of range: the limit is {}", static_cast<std::int64_t>(index),
             max_element_count - 1);
    }
    append_run(runs, {index, index + 1});
  }
  return register_subset(*frontend_, IndexSet(std::move(runs)));
}

SubsetList Runtime::create_subset_list(std::span<const Subset> subsets, CallSite site) {
  frontend_->check_usable();
  std::vector<std::uint32_t> keys;
  for (const Subset subset : subsets) {
    const std::uint32_t key = frontend_->registry.find_subset_key(subset.handle);
    if (key == 0 || frontend_->registry.get_subset(key).is_list) {
      refuse_handle("create_subset_list", site, fmt::format("subset of point {}", keys.size()), subset.handle);
    }
    keys.push_back(key);
  }
  return {finish_subset_creation(*frontend_, frontend_->registry.create_list(std::move(keys))), subsets.size()};
}

void Runtime::destroy(Subset subset, CallSite site) { destroy_subset(*frontend_, subset.handle, site); }

void Runtime::destroy(SubsetList list, CallSite site) { destroy_subset(*frontend_, list.handle, site); }

void Runtime::destroy(const Partition& partition, CallSite site) {
  std::vector<Handle> handles{partition.list_.handle, partition.whole_.handle};
  if (partition.has_ghost_cells())
    handles.insert(handles.end(), {partition.padded_list_.handle, partition.interior_list_.handle});
  for (const auto* tiles : {&partition.tiles_, &partition.padded_tiles_, &partition.interiors_}) {
    for (const Subset tile : *tiles) handles.push_back(tile.handle);
  }
  for (const Handle handle : handles) {
    if (frontend_->registry.find_subset_key(handle) == 0)
      refuse_handle("destroy", site, "partition or a subset of it", handle);
  }
  for (const Handle handle : handles) destroy_subset(*frontend_, handle, site);
}

Handle Runtime::create_dynamic_field(std::string_view name, ElementType type, const Partition& tiles, CallSite site) {
  frontend_->check_usable();
  if (frontend_->registry.find_subset_key(tiles.list_.handle) == 0) {
    refuse_handle("create_field", site, fmt::format("partition of field \"{}\"", name), tiles.list_.handle);
  }
  if (tiles.has_ghost_cells() && frontend_->registry.find_subset_key(tiles.padded_list_.handle) == 0) {
    refuse_handle("create_field", site, fmt::format("list of padded tiles of field \"{}\"", name),
                  tiles.padded_list_.handle);
  }
  if (type.size == 0 || type.size > (1U << 20)) {
    refuse("create_field", site, "the element size {} of field \"{}\" is not between 1 byte and 1 MiB", type.size,
           name);
  }
  const Handle field = frontend_->registry.create_field(name, type, tiles.offsets_,
                                                        frontend_->registry.find_layout(tiles.padded_list_.handle));
  if (frontend_->finite_check) {
    frontend_->finite_check->add_field(frontend_->registry.get_field(frontend_->registry.find_field_key(field)),
                                       type.float_scalar,
                                       frontend_->position + frontend_->get_backend().count_unreleased_positions());
  }
  if (frontend_->registry.should_collect())
    frontend_->call_backend([](Backend& backend) { backend.collect_retired_keys(); });
  // The storage may be that of a destroyed field, which earlier tasks may still be using.
  const DynamicAccess access{field, tiles.list_.handle, Privilege::write};
  launch_dynamic(clear_task, {.accesses = {&access, 1}, .point_count = tiles.get_tile_count()}, site);
  return field;
}

ElementType Runtime::get_element_type(Handle field, CallSite site) {
  const std::uint32_t key = frontend_->registry.find_field_key(field);
  if (key == 0) refuse_handle("call", site, "field", field);
  return frontend_->registry.get_field(key).type;
}

void Runtime::destroy_dynamic_field(Handle field, CallSite site) {
  if (frontend_->registry.find_field_key(field) == 0) refuse_handle("destroy", site, "field", field);
  const std::optional<MeanState> mean = std::exchange(frontend_->registry.get_mean(field), std::nullopt);
  frontend_->registry.destroy_field(field);
  record_registry_change(*frontend_, field.slot);
  if (!mean || !mean->extremes) return;
  destroy_dynamic_field(mean->duration, site);
  destroy_dynamic_field(*mean->extremes, site);
}

std::size_t Runtime::get_read_size(Handle field, Handle subset, CallSite site) {
  frontend_->check_usable();
  const FieldEntry& entry = validate_access(*frontend_, read_task, {field, subset, Privilege::read}, site);
  return frontend_->registry.get_subset(frontend_->registry.find_subset_key(subset)).indices.get_size() *
         entry.type.size;
}

std::string Runtime::read_dynamic(Handle field, Handle subset, CallSite site) {
  std::string bytes(get_read_size(field, subset, site), '\0');
  read_dynamic(field, subset, std::as_writable_bytes(std::span(bytes)), site);
  return bytes;
}

void Runtime::read_dynamic(Handle field, Handle subset, std::span<std::byte> destination, CallSite site) {
  if (const std::size_t size = get_read_size(field, subset, site); size != destination.size())
    refuse("read", site, "the destination has {} bytes, but the subset has {}", destination.size(), size);
  const DynamicAccess access{field, subset, Privilege::read};
  if (destination.size() >= min_direct_read_bytes) {
    const std::array words = encode_launch(*frontend_, read_task, access);
    if (frontend_->call_backend(
            [&](Backend& backend) { return backend.read_directly(LaunchView(words.data()), destination, site); }))
      return;
  }
  const DynamicFuture values = launch_dynamic(read_task, {.accesses = {&access, 1}}, site);
  copy_read_result(wait_dynamic(values, site), destination);
}

void Runtime::write_dynamic(Handle field, Handle subset, std::span<const std::byte> bytes, CallSite site) {
  const FieldEntry& entry = validate_access(*frontend_, write_task, {field, subset, Privilege::write}, site);
  const IndexSet& indices = frontend_->registry.get_subset(frontend_->registry.find_subset_key(subset)).indices;
  const std::size_t element_size = entry.type.size;
  if (bytes.size() != indices.get_size() * element_size) {
    refuse("write", site, "{} values were passed for a subset of {} elements of field \"{}\"",
           bytes.size() / element_size, indices.get_size(), entry.name);
  }
  // The digest of a run of Reprise 0.7.0 lacks these launches.
  const bool is_mean_cleared =
      entry.mean && !frontend_->is_run_of_version_07 && indices.get_size() == entry.offsets.back() && are_zeros(bytes);
  // Every node has the values, so one task for each tile needs no transfer.
  std::vector<std::byte> arguments;
  split_by_tile(indices, entry.offsets, [&](TilePart&& part) {
    std::span<const std::byte> values;
    arguments.clear();
    for (const IndexRange run : part.ordinals) {
      values = bytes.subspan(run.begin * element_size, run.get_size() * element_size);
      if (part.ordinals.size() == 1) break;
      arguments.insert(arguments.end(), values.begin(), values.end());
      values = arguments;
    }
    const Subset elements = register_subset(*frontend_, std::move(part.elements));
    const DynamicAccess access{field, elements.handle, Privilege::write};
    if (values.size() < min_borrowed_write_bytes) {
      launch_dynamic(write_task, {.accesses = {&access, 1}, .arguments = values}, site);
    } else {
      detail::issue_launch(state_, borrowing_write_task, {.site = site}, detail::AccessSpan{{&access, 1}}, {},
                           BorrowedArguments{{values}});
      frontend_->call_backend([](Backend& backend) { backend.wait_for_local_tasks(); });
    }
    destroy(elements, site);
  });
  if (is_mean_cleared) clear_mean_companions(*this, *find_mean(frontend_->registry, field), site);
}

std::uint64_t Runtime::compute_checksum(CallSite site) {
  std::vector<DynamicFuture> field_hashes;
  std::set<std::uint32_t> extremes_slots;  // Reprise 0.7.0 had none, and its checksums stay valid.
  for (const Handle field : frontend_->registry.list_live_fields()) {
    const FieldEntry& entry = frontend_->registry.get_field(frontend_->registry.find_field_key(field));
    if (entry.mean && entry.mean->extremes) extremes_slots.insert(entry.mean->extremes->slot);
    if (extremes_slots.contains(field.slot)) continue;
    std::vector<std::size_t> sizes(entry.offsets.size());
    std::adjacent_difference(entry.offsets.begin(), entry.offsets.end(), sizes.begin());
    const Partition tiles = create_partition(std::span(sizes).subspan(1), site);
    const DynamicAccess access{field, tiles.get_tiles().handle, Privilege::read};
    const DynamicFuture tile_hashes =
        launch_dynamic(frontend_->is_run_of_version_07 ? version_07_hash_task : hash_task,
                       {.accesses = {&access, 1}, .point_count = tiles.get_tile_count()}, site);
    field_hashes.push_back(combine_futures(Reduction::sum, std::array{tile_hashes.get_header()}, site));
    destroy(tiles, site);
  }
  std::uint64_t checksum = 0;
  for (const DynamicFuture& hash : field_hashes) {
    checksum = add_field_to_checksum(checksum, detail::decode_result<std::uint64_t>(wait_dynamic(hash, site)));
  }
  return checksum;
}

}  // namespace reprise
