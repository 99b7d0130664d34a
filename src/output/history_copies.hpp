// Turns the replicated records of a history into a store, for a new rank 0 and for `reprise collect`. Failures are
// thrown as by HistoryStore.
#pragma once

#include <span>

#include "files/output_change.hpp"
#include "history/history_writer.hpp"
#include "output/output_copies.hpp"

namespace reprise::output {

/// Catalog entries for the records of one path, in stream order.
using RecordCopies = std::span<const storage::OutputRecord>;
/// Calls `body` for each index below `count`, perhaps concurrently.
using LoopRunner = std::function<void(std::size_t count, const std::function<void(std::size_t index)>& body)>;

void run_loop_serially(std::size_t count, const std::function<void(std::size_t index)>& body);

/// The path at which `change` ends a history, if there is one: its own, or that of a store which loses its group.
Path find_ended_store(const files::OutputChange& change);
/// Returns the `copies` before `end_position` that have the generation of the last of them.
RecordCopies find_generation(RecordCopies copies, std::uint64_t end_position = ~std::uint64_t{0});
/// Whether the `generation` alone makes up a store.
bool is_whole_store(RecordCopies generation);
/// Returns how many leading records of `generation` the store at `target` has, or nothing if it has other records in
/// the place of one or before the first. `may_lack_start` accepts a store that begins within the generation, as after
/// the user has moved its predecessor.
std::optional<std::size_t> count_stored_copies(Disk& disk, const Path& target, RecordCopies generation,
                                               const BlockReader& read_blocks, bool may_lack_start = false);
/// Moves the store at `target` into `backup_directory`. `staging_path` is a directory beside it.
void move_store_aside(Disk& disk, const Path& target, const Path& backup_directory, const Path& staging_path);
/// Appends `copies` with `writer`. They are staged in the directory `staging_path`.
void append_copies(Disk& disk, history::HistoryWriter& writer, RecordCopies copies, const BlockReader& read_blocks,
                   const Path& staging_path, bool may_begin_store, const LoopRunner& run_loop = run_loop_serially);

}  // namespace reprise::output
