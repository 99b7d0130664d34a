#include "files/server/input_log.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>

namespace reprise::files {

namespace fs = std::filesystem;

void InputLog::open_file() {
  if (std::exchange(file_epoch_, role_.epoch) == role_.epoch || options_.directory.empty()) return;
  std::error_code ignored;
  fs::create_directories(options_.directory, ignored);
  file_ = Descriptor(
      open(fmt::format("{}/{}", options_.directory, role_.epoch).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  file_size_ = lseek(file_.get(), 0, SEEK_END);
  lookups_.clear();
  polled_paths_.clear();
  links_.clear();
  last_listings_.clear();
}

off_t InputLog::write_entry(EntryType type, const Numbers& numbers, const std::string& path, const std::string& text,
                            std::optional<off_t> offset) {
  const std::string entry =
      fmt::format("{} {:016x} {}{}{}{}", static_cast<char>(type), fmt::join(numbers, " "), path, '\0', text, '\0');
  if (!offset) offset = std::exchange(file_size_, file_size_ + std::ssize(entry));
  if (pwrite(file_.get(), entry.data(), entry.size(), *offset) != std::ssize(entry)) file_ = Descriptor();
  return *offset;
}

void InputLog::add_read(const std::string& path, const Fingerprint& fingerprint) {
  open_file();
  const auto time = static_cast<std::uint64_t>(fingerprint.modification_time);
  write_entry(EntryType::read, {fingerprint.size, fingerprint.hash, time, fingerprint.token}, path);
}

void InputLog::write_lookup(const std::string& path, bool exists) {
  auto& [positions, repeat_count, offset] = lookups_[path][exists];
  offset =
      write_entry(EntryType::lookup, {exists, positions.first, positions.last, positions.is_wait}, path, "", offset);
}

std::uint64_t InputLog::add_lookup(const std::string& path, bool exists, const Caller& caller) {
  open_file();
  auto& [positions, repeat_count, offset] = lookups_[path][exists];
  const bool is_task = caller.scope == Scope::task;
  if (!positions.contains(caller.position)) {
    positions = {std::min(positions.first, caller.position), std::max(positions.last, caller.position), is_task};
    repeat_count = 1;
    if (is_task) polled_paths_.emplace(path, exists);
  } else if (caller.position == positions.last && ++repeat_count == min_poll_count) {
    positions.is_wait = true;
    // A task may wait while the program makes further launches.
    if (is_task) polled_paths_.erase({path, exists});
    if (!is_task) polled_paths_.emplace(path, exists);
  } else {
    return caller.position == positions.last ? repeat_count : 0;
  }
  write_lookup(path, exists);
  return repeat_count;
}

void InputLog::record_release(std::uint64_t end_position) {
  std::erase_if(polled_paths_, [&](const auto& entry) {
    const auto& [path, exists] = entry;
    if (!lookups_.contains(path)) return true;
    Interval& positions = lookups_[path][exists].positions;
    if (positions.last < end_position && std::exchange(positions.is_wait, false)) write_lookup(path, exists);
    return !positions.is_wait;
  });
}

void InputLog::add_link(const std::string& path, const std::string& target) {
  open_file();
  if (links_.insert(path).second) write_entry(EntryType::link, {}, path, target);
}

void InputLog::add_listing(const std::string& directory, std::uint64_t position, const Names& names) {
  open_file();
  const auto [last, is_first] = last_listings_.try_emplace(directory);
  const bool has_names = std::exchange(last->second, names) != names || is_first;
  write_entry(EntryType::listing, {position, has_names}, directory,
              has_names ? fmt::to_string(fmt::join(names, "/")) : "");
}

void InputLog::add_change(const std::string& path) {
  if (!role_.is_executing) return;
  open_file();
  if (lookups_.erase(path) != 0 || histories_.contains(path) || last_listings_.contains(get_parent_path(path)))
    write_entry(EntryType::change, {}, path);
}

void InputLog::load_entries(const std::string& log_path) {
  std::ifstream stream(log_path);
  char type = 0;
  Numbers numbers{};
  std::string path;
  std::string text;
  std::map<std::string, std::shared_ptr<const Names>> last_listings;
  std::map<std::pair<std::string, std::uint64_t>, std::size_t> listing_counts;
  std::map<std::string, bool> first_results;
  while (stream >> type >> std::hex >> numbers[0] >> numbers[1] >> numbers[2] >> numbers[3] &&
         std::getline(stream.ignore(), path, '\0') && std::getline(stream, text, '\0').good()) {
    History& history = histories_[path];
    switch (static_cast<EntryType>(type)) {
      case EntryType::read:
        if (!history.fingerprint)
          history.fingerprint = {numbers[0], numbers[1], static_cast<std::int64_t>(numbers[2]), numbers[3]};
        break;
      case EntryType::lookup: {
        const bool exists = numbers[0] != 0;
        history.has_both_results_in_one_log |= first_results.try_emplace(path, exists).first->second != exists;
        Interval& positions = history.lookups[exists];
        if (numbers[2] > positions.last) positions.is_wait = false;
        if (numbers[2] >= positions.last) positions.is_wait |= numbers[3] != 0;
        positions = {std::min(positions.first, numbers[1]), std::max(positions.last, numbers[2]), positions.is_wait};
        break;
      }
      case EntryType::link:
        history.link_target = text;
        break;
      case EntryType::listing: {
        auto& names = last_listings[path];
        if (numbers[1] != 0 || !names) names = std::make_shared<Names>(absl::StrSplit(text, '/', absl::SkipEmpty()));
        // The logs of other nodes and epochs have the same listings, or the first of them.
        if (auto& listings = history.listings[numbers[0]]; ++listing_counts[{path, numbers[0]}] > listings.size())
          listings.push_back(names);
        break;
      }
      case EntryType::change:
        history.is_changed_by_run = true;
    }
  }
}

std::map<std::string, InputLog::History>& InputLog::get_histories() {
  if (std::exchange(end_epoch_, role_.epoch) == role_.epoch) return histories_;
  histories_.clear();
  for (const std::string& directory : options_.readable_directories) {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
      if (std::strtoull(entry->path().filename().c_str(), nullptr, 10) < end_epoch_) load_entries(entry->path());
    }
  }
  return histories_;
}

const InputLog::History& InputLog::get_history(const std::string& path) {
  static const History empty_history;
  const auto history = get_histories().find(path);
  return history != histories_.end() ? history->second : empty_history;
}

std::string InputLog::get_note_name(Mark mark, const std::string& path) const {
  const std::string name = shorten_path(path, working_directory_);
  return fmt::format("mark-{}-{:016x}-{:016x}", static_cast<int>(mark), options_.invocation_id,
                     XXH3_64bits(name.data(), name.size()));
}

void InputLog::add_mark(Mark mark, const std::string& path) {
  if (!options_.directory.empty()) journal_.write_note(get_note_name(mark, path), 1);
}

bool InputLog::has_mark(Mark mark, const std::string& path) {
  return journal_.read_note(get_note_name(mark, path)).has_value();
}

const InputLog::Names& InputLog::merge_task_listing(const std::string& directory, const Names& names) {
  constexpr std::size_t max_note_bytes = 1023;  // A note is a symbolic link, and this is the limit of XFS.
  auto& [known_names, note_count] = task_listings_[directory];
  for (auto name = names.begin();; ++note_count) {
    while (name != names.end() && known_names.contains(*name)) ++name;
    const std::string note_name = fmt::format("{}-{}", get_note_name(Mark::listed, directory), note_count);
    std::string text;
    for (auto next = name; next != names.end() && text.size() + next->size() < max_note_bytes; ++next) {
      if (!known_names.contains(*next)) text += *next + '/';
    }
    if (!text.empty()) journal_.write_text_note(note_name, text);
    text = journal_.read_text_note(note_name);  // Another node may have been first.
    if (text.empty()) return known_names;
    known_names.merge(Names(absl::StrSplit(text, '/', absl::SkipEmpty())));
  }
}

std::int64_t InputLog::share_start_time() {
  if (start_time_ != 0) return start_time_;
  const std::string name = get_note_name(Mark::started, working_directory_);
  journal_.write_note(name, options_.start_time);
  return start_time_ = std::min<std::uint64_t>(options_.start_time, journal_.read_note(name).value_or(max_position));
}

bool InputLog::is_excluded(const std::string& path) {
  return !path.empty() && (has_mark(Mark::excluded, path) || is_excluded(get_parent_path(path)));
}

}  // namespace reprise::files
