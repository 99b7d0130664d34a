#include "output/output_catalog.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "files/protocol.hpp"

namespace reprise::output {
namespace {

using namespace storage;

/// A segment is closed once its records have this many bytes. Smaller ones are merged with the next.
constexpr std::size_t segment_bytes = std::size_t{32} << 10;
constexpr Duration scrub_time_per_pack = std::chrono::seconds(1);
/// Each verification in a larger run costs node 0 new connections, so it becomes rarer in proportion.
constexpr std::size_t max_full_rate_node_count = 32;
constexpr std::size_t max_scrubbed_pack_count = 16;

/// Format version 1 lists the files in one blob, and their packs in the manifest.
std::vector<OutputRecord> convert_entries(const std::vector<OutputEntry>& entries, const Manifest& manifest) {
  PackTable packs;
  insert_packs(packs, manifest.packs);
  std::vector<OutputRecord> records;
  for (const OutputEntry& entry : entries) {
    records.push_back({entry.path, entry.position, get_total_size(entry.content), 0, 0, entry.content});
    std::set<PackId> ids;
    for (const Block& block : entry.content) {
      if (ids.insert(block.pack).second) records.back().packs.push_back(get_pack(packs, block.pack));
    }
  }
  return records;
}

struct EncodedVersion {
  std::string target;
  OutputRecord record;
  bool is_published = false;
  bool is_listed = false;
  static auto get_fields(auto& self) { return std::tie(self.target, self.record, self.is_published, self.is_listed); }
};

std::vector<Pack> take_copies(OutputCatalog::Version& version) {
  version.has_copies = false;
  return std::exchange(version.record, {.path = "", .end_position = version.record.end_position}).packs;
}

void remove_content(OutputRecord& record) {
  record.content = {};
  record.parts = {};
  record.packs = {};
  record.is_released = true;
}

}  // namespace

OutputRecord OutputCatalog::Version::get_record() const {
  OutputRecord full_record = record;
  full_record.replaced_members.assign(replaced_members.begin(), replaced_members.end());
  for (const auto& [path, link] : links) full_record.links.push_back(link);
  for (const auto& [name, mode] : program_modes) full_record.program_modes.push_back({name, mode});
  return full_record;
}

std::vector<std::vector<OutputRecord>> read_catalog(const Manifest& manifest,
                                                    const std::function<std::string(const Blob&)>& read_blob) {
  if (!manifest.outputs.empty()) {
    return {convert_entries(decode<std::vector<OutputEntry>>(read_blob(manifest.outputs)), manifest)};
  }
  std::vector<std::vector<OutputRecord>> segments(manifest.output_segments.size());
  std::ranges::transform(manifest.output_segments, segments.begin(), [&](const OutputSegment& segment) {
    return decode<std::vector<OutputRecord>>(read_blob(segment.records));
  });
  return segments;
}

OutputCatalog::OutputCatalog(Platform& platform, const StorageClientOptions& options)
    : clock_(platform.get_clock()),
      options_(options),
      monitor_(platform.create_monitor()),
      written_position_(options.resume_record ? options.resume_record->id.position : 0),
      scrub_time_(clock_.get_time()) {}

OutputCatalog::VersionPointer OutputCatalog::add_version(const Path& target, OutputRecord record, bool has_copies) {
  const std::scoped_lock lock(*monitor_);
  return insert_version(target, std::move(record), has_copies);
}

OutputCatalog::VersionPointer OutputCatalog::insert_version(const Path& target, OutputRecord record, bool has_copies) {
  decode_version(target);
  const std::uint64_t position = record.position;
  auto version = std::make_shared<Version>(Version{target, position, {}, has_copies});
  version->is_changed = record.end_position != 0 || !record.replaced_members.empty() || !record.links.empty() ||
                        !record.program_modes.empty();
  record.replaced_members.clear();
  record.links.clear();
  record.program_modes.clear();
  if (record.end_position >= written_position_) record.end_position = 0;
  version->is_placed = record.is_program_file || !record.delivery.disk_token.empty();
  if (!has_copies && record.is_released) {
    version->is_changed |= !record.packs.empty();
    remove_content(record);
  }
  if (has_copies || record.is_released) version->record = std::move(record);
  if (const VersionPointer program_file = std::exchange(histories_[target].versions[position], version))
    take_copies(*program_file);
  new_versions_.push_back(version);
  return version;
}

std::pair<OutputCatalog::VersionPointer, std::string> OutputCatalog::find_source(const Path& path,
                                                                                 std::uint64_t position) {
  VersionPointer source;
  for (Path prefix = path; prefix.has_relative_path(); prefix = prefix.parent_path()) {
    decode_version(prefix);
    const auto history = histories_.find(prefix);
    if (history == histories_.end()) continue;
    const auto next = history->second.versions.lower_bound(position);
    if (next != history->second.versions.begin() && (!source || std::prev(next)->first > source->position))
      source = std::prev(next)->second;
  }
  if (!source || !source->is_in_checkpoints()) return {};
  if (source->target == path) return {source, ""};
  if (!source->record.is_directory()) return {};
  return {source, path.lexically_relative(source->target)};
}

void OutputCatalog::record_change(const VersionPointer& version, std::uint64_t position) {
  version->is_changed = true;
  version->change_position = std::max(version->change_position, position);
  if (!version->has_path()) unnamed_versions_.insert(version);
}

void OutputCatalog::remove_link(const Path& path, std::uint64_t position) {
  const auto link = links_.find(path);
  if (link == links_.end() || link->second.position > position) return;
  link->second.version->links.erase(path);
  record_change(link->second.version, position);
  links_.erase(link);
}

void OutputCatalog::remove_path(const Path& path, std::uint64_t position) {
  remove_link(path, position);
  const auto [version, name] = find_source(path, position);
  if (!version || version->record.end_position != 0) return;
  if (name.empty()) {
    version->record.end_position = position;
    version->replaced_members.clear();
  } else {
    version->replaced_members.insert(name);
  }
  record_change(version, position);
}

std::vector<OutputRecord> OutputCatalog::apply_changes(std::span<const files::OutputChange> changes) {
  const std::scoped_lock lock(*monitor_);
  std::map<VersionPointer, std::vector<OutputLink>> restorations;
  for (const files::OutputChange& change : changes) {
    if (change.new_mode != 0) {
      if (const auto [source, name] = find_source(change.source_path, change.source_position); source) {
        source->program_modes[name] = change.new_mode & ALLPERMS;
        source->is_changed = true;
      }
      continue;
    }
    if (change.is_launch && change.location.empty()) {
      insert_version(change.path, {.path = change.short_path, .position = change.position, .is_program_file = true},
                     true);
      continue;
    }
    if (change.is_launch) {
      const VersionPointer last = find_source(change.path, UINT64_MAX).first;
      if (!last || !last->record.is_program_file || last->record.end_position != 0) continue;
      if (change.source_path.empty()) restorations[last].push_back({change.location, ""});
    } else {
      remove_path(change.path, change.position);
    }
    const auto [source, name] = find_source(change.source_path, change.source_position);
    if (!source || source->record.is_program_file) continue;
    links_[change.path] = {source, change.position};
    source->links[change.path] = {change.short_path, name};
    source->was_linked = true;
    record_change(source, change.position);
    if (!change.location.empty() && source->has_copies) restorations[source].push_back({change.location, name});
  }
  std::vector<OutputRecord> records;
  for (auto& [version, links] : restorations) records.emplace_back(version->record).links = std::move(links);
  return records;
}

OutputCatalog::VersionPointer OutputCatalog::find_last_version(const Path& target) {
  const std::scoped_lock lock(*monitor_);
  decode_version(target);
  const auto history = histories_.find(target);
  return history != histories_.end() ? history->second.versions.rbegin()->second : nullptr;
}

bool OutputCatalog::has_copies(const Path& target, std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  const VersionPointer version = find_source(target, position + 1).first;
  return version && version->target == target && version->position == position && version->has_copies;
}

std::vector<OutputCatalog::VersionPointer> OutputCatalog::list_last_versions(const Path& path) {
  const std::scoped_lock lock(*monitor_);
  decode_version(path);
  decode_directory(path);
  std::vector<VersionPointer> versions;
  for (const auto& [target, history] : histories_) {
    if (files::is_within(target.native(), path.native())) versions.push_back(history.versions.rbegin()->second);
  }
  return versions;
}

bool OutputCatalog::is_published(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  const auto history = histories_.find(version.target);
  return history != histories_.end() && history->second.published_position == version.position;
}

bool OutputCatalog::has_later_version(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  const auto history = histories_.find(version.target);
  return history == histories_.end() || history->second.versions.rbegin()->first > version.position ||
         version.record.end_position != 0;
}

std::optional<OutputRecord> OutputCatalog::get_current_record(const Version& version) {
  if (has_later_version(version)) return std::nullopt;
  const std::scoped_lock lock(*monitor_);
  return version.has_copies && !version.record.is_program_file ? std::optional(version.get_record()) : std::nullopt;
}

std::optional<std::uint64_t> OutputCatalog::find_end_position(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  const auto history = histories_.find(version.target);
  if (history == histories_.end()) return std::nullopt;
  const auto next = history->second.versions.upper_bound(version.position);
  if (next == history->second.versions.end() || !is_needed(version, next->first)) return std::nullopt;
  return next->first;
}

std::optional<OutputRecord> OutputCatalog::get_overtaken_record(const Version& version) {
  if (!find_end_position(version)) return std::nullopt;
  const std::scoped_lock lock(*monitor_);
  if (!version.has_copies || version.is_placed || version.change_position != 0) return std::nullopt;
  return version.record;
}

OutputCatalog::VersionPointer OutputCatalog::find_unplaced_predecessor(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  const auto history = histories_.find(version.target);
  if (history == histories_.end()) return nullptr;
  const auto next = history->second.versions.lower_bound(version.position);
  if (next == history->second.versions.begin()) return nullptr;
  const VersionPointer& previous = std::prev(next)->second;
  return previous->is_placed || previous->change_position != 0 ? nullptr : previous;
}

void OutputCatalog::mark_placed(Version& version) {
  const std::scoped_lock lock(*monitor_);
  version.is_placed = true;
}

bool OutputCatalog::begin_publication(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  const auto history = histories_.find(version.target);
  if (history == histories_.end() || !history->second.versions.contains(version.position) ||
      history->second.published_position > version.position) {
    return false;
  }
  history->second.published_position = version.position;
  return true;
}

void OutputCatalog::set_delivery(Version& version, const DeliveryMark& mark, std::uint64_t file_system_id) {
  const std::scoped_lock lock(*monitor_);
  version.record.delivery = mark;
  version.record.file_system_id = file_system_id;
  version.is_changed = true;
}

std::uint64_t OutputCatalog::get_file_system_id(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  return version.record.file_system_id;
}

void OutputCatalog::mark_shared(Version& version) {
  const std::scoped_lock lock(*monitor_);
  if (!version.has_copies) return;
  remove_content(version.record);
  version.has_copies = false;
  version.record.is_shared = version.is_changed = true;
}

std::vector<std::pair<OutputCatalog::VersionPointer, std::string>> OutputCatalog::list_released_versions(
    std::uint64_t position, bool is_all) {
  const std::scoped_lock lock(*monitor_);
  std::vector<std::pair<VersionPointer, std::string>> released_versions;
  const auto add_versions = [&](const std::vector<VersionPointer>& versions) {
    for (const VersionPointer& version : versions) {
      if (version->has_copies || !version->record.is_released || !version->has_path() || version->position >= position)
        continue;
      if (!std::exchange(version->is_listed, true) || is_all)
        released_versions.emplace_back(version, version->record.path);
    }
  };
  for (const Segment& segment : segments_) add_versions(segment.versions);
  add_versions(new_versions_);
  return released_versions;
}

OutputRecord OutputCatalog::get_record(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  return version.record;
}

OutputCatalog::Sources OutputCatalog::find_sources(const Version& version) {
  Sources sources{!has_later_version(version), {}, {}};
  const std::scoped_lock lock(*monitor_);
  if (!version.record.is_released) return {};
  if (sources.has_own_path) sources.replaced_members = version.replaced_members;
  for (const auto& [path, link] : version.links) {
    const VersionPointer later_version = find_source(path, UINT64_MAX).first;
    const auto entry = links_.find(path);
    if (entry != links_.end() && (!later_version || later_version->position < entry->second.position))
      sources.link_paths.emplace(link.member_name, path);
  }
  return sources;
}

bool OutputCatalog::set_copies(Version& version, const OutputRecord& record) {
  const std::scoped_lock lock(*monitor_);
  if (!version.record.is_released) return false;
  const std::uint64_t end_position = version.record.end_position;
  version.record = record;
  version.record.end_position = end_position;
  version.has_copies = version.is_changed = version.is_placed = true;
  return true;
}

void OutputCatalog::release_copies(Version& version) {
  const std::scoped_lock lock(*monitor_);
  take_copies(version);
}

bool OutputCatalog::is_needed(const Version& version, std::uint64_t end_position) const {
  return version.position < written_position_ ||
         (version.position < checkpoint_position_ && end_position >= checkpoint_position_);
}

std::vector<Pack> OutputCatalog::release_superseded_copies(const Version& version) {
  const std::scoped_lock lock(*monitor_);
  std::vector<Pack> packs;
  const auto release_version = [&](Version& released) {
    std::ranges::move(take_copies(released), std::back_inserter(packs));
  };
  // A checkpoint that begins later follows `version`, whose task has finished.
  std::erase_if(unnamed_versions_, [&](const VersionPointer& unnamed) {
    if (unnamed->change_position > version.position) return false;
    if (!unnamed->has_path() && !is_needed(*unnamed, unnamed->change_position)) release_version(*unnamed);
    return true;
  });
  const auto history = histories_.find(version.target);
  if (history == histories_.end() || history->second.versions.size() < 2) return packs;
  const auto& versions = history->second.versions;
  const auto entry = versions.find(std::min(version.position, std::next(versions.rbegin())->first));
  if (entry != versions.end() && !entry->second->was_linked && !is_needed(*entry->second, std::next(entry)->first))
    release_version(*entry->second);
  return packs;
}

std::vector<OutputCatalog::VersionPointer> OutputCatalog::sample_delivered_versions(std::size_t count) {
  const std::scoped_lock lock(*monitor_);
  std::vector<VersionPointer> versions;
  auto history = histories_.lower_bound(sample_cursor_);
  for (; history != histories_.end() && count != 0; ++history, --count) {
    const auto& [position, version] = *history->second.versions.rbegin();
    if (!version->record.delivery.disk_token.empty() && version->links.empty()) versions.push_back(version);
  }
  sample_cursor_ = history == histories_.end() ? Path() : history->first;
  return versions;
}

void OutputCatalog::begin_checkpoint(std::uint64_t position) {
  const std::scoped_lock lock(*monitor_);
  written_position_ = std::exchange(checkpoint_position_, position);
}

std::uint64_t OutputCatalog::get_written_position() {
  const std::scoped_lock lock(*monitor_);
  return written_position_;
}

void OutputCatalog::add_segment(const OutputSegment& segment, std::vector<VersionPointer> versions) {
  const std::scoped_lock lock(*monitor_);
  new_versions_.resize(new_versions_.size() - versions.size());
  segments_.push_back({segment, std::move(versions)});
  encode_versions(segments_.back());
}

void OutputCatalog::update_packs(std::span<const Pack> packs, bool are_others_intact) {
  PackTable table;
  insert_packs(table, packs);
  const std::scoped_lock lock(*monitor_);
  const auto mark_unverified = [this](const std::vector<VersionPointer>& versions) {
    for (const VersionPointer& version : versions) {
      for (const Pack& pack : version->record.packs) {
        if (pack.id.epoch != options_.epoch) unverified_packs_.insert(pack.id);
      }
    }
  };
  if (!are_others_intact) {
    for (const Segment& segment : segments_) mark_unverified(segment.versions);
    for (const Pack& pack : packs) unverified_packs_.erase(pack.id);
  }
  mark_unverified(new_versions_);  // replace_packs() updates only the versions in segments.
  replace_packs(table);
}

void OutputCatalog::invalidate_copies() {
  const std::scoped_lock lock(*monitor_);
  for (const auto& [target, history] : histories_) {
    for (const auto& [position, version] : history.versions) {
      for (const Pack& pack : version->record.packs) unverified_packs_.insert(pack.id);
    }
  }
}

void OutputCatalog::replace_packs(const PackTable& packs) {
  if (packs.empty()) return;
  for (const Segment& segment : segments_) {
    for (const VersionPointer& version : segment.versions) {
      for (Pack& pack : version->record.packs) {
        const auto replacement = packs.find(pack.id);
        if (replacement == packs.end()) continue;
        version->is_changed |= !std::ranges::is_permutation(pack.holders, replacement->second.holders);
        pack = replacement->second;
      }
    }
  }
}

void OutputCatalog::forget_version(const Version& version) {
  const auto history = histories_.find(version.target);
  if (history == histories_.end()) return;
  const auto entry = history->second.versions.find(version.position);
  if (entry != history->second.versions.end() && entry->second.get() == &version) history->second.versions.erase(entry);
  if (history->second.versions.empty()) histories_.erase(history);
}

// Only its segment and its path's history refer to it, and an EncodedVersion has all of its state.
bool OutputCatalog::is_encodable(const VersionPointer& version) const {
  const OutputRecord& record = version->record;
  if (version.use_count() != 2 || version->has_copies || !record.is_shared || !record.is_released ||
      record.end_position != 0 || !record.delivery.disk_token.empty() || !record.history_stamp.empty() ||
      !record.base_stamp.empty() || version->is_changed || !version->is_placed || version->change_position != 0 ||
      !version->program_modes.empty())
    return false;
  const auto history = histories_.find(version->target);
  return history != histories_.end() && history->second.versions.size() == 1 &&
         history->second.versions.begin()->second == version &&
         history->second.published_position.value_or(version->position) == version->position;
}

void OutputCatalog::encode_versions(Segment& segment) {
  const auto encode_version = [&](const VersionPointer& version) {
    if (!is_encodable(version)) return false;
    const Path& target = version->target;
    if (segment.encoded_count++ == 0) segment.id = ++last_segment_id_;
    encoded_targets_.emplace(hash_value(target), segment.id);
    DirectorySample& sample = encoded_directories_[target.parent_path() / ""];
    sample = {target.filename(), version->record.path, sample.are_all_listed && version->is_listed};
    const bool is_published = histories_.extract(target).mapped().published_position.has_value();
    append_encoded(segment.encoded_versions, EncodedVersion{target, version->record, is_published, version->is_listed});
    return true;
  };
  if (std::erase_if(segment.versions, encode_version) == 0) return;
  segment.versions.shrink_to_fit();
  segment.encoded_versions.shrink_to_fit();
}

void OutputCatalog::decode_versions(Segment& segment) {
  if (segment.encoded_count == 0) return;
  std::string header;
  append_array_header(header, std::exchange(segment.encoded_count, 0));
  for (auto& entry : decode<std::vector<EncodedVersion>>(header + std::exchange(segment.encoded_versions, {}))) {
    const auto version = std::make_shared<Version>(Version{entry.target, entry.record.position, entry.record, false});
    version->is_placed = true;
    version->is_listed = entry.is_listed;
    PathHistory& history = histories_[version->target];
    history.versions[version->position] = version;
    if (entry.is_published) history.published_position = version->position;
    segment.versions.push_back(version);
    const auto [first, last] = encoded_targets_.equal_range(hash_value(version->target));
    encoded_targets_.erase(std::find_if(first, last, [&](const auto& other) { return other.second == segment.id; }));
  }
  segment.id = 0;
}

void OutputCatalog::decode_version(const Path& target) {
  if (encoded_targets_.empty()) return;
  const std::size_t hash = hash_value(target);
  for (auto entry = encoded_targets_.find(hash); entry != encoded_targets_.end(); entry = encoded_targets_.find(hash))
    decode_versions(*std::ranges::find(segments_, entry->second, &Segment::id));
}

void OutputCatalog::decode_directory(const Path& directory) {
  const std::string prefix = directory / "";
  const auto entry = encoded_directories_.lower_bound(prefix);
  if (entry == encoded_directories_.end() || !entry->first.starts_with(prefix)) return;
  for (Segment& segment : segments_) decode_versions(segment);
  encoded_directories_.clear();
}

void OutputCatalog::decode_all_versions() {
  const std::scoped_lock lock(*monitor_);
  decode_directory("/");
}

std::vector<std::pair<Path, std::string>> OutputCatalog::sample_encoded_versions(bool is_all) {
  const std::scoped_lock lock(*monitor_);
  std::vector<std::pair<Path, std::string>> samples;
  for (auto& [directory, sample] : encoded_directories_) {
    if (!std::exchange(sample.are_all_listed, true) || is_all)
      samples.emplace_back(directory + sample.name, sample.path);
  }
  return samples;
}

void OutputCatalog::end_nested_versions(const Version& store) {
  decode_directory(store.target);
  for (auto history = histories_.upper_bound(store.target);
       history != histories_.end() && files::is_within(history->first.native(), store.target.native()); ++history) {
    for (const auto& [position, nested] : history->second.versions) {
      if (position >= store.position || !nested->is_in_checkpoints() || nested->record.end_position != 0) continue;
      nested->record.end_position = store.position;
      nested->is_changed = true;
    }
  }
}

std::vector<OutputCatalog::VersionPointer> OutputCatalog::take_new_versions(std::uint64_t position) {
  std::ranges::sort(new_versions_, {}, [](const VersionPointer& version) { return version->position; });
  const auto first_later =
      std::ranges::find_if(new_versions_, [&](const VersionPointer& version) { return version->position >= position; });
  std::vector<VersionPointer> versions(new_versions_.begin(), first_later);
  new_versions_.erase(new_versions_.begin(), first_later);
  for (const VersionPointer& version : versions) {
    std::vector<Path> link_paths;
    for (auto link = links_.lower_bound(version->target);
         link != links_.end() && files::is_within(link->first.native(), version->target.native()); ++link) {
      if (!version->record.is_program_file) link_paths.push_back(link->first);
    }
    for (const Path& path : link_paths) remove_link(path, version->position);

    if (version->record.is_directory() && version->record.base_stamp.empty()) end_nested_versions(*version);

    auto& history = histories_.at(version->target).versions;
    const auto entry = history.find(version->position);
    if (entry == history.begin()) continue;
    Version& previous = *std::prev(entry)->second;
    if (previous.is_in_checkpoints() && previous.record.end_position == 0) {
      previous.record.end_position = version->position;
      previous.is_changed = true;
    }
  }
  return versions;
}

// The failure of a member starts a new epoch, which repairs all packs. Within an epoch it suffices to verify the copies
// on other nodes, which may leave unnoticed, and a few more in rotation against silent corruption.
PackTable OutputCatalog::select_packs_to_verify(std::size_t required_copy_count) {
  std::set<NodeId> member_ids;
  for (const StoragePeer& member : options_.members) member_ids.insert(member.id);
  const auto is_verified = [&](const Pack& pack) {
    return pack.holders.size() >= required_copy_count && !unverified_packs_.contains(pack.id) &&
           std::ranges::all_of(pack.holders, [&](NodeId id) { return member_ids.contains(id); });
  };
  const Duration scrub_period =
      scrub_time_per_pack * std::max<std::int64_t>(1, options_.members.size() / max_full_rate_node_count);
  const std::size_t scrubbed_count =
      std::min<std::size_t>((clock_.get_time() - scrub_time_) / scrub_period, max_scrubbed_pack_count);
  if (scrubbed_count != 0) scrub_time_ = clock_.get_time();

  PackTable packs;
  std::vector<const Pack*> verified_packs;
  for (const Segment& segment : segments_) {
    for (const VersionPointer& version : segment.versions) {
      for (const Pack& pack : version->record.packs) {
        if (!is_verified(pack)) {
          insert_packs(packs, {&pack, 1});
        } else if (verified_packs.empty() || verified_packs.back()->id != pack.id) {
          verified_packs.push_back(&pack);
        }
      }
    }
  }
  unverified_packs_.clear();
  for (std::size_t count = std::min(scrubbed_count, verified_packs.size()); count != 0; --count) {
    insert_packs(packs, {verified_packs[scrub_cursor_++ % verified_packs.size()], 1});
  }
  return packs;
}

std::vector<OutputCatalog::VersionPointer> OutputCatalog::take_changed_segments() {
  const auto is_changed = [](const Segment& segment) {
    return segment.stored.records.empty() || std::ranges::any_of(segment.versions, [](const VersionPointer& version) {
             return version->is_changed || !version->is_in_checkpoints();
           });
  };
  std::vector<VersionPointer> versions;
  const auto take_segments = [&](const auto& is_selected) {
    for (Segment& segment : segments_) {
      if (is_selected(segment)) decode_versions(segment);
    }
    std::erase_if(segments_, [&](const Segment& segment) {
      if (!is_selected(segment)) return false;
      for (const VersionPointer& version : segment.versions) {
        version->is_in_checkpoints() ? versions.push_back(version) : forget_version(*version);
      }
      return true;
    });
  };
  take_segments(is_changed);
  if (!versions.empty()) {
    take_segments([](const Segment& segment) { return get_total_size(segment.stored.records) < segment_bytes; });
  }
  return versions;
}

std::vector<OutputSegment> OutputCatalog::write_segments(std::uint64_t position, ReplicatedStore& store,
                                                         PackReplicator& replicator, PackWriter& writer) {
  std::unique_lock lock(*monitor_);
  if (auto versions = take_new_versions(position); !versions.empty()) segments_.push_back({{}, std::move(versions)});
  for (const Segment& segment : segments_) {
    // A fast-forward may reach this checkpoint before the program's changes at its position.
    for (const VersionPointer& version : segment.versions) {
      if (!version->has_path() && version->change_position < position) take_copies(*version);
    }
  }
  PackTable packs = select_packs_to_verify(store.get_required_copy_count());
  lock.unlock();
  for (auto& [id, pack] : packs) replicator.repair_pack(pack);
  lock.lock();
  replace_packs(packs);

  std::vector<VersionPointer> versions = take_changed_segments();
  for (auto version = versions.begin(); version != versions.end();) {
    Segment segment;
    std::string records;
    std::size_t record_count = 0;
    PackTable segment_packs;
    for (; version != versions.end() && records.size() < segment_bytes; ++version) {
      segment.versions.push_back(*version);
      if (!(*version)->is_in_checkpoints()) continue;
      (*version)->is_changed = false;
      append_encoded(records, (*version)->get_record());
      ++record_count;
      insert_packs(segment_packs, (*version)->record.packs);
    }
    lock.unlock();
    std::string header;
    append_array_header(header, record_count);
    std::vector<Pack> pack_list;
    for (auto& [id, pack] : segment_packs) pack_list.push_back(std::move(pack));
    store.check_output_spread(pack_list);
    segment.stored = {writer.append_blob(header + records), writer.append_blob(encode(pack_list))};
    lock.lock();
    segments_.push_back(std::move(segment));
  }
  versions.clear();
  for (Segment& segment : segments_) encode_versions(segment);
  std::vector<OutputSegment> stored_segments(segments_.size());
  std::ranges::transform(segments_, stored_segments.begin(), &Segment::stored);
  return stored_segments;
}

}  // namespace reprise::output
