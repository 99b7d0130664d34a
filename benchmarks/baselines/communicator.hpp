#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace bench {

using Message = std::vector<double>;

/// Messages between two nodes arrive in order within each channel.
enum class Channel : std::uint32_t { halo, dump, output, reduce, broadcast };

/// The part of MPI that the baselines need: buffered sends, blocking receives and a non-blocking all-reduce.
class Communicator {
 public:
  /// Applied to the concatenated values of consecutive nodes. With `is_complete`, those are all nodes.
  using Combine = std::function<void(Message& values, bool is_complete)>;

  virtual ~Communicator() = default;

  [[nodiscard]] virtual std::uint32_t get_node_index() const = 0;
  [[nodiscard]] virtual std::uint32_t get_node_count() const = 0;
  virtual void send(Channel channel, std::uint32_t destination, std::span<const double> values) = 0;
  virtual Message receive(Channel channel, std::uint32_t source) = 0;

  /// All nodes must start their all-reduces in the same order. `value_counts` has each node's size of `values`.
  /// Returns the argument for wait_for_allreduce().
  virtual std::uint64_t start_allreduce(Message values, const std::vector<int>& value_counts, Combine combine) = 0;
  virtual Message wait_for_allreduce(std::uint64_t request) = 0;
  /// Folds element `i` of all nodes with `fold`. Blocks.
  Message allreduce_elements(const Message& values, double (*fold)(double, double)) {
    const std::size_t size = values.size();
    const auto combine = [=](Message& rows, bool /*is_complete*/) {
      for (std::size_t index = size; index < rows.size(); ++index) {
        rows[index % size] = fold(rows[index % size], rows[index]);
      }
      rows.resize(size);
    };
    return wait_for_allreduce(start_allreduce(values, std::vector(get_node_count(), static_cast<int>(size)), combine));
  }
  void wait_for_barrier() {
    allreduce_elements({0}, [](double first, double /*other*/) { return first; });
  }

  /// Call between tasks. Polls only if another node may be waiting for this one to transmit.
  virtual void make_progress() = 0;
  /// Waits for all nodes, and leaves the run.
  virtual void finish() = 0;
};

/// Joins the run that started this process. A program links either Reprise's transport, whose reduction tree has up to
/// `fanout` children at each node, or MPI.
std::unique_ptr<Communicator> create_communicator(std::uint32_t fanout);

}  // namespace bench
