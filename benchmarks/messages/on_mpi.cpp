#include <fmt/format.h>
#include <mpi.h>

#include <iostream>
#include <map>
#include <set>

#include "common/stencil_kernel.hpp"
#include "common/summary.hpp"
#include "data/checksum.hpp"
#include "messages/workloads.hpp"

namespace bench {
namespace {

class MpiRun {
 public:
  MpiRun(const MessageOptions& options, bool has_one_tile_per_rank) : options_(options) {
    configure_task_model(options);
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    tiles_per_rank = options.tile_count / rank_count;
    if (options.tile_count % rank_count != 0 || (has_one_tile_per_rank && tiles_per_rank != 1)) {
      throw std::invalid_argument(fmt::format("--tiles {} must be {}the number of ranks, {}", options.tile_count,
                                              has_one_tile_per_rank ? "" : "a multiple of ", rank_count));
    }
  }

  /// Calls `run_round(key)` for each round, with the key of tile 0.
  template <class RunRound>
  void run_rounds(const RunRound& run_round) {
    const std::uint64_t first_step = options_.step_count > options_.warmup_step_count ? options_.warmup_step_count : 0;
    double start_time = 0;
    for (std::uint64_t step = 0; step < options_.step_count; ++step) {
      if (step == first_step) start_time = synchronize();
      for (TaskKey key{0, 0, get_step_salt(options_, step)}; key.phase < options_.phase_count; ++key.phase)
        run_round(key);
    }
    steps_per_second_ = static_cast<double>(options_.step_count - first_step) / (synchronize() - start_time);
  }

  /// `hash_sum` is the wrapping sum of hash_tile() over this rank's tiles.
  void finish(std::uint64_t hash_sum) const {
    MPI_Allreduce(MPI_IN_PLACE, &hash_sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    nlohmann::ordered_json members{{"checksum", fmt::format("{:016x}", reprise::add_field_to_checksum(0, hash_sum))},
                                   {"steps_per_second", steps_per_second_}};
    members.update(create_round_figures(options_, steps_per_second_, rank_count));
    add_task_figures(members, options_, steps_per_second_,
                     static_cast<double>(options_.tile_count) * options_.phase_count);
    if (rank == 0) std::cout << members << std::endl;
    MPI_Finalize();
  }

  int rank = 0;
  int rank_count = 0;
  std::uint32_t tiles_per_rank = 0;

 private:
  static double synchronize() {
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Wtime();
  }

  const MessageOptions& options_;
  double steps_per_second_ = 0;
};

struct Transfer {
  int peer = 0;
  std::vector<std::uint32_t> tiles;
  std::vector<PatternTile> buffer;

