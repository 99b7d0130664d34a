#include "engine/migrator.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

void merge_records(std::string& total, std::string_view part) {
  auto merged = parse_payload<MigrationRecord>(total);
  const auto other = parse_payload<MigrationRecord>(part);
  merged.bytes += other.bytes;
  merged.duration = std::max(merged.duration, other.duration);
  total = view_bytes(merged);
}

}  // namespace

Migrator::Migrator(Stream& stream, Engine& engine)
    : stream_(stream),
      engine_(engine),
      barrier_(engine, {Control::migration_proposal, Control::migration_candidate, Control::migration_decision}) {}

bool Migrator::propose_tile_map(const TileMap& target) {
  if (!can_propose()) return false;
  const std::vector<TileMove> moves = stream_.tile_map.list_moves(target);
  if (!moves.empty()) barrier_.propose(std::string(view_elements(moves)));
  return !moves.empty();
}

void Migrator::apply_scripted_placement() {
  if (!can_propose()) return;
  if (const std::optional<TileMap> target = stream_.context.choose_tile_map(stream_.tile_map))
    propose_tile_map(*target);
}

void Migrator::close() {
  is_closed_ = true;
  barrier_.wait_for_decision();
}

void Migrator::start_migration() {
  const auto moves = detail::decode_result<std::vector<TileMove>>(barrier_.take_proposal());
  ++open_count_;
  experiment::note("migration", moves.size());
  Clock& clock = *stream_.context.clock;
  const Duration start_time = clock.get_time();
  ShareChange change = engine_.apply_moves(moves);
  MigrationRecord record{stream_.tile_map.get_version(), stream_.report.task_position, moves.size(), 0,
                         clock.get_time() - start_time};
  for (const TileTransfer& transfer : change.transfers) record.bytes += transfer.is_send ? transfer.memory.size() : 0;

  // A node that is ahead waits for its new tiles in time that it would have spent idle. So the transfers delay the run
  // by the time between two fences: after all earlier operations of all nodes, and after the transfers.
  const auto fence_time = std::make_shared<std::optional<Duration>>();
  engine_.start_collective(
      {.purpose = Collectives::Purpose::migration, .is_fence = true, .finish = [fence_time, &clock](std::string total) {
         *fence_time = clock.get_time();
         return total;
       }});
  engine_.release_transfers(std::move(change));
  engine_.start_collective(
      {.purpose = Collectives::Purpose::migration,
       .is_fence = true,
       .contribute = [record] { return std::string(view_bytes(record)); },
       .merge = merge_records,
       .finish =
           [fence_time, &clock](const std::string& total) {
             auto merged = parse_payload<MigrationRecord>(total);
             const Duration now = clock.get_time();
             merged.duration += now - fence_time->value_or(now);
             return std::string(view_bytes(merged));
           },
       .on_result = [this](const std::string& total) { finish_migration(parse_payload<MigrationRecord>(total)); },
       .ordinal = 1});
}

void Migrator::finish_migration(const MigrationRecord& record) {
  --open_count_;
  experiment::note("migrated", record.bytes / 1e6, record.duration.count() / 1e9);
  MigrationTotals& totals = stream_.report.migrations;
  ++totals.count;
  totals.tile_count += record.tile_count;
  totals.bytes += record.bytes;
  totals.duration += record.duration;
  if (on_completion_) on_completion_(record);
}

}  // namespace reprise
