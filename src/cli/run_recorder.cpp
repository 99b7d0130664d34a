#include "cli/run_recorder.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/progress_format.hpp"
#include "cli/run_directory.hpp"
#include "cluster/recovery_timer.hpp"
#include "cluster/system/child_process.hpp"
#include "cluster/system/log_file.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds progress_interval(10);
constexpr std::chrono::seconds status_interval(1);

std::string format_json(const Json& document) {
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

RunRecorder::RunRecorder(RunOptions options, std::vector<Address> nodes, Path status_directory, bool is_launcher)
    : options_(std::move(options)),
      nodes_(std::move(nodes)),
      status_directory_(std::move(status_directory)),
      previous_hosts_(read_recorded_hosts(status_directory_)),
      is_launcher_(is_launcher),
      membership_(is_launcher ? read_recorded_membership(status_directory_) : std::nullopt),
      printer_(status_directory_, is_launcher, options_) {
  std::ifstream previous_file(status_directory_ / "status.json");
  const Json previous = Json::parse(previous_file, nullptr, false);
  if (previous.is_object()) {
    status_.last_acknowledged_position = previous.value("last_acknowledged_position", std::uint64_t{0});
    checkpoint_time_ = previous.value("checkpoint_time", std::int64_t{0});
  }
  status_.state = "starting";
  record(status_);
}

bool RunRecorder::record(const cluster::Event& event) {
  const auto handle_content = [this]<class Content>(const Content& content) {
    if constexpr (std::is_same_v<Content, cluster::OutputLines>) {
      return printer_.print_lines(content);
    } else {
      handle(content);
      return false;
    }
  };
  try {
    return std::visit(handle_content, event);
  } catch (const std::system_error&) {
    // The status and the diagnostics are rewritten later. A full disk must not end the run.
    return false;
  }
}

void RunRecorder::handle(const cluster::ErrorText& error) { printer_.print_error(error.text); }

void RunRecorder::handle(const cluster::LogMessage& message) {
  printer_.print_error("reprise: " + message.text + '\n');
  cluster::append_log(status_directory_ / "reprise.log", fmt::format("{:%F %T} {}\n", get_local_time(), message.text),
                      0666);
}

void RunRecorder::handle(const cluster::Progress& progress) {
  print_progress(progress);
  // A new process reports no step during its set-up.
  const StepProgress steps =
      progress.steps.step < 0 ? StepProgress{progress_.steps.step, progress_.steps.step_count} : progress.steps;
  progress_ = progress;
  progress_.steps = steps;
  const bool has_measurement = steps.step >= 0 || !progress.load_percents.empty();
  if (has_measurement && std::chrono::steady_clock::now() - status_time_ >= status_interval) write_status();
}

void RunRecorder::print_progress(const cluster::Progress& progress) {
  const auto now = std::chrono::steady_clock::now();
  if (options_.is_quiet || now - progress_time_ < progress_interval) return;
  const std::uint64_t new_task_count = progress.task_position - std::min(progress.task_position, progress_position_);
  const std::uint64_t run_task_count = progress.report.tasks_analyzed + progress.report.tasks_replayed;
  std::string text =
      fmt::format("reprise: {}{} tasks {}, {:.0f} tasks/s",
                  progress.steps.step < 0 ? "" : describe_progress(encode_progress(progress.steps)) + "; ",
                  progress.task_position, progress.is_fast_forwarding ? "fast-forwarded" : "issued",
                  static_cast<double>(new_task_count) / to_seconds(now - progress_time_));
  if (run_task_count != 0) {
    text += fmt::format(", {:.2f}% replayed", 100 * static_cast<double>(progress.report.tasks_replayed) /
                                                  static_cast<double>(run_task_count));
  }
  if (status_.last_acknowledged_position != 0) {
    text += fmt::format(", checkpoint at task {}", status_.last_acknowledged_position);
  }
  if (!status_.message.empty()) text += ", " + status_.message;
  if (progress_position_ == 0) text += ", run directory " + options_.run_directory;
  printer_.print_error(text + '\n');
  progress_time_ = now;
  progress_position_ = progress.task_position;
}

void RunRecorder::handle(const cluster::RunStatus& status) {
  if (status.last_acknowledged_position > status_.last_acknowledged_position) checkpoint_time_ = std::time(nullptr);
  const std::uint64_t position = std::max(status.last_acknowledged_position, status_.last_acknowledged_position);
  // The other nodes have missed the outcome of a coordinator that was cut off, and write the files again.
  if (outcome_ && outcome_->epoch != 0 && status.epoch > outcome_->epoch) outcome_.reset();
  if (status.epoch >= status_.epoch && !outcome_) status_ = status;
  // A running epoch may have resumed from an older checkpoint. Another agent's outcome may overtake the last status.
  if (status_.state != "running" || status_.is_restoring || (outcome_ && status.epoch >= status_.epoch))
    status_.last_acknowledged_position = position;
  if (is_launcher_ && status_.has_own_checkpoint) record_membership();
  write_status();
}

const std::string& RunRecorder::get_host(NodeId id) const {
  if (id < nodes_.size()) return nodes_[id].host;
  const auto name = added_hosts_.find(id);
  return name != added_hosts_.end() ? name->second : status_.added_nodes.at(id - nodes_.size()).host;
}

void RunRecorder::record_membership() {
  membership_ = {status_.epoch,
                 status_.last_acknowledged_position,
                 static_cast<std::uint32_t>(status_.active_nodes.size()),
                 status_.active_nodes,
                 {}};
  membership_->run_ids = status_.run_ids;
  const std::set<NodeId> drained_nodes(status_.drained_nodes.begin(), status_.drained_nodes.end());
  std::ranges::copy_if(status_.spares, std::back_inserter(membership_->nodes),
                       [&](NodeId id) { return !drained_nodes.contains(id); });
  for (const NodeId id : membership_->nodes) membership_->hosts.push_back(get_host(id));
}

void RunRecorder::handle(const Diagnostics& diagnostics) {
  const Path path = get_diagnostics_path(options_.run_directory, diagnostics.name, diagnostics.node_index);
  std::filesystem::create_directories(path.parent_path());
  replace_file(path, diagnostics.content);
}

void RunRecorder::handle(const cluster::Outcome& outcome) {
  // The agents ignore the outcome of a deposed coordinator too.
  if (outcome.epoch != 0 && outcome.epoch < status_.epoch && !outcome_) return;
  if (outcome.exit_status == 128 + SIGINT && outcome.is_stopped) printer_.interrupt();
  // An agent revises the announced outcome if it finds a lost output file, or if the other nodes may go on.
  const bool is_revision = outcome_ && outcome.epoch != 0 && outcome.epoch == outcome_->epoch &&
                           outcome_->exit_status != 1 &&
                           (outcome.exit_status == 1 || (outcome.is_stopped && outcome_->exit_status == 0));
  if (!outcome_ || is_revision) outcome_ = outcome;
}

int RunRecorder::finish() {
  if (has_output_failed()) handle(cluster::LogMessage{"cannot write to standard output: " + printer_.get_error()});
  const cluster::Outcome& outcome = outcome_.value();
  if (!outcome.message.empty()) handle(cluster::LogMessage{outcome.message});
  printer_.finish(outcome);
  if (printer_.is_pipe_closed()) {
    handle(cluster::LogMessage{
        "the reader of standard output has ended; --resume prints the unread lines first, which are in " +
        (status_directory_ / "unread-output").string()});
  }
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
  // A job script takes the status of a stop for a time limit, and would start the command again.
  if (printer_.is_pipe_closed() && outcome.exit_status == cluster::stopped_exit_status && !has_sigterm_) return 1;
  return std::max(outcome.exit_status, has_output_failed() || printer_.is_pipe_closed() ? 1 : 0);
}

void RunRecorder::write_status() {
  // Every node may write this at every checkpoint, so `reprise status` is left to build the list of nodes.
  Json hosts = Json::array();
  for (NodeId id = 0; id < nodes_.size() + status_.added_nodes.size(); ++id) hosts.push_back(get_host(id));
  Json document{{"state", status_.state},
                {"message", status_.message},
                {"epoch", status_.epoch},
                {"last_acknowledged_position", status_.last_acknowledged_position},
                {"etcd_nodes", status_.metadata_store_nodes},
                {"hosts", hosts},
                {"workers", status_.active_nodes},
                {"pids", status_.pids},
                {"spares", status_.spares},
                {"leaving", status_.leaving_nodes},
                {"drained", status_.drained_nodes},
                {"unfit", status_.unfit_nodes},
                {"needed_disks", status_.needed_disks},
                {"removed", status_.removed_nodes},
                {"is_membership_settled", status_.is_membership_settled}};
  if (const auto& losses = status_.survivable_losses) {
    document["survivable_losses"] = {{"machine_count", losses->machine_count},
                                     {"adjacent_machine_count", losses->adjacent_machine_count},
                                     {"failure_domains", losses->failure_domains}};
  }
  if (membership_) document[recorded_membership_key] = nlohmann::json(*membership_);
  if (checkpoint_time_ != 0) document["checkpoint_time"] = checkpoint_time_;
  document["progress"] = encode_progress(progress_.steps);
  document["load_percents"] = progress_.load_percents;
  status_time_ = std::chrono::steady_clock::now();
  if (!status_.active_nodes.empty()) previous_hosts_.clear();
  if (!previous_hosts_.empty()) document["previous_hosts"] = previous_hosts_;
  replace_file(status_directory_ / "status.json", format_json(document));
}

void RunRecorder::write_report() const {
  const Json recoveries = Json::parse(cluster::format_recoveries(outcome_->recoveries));
  const cluster::RunReport& report = outcome_->report;
  const Json migrations{{"count", report.migrations.count},
                        {"tile_count", report.migrations.tile_count},
                        {"bytes", report.migrations.bytes},
                        {"seconds", to_seconds(report.migrations.duration)}};
  const std::string text = format_json({{"tasks_issued", report.tasks_analyzed + report.tasks_replayed},
                                        {"tasks_analyzed", report.tasks_analyzed},
                                        {"tasks_replayed", report.tasks_replayed},
                                        {"peak_rss_bytes", report.peak_rss_bytes},
                                        {"migrations", migrations},
                                        {"recoveries", recoveries}});
  Descriptor file = cluster::open_descriptor(options_.report_path, O_WRONLY | O_CREAT | O_TRUNC);
  if (!write_all(file.get(), text) || file.close() != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + options_.report_path);
  }
}

}  // namespace reprise::cli
