#include "stream/resumer.hpp"

#include <fmt/format.h>

#include <fmt/ranges.h>
#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>

#include "data/bytes.hpp"
#include "forcing/used_values.hpp"
#include "placement/resized_tile_map.hpp"
#include "platform/base_directory.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_loop_mark_bytes = 16384 * sizeof(double);
constexpr Duration max_time_since_loop_mark = std::chrono::seconds(2);
constexpr const char* digest_evidence = "the digest of the calls and their arguments differs";

std::span<const ValueEntry> find_values(std::span<const ValueEntry> entries, const FutureState& future) {
  return {std::ranges::lower_bound(entries, future.position, {}, &ValueEntry::key),
          std::ranges::lower_bound(entries, future.position + future.point_count, {}, &ValueEntry::key)};
}

/// Whether the program has waited for `future` during the fast-forward.
bool has_logged_value(const FutureState& future) { return !future.is_list && !future.value.empty(); }

/// The type of a variable is unknown, so one of 4 or 8 bytes appears as the more plausible of an integer and a real.
std::string format_variable(std::string_view bytes) {
  const auto format_number = [](auto integer, auto real) {
    return std::fpclassify(real) == FP_NORMAL ? fmt::format("{}", real) : fmt::format("{}", integer);
  };
  if (bytes.size() == 4) return format_number(parse_payload<std::int32_t>(bytes), parse_payload<float>(bytes));
  if (bytes.size() == 8) return format_number(parse_payload<std::int64_t>(bytes), parse_payload<double>(bytes));
  const std::vector<unsigned char> prefix(bytes.begin(), bytes.begin() + std::min<std::size_t>(bytes.size(), 64));
  return fmt::format("the bytes {:02x}{}", fmt::join(prefix, ""), prefix.size() < bytes.size() ? "..." : "");
}

/// `entries` are results of Resumer::restore_fields. They are no error, since land may be NaN.
void report_non_finite_cells(std::uint64_t task_count, std::string_view entries) {
  std::optional<std::uint64_t> slot;
  for (const auto [key, cell] : parse_entries(entries)) {
    if (std::exchange(slot, key >> 32) == key >> 32) continue;
    fmt::print(stderr,
               "reprise: {} is NaN or infinite already in the checkpoint after {} tasks. Unless that is intended, "
               "run --check-finite from an earlier checkpoint (--resume-from) or from the start to find the task\n",
               cell, task_count);
  }
}

[[noreturn]] void refuse_legacy_jump(std::string_view obstacle) {
  throw Error(fmt::format(
      "cannot resume: Reprise 0.4 has started this run, and its checkpoint needs a jump of the loop state, but has no "
      "record of the files in the skipped iterations: {}. Finish the run with that version, or write its fields to a "
      "store with `reprise export`, and start a new run that reads them with load_fields",
      obstacle));
}

}  // namespace

Resumer::Resumer(Stream& stream, MemoryLookup get_memory) : stream_(stream), get_memory_(std::move(get_memory)) {
  start_fast_forward();
}

ResumeReader* Resumer::get_reader() const {
  const NodeContext& context = stream_.context;
  return context.followed_checkpoint ? context.followed_checkpoint.get() : context.checkpoints.get();
}

void Resumer::start_fast_forward() {
  if (get_reader() == nullptr) return;
  if (const auto point = get_reader()->get_resume_point()) {
    load_target(*point);
    if (loop_) adopt_target_mark();
    stream_.set_mode(StreamMode::follow);
  }
}

