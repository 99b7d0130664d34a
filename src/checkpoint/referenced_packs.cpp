#include "checkpoint/referenced_packs.hpp"

#include <algorithm>
#include <set>

#include "checkpoint/retention.hpp"

namespace reprise::storage {
namespace {

std::uint32_t hash_file_name(std::string_view name) { return static_cast<std::uint32_t>(compute_checksum(name)[1]); }

std::vector<std::uint32_t> hash_file_names(const std::vector<Pack>& packs) {
  std::vector<std::uint32_t> hashes(packs.size());
  std::ranges::transform(packs, hashes.begin(),
                         [](const Pack& pack) { return hash_file_name(format_file_name(pack)); });
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

PackReferences list_pack_references(const Manifest& manifest) {
  PackReferences references{hash_file_names(manifest.packs), list_retained_output_packs(manifest), {}};
  for (const OutputSegment& segment : manifest.output_segments) references.output_pack_lists.push_back(segment.packs);
  std::set<PackId> ids;
  for (const Blob& list : references.output_pack_lists) {
    for (const Block& block : list) ids.insert(block.pack);
  }
  std::ranges::copy_if(manifest.packs, std::back_inserter(references.packs),
                       [&](const Pack& pack) { return ids.contains(pack.id); });
  return references;
}

void ReferencedPacks::set_checkpoint(const ManifestLocation& location, const BlockReader& read_block) {
  PackTable packs;
  const auto read_blob = [&](const Blob& blob) {
    std::string content;
    for (const Block& block : blob) content += read_block(get_pack(packs, block.pack), block);
    return content;
  };
  insert_packs(packs, location.packs);
  auto references = decode<PackReferences>(read_blob(location.references));
  insert_packs(packs, references.packs);
  manifest_packs_ = std::move(references.name_hashes);
  location_packs_ = hash_file_names(location.packs);

  std::set<Checksum> keys;
  for (const Blob& list : references.output_pack_lists) {
    const Checksum key = *keys.insert(compute_checksum(encode(list))).first;
    if (!output_packs_.contains(key))
      output_packs_.emplace(key, hash_file_names(decode<std::vector<Pack>>(read_blob(list))));
  }
  std::erase_if(output_packs_, [&](const auto& entry) { return !keys.contains(entry.first); });
}

bool ReferencedPacks::has_file_name(const std::string& name) const {
  const auto has_hash = [hash = hash_file_name(name)](const NameHashes& hashes) {
    return std::ranges::binary_search(hashes, hash);
  };
  return has_hash(manifest_packs_) || has_hash(location_packs_) ||
         std::ranges::any_of(output_packs_, [&](const auto& entry) { return has_hash(entry.second); });
}

}  // namespace reprise::storage
