// The structures that checkpoint files contain. docs/checkpoint-format.md specifies them; a change to the order or the
// meaning of a field needs a new format_version.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "checkpoint/storage.hpp"
#include "encoding/structure_codec.hpp"

struct XXH3_state_s;

namespace reprise::storage {

inline constexpr std::uint32_t format_version = 1;
inline constexpr std::size_t max_block_bytes = std::size_t{1} << 20;
inline constexpr std::size_t max_pack_bytes = std::size_t{8} << 20;
/// The size of every block of the wait log but the last.
inline constexpr std::size_t log_block_bytes = std::size_t{256} << 10;

/// XXH3-128, high half first.
using Checksum = std::array<std::uint64_t, 2>;

Checksum compute_checksum(std::string_view bytes);
std::string format_checksum(const Checksum& checksum);

/// Computes the checksum of a concatenation.
class ChecksumBuilder {
 public:
  ChecksumBuilder();
  void append_bytes(std::string_view bytes);
  [[nodiscard]] Checksum get_checksum() const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

/// Set in the PackId::writer_index of the packs of output files.
inline constexpr std::uint32_t output_writer_flag = std::uint32_t{1} << 31;
/// The writer index of the copies that node 0 makes of published output files.
inline constexpr std::uint32_t output_replicator_flag = output_writer_flag | output_writer_flag >> 1;

struct PackId {
  std::uint64_t epoch = 0;
  std::uint32_t writer_index = 0;
  std::uint64_t sequence = 0;
  [[nodiscard]] bool is_output() const { return (writer_index & output_writer_flag) != 0; }
  auto operator<=>(const PackId&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.epoch, self.writer_index, self.sequence); }
};

/// An immutable file of concatenated blocks: the unit of replication and of deletion.
struct Pack {
  PackId id;
  /// A checkpoint of the same epoch at this position or later references the pack, or else no longer needs it.
  std::uint64_t position = 0;
  std::uint64_t size = 0;
  Checksum checksum{};
  std::vector<NodeId> holders;
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.position, self.size, self.checksum, self.holders);
  }
};

using PackTable = std::map<PackId, Pack>;

/// Adds `packs` to `table`, replacing entries with the same id.
void insert_packs(PackTable& table, std::span<const Pack> packs);
/// Throws Error if `id` is not in `table`.
const Pack& get_pack(const PackTable& table, const PackId& id);
bool is_holder(const Pack& pack, NodeId id);
std::string format_file_name(const Pack& pack);

/// A range of a pack: the unit of reading and of deduplication.
struct Block {
  PackId pack;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  Checksum checksum{};
  static auto get_fields(auto& self) { return std::tie(self.pack, self.offset, self.size, self.checksum); }
};

/// A byte string of any length, stored as blocks.
using Blob = std::vector<Block>;

std::uint64_t get_total_size(std::span<const Block> blocks);
/// Whether `bytes` is the concatenation of `blocks`.
bool matches_blocks(std::string_view bytes, std::span<const Block> blocks);

struct TileEntry {
  TileKey key;
  Blob content;
  static auto get_fields(auto& self) { return std::tie(self.key.field, self.key.tile, self.content); }
};

/// The tiles that one node saved.
struct Shard {
  /// The tile indices that occur in any field, as ascending inclusive ranges. They tell a reader which shards to open.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> tile_ranges;
  Blob index;  ///< An encoded std::vector<TileEntry>.
  static auto get_fields(auto& self) { return std::tie(self.tile_ranges, self.index); }
};

/// An output file in a manifest without `output_segments`.
struct OutputEntry {
  std::string path;
  std::uint64_t position = 0;
  Blob content;
  static auto get_fields(auto& self) { return std::tie(self.path, self.position, self.content); }
};

/// A part of the list of output files that have copies.
struct OutputSegment {
  Blob records;  ///< An encoded std::vector<OutputRecord>.
  Blob packs;    ///< An encoded std::vector<Pack>: those of the records, which Manifest::packs leaves out.
  static auto get_fields(auto& self) { return std::tie(self.records, self.packs); }
};