void Resumer::load_target(const ResumePoint& point) {
  target_ = decode_metadata(point.metadata);
  target_kind_ = point.id.kind;
  if (target_kind_ == CheckpointKind::before_request) {
    --target_->stream.position;
    target_->stream.argument_digest = target_->digest_before_request;
  }
  stream_.legacy_end_position = target_->legacy_end_position.value_or(target_->stream.position);
  stream_.upgrade_position = std::min(target_->upgrade_position, target_->stream.position);
  stream_.version_05_end_position = std::min(target_->version_05_end_position, target_->stream.position);
  stream_.accepts_netcdf_extension = target_->accepts_netcdf_extension;
  stream_.is_run_of_version_07 = target_->is_run_of_version_07;
  launch_sampler_.set_samples(std::move(target_->launch_samples));
  ProgramIdentity* identity = stream_.context.identity.get();
  if (identity == nullptr) return;
  is_recovery_ = target_->invocation_id == identity->get_invocation_id();
  identity->add_components_of_checkpoint(target_->components, target_->invocation_id, target_->stream.position);
  const auto& [relative_base, absolute_base] = target_->base_directory;
  const bool is_same_base = absolute_base == get_base_directory() ||
                            relative_base == get_base_directory().lexically_relative(files::get_agent_directory());
  const bool is_legacy_branch = point.may_start_branch && point.id.origin_epoch == 0 && target_->legacy_end_position;
  files::expect_input_records(target_->input_records, target_->stream.position, !is_recovery_, is_legacy_branch,
                              is_same_base ? "" : absolute_base);
  forcing::verify_used_values();
  // Reprise 0.4.0 set marks in loops that use files, and saved too little for an exact jump.
  if (target_->loop && !target_->loop->declarations && point.is_log_complete && !is_recovery_ &&
      files::has_all_inputs()) {
    target_->loop.reset();
    target_->code_digest.reset();  // It may continue that of the mark.
  }
}

CheckpointMetadata Resumer::create_metadata() const {
  CheckpointMetadata metadata{get_stream_state(), {}, previous_loop_mark_};
  if (stream_.context.options.node_index != 0) return metadata;
  if (ProgramIdentity* identity = stream_.context.identity.get()) {
    identity->add_loaded_code();
    metadata.invocation_id = identity->get_invocation_id();
    metadata.components = identity->get_known_components();
  }
  if (stream_.tile_map.get_version() != 0) metadata.tile_map = stream_.tile_map;
  if (const auto base = get_base_directory(); !base.empty()) {
    const auto relative_base = base.lexically_relative(files::get_agent_directory());
    if (relative_base != ".") metadata.base_directory = {relative_base, base};
  }
  metadata.initial_loop_values = legacy_loop_values_.empty() ? initial_loop_values_ : legacy_loop_values_;
  metadata.launch_samples = launch_sampler_.get_samples();
  for (const Handle handle : stream_.registry.list_live_fields()) {
    const FieldEntry& field = stream_.registry.get_field(stream_.registry.find_field_key(handle));
    metadata.fields.push_back({field.slot, field.name, field.type});
    if (field.ghost_layout) {
      metadata.fields.back().keeps_ghost_cells = field.ghost_layout->keeps_ghost_cells();
      std::ranges::copy(field.ghost_layout->get_axes(), std::back_inserter(metadata.fields.back().axes));
      metadata.fields.back().variant_index = metadata.add_grid_variant(field.ghost_layout->get_variant());
    }
  }
  metadata.digest_before_request = digest_before_request_;
  metadata.legacy_end_position = stream_.legacy_end_position;
  metadata.upgrade_position = stream_.upgrade_position;
  metadata.version_05_end_position = stream_.version_05_end_position;
  metadata.accepts_netcdf_extension = stream_.accepts_netcdf_extension;
  metadata.is_run_of_version_07 = stream_.is_run_of_version_07;
  metadata.code_digest = stream_.code_digest;
  if (loop_) metadata.initial_code_digest = loop_->initial_code_digest;
  metadata.measurements = {stream_.get_statistics(), stream_.report.migrations, {}, loop_time_marks_};
  stream_.time_marks.save_marks(metadata.measurements);
  if (metadata.loop) metadata.loop->declarations = loop_->guard->get_declarations().list_skipped_declarations();
  if (loop_) metadata.measurements.time_since_loop_mark = stream_.get_program_time() - loop_->previous_mark_time;
  return metadata;
}

