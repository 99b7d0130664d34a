#include "supervision/followed_checkpoint.hpp"

#include "checkpoint/checkpoint_reader.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

/// A new epoch interrupts the reads that a server relays. Only a read that fails repeatedly means a deleted checkpoint.
constexpr int max_read_attempt_count = 3;

class FailingObserver final : public StorageObserver {
 public:
  void commit_checkpoint(const CommitRecord& /*record*/) override {
    throw std::logic_error("a follower cannot commit a checkpoint");
  }
  void report_storage_status(const std::string& message) override {
    failure_count_ = message.empty() ? 0 : failure_count_ + 1;
    if (failure_count_ == max_read_attempt_count) throw Error(message);
  }

 private:
  int failure_count_ = 0;  ///< Of the current read.
};

StorageClientOptions create_options(const ProgramConfig& config) {
  StorageClientOptions options;
  options.credentials.secret = config.secret;
  options.credentials.run_id = config.run_id;
  options.members = config.storage_peers;
  options.is_directory_shared = config.is_directory_shared;
  options.resume_record = decode_commit_record(config.resume_record);
  options.status_delay = {};
  options.observer = std::make_shared<FailingObserver>();
  return options;
}

class FollowedCheckpoint final : public ResumeReader {
 public:
  // Later checkpoints keep the full blocks of the log. The rest is read at once, before it is deleted.
  FollowedCheckpoint(Platform& platform, const ProgramConfig& config)
      : options_(create_options(config)),
        reader_(platform, options_),
        metadata_(reader_.read_metadata()),
        tail_offset_(reader_.get_log_size() - reader_.get_log_size() % storage::log_block_bytes),
        tail_(reader_.read_log(tail_offset_, reader_.get_log_size() - tail_offset_)) {}

  std::optional<ResumePoint> get_resume_point() override { return ResumePoint{options_.resume_record->id, metadata_}; }

  std::string read_log(std::uint64_t offset, std::size_t size) override {
    if (offset >= tail_offset_) return tail_.substr(offset - tail_offset_, size);
    std::string bytes = reader_.read_log(offset, std::min<std::uint64_t>(size, tail_offset_ - offset));
    bytes.append(tail_, 0, size - bytes.size());
    return bytes;
  }

 private:
  const StorageClientOptions options_;
  storage::CheckpointReader reader_;
  std::string metadata_;
  std::uint64_t tail_offset_;
  std::string tail_;
};

}  // namespace

std::shared_ptr<ResumeReader> open_followed_checkpoint(Platform& platform, const ProgramConfig& config) {
  try {
    return std::make_shared<FollowedCheckpoint>(platform, config);
  } catch (const Error&) {
    return nullptr;
  }
}

}  // namespace reprise
