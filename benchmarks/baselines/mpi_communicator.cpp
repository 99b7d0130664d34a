// The baselines' communication over MPI.
#include <mpi.h>

#include <deque>
#include <map>
#include <numeric>

#include "baselines/communicator.hpp"

namespace bench {
namespace {

bool is_finished(MPI_Request& request) {
  int flag = 0;
  MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
  return flag != 0;
}

class MpiCommunicator final : public Communicator {
 public:
  MpiCommunicator() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }

  [[nodiscard]] std::uint32_t get_node_index() const override { return rank_; }
  [[nodiscard]] std::uint32_t get_node_count() const override { return rank_count_; }

  void send(Channel channel, std::uint32_t destination, std::span<const double> values) override {
    Message buffer;
    if (!sends_.empty() && is_finished(sends_.front().request)) {
      buffer = std::move(sends_.front().buffer);
      sends_.pop_front();
    }
    buffer.assign(values.begin(), values.end());
    Send& entry = sends_.emplace_back(Send{std::move(buffer)});
    MPI_Isend(entry.buffer.data(), static_cast<int>(values.size()), MPI_DOUBLE, static_cast<int>(destination),
              static_cast<int>(channel), MPI_COMM_WORLD, &entry.request);
  }

  Message receive(Channel channel, std::uint32_t source) override {
    MPI_Status status{};
    MPI_Probe(static_cast<int>(source), static_cast<int>(channel), MPI_COMM_WORLD, &status);
    int value_count = 0;
    MPI_Get_count(&status, MPI_DOUBLE, &value_count);
    Message values(value_count);
    MPI_Recv(values.data(), value_count, MPI_DOUBLE, status.MPI_SOURCE, status.MPI_TAG, MPI_COMM_WORLD, &status);
    return values;
  }

  /// MPI_Iallreduce would sum in another order, and so give another checksum.
  std::uint64_t start_allreduce(Message values, const std::vector<int>& value_counts, Combine combine) override {
    Allgather& entry = allgathers_[started_count_] = {value_counts, std::vector<int>(rank_count_), std::move(combine)};
    std::exclusive_scan(entry.counts.begin(), entry.counts.end(), entry.offsets.begin(), 0);
    entry.values.resize(entry.offsets.back() + entry.counts.back());
    std::copy(values.begin(), values.end(), entry.values.begin() + entry.offsets[rank_]);
    MPI_Iallgatherv(MPI_IN_PLACE, 0, MPI_DOUBLE, entry.values.data(), entry.counts.data(), entry.offsets.data(),
                    MPI_DOUBLE, MPI_COMM_WORLD, &entry.request);
    return started_count_++;
  }

  Message wait_for_allreduce(std::uint64_t request) override {
    auto node = allgathers_.extract(request);
    MPI_Wait(&node.mapped().request, MPI_STATUS_IGNORE);
    node.mapped().combine(node.mapped().values, true);
    return std::move(node.mapped().values);
  }

  /// One test advances all of the process's requests.
  void make_progress() override {
    if (!allgathers_.empty() && !is_finished(allgathers_.rbegin()->second.request)) return;
    if (!sends_.empty()) is_finished(sends_.back().request);
  }

  void finish() override {
    while (!allgathers_.empty()) wait_for_allreduce(allgathers_.begin()->first);
    for (Send& entry : sends_) MPI_Wait(&entry.request, MPI_STATUS_IGNORE);
    MPI_Finalize();
  }

 private:
  struct Send {
    Message buffer;
    MPI_Request request = MPI_REQUEST_NULL;
  };
  struct Allgather {
    std::vector<int> counts;
    std::vector<int> offsets;
    Combine combine;
    Message values{};
    MPI_Request request = MPI_REQUEST_NULL;
  };

  int rank_ = 0;
  int rank_count_ = 0;
  std::deque<Send> sends_;
  std::map<std::uint64_t, Allgather> allgathers_;
  std::uint64_t started_count_ = 0;
};

}  // namespace

std::unique_ptr<Communicator> create_communicator(std::uint32_t /*fanout*/) {
  return std::make_unique<MpiCommunicator>();
}

}  // namespace bench