void Resumer::record_launch(LaunchView launch, CallSite site, std::uint64_t offset) {
  if (launch.has_output() && loop_ && !std::exchange(loop_->has_output, true)) check_legacy_jump();
  if (!stream_.context.checkpoints || (!target_ && stream_.context.options.node_index != 0)) return;
  if (const auto evidence =
          launch_sampler_.add_launch(launch, site, stream_.position + offset, stream_.state.argument_digest);
      evidence && target_)
    refuse_changed_program(*evidence, offset);
}

void Resumer::check_code_digest(std::optional<std::uint64_t> expected_digest) const {
  const ProgramIdentity* identity = stream_.context.identity.get();
  if (identity == nullptr || is_recovery_ || identity->is_changed_program_accepted()) return;
  if (expected_digest && expected_digest != stream_.code_digest)
    refuse_changed_program("it launches another task with the same name, such as another lambda");
}

void Resumer::record_request(std::uint64_t previous_digest) {
  digest_before_request_ = previous_digest;
  last_request_position_ = stream_.position;
}

StreamState Resumer::get_stream_state() const {
  return {stream_.position, stream_.report.task_position, stream_.token_digest, stream_.state.argument_digest,
          log_size_};
}

TileMap Resumer::choose_tile_map() const {
  const std::uint32_t node_count = stream_.layout.node_count;
  if (!target_ || !target_->tile_map || stream_.context.options.is_placement_static) return TileMap(node_count);
  return resize_tile_map(*target_->tile_map, node_count);
}

TileMap Resumer::choose_first_tile_map() const {
  if (!target_ || !stream_.context.is_resume_point_provisional || stream_.context.options.is_placement_static ||
      target_->tile_map.value().get_node_count() >= stream_.layout.node_count)
    return choose_tile_map();
  const TileMap& saved_map = *target_->tile_map;
  TileMap tile_map(stream_.layout.node_count, saved_map.get_version() + 1);
  for (const auto& [tile_count, homes] : saved_map.get_assignments()) tile_map.set_homes(tile_count, homes);
  for (const Handle handle : stream_.registry.list_live_fields()) {
    const auto tile_count = static_cast<std::uint32_t>(
        stream_.registry.get_field(stream_.registry.find_field_key(handle)).get_tile_count());
    if (tile_count != 0) tile_map.set_homes(tile_count, saved_map.get_homes(tile_count));
  }
  return tile_map;
}

void Resumer::refuse_changed_program(std::string_view evidence, std::uint64_t offset) const {
  const std::string message = fmt::format(
      "cannot resume from the {}checkpoint after {} tasks, because the program or its input has changed: {}",
      is_final(target_kind_) ? "final " : "", target_->stream.task_count, evidence);
  if (stream_.context.supervisor)
    stream_.context.supervisor->reject_checkpoint(message, stream_.position + offset, last_request_position_);
  throw Error(message);
}

bool Resumer::can_continue_here() const {
  const std::vector<ValueEntry> entries = parse_entries(target_->future_values);
  return get_stream_state() == target_->stream &&
         std::ranges::all_of(stream_.live_futures, [&](const FutureState& future) {
           return find_values(entries, future).size() == future.point_count || has_logged_value(future);
         });
}

void Resumer::check_final_target() const {
  if (!is_final(target_kind_) || get_stream_state() != target_->stream) {
    refuse_changed_program(stream_.position < target_->stream.position ? "it ends before that position"
                                                                       : digest_evidence);
  }
  check_code_digest(target_->code_digest);
}

