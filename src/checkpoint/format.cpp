#include "checkpoint/format.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "platform/vector_hash.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {

Checksum compute_checksum(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {clear_upper_registers(hash.high64), hash.low64};
}

ChecksumBuilder::ChecksumBuilder() : state_(XXH3_createState(), XXH3_freeState) { XXH3_128bits_reset(state_.get()); }

void ChecksumBuilder::append_bytes(std::string_view bytes) {
  clear_upper_registers(XXH3_128bits_update(state_.get(), bytes.data(), bytes.size()));
}

Checksum ChecksumBuilder::get_checksum() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {hash.high64, hash.low64};
}

std::string format_checksum(const Checksum& checksum) {
  return fmt::format("{:016x}{:016x}", checksum[0], checksum[1]);
}

void insert_packs(PackTable& table, std::span<const Pack> packs) {
  for (const Pack& pack : packs) table.insert_or_assign(pack.id, pack);
}

const Pack& get_pack(const PackTable& table, const PackId& id) {
  const auto entry = table.find(id);
  if (entry == table.end()) {
    throw Error(fmt::format("the checkpoint manifest does not list pack {} of node {} in epoch {}", id.sequence,
                            id.writer_index, id.epoch));
  }
  return entry->second;
}

bool is_holder(const Pack& pack, NodeId id) {
  return std::find(pack.holders.begin(), pack.holders.end(), id) != pack.holders.end();
}

std::string format_file_name(const Pack& pack) {
  return fmt::format("{}{}-{}-{}.pack", pack.id.is_output() ? "output-" : "", pack.id.epoch, pack.position,
                     format_checksum(pack.checksum));
}

std::uint64_t get_total_size(std::span<const Block> blocks) {
  std::uint64_t size = 0;
  for (const Block& block : blocks) size += block.size;
  return size;
}

bool matches_blocks(std::string_view bytes, std::span<const Block> blocks) {
  if (bytes.size() != get_total_size(blocks)) return false;
  for (const Block& block : blocks) {
    if (compute_checksum(bytes.substr(0, block.size)) != block.checksum) return false;
    bytes.remove_prefix(block.size);
  }
  return true;
}

ManifestLocation get_manifest_location(const CommitRecord& record) {
  try {
    return decode_json(record.manifest_location).get<ManifestLocation>();
  } catch (const nlohmann::json::exception& error) {
    throw Error(fmt::format("the commit record at position {} has a malformed manifest_location: {}",
                            record.id.position, error.what()));
  }
}

}  // namespace reprise::storage
