// Runs a program in this process, and reads what its nodes save as `reprise explain` would.
#pragma once

#include "explain/run_summary.hpp"
#include "runtime/harness.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {

/// Writes diagnostics to a directory, and passes all other calls on.
class SavingSupervisor : public Supervisor {
 public:
  SavingSupervisor(const NodeContext& context, std::filesystem::path directory)
      : next_(context.supervisor),
        node_name_(std::to_string(context.options.node_index)),
        directory_(std::move(directory)) {}
  void report_progress(const NodeReport& report) override { next_->report_progress(report); }
  void report_failure(const std::string& message) override { next_->report_failure(message); }
  [[noreturn]] void stop_run() override { throw Error("stopped"); }
  void save_diagnostics(const std::string& name, const std::string& content) override {
    create_directories(directory_ / name);
    write_file(directory_ / name / node_name_, content);
  }

 private:
  std::shared_ptr<Supervisor> next_;
  std::string node_name_;
  std::filesystem::path directory_;
};

struct ExplainedRun {
  ExplainedRun(ClusterConfig config, const Program& program)
      : result(run_cluster(add_supervisor(std::move(config)), program)),
        documents(explain::load_documents([this](const std::string& name) { return directory / name; })),
        summary(documents) {}

  [[nodiscard]] const SiteRecord& find_site(std::uint32_t line) const {
    const auto site = std::ranges::find(summary.sites, line, &SiteRecord::line);
    if (site == summary.sites.end()) throw std::out_of_range("no site at line " + std::to_string(line));
    return *site;
  }

  TemporaryDirectory directory;
  ClusterResult result;
  explain::RunDocuments documents;
  explain::RunSummary summary;

 private:
  [[nodiscard]] ClusterConfig add_supervisor(ClusterConfig config) const {
    config.configure_node = [this](NodeContext& context) {
      context.supervisor = std::make_shared<SavingSupervisor>(context, directory.get_path());
    };
    return config;
  }
};

inline void ignore_views(const TaskContext& /*context*/) {}

/// Launches `task` with one access, from line `line` of an imaginary file.
inline void launch_at(Runtime& runtime, std::uint32_t line, const TaskType& task, const DynamicAccess& access) {
  runtime.launch_dynamic(task, {.accesses = {&access, 1}}, {"model/solver/solver.cpp", line});
}

}  // namespace reprise::testing