bool Resumer::is_target_reached() const {
  if (stream_.position < target_->stream.position) return false;
  // Between its last call and its end, a program may print, and destroy fields and futures. A recovery must not repeat
  // that, and a longer run cannot do without them.
  if (is_final(target_kind_) && stream_.position == target_->stream.position &&
      (target_kind_ != CheckpointKind::before_finish || !can_continue_here()))
    return false;
  // Creating or destroying a subset or a field takes no position, so such calls may still make the digests equal.
  if (target_kind_ == CheckpointKind::before_request && stream_.position == target_->stream.position &&
      stream_.token_digest == target_->stream.token_digest && get_stream_state() != target_->stream)
    return false;
  if (get_stream_state() != target_->stream) refuse_changed_program(digest_evidence);
  check_code_digest(target_->code_digest);
  if (target_kind_ == CheckpointKind::before_request && !can_continue_here())
    refuse_changed_program("it holds a future that the checkpoint lacks");
  return true;
}

void Resumer::restore_checkpoint() {
  if (stream_.context.identity) stream_.context.identity->add_loaded_code();
  restore_futures();
  std::string non_finite_cells = restore_fields();
  if (is_recovery_) restore_measurements();
  stream_.released_futures.clear();
  if (is_final(target_kind_)) stream_.final_checkpoint_position = stream_.position;
  target_.reset();
  has_jumped_ = false;
  stream_.set_mode(StreamMode::execute);

  stream_.context.checkpoints->finish_resume();
  files::start_execution();
  if (stream_.finite_check) {
    stream_.gather_entries(std::move(non_finite_cells),
                           std::bind_front(report_non_finite_cells, stream_.report.task_position));
  }
  stream_.report_progress();
  if (!stream_.is_reading_store || !stream_.context.outputs) return;
  // The call has flushed the outputs in an earlier epoch, and this epoch's node 0 may have to restore them.
  const auto are_outputs_restored = [this] { return stream_.context.outputs->is_published(0); };
  if (stream_.block_until) return stream_.block_until(are_outputs_restored);
  while (!are_outputs_restored()) stream_.context.clock->sleep_for(std::chrono::milliseconds(1));
}

void Resumer::restore_measurements() {
  const SavedMeasurements& saved = target_->measurements;
  NodeReport& report = stream_.report;
  report.migrations = saved.migrations;
  if (stream_.layout.node_index != 0) return;
  report.tasks_analyzed = saved.statistics.tasks_analyzed;
  report.tasks_replayed = saved.statistics.tasks_replayed;
  report.mismatch_count = saved.statistics.mismatch_count;
  // A program that has jumped over its calls of collect_times() gets their marks from the next one.
  stream_.time_marks.restore_marks(has_jumped_ ? saved.loop_marks + saved.marks : saved.marks, saved.run_time);
  loop_time_marks_ = has_jumped_ ? "" : saved.loop_marks;
}

