#include "execution/wavefront.hpp"

#include "data/strip.hpp"
#include "execution/invocation.hpp"

namespace reprise {
namespace {

/// A worker frees its buffers when it has more. Each takes three of the 65,530 mappings that Linux allows a process.
constexpr std::size_t max_buffer_count = 64;
/// Equal cells of different buffers then fall into different cache sets.
constexpr std::size_t buffer_offset_bytes = 7 * 64;

}  // namespace

void Wavefront::clear_tasks() {
  tasks_.clear();
  temporary_count_ = 0;
  storage_.clear();
  accesses_.clear();
  tile_storage_.clear();
  temporary_storage_.clear();
}

void Wavefront::add_task(const TaskType& type, const TaskContext& context, std::uint64_t position, bool is_index,
                         absl::FunctionRef<bool(std::size_t)> is_temporary) {
  Task task{
      &type,           context, position, is_index, type.radius.value_or(RowRadius()), find_assignable_rows(context),
      accesses_.size()};
  for (std::size_t access = 0; access < context.views.size(); ++access) {
    const AccessType& access_type = context.access_types[access];
    const void* memory = context.views[access].data;
    if (access_type.privilege == Privilege::write_discard) {
      temporary_storage_.erase(memory);
      if (temporary_count_ < max_buffer_count && is_temporary(access)) {
        temporary_storage_[memory] = storage_.size();
        ++temporary_count_;
      }
    }
    const bool has_temporary = temporary_storage_.contains(memory);
    const std::size_t index =
        (has_temporary ? temporary_storage_ : tile_storage_).try_emplace(memory, storage_.size()).first->second;
    if (index == storage_.size()) storage_.push_back({.is_temporary = has_temporary});
    accesses_.push_back({index, static_cast<std::byte*>(context.views[access].data)});
    // A task follows the last writer by the rows that it reads ahead, and a writer follows every earlier use.
    const Storage& storage = storage_[index];
    if (storage.write_lag)
      task.lag = std::max(task.lag, *storage.write_lag + find_read_rows(access_type, task.radius, {0, 0}).end);
    if (access_type.privilege != Privilege::read) task.lag = std::max(task.lag, storage.last_lag);
  }
  for (std::size_t access = 0; access < context.views.size(); ++access) {
    const AccessType& access_type = context.access_types[access];
    if (access_type.shape == nullptr) continue;
    Storage& storage = storage_[accesses_[task.first_access + access].storage];
    if (std::exchange(storage.type, &access_type) == nullptr) storage.first_lag = task.lag;
    storage.last_lag = std::max(storage.last_lag, task.lag - find_read_rows(access_type, task.radius, {0, 0}).begin);
    if (access_type.privilege != Privilege::read) storage.write_lag = task.lag;
  }
  tasks_.push_back(task);
}

void Wavefront::assign_buffers(std::int64_t strip_height) {
  if (buffer_count_ > max_buffer_count) {
    buffers_.clear();
    buffer_count_ = 0;
  }
  for (auto& [sizes, list] : buffers_) list.used_count = 0;
  for (Storage& storage : storage_) {
    if (!storage.is_temporary) continue;
    const Strip padded = get_padded_rows(*storage.type->shape);
    const std::int64_t ghost_width = get_owned_rows(*storage.type->shape).begin - padded.begin;
    const auto count_bytes = [&](std::int64_t row_count) -> std::size_t {
      return std::min(row_count, padded.end - padded.begin) * get_row_bytes(*storage.type);
    };
    // The view of a strip has ghost rows beyond the task's radius, which a compiler may copy along with the others.
    const std::pair sizes(count_bytes(strip_height + storage.last_lag - storage.first_lag),
                          count_bytes(2 * ghost_width));
    BufferList& list = buffers_[sizes];
    if (list.used_count == list.buffers.size()) {
      list.buffers.emplace_back(sizes.first, sizes.second);
      ++buffer_count_;
    }
    storage.buffer = &list.buffers[list.used_count++];
  }
}

void Wavefront::create_strip_views() {
  views_.resize(accesses_.size());
  access_types_.resize(accesses_.size());
  if (shapes_.size() < accesses_.size()) shapes_.resize(accesses_.size());
  for (Task& task : tasks_) {
    TaskContext& context = task.context;
    for (std::size_t index = task.first_access; index < task.first_access + context.views.size(); ++index) {
      views_[index] = context.views[index - task.first_access];
      AccessType& type = access_types_[index] = context.access_types[index - task.first_access];
      if (type.shape == nullptr) continue;
      RowAccess& access = accesses_[index];
      access.row_bytes = get_row_bytes(type);
      access.radius_before = -find_read_rows(type, task.radius, {0, 0}).begin;
      access.owned_rows = get_owned_rows(*type.shape);
      access.padded_rows = get_padded_rows(*type.shape);
      type.shape = &(shapes_[index] = *type.shape);
    }
    context.views = {&views_[task.first_access], context.views.size()};
    context.access_types = &access_types_[task.first_access];
  }
}

void Wavefront::run_strip(Task& task, Strip strip) {
  for (std::size_t index = task.first_access; index < task.first_access + task.context.views.size(); ++index) {
    const auto& [storage, memory, row_bytes, radius_before, owned_rows, padded_rows] = accesses_[index];
    if (row_bytes == 0) continue;
    std::byte* row_memory = memory;
    std::int64_t row = padded_rows.begin;
    if (const MirroredBuffer* buffer = storage_[storage].buffer) {
      row = padded_rows.clamp_row(strip.begin - radius_before);
      row_memory = buffer->get_address((row - padded_rows.begin) * row_bytes + storage * buffer_offset_bytes);
    }
    const Strip rows = set_owned_rows(shapes_[index], intersect_rows(owned_rows, strip));
    views_[index] = {row_memory + (rows.begin - row) * row_bytes,
                     static_cast<std::size_t>(shapes_[index].get_stride(max_axis_count))};
  }
  task.context.strip = strip;
  store_atomically(active_task.position, task.position);
  invoke_task(*task.type, task.context, task.is_index);
}

void Wavefront::run_tasks(absl::FunctionRef<void()> after_strip) {
  std::int64_t max_row_bytes = 1;
  for (const Storage& storage : storage_) {
    if (storage.type != nullptr) max_row_bytes = std::max(max_row_bytes, get_row_bytes(*storage.type));
  }
  const std::int64_t strip_height = std::max<std::int64_t>(strip_bytes_ / max_row_bytes, 1);
  assign_buffers(strip_height);
  create_strip_views();
  Strip fronts{Strip().end, Strip().begin};
  for (const Task& task : tasks_)
    fronts = {std::min(fronts.begin, task.rows.begin + task.lag), std::max(fronts.end, task.rows.end + task.lag)};
  for (std::int64_t front = fronts.begin; front < fronts.end; front += strip_height) {
    for (Task& task : tasks_) {
      const Strip strip = intersect_rows(task.rows, {front - task.lag, front - task.lag + strip_height});
      if (strip.begin != strip.end) run_strip(task, strip);
    }
    after_strip();
  }
}

}  // namespace reprise