/// Consecutive blocks of the wait log that Manifest::log leaves out, because a resume jumps over them.
struct LogGap {
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  static auto get_fields(auto& self) { return std::tie(self.first_block, self.block_count); }
};

struct RetainedCheckpoint {
  static constexpr std::size_t required_field_count = 2;

  std::string manifest_location;
  std::vector<PackId> packs;  ///< Those that it references, and those of its manifest.
  /// The catalog that a resume from it uses, and whose copies stay. If it is empty, that of the newest checkpoint.
  std::vector<OutputSegment> output_segments{};
  static auto get_fields(auto& self) { return std::tie(self.manifest_location, self.packs, self.output_segments); }
};

/// The catalog of the newest checkpoint at a resume from an older one. Under OutputLocation::local, it stays until
/// `reprise collect` has restored the outputs that the resumed checkpoint lacks.
struct AbandonedCatalog {
  std::vector<OutputSegment> segments;
  // CheckpointId::origin_epoch and CheckpointId::position of the resumed checkpoint.
  std::uint64_t resumed_epoch = 0;
  std::uint64_t resumed_position = 0;
  std::uint64_t last_epoch = 0;   ///< Of the record that had the catalog.
  bool is_final = false;          ///< Its checkpoint was a final one.
  std::uint64_t resume_time = 0;  ///< On node 0's machine, in nanoseconds since 1970.
  static constexpr std::size_t required_field_count = 3;
  static auto get_fields(auto& self) {
    return std::tie(self.segments, self.resumed_epoch, self.resumed_position, self.last_epoch, self.is_final,
                    self.resume_time);
  }
};

struct Manifest {
  static constexpr std::size_t required_field_count = 5;

  std::vector<Pack> packs;  ///< Every pack that a block of the following members is in.
  std::vector<Shard> shards;
  Blob metadata;
  Blob log;
  Blob outputs;  ///< An encoded std::vector<OutputEntry>. Empty since `output_segments` exists.
  std::vector<OutputSegment> output_segments{};
  LogGap log_gap{};
  std::vector<RetainedCheckpoint> retained{};  ///< One for each of CommitRecord::retained.
  std::vector<PackId> own_packs{};  ///< If `retained` is not empty: the packs that this checkpoint itself references.
  /// If `retained` is long: the ManifestLocation, as JSON text, of this manifest without it. Later checkpoints keep
  /// that.
  std::string own_location{};
  std::vector<AbandonedCatalog> abandoned_catalogs{};  ///< The oldest first.
  static auto get_fields(auto& self) {
    return std::tie(self.packs, self.shards, self.metadata, self.log, self.outputs, self.output_segments, self.log_gap,
                    self.retained, self.own_packs, self.own_location, self.abandoned_catalogs);
  }
};

/// What garbage collection needs of a Manifest. Every node reads it after every checkpoint.
struct PackReferences {
  /// hash_file_name() of each of Manifest::packs, ascending. A collision merely keeps a file for longer.
  std::vector<std::uint32_t> name_hashes;
  std::vector<Blob> output_pack_lists;  ///< OutputSegment::packs of each segment.
  std::vector<Pack> packs;              ///< Those that hold `output_pack_lists`.
  static auto get_fields(auto& self) { return std::tie(self.name_hashes, self.output_pack_lists, self.packs); }
};

/// The content of CommitRecord::manifest_location.
struct ManifestLocation {
  static constexpr std::size_t required_field_count = 2;

  std::vector<Pack> packs;
  Blob manifest;
  Blob references{};                      ///< An encoded PackReferences. Empty in a checkpoint of 0.3.0 or earlier.
  bool has_diverted_copies = false;       ///< See ReplicatedStore::has_diverted_copies(). It includes the output files.
  bool has_unreplicated_outputs = false;  ///< Only the disk of this commit's node 0 has some output or history.
  bool has_missing_outputs = false;       ///< Only the disk of an earlier node 0 has one.
  static auto get_fields(auto& self) {
    return std::tie(self.packs, self.manifest, self.references, self.has_diverted_copies, self.has_unreplicated_outputs,
                    self.has_missing_outputs);
  }
};

/// Throws Error if the location is malformed.
ManifestLocation get_manifest_location(const CommitRecord& record);

}  // namespace reprise::storage