  [[nodiscard]] int get_byte_count() const { return static_cast<int>(buffer.size() * sizeof(PatternTile)); }
};

/// One round on one rank. Each message leaves as soon as its tiles are computed, and travels while the others are.
struct RoundPlan {
  std::vector<std::vector<std::uint32_t>> sources;  ///< By local tile index.
  std::vector<std::uint32_t> task_order;
  std::vector<std::pair<std::size_t, Transfer>> sends;  ///< With the number of tasks that precede each.
  std::vector<Transfer> receives;
};

std::vector<Transfer> create_transfers(const std::map<int, std::set<std::uint32_t>>& peer_tiles, bool is_aggregated) {
  std::vector<Transfer> transfers;
  for (const auto& [peer, tiles] : peer_tiles) {
    for (const std::uint32_t tile : tiles) {
      if (!is_aggregated || tile == *tiles.begin()) transfers.push_back({peer, {}, {}});
      transfers.back().tiles.push_back(tile);
      transfers.back().buffer.emplace_back();
    }
  }
  return transfers;
}

RoundPlan plan_round(const MessageOptions& options, const MpiRun& run, std::uint32_t phase) {
  std::map<int, std::set<std::uint32_t>> sent_tiles;
  std::map<int, std::set<std::uint32_t>> received_tiles;
  for (std::uint32_t tile = 0; tile < options.tile_count && options.exchange != "allgather"; ++tile) {
    for (const std::uint32_t source : list_source_tiles(options, (phase + 1) % options.phase_count, tile)) {
      const auto reader = static_cast<int>(tile / run.tiles_per_rank);
      const auto owner = static_cast<int>(source / run.tiles_per_rank);
      if (owner == run.rank && reader != run.rank) sent_tiles[reader].insert(source);
      if (reader == run.rank && owner != run.rank) received_tiles[owner].insert(source);
    }
  }
  RoundPlan plan;
  std::set<std::uint32_t> ordered_tiles;
  const auto add_task = [&](std::uint32_t tile) {
    if (ordered_tiles.insert(tile).second) plan.task_order.push_back(tile);
  };
  plan.receives = create_transfers(received_tiles, options.exchange == "aggregated");
  for (Transfer& transfer : create_transfers(sent_tiles, options.exchange == "aggregated")) {
    std::ranges::for_each(transfer.tiles, add_task);
    plan.sends.emplace_back(plan.task_order.size(), std::move(transfer));
  }
  for (std::uint32_t index = 0; index < run.tiles_per_rank; ++index) {
    add_task(run.rank * run.tiles_per_rank + index);
    plan.sources.push_back(list_source_tiles(options, phase, run.rank * run.tiles_per_rank + index));
  }
  return plan;
}

}  // namespace

void run_pattern(const MessageOptions& options) {
  MpiRun run(options, false);
  std::vector<RoundPlan> plans;
  for (std::uint32_t phase = 0; phase < options.phase_count; ++phase) plans.push_back(plan_round(options, run, phase));
  const std::uint32_t first_tile = run.rank * run.tiles_per_rank;
  const bool is_allgather = options.exchange == "allgather";
  std::vector<PatternTile> current(options.tile_count);
  std::vector<PatternTile> next(options.tile_count);
  std::vector<MPI_Request> requests;
  run.run_rounds([&](const TaskKey& key) {
    RoundPlan& plan = plans[key.phase];
    std::size_t task_count = 0;
    const auto run_tasks_until = [&](std::size_t end_count) {
      for (; task_count < end_count; ++task_count) {
        const std::uint32_t tile = plan.task_order[task_count];
        const std::vector<std::uint32_t>& sources = plan.sources[tile - first_tile];
        next[tile] = compute_pattern_tile(
            sources.size(), [&](std::size_t index) { return current[sources[index]]; }, key, tile);
      }
    };
    requests.clear();
    for (auto& [preceding_task_count, transfer] : plan.sends) {
      run_tasks_until(preceding_task_count);
      std::ranges::transform(transfer.tiles, transfer.buffer.begin(), [&](std::uint32_t tile) { return next[tile]; });
      MPI_Isend(transfer.buffer.data(), transfer.get_byte_count(), MPI_BYTE, transfer.peer, 0, MPI_COMM_WORLD,
                &requests.emplace_back());
    }
    for (Transfer& transfer : plan.receives) {
      MPI_Irecv(transfer.buffer.data(), transfer.get_byte_count(), MPI_BYTE, transfer.peer, 0, MPI_COMM_WORLD,
                &requests.emplace_back());
    }
    run_tasks_until(run.tiles_per_rank);
    MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
    for (const Transfer& transfer : plan.receives) {
      for (std::size_t index = 0; index < transfer.tiles.size(); ++index)
        next[transfer.tiles[index]] = transfer.buffer[index];
    }
    if (is_allgather) {
      MPI_Allgather(MPI_IN_PLACE, 0, MPI_BYTE, next.data(), static_cast<int>(run.tiles_per_rank * sizeof(PatternTile)),
                    MPI_BYTE, MPI_COMM_WORLD);
    }
    std::swap(current, next);
  });
  std::uint64_t hash_sum = 0;
  for (std::uint32_t tile = first_tile; tile < first_tile + run.tiles_per_rank; ++tile) {
    hash_sum += reprise::hash_tile(std::as_bytes(std::span(&current[tile], 1)), tile);
  }
  run.finish(hash_sum);
}

void run_halo(const MessageOptions& options) {
  MpiRun run(options, true);
  const auto cell_count = static_cast<int>(options.cell_count);
  const int left_rank = (run.rank + run.rank_count - 1) % run.rank_count;
  const int right_rank = (run.rank + 1) % run.rank_count;
  std::vector<double> tile(cell_count);
  std::vector<double> left(cell_count);
  std::vector<double> right(cell_count);
  run.run_rounds([&](const TaskKey& key) {
    std::array<MPI_Request, 4> requests{};
    MPI_Irecv(left.data(), cell_count, MPI_DOUBLE, left_rank, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(right.data(), cell_count, MPI_DOUBLE, right_rank, 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(tile.data(), cell_count, MPI_DOUBLE, right_rank, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(tile.data(), cell_count, MPI_DOUBLE, left_rank, 1, MPI_COMM_WORLD, &requests[3]);
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    compute_halo_tile(left.data(), right.data(), tile, key, run.rank);
  });
  run.finish(reprise::hash_tile(std::as_bytes(std::span(tile)), run.rank));
}

void run_allreduce(const MessageOptions& options) {
  MpiRun run(options, true);
  double sum = 0;
  run.run_rounds([&](const TaskKey& key) {
    const double value = compute_contribution(sum, key, run.rank);
    MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  });
  run.finish(reprise::hash_tile(std::as_bytes(std::span(&sum, 1)), run.rank));
}

}  // namespace bench