void Resumer::restore_futures() {
  const std::vector<ValueEntry> entries = parse_entries(target_->future_values);
  const bool is_after_last_call = is_final(target_kind_) || target_kind_ == CheckpointKind::before_request;
  for (FutureState& future : stream_.live_futures) {
    const auto values = find_values(entries, future);
    // The backend that saved the checkpoint may have had no future for a wait, as for a large read.
    const bool is_logged = values.empty() && (future.is_logged || (is_after_last_call && has_logged_value(future)));
    future.is_missing = values.size() != future.point_count && !is_logged;
    // A launch checks only the futures that are not replicated.
    if (future.is_missing) future.is_replicated = false;
    if (!is_logged) future.value.clear();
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

std::string Resumer::restore_fields() {
  std::vector<TileKey> keys;
  std::map<TileKey, std::span<std::byte>> destinations;
  for_each_local_tile([&](TileKey key, std::span<std::byte> memory) { destinations[keys.emplace_back(key)] = memory; });
  std::map<std::uint32_t, const FieldEntry*> fields_by_slot;
  for (const Handle handle : stream_.registry.list_live_fields()) {
    fields_by_slot[handle.slot] = &stream_.registry.get_field(stream_.registry.find_field_key(handle));
  }
  stream_.context.checkpoints->load_tiles(keys, [&](TileKey key, std::size_t size) {
    const std::span<std::byte> memory =
        destinations.at(key).first(fields_by_slot.at(key.field)->get_tile_bytes(key.tile));
    if (size != memory.size()) {
      refuse_changed_program(fmt::format("tile {} of the field in slot {} has {} bytes, and had {}", key.tile,
                                         key.field, memory.size(), size));
    }
    return memory;
  });
  std::string non_finite_cells;
  std::optional<std::uint32_t> non_finite_slot;
  for (const auto& [key, memory] : destinations) {
    const FieldEntry& field = *fields_by_slot.at(key.field);
    if (stream_.finite_check && !is_recovery_ && key.field != non_finite_slot) {
      const std::string cell = stream_.finite_check->describe_non_finite_cell(
          key.field, memory.first(field.get_tile_bytes(key.tile)), field.offsets[key.tile], field.type.size);
      if (!cell.empty()) {
        non_finite_slot = key.field;
        append_entry(non_finite_cells, std::uint64_t{key.field} << 32 | key.tile, cell);
      }
    }
    if (memory.size() != field.get_tile_bytes(key.tile))
      field.ghost_layout->spread_tile(key.tile, memory, field.type.size);
  }
  return non_finite_cells;
}

void Resumer::append_wait_result(std::string_view value) {
  log_size_ += sizeof(LogHeader) + value.size();
  if (stream_.layout.node_index != 0 || !stream_.context.checkpoints) return;
  stream_.append_log(view_bytes(LogHeader{stream_.get_logical_digest(), value.size()}));
  stream_.append_log(value);
}

std::string Resumer::read_wait_result(CallSite site) {
  const auto read = [&](std::uint64_t size) {
    if (size > target_->stream.log_size - log_size_)
      refuse_changed_program(
          fmt::format("the checkpoint's log has no value for the wait at {}:{}", site.file, site.line));
    return get_reader()->read_log(std::exchange(log_size_, log_size_ + size), size);
  };
  const auto header = parse_payload<LogHeader>(read(sizeof(LogHeader)));
  if (header.digest != stream_.get_logical_digest()) {
    refuse_changed_program(fmt::format("the digest differs at the wait at {}:{}, after {} tasks", site.file, site.line,
                                       stream_.report.task_position));
  }
  return header.size == 0 ? std::string() : read(header.size);
}

std::vector<double> Resumer::collect_times(const std::function<std::string()>& measure) {
  const std::string marks = log_measurement(measure);
  if (loop_ && !target_ && stream_.layout.node_index == 0) {
    loop_time_marks_ += marks;
    loop_time_marks_.erase(0, loop_time_marks_.size() - std::min(loop_time_marks_.size(), max_loop_mark_bytes));
  }
  return detail::decode_result<std::vector<double>>(has_jumped_ ? std::string_view() : marks);
}

Statistics Resumer::collect_statistics(const std::function<std::string()>& measure) {
  const std::string total = log_measurement(measure);
  return total.empty() ? Statistics{} : parse_payload<Statistics>(total);
}

std::string Resumer::log_measurement(const std::function<std::string()>& measure) {
  if (!target_) {
    const std::uint64_t invocation_id = stream_.context.identity ? stream_.context.identity->get_invocation_id() : 0;
    last_measurement_position_ = stream_.position;
    std::string value = measure();
    append_wait_result(std::string(view_bytes(invocation_id)) + value);
    return value;
  }
  // Reprise 0.3.0 did not log measurements. The digest tells whether the next entry belongs to this call.
  const std::uint64_t end = (target_->loop && !loop_ ? target_->loop->first_call : target_->stream).log_size;
  if (log_size_ + sizeof(LogHeader) > end ||
      parse_payload<LogHeader>(get_reader()->read_log(log_size_, sizeof(LogHeader))).digest !=
          stream_.get_logical_digest())
    return {};
  const std::string entry = read_wait_result({});
  const std::string_view prefix = view_bytes(target_->invocation_id);
  return is_recovery_ && entry.starts_with(prefix) ? entry.substr(prefix.size()) : std::string();
}

// Waits return the same values in every epoch, but measurements do not. With loop state, the log may have been
// discarded.
bool Resumer::can_follow_later_epoch() {
  // Rank 0 has no private copies of the files that its set-up has written.
  if (stream_.layout.node_index == 0 && write_detector_.has_earlier_changes()) return false;
  return !loop_ && last_measurement_position_ <= stream_.context.checkpoints->get_acknowledged_position() &&
         !write_detector_.has_written();
}

bool Resumer::is_target_near_loop_mark() const {
  return target_->measurements.time_since_loop_mark < max_time_since_loop_mark;
}

bool Resumer::accept_loop_state(const detail::LoopState& state) {
  if (!loop_ && target_ && state.has_legacy_format != nullptr && state.has_legacy_format(target_->initial_loop_values))
    legacy_loop_values_ = target_->initial_loop_values;
  return state.is_restorable || !legacy_loop_values_.empty();
}

bool Resumer::exchange_loop_state(detail::LoopState& state) {
  if (!loop_) {
    start_loop(state);
    if (target_ && target_->loop) {
      if (!is_recovery_) check_initial_values(state);
      const LoopMark& mark = *target_->loop;
      if (!mark.declarations && files::has_server()) {
        if (const std::string& obstacle = loop_->guard->find_lasting_obstacle(); !obstacle.empty())
          refuse_legacy_jump(obstacle);
        loop_->legacy_path_call_count = files::get_path_call_count();
      }
      jump_to(mark, state);
      has_jumped_ = true;
      files::report_skipped_launches(mark.declarations);
      // The skipped iterations may have changed it.
      if (mark.float_environment) apply_float_environment(*mark.float_environment);
      adopt_target_mark();
      return true;
    }
  } else if (state.site.line != loop_->site.line || std::strcmp(state.site.file, loop_->site.file) != 0) {
    return false;  // A jump does not restore the variables of another loop.
  } else if (state.bytes.compare(0, state.counter_size, loop_->first_counter) == 0) {
    loop_->guard->set_lasting_obstacle("the loop counter has had its first value again");
  }
  check_legacy_jump();
  // A program opens its log before the loop, or in the first iteration.
  if (++loop_->iteration_count <= 2 && stream_.context.supervisor &&
      stream_.context.supervisor->has_other_output_stream())
    loop_->guard->set_lasting_obstacle("the program has a second stream of standard output");
  if (state.has_addresses)
    loop_->guard->set_lasting_obstacle("a structure among the variables has a pointer or a span");
  // Without a mark here, a resume jumps to an earlier one and fast-forwards from there.
  if (stream_.layout.node_index == 0 && state.is_restorable && can_mark_loop()) mark_loop(state);
  return false;
}

void Resumer::start_loop(const detail::LoopState& state) {
  loop_ = {state.site, stream_.registry.get_live_digest(), get_stream_state(),
           state.bytes.substr(0, state.counter_size)};
  loop_->initial_code_digest = stream_.code_digest;
  loop_->start_time = loop_->previous_mark_time = loop_->mark_time = stream_.get_program_time();
  initial_loop_values_ = state.bytes;
  for (const DynamicFuture& future : state.futures)
    initial_loop_values_ += view_bytes(future.is_empty() ? 0 : future.get_header()->position + 1);
}

void Resumer::check_legacy_jump() const {
  if (loop_->has_output && loop_->legacy_path_call_count &&
      loop_->legacy_path_call_count != files::get_path_call_count()) {
    refuse_legacy_jump(
        fmt::format("the loop writes output files, and code outside tasks uses {} in it", files::get_last_used_path()));
  }
}

void Resumer::adopt_target_mark() {
  loop_->guard->get_declarations().adopt_mark(target_->loop ? target_->loop->declarations
                                                            : std::vector<files::PathDeclaration>());
  previous_loop_mark_ = target_->loop;
  if (previous_loop_mark_) previous_loop_mark_->declarations.reset();
  loop_mark_ = previous_loop_mark_;
}

bool Resumer::can_mark_loop() {
  // A promoted follower may be behind its checkpoint's mark, up to which the log is discarded.
  if (loop_mark_ && loop_mark_->stream.position >= stream_.position) return false;
  std::string obstacle = loop_->guard->find_lasting_obstacle();
  if (obstacle.empty() && stream_.registry.get_live_digest() != loop_->live_digest)
    obstacle = "the live fields or subsets differ from those at the start of the loop";
  if (obstacle.empty() && stream_.have_loop_views_moved)
    obstacle = "a span among the variables refers to other elements than at the start of the loop";
  if (obstacle.empty()) obstacle = loop_->guard->find_temporary_obstacle();
  if (!obstacle.empty() && stream_.context.supervisor && loop_->logged_obstacles.insert(obstacle).second) {
    stream_.context.supervisor->log_message(
        fmt::format("a resume fast-forwards instead of jumping to register_loop_state after {} tasks, because {}",
                    stream_.report.task_position, obstacle));
  }
  return obstacle.empty();
}

void Resumer::mark_loop(const detail::LoopState& state) {
  loop_->guard->get_declarations().add_mark();
  previous_loop_mark_ = std::move(loop_mark_);
  loop_->previous_mark_time = std::exchange(loop_->mark_time, stream_.get_program_time());
  stream_.skipped_time = loop_->previous_mark_time - loop_->start_time;
  if (stream_.context.checkpoints && !target_) {
    const std::uint64_t begin = loop_->first_call.log_size;
    stream_.context.checkpoints->discard_log(begin, previous_loop_mark_ ? previous_loop_mark_->stream.log_size : begin);
  }
  loop_mark_ = {loop_->first_call, get_stream_state(), state.bytes, {}, {}, get_float_environment()};
  loop_mark_->code_digest = stream_.code_digest;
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
}

void Resumer::check_initial_values(const detail::LoopState& state) const {
  const std::string_view saved = target_->initial_loop_values;
  if (saved.empty() || saved == initial_loop_values_) return;
  const std::string_view future_positions = std::string_view(initial_loop_values_).substr(state.bytes.size());
  if (state.are_values_equal != nullptr && saved.ends_with(future_positions) &&
      state.are_values_equal(saved.substr(0, saved.size() - future_positions.size()), state.bytes))
    return;
  const std::size_t offset = std::ranges::mismatch(saved, initial_loop_values_).in1 - saved.begin();
  const std::string call = fmt::format("register_loop_state at {}:{}", state.site.file, state.site.line);
  for (std::size_t index = 0; index < state.variables.size(); ++index) {
    const auto [begin, end] = state.variables[index];
    if (offset >= end || begin == end || begin > saved.size()) continue;
    refuse_changed_program(fmt::format("variable {} of {} has the initial value {}, and had {}", index + 1, call,
                                       format_variable(state.bytes.substr(begin, end - begin)),
                                       format_variable(saved.substr(begin, end - begin))));
  }
  refuse_changed_program(call + " has other variables or other initial futures");
}

void Resumer::jump_to(const LoopMark& mark, detail::LoopState& state) {
  if (get_stream_state() != mark.first_call)
    refuse_changed_program(
        fmt::format("the digest differs at the first register_loop_state at {}:{}", state.site.file, state.site.line));
  check_code_digest(target_->initial_code_digest);

  stream_.position = mark.stream.position;
  stream_.code_digest = mark.code_digest;
  stream_.state.argument_digest = mark.stream.argument_digest;
  stream_.token_digest = mark.stream.token_digest;
  stream_.report.task_position = mark.stream.task_count;
  log_size_ = mark.stream.log_size;
  last_request_position_ = mark.stream.position;  // The skipped iterations may make requests.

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
