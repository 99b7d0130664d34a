// Fragment boundaries after a checkpoint do not depend on how a process has reached it.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "support/memory_transport.hpp"

namespace reprise::testing {
namespace {

using Request = CheckpointService::Request;

/// Hands a single node over to itself: each epoch resumes from the last checkpoint of the previous one.
class HandoverSupervisor final : public Supervisor, public std::enable_shared_from_this<HandoverSupervisor> {
 public:
  explicit HandoverSupervisor(std::deque<MemoryCheckpointStore>& stores) : stores_(stores) {}

  void configure_node(NodeContext& context) {
    options_ = context.options;
    recorder_ = std::exchange(context.supervisor, shared_from_this());
  }
  NodeContext stand_by(std::uint64_t /*position*/) override {
    MemoryCheckpointStore& previous = stores_.back();
    NodeContext context;
    context.options = options_;
    context.transport = create_memory_transports(1, {}).front();
    context.supervisor = shared_from_this();
    stores_.emplace_back(&previous.get_checkpoint(previous.count_acknowledged() - 1)).add_node(context);
    return context;
  }
  void report_progress(const NodeReport& report) override { recorder_->report_progress(report); }
  void report_failure(const std::string& message) override { recorder_->report_failure(message); }
  [[noreturn]] void stop_run() override { std::abort(); }
  void save_diagnostics(const std::string& /*name*/, const std::string& /*content*/) override {}

 private:
  std::deque<MemoryCheckpointStore>& stores_;
  RuntimeOptions options_;
  std::shared_ptr<Supervisor> recorder_;
};

constexpr std::size_t element_count = 4096;

/// The collection of its temporary subsets ends fragments. Every checkpoint falls where some of them are live, and only
/// a process that has passed step 10 since its last restore has seen a field with wide elements.
void run_model(Node& node, bool has_loop_state, const std::function<void(std::size_t)>& on_step) {
  Runtime& runtime = node.runtime;
  const Ring ring(node, 4, element_count / 4);
  for (std::size_t step = 0; step < 600; ++step) {
    if (has_loop_state) runtime.register_loop_state(step, node.next_id);
    on_step(step);
    std::vector<Subset> windows;
    for (std::size_t index = 0; index < 16; ++index)
      windows.push_back(runtime.create_range(step, element_count - index));
    const SubsetList list = runtime.create_subset_list(windows);
    if (step == 10) runtime.destroy(runtime.create_field<std::array<Word, 64>>("wide", ring.tiles));
    ring.issue_launches(0, 3);
    runtime.launch<update_tile>(ring.fields[0][windows[0]], node.create_id());
    if (step % 7 == 0) runtime.flush_launches();
    if (step % 50 == 0) runtime.wait(ring.issue_sum());
    runtime.destroy(list);
    for (const Subset window : windows) runtime.destroy(window);
  }
  node.observe_checksum();
}

/// The parameter is whether the program has loop state, so that a new process jumps instead of fast-forwarding.
class Boundaries : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, Boundaries, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Jump" : "FastForward"; });

TEST_P(Boundaries, OfANewProcessEqualThoseOfOneThatHasRunAndWasRestored) {
  for (const std::size_t handover_count : {1, 2}) {
    std::deque<MemoryCheckpointStore> stores(1);
    ClusterConfig config = create_config(1);
    config.configure_node =
        std::bind_front(&HandoverSupervisor::configure_node, std::make_shared<HandoverSupervisor>(stores));
    const ClusterResult running = stores.front().run(config, [&](Node& node) {
      run_model(node, GetParam(), [&](std::size_t step) {
        if (step < 100 * stores.size() || stores.size() > handover_count) return;
        stores.back().set_request(Request::checkpoint_and_stand_by);
        std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The runtime polls once a millisecond.
      });
    });
    ASSERT_EQ(running.nodes[0].error, "");
    ASSERT_EQ(stores.size(), handover_count + 1);

    const ClusterResult started =
        MemoryCheckpointStore(&stores[handover_count - 1].get_checkpoint(0)).run(create_config(1), [&](Node& node) {
          run_model(node, GetParam(), [](std::size_t) {});
        });
    ASSERT_EQ(started.nodes[0].error, "");
    EXPECT_EQ(started.nodes[0].observations, running.nodes[0].observations);
    EXPECT_EQ(started.nodes[0].report.boundary_digest, running.nodes[0].report.boundary_digest);
  }
}

}  // namespace
}  // namespace reprise::testing
