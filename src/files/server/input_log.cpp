#include "files/server/input_log.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>

#include "files/server/system_files.hpp"

namespace reprise::files {

namespace fs = std::filesystem;

/// Tasks list a directory in nearly the order of their positions.
constexpr std::size_t max_listing_position_count = 4096;
/// A recovery takes this much longer at most, if the program was still waiting for a file that has appeared.
constexpr std::chrono::minutes max_repeated_wait(1);
constexpr off_t reserve_bytes = off_t{128} << 10;

void InputLog::start_epoch() {
  if (std::exchange(file_epoch_, role_.epoch) == role_.epoch) return;
  file_ = Descriptor();
  lookups_.clear();
  polled_paths_.clear();
  links_.clear();
  listings_.clear();
  own_histories_.clear();
  load_directory(options_.directory, role_.epoch, own_histories_);
}

void InputLog::open_file() {
  fs::create_directories(options_.directory);
  const std::string path = fmt::format("{}/{}", options_.directory, role_.epoch);
  file_ = Descriptor(check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
  file_size_ = reserved_size_ = lseek(file_.get(), 0, SEEK_END);
}

off_t InputLog::write_entry(EntryType type, const Numbers& numbers, const std::string& path, const std::string& text,
                            std::optional<off_t> offset) try {
  if (options_.directory.empty()) return 0;
  if (file_.get() < 0) open_file();
  const std::string entry =
      fmt::format("{} {:016x} {}{}{}{}", static_cast<char>(type), fmt::join(numbers, " "), path, '\0', text, '\0');
  if (!offset) offset = file_size_;
  // With this space, the run outlasts a disk that is full for a while.
  if (file_size_ + reserve_bytes / 2 > reserved_size_ &&
      fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, file_size_, reserve_bytes) == 0)
    reserved_size_ = file_size_ + reserve_bytes;
  for (std::size_t size = 0; size != entry.size();) {
    size += check_system_call(
        pwrite(file_.get(), &entry[size], entry.size() - size, *offset + static_cast<off_t>(size)), "write");
  }
  file_size_ = std::max<off_t>(file_size_, *offset + std::ssize(entry));
  return *offset;
} catch (const std::system_error& error) {
  throw_disk_error(error.code().value(),
                   fmt::format("cannot record the use of {} in {}: {}", shorten_path(path, working_directory_),
                               options_.directory, error.code().message()));
}

const InputLog::History& InputLog::get_own_history(const std::string& path) const {
  static const History empty_history;
  const auto history = own_histories_.find(path);
  return history != own_histories_.end() ? history->second : empty_history;
}

void InputLog::add_read(const std::string& path, const Fingerprint& fingerprint) {
  start_epoch();
  if (get_own_history(path).fingerprint) return;
  const auto time = static_cast<std::uint64_t>(fingerprint.modification_time);
  write_entry(EntryType::read, {fingerprint.size, fingerprint.hash, time, fingerprint.token}, path);
}

void InputLog::write_lookup(const std::string& path, bool exists) {
  auto& [positions, repeat_count, offset, start_time] = lookups_[path][exists];
  // A repeat of look-ups that always had this result adds nothing, unless it ends a wait.
  const std::array<Interval, 2>& logged = get_own_history(path).lookups;
  const Lookup& opposite = lookups_[path][!exists];
  const bool has_one_result = logged[!exists].first == max_position && opposite.repeat_count == 0;
  if (!offset && has_one_result && logged[exists].contains(positions.first) &&
      logged[exists].contains(positions.last) &&
      (positions.last != logged[exists].last ||
       ((logged[exists].is_wait || !positions.is_wait) && positions.miss_count <= logged[exists].miss_count)))
    return;
  const std::uint64_t wait_code = 2 * positions.miss_count + (positions.is_wait ? 1 : 0);
  offset = write_entry(EntryType::lookup, {exists, positions.first, positions.last, wait_code}, path, "", offset);
  if (opposite.repeat_count != 0 && !opposite.offset) write_lookup(path, !exists);
}

std::uint64_t InputLog::add_lookup(const std::string& path, bool exists, const Caller& caller) {
  start_epoch();
  auto& [positions, repeat_count, offset, start_time] = lookups_[path][exists];
  const auto now = std::chrono::steady_clock::now();
  const bool is_task = caller.scope == Scope::task;
  if (!positions.contains(caller.position)) {
    positions = {std::min(positions.first, caller.position), std::max(positions.last, caller.position), is_task};
    repeat_count = 1;
    start_time = now;
    if (is_task) polled_paths_.emplace(path, exists);
  } else if (caller.position == positions.last && ++repeat_count == min_poll_count) {
    positions.is_wait = true;
    // A task may wait while the program makes further launches.
    if (is_task) polled_paths_.erase({path, exists});
    if (!is_task) polled_paths_.emplace(path, exists);
  } else if (caller.position != positions.last || positions.miss_count == 0) {
    return caller.position == positions.last ? repeat_count : 0;
  }
  const bool is_long_wait = positions.is_wait && now - start_time >= max_repeated_wait;
  positions.miss_count = !is_long_wait && !is_task && !exists ? repeat_count : 0;
  write_lookup(path, exists);
  return repeat_count;
}

bool InputLog::has_unrepeated_miss(const std::string& path, std::uint64_t position, bool has_all_logs) {
  const History& history = get_history(path);
  const auto& [absent, present] = history.lookups;
  if (!absent.contains(position) || present.first <= position || history.is_changed_by_run) return false;
  if (position != absent.last) return has_all_logs;
  if (absent.miss_count == 0 || (!absent.is_wait && !has_all_logs)) return false;
  start_epoch();
  const Lookup& repeat = lookups_[path][0];
  // A repeat that depends on the clock may make fewer look-ups, and then wait for the file in another way.
  return repeat.positions.last != position || repeat.repeat_count == 0 ||
         (repeat.repeat_count < absent.miss_count &&
          std::chrono::steady_clock::now() - repeat.start_time < 2 * max_repeated_wait);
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
  start_epoch();
  if (links_.insert(path).second && get_own_history(path).link_target != target)
    write_entry(EntryType::link, {}, path, target);
}

void InputLog::add_listing(const std::string& directory, std::uint64_t position, const Names& names) {
  start_epoch();
  Listings& listings = listings_[directory];
  const std::uint64_t index = listings.counts[position]++;
  if (listings.counts.size() > max_listing_position_count) listings.counts.erase(listings.counts.begin());
  const auto& logged = get_own_history(directory).listings;
  if (const auto first_run = logged.find(position); first_run != logged.end() && index < first_run->second.size())
    return;
  const bool has_names = std::exchange(listings.last_names, names) != names;
  write_entry(EntryType::listing, {position, has_names, index}, directory,
              has_names ? fmt::to_string(fmt::join(names, "/")) : "");
}

void InputLog::add_change(const std::string& path) {
  if (!role_.is_executing) return;
  start_epoch();
  if ((lookups_.erase(path) != 0 || histories_.contains(path) || listings_.contains(get_parent_path(path))) &&
      !get_own_history(path).is_changed_by_run)
    write_entry(EntryType::change, {}, path);
}

void InputLog::load_entries(const std::string& log_path, Histories& histories) {
  std::ifstream stream(log_path);
  char type = 0;
  Numbers numbers{};
  std::string path;
  std::string text;
  std::map<std::string, std::shared_ptr<const Names>> last_listings;
  std::map<std::string, bool> first_results;
  while (stream >> type >> std::hex >> numbers[0] >> numbers[1] >> numbers[2] >> numbers[3] &&
         std::getline(stream.ignore(), path, '\0') && std::getline(stream, text, '\0').good()) {
    History& history = histories[path];
    switch (static_cast<EntryType>(type)) {
      case EntryType::read:
        if (!history.fingerprint)
          history.fingerprint = {numbers[0], numbers[1], static_cast<std::int64_t>(numbers[2]), numbers[3]};
        break;
      case EntryType::lookup: {
        const bool exists = numbers[0] != 0;
        history.has_both_results_in_one_log |= first_results.try_emplace(path, exists).first->second != exists;
        Interval& positions = history.lookups[exists];
        if (numbers[2] > positions.last) positions = {positions.first, numbers[2]};
        positions.first = std::min(positions.first, numbers[1]);
        if (numbers[2] != positions.last) break;
        positions.is_wait |= numbers[3] % 2 != 0;
        positions.miss_count = std::max(positions.miss_count, numbers[3] / 2);
        break;
      }
      case EntryType::link:
        history.link_target = text;
        break;
      case EntryType::listing: {
        auto& names = last_listings[path];
        if (numbers[1] != 0 || !names) names = std::make_shared<Names>(absl::StrSplit(text, '/', absl::SkipEmpty()));
        // The logs of other nodes and epochs have the same listings, or the first of them.
        if (auto& listings = history.listings[numbers[0]]; numbers[2] >= listings.size()) listings.push_back(names);
        break;
      }
      case EntryType::change:
        history.is_changed_by_run = true;
    }
  }
}

void InputLog::load_directory(const std::string& directory, std::uint64_t end_epoch, Histories& histories) {
  std::set<std::uint64_t> epochs;  // A later one omits the entries of the earlier ones.
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    epochs.insert(std::strtoull(entry->path().filename().c_str(), nullptr, 10));
  for (const std::uint64_t epoch : epochs) {
    if (epoch < end_epoch) load_entries(fmt::format("{}/{}", directory, epoch), histories);
  }
}

InputLog::Histories& InputLog::get_histories() {
  if (std::exchange(end_epoch_, role_.epoch) == role_.epoch) return histories_;
  histories_.clear();
  for (const std::string& directory : options_.readable_directories) load_directory(directory, role_.epoch, histories_);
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

void InputLog::add_mark(Mark mark, const std::string& path, std::uint64_t value) {
  if (!options_.directory.empty()) journal_.write_note(get_note_name(mark, path), value);
}

std::optional<std::uint64_t> InputLog::read_mark(Mark mark, const std::string& path) {
  return journal_.read_note(get_note_name(mark, path));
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

std::int64_t InputLog::get_settled_time() { return std::max(share_start_time(), settled_time_); }

bool InputLog::is_excluded(const std::string& path) {
  return !path.empty() && (has_mark(Mark::excluded, path) || is_excluded(get_parent_path(path)));
}

}  // namespace reprise::files
