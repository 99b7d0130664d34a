#include "cli/run_recorder.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/run_directory.hpp"
#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds progress_interval(10);

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string format_json(const Json& document) {
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

RunRecorder::RunRecorder(RunOptions options, std::vector<Address> nodes, Path status_directory, bool is_launcher)
    : options_(std::move(options)), nodes_(std::move(nodes)), status_directory_(std::move(status_directory)) {
  if (is_launcher) {
    const Path path = status_directory_ / "printed-lines";
    std::ifstream(path) >> printed_line_count_;
    printed_lines_file_ = cluster::open_descriptor(path, O_WRONLY | O_CREAT);
    save_printed_line_count(printed_line_count_);
  }
  std::ifstream previous_file(status_directory_ / "status.json");
  const Json previous = Json::parse(previous_file, nullptr, false);
  if (previous.is_object()) {
    status_.last_acknowledged_position = previous.value("last_acknowledged_position", std::uint64_t{0});
  }
  status_.state = "starting";
  write_status();
}

void RunRecorder::record(const cluster::Event& event) {
  try {
    std::visit([this](const auto& content) { handle(content); }, event);
  } catch (const std::system_error&) {
    // The status and the diagnostics are rewritten later. A full disk must not end the run.
    return;
  }
}

void RunRecorder::save_printed_line_count(std::uint64_t line_count) {
  if (printed_lines_file_.get() < 0) return;
  lseek(printed_lines_file_.get(), 0, SEEK_SET);
  write_all(printed_lines_file_.get(), fmt::format("{:20}\n", line_count));
}

void RunRecorder::print_lines(const cluster::OutputLines& output) {
  std::string text;
  for (std::size_t index = 0; index < output.lines.size(); ++index) {
    if (output.first_index + index >= printed_line_count_) text += output.lines[index];
  }
  // A run on separate machines outlives its terminal.
  const bool is_written = !has_output_failed_ && write_all(STDOUT_FILENO, text);
  const bool is_saved = (printed_lines_file_.get() < 0 || (!is_written && has_terminal_)) &&
                        (std::ofstream(status_directory_ / "stdout", std::ios::app) << text << std::flush);
  if (has_output_failed_) return;
  if (!is_written && !is_saved) {
    has_output_failed_ = true;
    return handle(cluster::LogMessage{fmt::format("cannot write to standard output: {}", std::strerror(errno))});
  }
  printed_line_count_ = std::max<std::uint64_t>(printed_line_count_, output.first_index + output.lines.size());
  save_printed_line_count(printed_line_count_);
}

void RunRecorder::handle(const cluster::OutputLines& output) {
  if (printed_lines_file_.get() >= 0 && has_received_output_ && output.first_index > printed_line_count_) {
    auto& held = early_output_[output.first_index];
    if (held.lines.size() < output.lines.size()) held = output;
    return;
  }
  has_received_output_ = true;
  print_lines(output);
  while (!early_output_.empty() && early_output_.begin()->first <= printed_line_count_) {
    print_lines(early_output_.extract(early_output_.begin()).mapped());
  }
}

void RunRecorder::handle(const cluster::ErrorText& error) { write_all(STDERR_FILENO, error.text); }

void RunRecorder::handle(const cluster::LogMessage& message) {
  write_all(STDERR_FILENO, "reprise: " + message.text + '\n');
  std::ofstream(status_directory_ / "reprise.log", std::ios::app)
      << fmt::format("{:%F %T} {}\n", fmt::localtime(time(nullptr)), message.text);
}

void RunRecorder::handle(const cluster::Progress& progress) {
  const auto now = std::chrono::steady_clock::now();
  if (options_.is_quiet || now - progress_time_ < progress_interval) return;
  const std::uint64_t new_task_count = progress.task_position - std::min(progress.task_position, progress_position_);
  const std::uint64_t run_task_count = progress.report.tasks_analyzed + progress.report.tasks_replayed;
  std::string text = fmt::format("reprise: {} tasks {}, {:.0f} tasks/s", progress.task_position,
                                 progress.is_fast_forwarding ? "fast-forwarded" : "issued",
                                 static_cast<double>(new_task_count) / to_seconds(now - progress_time_));
  if (run_task_count != 0) {
    text += fmt::format(", {:.2f}% replayed", 100 * static_cast<double>(progress.report.tasks_replayed) /
                                                  static_cast<double>(run_task_count));
  }
  if (status_.last_acknowledged_position != 0) {
    text += fmt::format(", checkpoint at task {}", status_.last_acknowledged_position);
  }
  if (progress_position_ == 0) text += ", run directory " + options_.run_directory;
  write_all(STDERR_FILENO, text + '\n');
  progress_time_ = now;
  progress_position_ = progress.task_position;
}

void RunRecorder::handle(const cluster::RunStatus& status) {
  const std::uint64_t position = std::max(status.last_acknowledged_position, status_.last_acknowledged_position);
  if (status.epoch >= status_.epoch && !outcome_) status_ = status;
  status_.last_acknowledged_position = position;
  write_status();
}

void RunRecorder::handle(const Diagnostics& diagnostics) {
  const Path path = get_diagnostics_path(options_.run_directory, diagnostics.name, diagnostics.node_index);
  std::filesystem::create_directories(path.parent_path());
  replace_file(path, diagnostics.content);
}

void RunRecorder::handle(const cluster::Outcome& outcome) {
  if (!outcome_) outcome_ = outcome;
}

int RunRecorder::finish() {
  for (const auto& [index, output] : early_output_) print_lines(output);
  const cluster::Outcome& outcome = outcome_.value();
  if (!outcome.message.empty()) handle(cluster::LogMessage{outcome.message});
  // After a run has ended, a longer run that resumes from its last checkpoint prints different lines.
  if (!outcome.is_stopped && has_received_output_) save_printed_line_count(0);
  status_.state = outcome.exit_status == 0 ? "finished" : "failed";
  if (outcome.is_stopped) status_.state = "stopped";
  status_.message = outcome.message;
  record(status_);
  try {
    if (!options_.report_path.empty() && outcome.epoch != 0) write_report();
  } catch (const std::system_error& error) {
    handle(cluster::LogMessage{error.what()});
    return std::max(outcome.exit_status, 1);
  }
  return std::max(outcome.exit_status, has_output_failed_ ? 1 : 0);
}

void RunRecorder::write_status() {
  // Every node may write this at every checkpoint, so `reprise status` is left to build the list of nodes.
  Json hosts = Json::array();
  for (const Address& address : nodes_) hosts.push_back(address.host);
  replace_file(status_directory_ / "status.json",
               format_json({{"state", status_.state},
                            {"message", status_.message},
                            {"epoch", status_.epoch},
                            {"last_acknowledged_position", status_.last_acknowledged_position},
                            {"etcd_nodes", status_.store_nodes},
                            {"hosts", hosts},
                            {"workers", status_.workers},
                            {"pids", status_.pids},
                            {"spares", status_.spares}}));
}

void RunRecorder::write_report() const {
  Json recoveries = Json::array();
  for (const cluster::Recovery& recovery : outcome_->recoveries) {
    const Duration total =
        recovery.detection_time + recovery.election_time + recovery.fast_forward_time + recovery.restore_time;
    recoveries.push_back({{"resumed_position", recovery.resumed_position},
                          {"seconds", to_seconds(total)},
                          {"epoch", recovery.epoch},
                          {"detection_seconds", to_seconds(recovery.detection_time)},
                          {"election_seconds", to_seconds(recovery.election_time)},
                          {"fast_forward_seconds", to_seconds(recovery.fast_forward_time)},
                          {"restore_seconds", to_seconds(recovery.restore_time)},
                          {"redone_tasks", recovery.redone_task_count},
                          {"cause", recovery.cause}});
  }
  const cluster::RunReport& report = outcome_->report;
  const std::string text = format_json({{"tasks_issued", report.tasks_analyzed + report.tasks_replayed},
                                        {"tasks_analyzed", report.tasks_analyzed},
                                        {"tasks_replayed", report.tasks_replayed},
                                        {"peak_rss_bytes", report.peak_rss_bytes},
                                        {"recoveries", recoveries}});
  if (!write_all(cluster::open_descriptor(options_.report_path, O_WRONLY | O_CREAT | O_TRUNC).get(), text)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + options_.report_path);
  }
}

}  // namespace reprise::cli
