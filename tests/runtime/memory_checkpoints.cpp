#include "runtime/memory_checkpoints.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace reprise::testing {

class MemoryCheckpointStore::Service : public CheckpointService {
 public:
  Service(MemoryCheckpointStore& store, const RuntimeOptions& options) : store_(store), options_(options) {}

  Request poll_request() override {
    const std::lock_guard lock(store_.mutex_);
    EXPECT_EQ(options_.node_index, 0U);
    return store_.request_;
  }

  bool is_stop_requested() override { return poll_request() == Request::checkpoint_and_stop; }

  void begin_checkpoint(CheckpointId id) override {
    const std::lock_guard lock(store_.mutex_);
    EXPECT_EQ(begun_count_, store_.acknowledged_count_) << "the previous checkpoint is not acknowledged";
    EXPECT_GT(id.position, find_acknowledged_position());
    if (++begun_count_ > store_.checkpoints_.size()) store_.checkpoints_.emplace_back().point.id = id;
    MemoryCheckpoint& checkpoint = store_.checkpoints_.back();
    EXPECT_EQ(id.position, checkpoint.point.id.position);
    EXPECT_EQ(id.task_count, checkpoint.point.id.task_count);
    if (options_.node_index == 0) checkpoint.log = store_.log_;
    is_saving_ = true;
  }

  void save_tile(TileKey key, std::string_view bytes) override {
    const std::lock_guard lock(store_.mutex_);
    EXPECT_TRUE(is_saving_);
    EXPECT_TRUE(store_.checkpoints_.back().tiles.emplace(key, bytes).second) << "a tile was saved twice";
  }

  bool reuse_tile(TileKey key) override {
    std::unique_lock lock(store_.mutex_);
    store_.checkpoints_.back().reused_tiles.insert(key);
    const std::string& bytes = store_.checkpoints_.at(begun_count_ - 2).tiles.at(key);
    lock.unlock();
    save_tile(key, bytes);
    return true;
  }

  void finish_checkpoint(std::string metadata) override {
    const std::lock_guard lock(store_.mutex_);
    EXPECT_TRUE(std::exchange(is_saving_, false));
    // Another node has metadata only for large futures.
    EXPECT_TRUE(options_.node_index == 0 ? !metadata.empty() : metadata.empty() || metadata.size() > 1 << 20);
    std::string& all_metadata = store_.checkpoints_.back().point.metadata;
    all_metadata.insert(options_.node_index == 0 ? all_metadata.size() : 0, metadata);
    if (++store_.finished_node_count_ < options_.node_count) return;
    store_.finished_node_count_ = 0;
    ++store_.acknowledged_count_;
    for (const auto& transport : store_.transports_) transport->wake();
  }

  std::uint64_t get_acknowledged_position() override {
    const std::lock_guard lock(store_.mutex_);
    return find_acknowledged_position();
  }

  void append_log(std::string_view bytes) override {
    const std::lock_guard lock(store_.mutex_);
    EXPECT_EQ(options_.node_index, 0U);
    store_.log_ += bytes;
  }

  std::optional<ResumePoint> get_resume_point() override {
    if (store_.resumed_checkpoint_ == nullptr) return std::nullopt;
    return store_.resumed_checkpoint_->point;
  }

  std::string read_log(std::uint64_t offset, std::size_t size) override {
    const std::string& log = store_.resumed_checkpoint_->log;
    if (offset + size > log.size()) throw Error("read past the end of the log");
    return log.substr(offset, size);
  }

  void load_tiles(std::span<const TileKey> keys, const TileDestination& get_destination) override {
    for (auto key = keys.rbegin(); key != keys.rend(); ++key) {
      const std::string& bytes = store_.resumed_checkpoint_->tiles.at(*key);
      std::ranges::copy(std::as_bytes(std::span(bytes)), get_destination(*key, bytes.size()).begin());
    }
  }

  void finish_resume() override {}

 private:
  [[nodiscard]] std::uint64_t find_acknowledged_position() const {
    if (store_.acknowledged_count_ > 0) return store_.checkpoints_[store_.acknowledged_count_ - 1].point.id.position;
    return store_.resumed_checkpoint_ == nullptr ? 0 : store_.resumed_checkpoint_->point.id.position;
  }

  MemoryCheckpointStore& store_;
  RuntimeOptions options_;
  std::size_t begun_count_ = 0;
  bool is_saving_ = false;
};

MemoryCheckpointStore::MemoryCheckpointStore(const MemoryCheckpoint* resumed_checkpoint)
    : resumed_checkpoint_(resumed_checkpoint), log_(resumed_checkpoint == nullptr ? "" : resumed_checkpoint->log) {}

ClusterResult MemoryCheckpointStore::run(ClusterConfig config, const Program& program) {
  config.configure_node = [this, configure_node = config.configure_node](NodeContext& context) {
    if (configure_node) configure_node(context);
    add_node(context);
  };
  return run_cluster(config, program);
}

void MemoryCheckpointStore::add_node(NodeContext& context) {
  context.checkpoints = std::make_shared<Service>(*this, context.options);
  const std::lock_guard lock(mutex_);
  transports_.push_back(context.transport);
}

void MemoryCheckpointStore::set_request(Request request) {
  const std::lock_guard lock(mutex_);
  request_ = request;
}

std::size_t MemoryCheckpointStore::count_acknowledged() {
  const std::lock_guard lock(mutex_);
  return acknowledged_count_;
}

}  // namespace reprise::testing
