#include "placement/stepwise_migration.hpp"

#include <algorithm>

namespace reprise {

StepwiseMigration::StepwiseMigration(const TileMap& source, const TileMap& target, std::size_t step_count) {
  std::vector<std::size_t> sent_counts(source.get_node_count());
  std::vector<std::size_t> received_counts(source.get_node_count());
  for (const TileMove& move : source.list_moves(target))
    max_tile_count_ = std::max({max_tile_count_, ++sent_counts[move.source], ++received_counts[move.destination]});
  max_tile_count_ = std::max<std::size_t>(1, (max_tile_count_ + step_count - 1) / step_count);
}

std::optional<TileMap> StepwiseMigration::plan_step(TileMap current, const TileMap& target) const {
  std::vector<std::size_t> sent_counts(current.get_node_count());
  std::vector<std::size_t> received_counts(current.get_node_count());
  std::vector<TileMove> moves;
  for (const TileMove& move : current.list_moves(target)) {
    if (std::max(sent_counts[move.source], received_counts[move.destination]) >= max_tile_count_) continue;
    ++sent_counts[move.source];
    ++received_counts[move.destination];
    moves.push_back(move);
  }
  if (moves.empty()) return std::nullopt;
  current.apply_moves(moves);
  return current;
}

}  // namespace reprise
