#pragma once

#include <mpi.h>

#include "peers/peer.hpp"
#include "placement/placement.hpp"

namespace bench {

inline reprise::NodeLayout get_mpi_layout() {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return {static_cast<std::uint32_t>(rank), static_cast<std::uint32_t>(size)};
}

/// Rank 0 prints the summary, with the checksum of every rank's `tiles`.
inline void print_mpi_summary(const Peer& peer, reprise::IndexRange tiles, std::uint32_t cores_per_rank) {
  std::array<std::uint64_t, 2> hashes = peer.hash_tiles(tiles.begin, tiles.end);
  MPI_Allreduce(MPI_IN_PLACE, hashes.data(), hashes.size(), MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  const auto [rank, size] = get_mpi_layout();
  if (rank == 0) peer.print_summary(hashes, size * cores_per_rank);
}

}  // namespace bench
