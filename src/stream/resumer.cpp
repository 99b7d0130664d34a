#include "stream/resumer.hpp"

#include <fmt/format.h>

#include <cstring>
#include <map>

#include "data/bytes.hpp"

namespace reprise {
namespace {

/// Precedes each value in the log. The digest finds a changed program before it acts on another program's value.
struct LogHeader {
  std::uint64_t digest = 0;
  std::uint64_t size = 0;
};

}  // namespace

Resumer::Resumer(Stream& stream, MemoryLookup get_memory) : stream_(stream), get_memory_(std::move(get_memory)) {
  if (!stream_.context.checkpoints) return;
  if (const auto point = stream_.context.checkpoints->get_resume_point()) {
    target_ = decode_metadata(point->metadata);
    stream_.set_mode(StreamMode::follow);
  }
}

StreamState Resumer::get_stream_state() const {
  return {stream_.position, stream_.report.task_position, stream_.token_digest, stream_.state.argument_digest,
          log_size_};
}

CheckpointMetadata Resumer::create_metadata() const {
  CheckpointMetadata metadata{get_stream_state(), {}, previous_loop_mark_};
  if (stream_.tile_map.get_version() != 0) metadata.tile_map = stream_.tile_map;
  return metadata;
}

TileMap Resumer::choose_tile_map() const {
  const std::uint32_t node_count = stream_.layout.node_count;
  if (!target_ || !target_->tile_map || stream_.context.options.is_placement_static) return TileMap(node_count);
  return target_->tile_map->get_node_count() == node_count ? *target_->tile_map : TileMap(node_count);
}

void Resumer::refuse_changed_program(std::string_view evidence) const {
  throw Error(
      fmt::format("cannot resume from the checkpoint after {} tasks, because the program or its input has changed: {}",
                  target_->stream.task_count, evidence));
}

bool Resumer::restore_if_reached() {
  if (stream_.position < target_->stream.position) return false;
  if (get_stream_state() != target_->stream)
    refuse_changed_program("the digest of the calls and their arguments differs");
  restore_futures();
  restore_fields();
  target_.reset();
  stream_.set_mode(StreamMode::execute);

  stream_.context.checkpoints->finish_resume();
  stream_.report_progress();
  return true;
}

void Resumer::restore_futures() {
  const std::vector<ValueEntry> entries = parse_entries(target_->future_values);
  const auto find_entry = [&](std::uint64_t key) {
    return std::ranges::lower_bound(entries, key, {}, &ValueEntry::key);
  };
  for (FutureState& future : stream_.live_futures) {
    const std::span values(find_entry(future.position), find_entry(future.position + future.point_count));
    future.is_missing = values.size() != future.point_count;
    // A launch checks only the futures that are not replicated.
    if (future.is_missing) future.is_replicated = false;
    future.value.clear();
    for (const ValueEntry& entry : values) {
      if (!future.is_list) {
        future.value = entry.value;
      } else if (stream_.layout.node_index == 0) {
        append_entry(future.value, entry.key, entry.value);
      }
    }
    future.owner = 0;
    future.is_ready = future.is_restored = true;
  }
  stream_.live_futures.remove_if([](const FutureState& future) { return future.is_missing; });
}

void Resumer::for_each_local_tile(const std::function<void(TileKey, std::span<std::byte>)>& visit) const {
  for (const Handle handle : stream_.registry.list_live_fields()) {
    const std::uint32_t key = stream_.registry.find_field_key(handle);
    const FieldEntry& field = stream_.registry.get_field(key);
    const auto tile_count = static_cast<std::uint32_t>(field.get_tile_count());
    for (const IndexRange tiles : stream_.tile_map.list_tiles(stream_.layout.node_index, tile_count)) {
      for (auto tile = static_cast<std::uint32_t>(tiles.begin); tile < tiles.end; ++tile) {
        if (field.offsets[tile] != field.offsets[tile + 1]) visit({field.slot, tile}, get_memory_(key, tile));
      }
    }
  }
}

void Resumer::restore_fields() {
  std::vector<TileKey> keys;
  std::map<TileKey, std::span<std::byte>> destinations;
  for_each_local_tile([&](TileKey key, std::span<std::byte> memory) { destinations[keys.emplace_back(key)] = memory; });
  stream_.context.checkpoints->load_tiles(keys, [&](TileKey key, std::size_t size) {
    const std::span<std::byte> memory = destinations.at(key);
    if (size != memory.size()) {
      refuse_changed_program(fmt::format("tile {} of the field in slot {} has {} bytes, and had {}", key.tile,
                                         key.field, memory.size(), size));
    }
    return memory;
  });
}

void Resumer::append_wait_result(std::string_view value) {
  log_size_ += sizeof(LogHeader) + value.size();
  if (stream_.layout.node_index != 0 || !stream_.context.checkpoints) return;
  stream_.context.checkpoints->append_log(view_bytes(LogHeader{stream_.get_logical_digest(), value.size()}));
  stream_.context.checkpoints->append_log(value);
}

std::string Resumer::read_wait_result() {
  const auto read = [this](std::uint64_t size) {
    if (size > target_->stream.log_size - log_size_)
      refuse_changed_program("it waits for more values than the checkpoint's log holds");
    return stream_.context.checkpoints->read_log(std::exchange(log_size_, log_size_ + size), size);
  };
  const auto header = parse_payload<LogHeader>(read(sizeof(LogHeader)));
  if (header.digest != stream_.get_logical_digest()) {
    refuse_changed_program(fmt::format("the digest differs at a wait after {} tasks", stream_.report.task_position));
  }
  return header.size == 0 ? std::string() : read(header.size);
}

bool Resumer::exchange_loop_state(detail::LoopState& state) {
  const std::uint64_t live_digest = stream_.registry.get_live_digest();
  const std::string_view counter = std::string_view(state.bytes).substr(0, state.counter_size);
  const bool is_first_call = !loop_;
  if (is_first_call) {
    loop_ = {state.site, live_digest, get_stream_state(), std::string(counter)};
    if (target_ && target_->loop) {
      previous_loop_mark_ = loop_mark_ = target_->loop;
      jump_to(*loop_mark_, state);
      return true;
    }
  }
  // A jump re-creates neither handles nor another loop's variables. Without a mark here, a resume jumps to the
  // previous one and fast-forwards from there.
  if (state.site.line != loop_->site.line || std::strcmp(state.site.file, loop_->site.file) != 0) return false;
  if (!is_first_call && counter == loop_->first_counter) loop_->is_reentered = true;
  if (stream_.layout.node_index != 0 || live_digest != loop_->live_digest || loop_->is_reentered) return false;
  previous_loop_mark_ = std::move(loop_mark_);
  loop_mark_ = {loop_->first_call, get_stream_state(), state.bytes, {}, {}};
  for (const FutureState& future : stream_.live_futures) {
    if (future.is_replicated) loop_mark_->replicated_positions.push_back(future.position);
  }
  std::sort(loop_mark_->replicated_positions.begin(), loop_mark_->replicated_positions.end());
  for (const DynamicFuture& handle : state.futures) {
    LoopFuture& saved = loop_mark_->futures.emplace_back();
    if (handle.is_empty()) continue;
    const FutureState& future = get_state(handle.get_header());
    saved = {future.position, future.point_count, future.type, future.is_list};
  }
  return false;
}

void Resumer::jump_to(const LoopMark& mark, detail::LoopState& state) {
  if (get_stream_state() != mark.first_call)
    refuse_changed_program("the digest differs at the first register_loop_state");

  stream_.position = mark.stream.position;
  stream_.state.argument_digest = mark.stream.argument_digest;
  stream_.token_digest = mark.stream.token_digest;
  stream_.report.task_position = mark.stream.task_count;
  log_size_ = mark.stream.log_size;

  std::map<std::uint64_t, FutureState*> futures;
  for (FutureState& future : stream_.live_futures) futures[future.position] = &future;
  std::vector<DynamicFuture> handles;
  for (const LoopFuture& saved : mark.futures) {
    FutureState* future = nullptr;
    if (saved.is_list || saved.point_count != 0) {
      FutureState*& shared = futures[saved.position];
      if (shared == nullptr) shared = &stream_.create_future(saved.position, saved.type);
      future = shared;
      future->point_count = saved.point_count;
      future->is_list = saved.is_list;
    }
    handles.emplace_back(future);
  }
  for (const auto& [position, future] : futures) {
    future->is_replicated =
        std::binary_search(mark.replicated_positions.begin(), mark.replicated_positions.end(), position);
  }
  state.bytes = mark.bytes;
  state.futures = std::move(handles);
}

}  // namespace reprise
