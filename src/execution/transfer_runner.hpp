#pragma once

#include "execution/operation_runner.hpp"

namespace reprise {

struct Operation;
class Scheduler;

/// Performs the sends and receives, on the event loop's thread. It copies between the fields and the frames directly
/// wherever the dependences allow that.
class TransferRunner final : public TransferHandler {
 public:
  TransferRunner(const ExecutionOptions& options, Scheduler& scheduler, Messenger& messenger)
      : layout_(options.layout), profiler_(options.profiler), scheduler_(scheduler), messenger_(messenger) {
    messenger_.set_transfer_handler(*this);
  }

  /// Runs a ready send or receive. A large send finishes only once the transport has taken its bytes.
  void run_transfer(Operation& operation);

  void receive_transfer(std::uint64_t index, const TileSlice& slice, Payload payload) override;
  std::byte* find_destination(std::uint64_t index, std::size_t size) override;
  void finish_transfer(std::uint64_t index) override;

 private:
  /// Returns false if the messenger still reads the field.
  bool send_part(const Operation& operation, const TransferPart& part);
  /// Keeps the message for `slice` until the predecessors of `operation` have finished.
  void buffer_message(const Operation& operation, const TileSlice& slice, Payload payload);
  void scatter_buffered_messages(const Operation& operation);

  NodeLayout layout_;
  Profiler* profiler_;
  Scheduler& scheduler_;
  Messenger& messenger_;
};

}  // namespace reprise
