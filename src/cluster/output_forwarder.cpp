#include "cluster/output_forwarder.hpp"
#include "cluster/checkpoint_choice.hpp"

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_pending_output_bytes = std::size_t{1} << 20;

std::optional<OutputPosition> get_resume_position(const EpochState& state) {
  return state.checkpoint ? std::optional(get_chosen_output(state)) : std::nullopt;
}

}  // namespace

OutputForwarder::OutputForwarder(Node& node, EpochMember& member)
    : node_(node),
      member_(member),
      tracker_(get_resume_position(member.get_state()), member.get_program().get_recent_output(), node.get_time()) {}

void OutputForwarder::handle_program_event(const ProgramEvent& event) {
  if (const auto* text = std::get_if<OutputText>(&event)) tracker_.append_text(text->text, node_.get_time());
  if (const auto* mark = std::get_if<OutputMark>(&event))
    tracker_.add_mark(mark->position, std::exchange(filter_, std::nullopt));
  if (const auto* filter = std::get_if<FilteredOutput>(std::get_if<ProgramMessage>(&event))) filter_ = *filter;
}

bool OutputForwarder::is_blocked() const { return tracker_.get_pending_bytes() > max_pending_output_bytes; }

bool OutputForwarder::is_printed(std::uint64_t line_count) const {
  return tracker_.get_taken_line_count() >= line_count && node_.host.get_pending_event_count() == 0;
}

void OutputForwarder::save_line_count() {
  const std::uint64_t line_count = member_.get_printed_line_count();
  if (std::exchange(saved_line_count_, line_count) != line_count) node_.save_state(SharedCopy::optional);
}

void OutputForwarder::emit_lines(OutputLines output) {
  const OutputLines empty_batch{0, {}, member_.get_state().history.output_branch, member_.get_state().history.run_id};
  OutputLines batch = empty_batch;
  std::uint64_t index = output.first_index;
  for (std::string& line : output.lines) {
    const bool is_repeat = !node_.config.has_launcher && node_.printed_lines.is_repeat(index, line);
    if (!node_.config.has_launcher) node_.printed_lines.add_line(index, line);
    if (batch.lines.empty()) batch.first_index = index;
    if (!is_repeat) batch.lines.push_back(std::move(line));
    const bool is_last = ++index == output.first_index + output.lines.size();
    if ((is_repeat || is_last) && !batch.lines.empty()) node_.host.emit_event(std::exchange(batch, empty_batch));
  }
  if (const auto notice = node_.printed_lines.take_notice()) node_.log(*notice);
}

void OutputForwarder::announce_line_count() {
  node_.confirm_printed_lines();
  // A reader that is behind may keep a batch pending for long.
  if (const std::uint64_t count = node_.host.get_written_line_count(); count <= node_.printed_lines.get_line_count())
    node_.state.printed_line_count = std::max(node_.state.printed_line_count, count);
  if (node_.config.has_launcher || node_.state.printed_line_count <= member_.get_printed_line_count()) return;
  announcement_time_ = node_.get_time();
  member_.announce_printed_lines(node_.state.printed_line_count);
  // Without children, lines are not batched by heartbeats, and the next tick saves their count.
  if (!member_.get_children().empty()) save_line_count();
}

void OutputForwarder::print_lines(bool is_urgent) {
  // The program treats the checkpoint that it resumes from as acknowledged, so its output waits until that is true.
  if (member_.get_state().sequence == 1 && !member_.get_state().is_acknowledged) return;
  const Duration now = node_.get_time();
  Duration confirmed_time = now;
  if (!node_.config.has_launcher) {
    // Nothing removes repeated lines later. A line is printed only if the children have followed this coordinator since
    // the line arrived, and so recently that they cannot have replaced it.
    for (const auto& [id, child] : member_.get_children())
      confirmed_time = std::min(confirmed_time, child.subtree.heartbeat_time);
  }
  // Silent spares are no longer children, and may have formed a new epoch.
  const bool has_quorum = node_.config.has_launcher || member_.has_quorum(&SubtreeProgress::saved_sequence, 0);
  // A successor repeats the lines whose count it has not received, so those must be at most one batch.
  const bool is_count_known =
      node_.printed_lines.get_line_count() <= member_.get_printed_line_count() && confirmed_time >= announcement_time_;
  // While the reader is behind, lines stay in `tracker_`, which bounds their bytes and batches them.
  if (has_quorum && now - confirmed_time < std::min(node_.config.failure_timeout / 2, node_.timeout.get_duration()) &&
      (node_.config.has_launcher || is_count_known) && node_.host.get_pending_event_count() < 2)
    emit_lines(tracker_.take_lines(confirmed_time));
  if (node_.config.has_launcher) return;
  announce_line_count();
  if (is_urgent && tracker_.get_pending_bytes() != 0 && confirmed_time >= reply_request_time_) {
    reply_request_time_ = now;
    member_.request_replies();
  }
}

std::optional<OutputPosition> OutputForwarder::print_until(std::optional<std::uint64_t> commit_position) {
  const bool was_blocked = is_blocked();
  announce_line_count();
  // No epoch prints output from before the checkpoint again, so it must be out before the commit. Later lines wait, or
  // a slow disk or connection would never drain.
  auto mark = commit_position ? tracker_.find_mark(*commit_position) : std::nullopt;
  const bool is_draining = mark && tracker_.get_taken_line_count() >= mark->line_count;
  if (!is_draining) print_lines(was_blocked || commit_position);
  if (mark && node_.config.has_launcher && synced_line_count_ < mark->line_count &&
      tracker_.get_taken_line_count() >= mark->line_count) {
    synced_line_count_ = mark->line_count;
    node_.host.emit_event(OutputLines{});
  }
  if (tracker_.get_pending_bytes() == 0 && is_printed(0)) member_.get_program().confirm_printed_text();
  if (mark && !is_printed(mark->line_count)) mark.reset();
  if (is_draining ? mark.has_value() : was_blocked && !is_blocked()) node_.peers.wake();
  if (mark) mark->branch = member_.get_state().history.output_branch;
  return mark;
}

bool OutputForwarder::flush(bool is_completed) {
  print_lines(true);
  if (is_completed && tracker_.get_pending_bytes() == 0) {
    std::vector<std::string> lines = node_.printed_lines.take_lines_of_shorter_run();
    const std::uint64_t first_index = tracker_.get_taken_line_count() - lines.size();
    if (!lines.empty()) node_.host.emit_event(OutputLines{first_index, std::move(lines)});
  }
  return tracker_.get_pending_bytes() == 0 && is_printed(0);
}

}  // namespace reprise::cluster
