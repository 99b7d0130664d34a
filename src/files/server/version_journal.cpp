// The journal's directory holds:
//   entries          MessagePack arrays, each after its size and checksum. Only the writer appends to it, if it has one
//   content/NAME     kept files
//   inodes/NUMBER    see get_inode_path()
//   notes/NAME       symbolic links to numbers, and the directories of keep_directory_rights()
//   fence-EPOCH/     see RealFiles
// Its home in the run directory also holds `location`, the paths of the working directory and of the home itself, in
// `markers/` a symbolic link to each result of mark_directory(), in `former-directories/` the path of each earlier
// working directory, `is-copy` once it has been used at another path, and `fork-name` if 0.5.0 has forked it.
#include "files/server/version_journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <random>

#include "encoding/document.hpp"
#include "files/server/moved_paths.hpp"
#include "files/server/system_files.hpp"
#include "platform/file_owner.hpp"

namespace reprise::files {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeptVersion, kind, mode, size, modification_time, version, end_position,
                                   expiry_position, is_permanent, is_complete, is_temporary, content_name, inode,
                                   link_count, is_changed_by_program)

namespace {

/// A symbolic link to the content that the writer has last linked, or is about to link.
constexpr const char* last_content_note_name = "last-content";

namespace fs = std::filesystem;

/// An entry is [type, epoch, path, ...].
enum class EntryType : std::uint8_t { claim, version, removal, listing, progress, attributes };

struct EntryHeader {
  std::uint64_t size;
  std::uint64_t checksum;
};

constexpr std::size_t max_recent_epoch_count = 4;
constexpr const char* entries_name = "entries";
constexpr const char* location_name = "location";
constexpr const char* copy_flag_name = "is-copy";
/// Holds the file name of the home's journal in the working directory.
constexpr const char* fork_record_name = "fork-name";
constexpr const char* markers_name = "markers";
constexpr const char* former_directories_name = "former-directories";
constexpr const char* start_time_note_name = "start-time";

/// Each checkpoint of `epoch` that follows this note also follows an fsync of the claim.
std::string get_claim_note_name(std::uint64_t epoch) { return fmt::format("claim-{}", epoch); }
std::string get_success_note_name(std::uint64_t epoch) { return fmt::format("success-{}", epoch); }

/// The note is 1 if the entries of `path` also count for `moved_path`.
std::string get_move_note_name(const std::string& path, const std::string& moved_path) {
  const std::string paths = path + '\0' + moved_path;
  return fmt::format("moved-{:016x}", XXH3_64bits(paths.data(), paths.size()));
}

Path get_link_path(const Path& home_directory, const Path& working_directory) {
  if (Path name; std::ifstream(home_directory / fork_record_name) >> name) return working_directory / name.filename();
  return working_directory / fmt::format("{}files-{}", hidden_name_prefix, home_directory.filename().string());
}

/// The file with the names of the journals that `--overwrite` has deleted beside `link`.
Path get_deletion_list_path(const Path& link) {
  return link.parent_path() / fmt::format("{}deleted-journals-{}", hidden_name_prefix, geteuid());
}

/// Where a journal was last used.
struct Location {
  Path working_directory;
  Path home_directory;  ///< Version 0.4.0 did not record it.
};

Location read_location(const Path& home_directory) {
  Location location;
  std::ifstream(home_directory / location_name) >> location.working_directory >> location.home_directory;
  return location;
}

/// Whether `location` is that of another home, which still exists. Its links and markers are not this one's.
bool is_location_of_original(const Location& location, const Path& home_directory) {
  std::error_code error;
  if (!exists(location.home_directory, error) || equivalent(location.home_directory, home_directory, error))
    return false;
  // Two mounts of one directory have different device numbers.
  const std::string probe_name = fmt::format("probe-{:08x}", std::random_device()());
  create_directory(home_directory / probe_name, error);
  const bool is_same_directory = exists(location.home_directory / probe_name, error);
  remove(home_directory / probe_name, error);
  return !is_same_directory;
}

/// The agents of a machine may replace one path at the same time.
void replace_path(const Path& path, const std::function<void(const Path&)>& create) {
  const Path temporary_path = fmt::format("{}.{:08x}", path.string(), std::random_device()());
  create(temporary_path);
  std::error_code error;
  rename(temporary_path, path, error);
  if (error) remove(temporary_path, error);
}

/// Returns false if `directory` exists. It is never empty, since a resume takes that for a copy of an unreadable one.
bool create_journal_directory(const Path& directory) {
  std::error_code error;
  if (exists(directory, error)) return false;
  const Path temporary_path = fmt::format("{}.{:08x}", directory.string(), std::random_device()());
  // The kept files may come from a private directory.
  const bool is_created = mkdir(temporary_path.c_str(), 0700) == 0 && std::ofstream(temporary_path / location_name) &&
                          rename(temporary_path.c_str(), directory.c_str()) == 0;
  if (!is_created) remove_all(temporary_path, error);
  return is_created;
}

/// Notices that the case or the run directory has been copied or moved.
void update_location(const Path& home_directory, const Path& working_directory) {
  const Location location = read_location(home_directory);
  if (location.working_directory == working_directory && location.home_directory == home_directory) return;
  std::error_code error;
  const bool is_same_case = location.working_directory == working_directory;
  if (location.home_directory.empty() ? !location.working_directory.empty() && !is_same_case
                                      : location.home_directory != home_directory) {
    std::ofstream(home_directory / copy_flag_name).close();
    if (is_location_of_original(location, home_directory)) remove_all(home_directory / markers_name, error);
  }
  if (const std::string former = location.working_directory; !former.empty() && !is_same_case) {
    const Path directory = home_directory / former_directories_name;
    create_directory(directory, error);
    replace_path(directory / std::to_string(XXH3_64bits(former.data(), former.size())),
                 [&](const Path& path) { std::ofstream(path) << location.working_directory; });
  }
  replace_path(home_directory / location_name,
               [&](const Path& path) { std::ofstream(path) << working_directory << ' ' << home_directory; });
}

/// A journal that is in the working directory itself belongs to one run directory. Throws Error if that is another one
/// than that of `home_directory`, or has been overwritten.
void check_ownership(const Path& home_directory, const Path& working_directory) {
  const Path link = get_link_path(home_directory, working_directory);
  std::error_code error;
  if (exists(home_directory / entries_name, error)) return;
  std::ifstream deleted_names(get_deletion_list_path(link));
  for (Path name; !exists(link / entries_name, error) && deleted_names >> name;) {
    if (name != link.filename()) continue;
    throw Error(
        fmt::format("cannot resume: --overwrite of another copy of this run directory has deleted {}, which had "
                    "the earlier versions of the run's files. Resume in a copy of the working directory from "
                    "before that, or in a new one with the inputs",
                    link.string()));
  }
  Location owner = read_location(home_directory);
  if (owner.working_directory != working_directory || owner.home_directory == home_directory) return;
  if (const std::string former = owner.home_directory; !is_location_of_original(owner, home_directory)) {
    // The first of the copies of a moved or deleted run directory succeeds it.
    const Path note = link / "notes" / fmt::format("successor-{:016x}", XXH3_64bits(former.data(), former.size()));
    create_symlink(home_directory, note, error);
    owner.home_directory = read_symlink(note, error);
  }
  if (!is_location_of_original(owner, home_directory)) return;
  throw Error(
      fmt::format("cannot resume a copy of {} in the same working directory, because {} belongs to that run "
                  "directory. Copy the working directory too, or use --resume-from in the original",
                  owner.home_directory.parent_path().parent_path().string(), link.string()));
}

/// Creation, unlike a look-up, is never answered from the cache of a network file system.
void create_link(const Path& home_directory, const Path& working_directory) {
  update_location(home_directory, working_directory);
  const Path link = get_link_path(home_directory, working_directory);
  std::error_code error;
  const bool has_entries = exists(home_directory / entries_name, error);
  if (!has_entries && !are_on_same_mount(home_directory / entries_name, link)) {
    create_journal_directory(link);  // Other nodes may share the working directory, but not the run directory.
    return;
  }
  create_symlink(home_directory, link, error);
  // An interrupted run leaves its link. A run and its copy must not follow each other's.
  const Path target = read_symlink(link, error);
  if (has_entries && !error && target != home_directory &&
      (exists(home_directory / copy_flag_name, error) || exists(target / copy_flag_name, error)))
    replace_path(link, [&](const Path& path) { create_symlink(home_directory, path, error); });
}

/// Gives a journal its own file of entries, if `cp -al` has linked that.
void separate_entries(const Path& path) {
  if (hard_link_count(path) > 1)
    write_file_atomically(get_system_disk(), path, read_file(get_system_disk(), path), OpenMode::replace_private);
}

/// Calls `handle_entry` for the complete entries of the file `path` from `offset` on, and advances `offset`.
void read_entries(const Path& path, std::uint64_t& offset,
                  const std::function<void(const nlohmann::json&)>& handle_entry) {
  // A network file system revalidates its cache when a file is opened.
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The file may be far larger than the entries that remain in memory.
  for (std::size_t batch_size = 1 << 16; file.get() >= 0;) {
    const std::uint64_t start_offset = offset;
    const std::string bytes = read_bytes(file, offset, batch_size);
    for (std::string_view rest = bytes; rest.size() >= sizeof(EntryHeader);) {
      EntryHeader header{};
      std::memcpy(&header, rest.data(), sizeof header);
      const std::string_view payload = rest.substr(sizeof header, header.size);
      if (payload.size() != header.size || XXH3_64bits(payload.data(), payload.size()) != header.checksum) break;
      handle_entry(decode_message_pack(payload));
      rest.remove_prefix(sizeof header + payload.size());
      offset += sizeof header + payload.size();
    }
    if (bytes.size() < batch_size) return;
    if (offset == start_offset) batch_size *= 2;
  }
}

std::vector<Path> list_paths(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    paths.push_back(*entry);
  return paths;
}

/// Skips a file that was released, a symbolic link, an unreadable directory and a file system without fsync.
void sync_path(const Path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (file.get() < 0 ? errno == ENOENT || errno == ELOOP || errno == EACCES : fsync(file.get()) == 0 || errno == EINVAL)
    return;
  throw Error(fmt::format("cannot keep the earlier versions of files: fsync of {} has failed: {}", path.string(),
                          std::generic_category().message(errno)));
}

/// False if both paths exist, and differ by more than a copy and its original do once one of them has been continued.
bool resembles_file(const std::string& path, const std::string& original_path) try {
  const FileAttributes file = read_attributes(path);
  const FileAttributes original = read_attributes(original_path);
  if (!file.exists() || !original.exists()) return true;
  if (file.kind != original.kind) return false;
  if (file.kind == FileKind::regular) return is_prefix_of(path, original_path) || is_prefix_of(original_path, path);
  if (!file.is_directory()) return true;
  const auto entries = read_directory(path);
  const auto original_entries = read_directory(original_path);
  return std::ranges::includes(original_entries, entries);
} catch (const std::system_error&) {
  return false;
}

void remove_markers(const Path& home_directory) {
  std::error_code error;
  for (const Path& link : list_paths(home_directory / markers_name)) remove(read_symlink(link, error), error);
}

}  // namespace

VersionJournal::VersionJournal(const Path& parent_directory, const std::string& history_id,
                               std::string working_directory, TemporaryFileRemover remove_temporary_file)
    : home_directory_(parent_directory / fmt::format("{:016x}", XXH3_64bits(history_id.data(), history_id.size()))),
      working_directory_(std::move(working_directory)),
      remove_temporary_file_(std::move(remove_temporary_file)) {}

// A process that only reads must work on a full disk, so errors appear when the writer appends.
void VersionJournal::open_directory() {
  if (!directory_.empty()) return;
  std::error_code error;
  fs::create_directories(home_directory_.parent_path(), error);
  if (create_journal_directory(home_directory_)) remove_journals(home_directory_.parent_path(), home_directory_);
  check_ownership(home_directory_, working_directory_);
  create_link(home_directory_, working_directory_);
  const Path link = get_link_path(home_directory_, working_directory_);
  directory_ = canonical(link, error);
  if (!error && directory_ != home_directory_ && belongs_to_other_user(link)) {
    directory_.clear();
    throw Error(
        fmt::format("cannot keep the earlier versions of files in {}, which belongs to another user", link.string()));
  }
  is_linked_ = !error;
  if (error) directory_ = home_directory_;
  for (const Path& path : list_paths(home_directory_ / former_directories_name)) {
    if (Path former; std::ifstream(path) >> former && former != working_directory_) former_directories_.insert(former);
  }
  create_directories();
}

bool VersionJournal::create_directories() {
  for (const Path& path :
       {directory_.parent_path(), directory_, directory_ / "content", directory_ / "inodes", directory_ / "notes"}) {
    if (access(path.c_str(), F_OK) != 0 && mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return false;
  }
  return Descriptor(open((directory_ / entries_name).c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600)).get() >= 0;
}

bool VersionJournal::is_of_working_directory() const {
  return read_location(home_directory_).working_directory == working_directory_;
}

std::uint64_t VersionJournal::get_token() {
  if (token_ == 0) {
    std::random_device device;
    token_ = std::uniform_int_distribution<std::uint64_t>(1)(device);
    try_write_note("token", token_);
    token_ = read_note("token").value_or(token_);
  }
  return token_;
}

std::int64_t VersionJournal::read_start_time() { return read_note(start_time_note_name).value_or(0); }

std::string VersionJournal::get_note_path(const std::string& name) {
  open_directory();
  return directory_ / "notes" / name;
}

void VersionJournal::create_note(const std::string& name, const std::string& text) {
  const std::string path = get_note_path(name);
  const auto try_create = [&] { return symlink(text.c_str(), path.c_str()) == 0 || errno == EEXIST; };
  if (try_create()) return;
  // The disk may have been full when the journal was opened.
  if (errno == ENOENT && create_directories() && try_create()) return;
  const std::system_error error(errno, std::generic_category());
  // Some file systems test the quota first.
  if (read_text_note(name).empty()) throw_write_error(error);
}

void VersionJournal::write_note(const std::string& name, std::uint64_t value) {
  create_note(name, std::to_string(value));
}

void VersionJournal::try_write_note(const std::string& name, std::uint64_t value) {
  std::ignore = symlink(std::to_string(value).c_str(), get_note_path(name).c_str());
}

void VersionJournal::record_success(std::uint64_t epoch) try {
  write_note(get_success_note_name(epoch), 1);
} catch (const std::exception&) {
  // The first node to exit removes an unused journal from a shared working directory: see unlink_journals().
  if (directory_ == home_directory_ || read_note(usage_note_name)) throw;
}

bool VersionJournal::has_succeeded(std::uint64_t epoch) { return read_note(get_success_note_name(epoch)).has_value(); }

std::int64_t VersionJournal::read_last_success_time() {
  for (std::uint64_t epoch = writer_epoch_; epoch != 0; --epoch) {
    if (has_succeeded(epoch)) return read_attributes(get_note_path(get_success_note_name(epoch))).modification_time;
  }
  return 0;
}

void VersionJournal::write_text_note(const std::string& name, const std::string& text) {
  if (!text.empty()) create_note(name, text);
  unsynced_paths_.insert(directory_ / "notes");
}

std::string VersionJournal::read_text_note(const std::string& name) {
  std::error_code error;
  std::string text = fs::read_symlink(get_note_path(name), error);
  if (error == std::errc::io_error || error == std::errc::not_enough_memory)
    throw std::system_error(error, "cannot read a note in " + directory_.string());
  return text;
}

std::optional<std::uint64_t> VersionJournal::read_note(const std::string& name) {
  const std::string text = read_text_note(name);
  return text.empty() ? std::nullopt : std::optional(std::strtoull(text.c_str(), nullptr, 10));
}

bool VersionJournal::read_new_entries(const std::string& path) {
  open_directory();
  bool is_concerned = false;
  const auto handle_entry = [&](const nlohmann::json& entry) {
    apply_entry(entry);
    const std::string entry_path = expand_path(entry.at(2), working_directory_);
    is_concerned |= entry.at(0) == EntryType::claim || is_within(path, entry_path) || is_within(entry_path, path);
  };
  read_entries(directory_ / entries_name, read_size_, [&](const nlohmann::json& entry) {
    handle_entry(entry);
    if (former_directories_.empty()) return;
    for (const std::string& moved_path : list_moved_files(entry.at(2))) {
      nlohmann::json moved_entry = entry;
      moved_entry.at(2) = moved_path;
      handle_entry(moved_entry);
    }
  });
  // Until this epoch has a writer, the last one may be that of another branch.
  if (!std::exchange(is_start_selected_, true) && writer_epoch_ < own_epoch_)
    switch_branch(epoch_tree_.get_branch(start_checkpoint_.epoch), start_checkpoint_.position);
  return is_concerned;
}

void VersionJournal::select_start(std::uint64_t epoch, CheckpointKey checkpoint) {
  own_epoch_ = epoch;
  start_checkpoint_ = checkpoint;
  is_start_selected_ = false;
}

void VersionJournal::insert_version(KeptVersion version) {
  expiring_versions_.erase({version.path, version.version});
  if (!version.content_name.empty() && !version.is_permanent && version.expiry_position != max_position)
    expiring_versions_.emplace(version.path, version.version);
  KeptVersion& entry = versions_[version.path][version.version];
  entry = std::move(version);
}

void VersionJournal::switch_branch(const Branch& branch, std::uint64_t max_version) {
  const auto is_in_branch = [&](const KeptVersion& version) {
    return version.task_epoch == branch.get_epoch(version.version);
  };
  std::vector<KeptVersion> candidates = std::exchange(other_versions_, {});
  for (auto& [path, versions] : versions_) {
    std::erase_if(versions, [&](const auto& entry) {
      if (entry.first > max_version || is_in_branch(entry.second)) return false;
      other_versions_.push_back(entry.second);
      return true;
    });
  }
  for (KeptVersion& version : candidates) {
    if (version.version <= max_version && is_in_branch(version)) {
      insert_version(std::move(version));
    } else {
      other_versions_.push_back(std::move(version));
    }
  }
}

// The first process decides for all, before the writer changes the file.
std::set<std::string> VersionJournal::list_moved_files(const std::string& path) {
  std::set<std::string> moved_paths = list_moved_paths(path, former_directories_, working_directory_);
  std::erase_if(moved_paths, [&](const std::string& moved_path) {
    // In a copy of a copy, the run has last continued the file in another case than that of the entry.
    const auto resembles_former_file = [&](const std::string& former_directory) {
      const std::string former_path = move_path(moved_path, working_directory_, former_directory);
      return read_note(get_move_note_name(path, former_path)) == 1 && resembles_file(moved_path, former_path);
    };
    const std::string name = get_move_note_name(path, moved_path);
    const auto [decision, is_new] = move_decisions_.try_emplace(name);
    if (is_new) {
      if (std::error_code ignored; !read_note(name)) {
        const bool has_moved = is_symlink(Path(get_marker_path(moved_path)), ignored) ||
                               resembles_file(moved_path, path) ||
                               std::ranges::any_of(former_directories_, resembles_former_file);
        write_note(name, has_moved ? 1 : 0);
      }
      decision->second = read_note(name) == 1;
    }
    return !decision->second;
  });
  return moved_paths;
}

bool VersionJournal::belongs_to_original_case(const std::string& path) {
  return !former_directories_.empty() &&
         std::ranges::any_of(list_moved_files(shorten_path(path, working_directory_)),
                             [](const std::string& moved_path) { return read_attributes(moved_path).exists(); });
}

void VersionJournal::check_start_epoch() {
  if (!is_created() || !read_note(get_claim_note_name(start_checkpoint_.epoch))) return;
  read_new_entries({});
  if (writer_epoch_ >= start_checkpoint_.epoch || writer_epoch_ == 0) return;
  throw Error(fmt::format(
      "cannot resume: the checkpoint is of epoch {}, but {} ends with epoch {}. A backup seems to be unpacked over a "
      "later state of the case; unpack it into an empty directory",
      start_checkpoint_.epoch, (directory_ / entries_name).string(), writer_epoch_));
}

Path VersionJournal::find_directory() const {
  std::error_code error;
  const Path link = get_link_path(home_directory_, working_directory_);
  return is_directory(symlink_status(link, error)) ? link : home_directory_;
}

std::uint64_t VersionJournal::read_last_epoch() const {
  std::uint64_t offset = 0;
  std::uint64_t epoch = 0;
  read_entries(find_directory() / entries_name, offset,
               [&](const nlohmann::json& entry) { epoch = std::max<std::uint64_t>(epoch, entry.at(1)); });
  return epoch;
}

void VersionJournal::apply_entry(const nlohmann::json& entry) {
  const std::uint64_t epoch = entry.at(1);
  if (epoch < writer_epoch_) return;
  writer_epoch_ = epoch;
  recent_epochs_.insert(epoch);
  if (recent_epochs_.size() > max_recent_epoch_count) recent_epochs_.erase(recent_epochs_.begin());
  const std::string path = expand_path(entry.at(2), working_directory_);
  switch (entry.at(0).get<EntryType>()) {
    case EntryType::claim:  // The tasks after the checkpoint write their files again.
      epoch_tree_.add_epoch(epoch, entry.at(3),
                            entry.size() > 4 ? std::optional(entry.at(4).get<std::uint64_t>()) : std::nullopt);
      writer_branch_ = epoch_tree_.get_branch(epoch);
      switch_branch(writer_branch_, max_position);
      is_start_selected_ = false;
      [[fallthrough]];
    case EntryType::progress:
      writer_position_ = entry.at(3);
      break;
    case EntryType::version: {
      KeptVersion version = entry.at(3);
      version.path = path;
      version.epoch = epoch;
      version.task_epoch = writer_branch_.get_epoch(version.version);
      insert_version(std::move(version));
      break;
    }
    case EntryType::attributes:
      first_attributes_[entry.at(3)] = {{FileKind::regular, entry.at(4), 0, entry.at(5)}, path};
      break;
    case EntryType::removal:
      versions_.erase(path);
      break;
    case EntryType::listing: {
      auto& listings = listings_[path];
      listings.erase(listings.lower_bound(entry.at(3)), listings.end());
      entry.at(4).get_to(listings[entry.at(3)]);
    }
  }
}

const KeptVersion* VersionJournal::find_version(const std::string& path, std::uint64_t position) const {
  const auto versions = versions_.find(path);
  if (versions == versions_.end()) return nullptr;
  const auto later = versions->second.upper_bound(position);
  if (later == versions->second.begin() || std::prev(later)->second.end_position < position) return nullptr;
  return &std::prev(later)->second;
}

std::set<std::string> VersionJournal::list_removed_outputs(std::uint64_t position) const {
  std::set<std::string> paths;
  const auto add_path = [&](const KeptVersion& version) {
    if (version.is_changed_by_program && version.version > position) paths.insert(version.path);
  };
  std::ranges::for_each(other_versions_, add_path);
  for (const auto& [path, versions] : versions_) {
    for (const auto& [key, version] : versions) add_path(version);
  }
  return paths;
}

std::string VersionJournal::get_content_path(const KeptVersion& version) const {
  return version.content_name.empty() ? "" : directory_ / "content" / version.content_name;
}

const std::set<std::string>* VersionJournal::find_listing(const std::string& directory, std::uint64_t ordinal) const {
  const auto listings = listings_.find(directory);
  if (listings == listings_.end()) return nullptr;
  const auto later = listings->second.upper_bound(ordinal);
  return later == listings->second.begin() ? nullptr : &std::prev(later)->second;
}

const FirstAttributes* VersionJournal::find_first_attributes(std::uint64_t key) const {
  const auto attributes = first_attributes_.find(key);
  return attributes == first_attributes_.end() ? nullptr : &attributes->second;
}

std::string VersionJournal::get_inode_path(std::uint64_t inode) {
  open_directory();
  return directory_ / "inodes" / std::to_string(inode);
}

std::string VersionJournal::get_marker_path(const std::string& path) const {
  return fmt::format("{}/{}writer-{}", get_parent_path(path), hidden_name_prefix, home_directory_.filename().string());
}

void VersionJournal::mark_directory(const std::string& path) {
  if (is_within(path, working_directory_)) return;
  const std::string marker = get_marker_path(path);
  if (symlink(std::to_string(get_token()).c_str(), marker.c_str()) != 0) {
    if (const int error = errno; is_space_error(error) && !read_attributes(marker).exists()) throw_errno(error);
    return;
  }
  std::error_code error;
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory))
    fs::create_symlink("1", get_link_path(home_directory_, directory) / "notes" / other_writer_note_name, error);
  fs::create_directory(home_directory_ / markers_name, error);
  fs::create_symlink(marker, home_directory_ / markers_name / std::to_string(XXH3_64bits(marker.data(), marker.size())),
                     error);
}

bool VersionJournal::is_changed_by_other_writer(const std::string& path) {
  if (is_within(path, working_directory_)) return false;
  const std::string marker = get_marker_path(path);
  struct stat marker_status {};
  struct stat status {};
  std::error_code error;
  return lstat(marker.c_str(), &marker_status) == 0 && fs::read_symlink(marker, error) != std::to_string(get_token()) &&
         lstat(path.c_str(), &status) == 0 &&
         std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) >=
             std::pair(marker_status.st_ctim.tv_sec, marker_status.st_ctim.tv_nsec);
}

void VersionJournal::claim_epoch(std::uint64_t epoch, std::uint64_t start_position) try {
  read_new_entries({});
  if (writer_epoch_ > epoch) throw RetryRequest{};
  if (claimed_epoch_ == epoch) return;
  separate_entries(directory_ / entries_name);
  // A power loss may have torn the last entry.
  if (file_size(directory_ / entries_name) > read_size_) resize_file(directory_ / entries_name, read_size_);
  if (writer_epoch_ == 0) write_note(start_time_note_name, read_modification_time(directory_ / entries_name));
  append_entry({EntryType::claim, epoch, "", start_position, start_checkpoint_.epoch});
  claimed_epoch_ = epoch;
  write_note(get_claim_note_name(epoch), 1);
  unsynced_paths_.insert(directory_ / entries_name);
  for (const Path& path : list_paths(directory_)) {
    if (path.filename().string().starts_with("fence-")) remove_all(path);
  }
  fs::create_directory(get_fence_directory());
  std::uint64_t success_epoch = epoch;
  while (success_epoch != 0 && !has_succeeded(success_epoch)) --success_epoch;
  std::set<std::string> content_names;
  for (const auto& [path, versions] : versions_) {
    for (const auto& [position, version] : versions) {
      content_names.insert(version.content_name);
      if (version.is_temporary && version.epoch > success_epoch && !belongs_to_original_case(path))
        remove_temporary_file_(path);
    }
  }
  for (const KeptVersion& version : other_versions_) content_names.insert(version.content_name);
  for (const Path& path : list_paths(directory_ / "content")) {
    if (!content_names.contains(path.filename())) remove(path);
  }
  // The previous writer may have been killed before a checkpoint made its entries durable, and this one relies on them.
  if (!read_note(usage_note_name)) return;
  unsynced_paths_.insert({directory_ / "content", directory_, directory_.parent_path()});
  for (const Path& path : list_paths(directory_ / "content")) {
    if (std::error_code error; hard_link_count(path, error) == 1) unsynced_paths_.insert(path);
  }
} catch (const std::system_error& error) {
  throw_write_error(error);
}

std::string VersionJournal::get_fence_directory() const { return directory_ / fmt::format("fence-{}", claimed_epoch_); }

void VersionJournal::append_entry(const nlohmann::json& entry) try {
  const std::string payload = encode_message_pack(entry);
  const EntryHeader header{payload.size(), XXH3_64bits(payload.data(), payload.size())};
  const std::string bytes = std::string(reinterpret_cast<const char*>(&header), sizeof header) + payload;
  if (entry.at(1) >= writer_epoch_) separate_entries(directory_ / entries_name);
  const Descriptor file = open_path(directory_ / entries_name, O_WRONLY | O_APPEND);
  if (check_system_call(write(file.get(), bytes.data(), bytes.size()), "write") != std::ssize(bytes))
    throw_errno(ENOSPC);
  read_new_entries({});
  if (entry.at(0) == EntryType::claim || entry.at(0) == EntryType::progress) return;
  if (!read_note(usage_note_name)) {
    write_note(usage_note_name, 1);
    unsynced_paths_.insert({directory_, directory_.parent_path(), directory_.parent_path().parent_path(),
                            home_directory_ / location_name});
  }
  unsynced_paths_.insert(directory_ / entries_name);
} catch (const std::system_error& error) {
  throw_write_error(error);
}

void VersionJournal::throw_write_error(const std::system_error& error) const {
  throw_disk_error(error.code().value(), fmt::format("cannot keep the earlier versions of files in {}: {}",
                                                     directory_.string(), error.what()));
}

void VersionJournal::set_writer_position(std::uint64_t position) {
  append_entry({EntryType::progress, claimed_epoch_, "", position});
}

void VersionJournal::add_version(const KeptVersion& version) {
  append_entry({EntryType::version, claimed_epoch_, shorten_path(version.path, working_directory_), version});
}

void VersionJournal::remove_versions(const std::string& path) {
  append_entry({EntryType::removal, claimed_epoch_, shorten_path(path, working_directory_)});
}

void VersionJournal::clear_temporary_flag(const std::string& path) {
  const KeptVersion* original = find_version(path, 0);
  if (original == nullptr || !original->is_temporary) return;
  KeptVersion version = *original;
  version.is_temporary = false;
  add_version(version);
}

void VersionJournal::add_listing(const std::string& directory, std::uint64_t ordinal,
                                 const std::set<std::string>& names) {
  append_entry({EntryType::listing, claimed_epoch_, shorten_path(directory, working_directory_), ordinal, names});
}

void VersionJournal::add_first_attributes(const std::string& path, std::uint64_t key,
                                          const FileAttributes& attributes) {
  append_entry({EntryType::attributes, claimed_epoch_, shorten_path(path, working_directory_), key, attributes.mode,
                attributes.modification_time});
}

std::optional<std::uint64_t> VersionJournal::count_links_without_last_content(const std::string& path) {
  open_directory();
  struct stat status {};
  if (stat((directory_ / "notes" / last_content_note_name).c_str(), &status) != 0 ||
      FileId{status.st_dev, status.st_ino} != read_file_id(path))
    return std::nullopt;
  return status.st_nlink - 1;
}

std::string VersionJournal::keep_content(const std::string& location, const std::string& path,
                                         KeepingMethod method) try {
  // Several processes may add entries of epoch 0.
  std::string name =
      fmt::format("{}-{}", claimed_epoch_, claimed_epoch_ != 0 ? ++content_count_ : std::random_device()());
  const Path content_path = directory_ / "content" / name;
  if (method != KeepingMethod::copy) {
    const Path note_path = directory_ / "notes" / last_content_note_name;
    unlink(note_path.c_str());
    std::ignore = symlink(("../content/" + name).c_str(), note_path.c_str());
  }
  if (method == KeepingMethod::copy || link(location.c_str(), content_path.c_str()) != 0) {
    if (method == KeepingMethod::link) return "";
    copy_file(location, content_path, path);
    unsynced_paths_.insert(content_path);
  }
  unsynced_paths_.insert(content_path.parent_path());
  return name;
} catch (const std::system_error& error) {
  throw_write_error(error);
}

void VersionJournal::separate_contents(const std::string& path) {
  const FileId id = read_file_id(path);
  const std::string location = get_fence_directory() + "/copy";
  for (const auto& [kept_path, versions] : versions_) {
    for (const auto& [position, version] : versions) {
      if (version.inode != id.second || read_file_id(get_content_path(version)) != id) continue;
      copy_file(path, location, kept_path);
      check_system_call(fsync(open_path(location, O_RDONLY).get()), "cannot write", location);
      fs::rename(location, get_content_path(version));
    }
  }
  unsynced_paths_.insert(directory_ / "content");
  prepare_sync()();
}

void VersionJournal::release_other_branches(std::span<const CheckpointKey> kept_checkpoints) {
  std::map<std::uint64_t, std::uint64_t> end_positions;  // By origin epoch.
  for (const auto& [position, epoch] : kept_checkpoints)
    end_positions[epoch] = std::max(end_positions[epoch], position);
  std::vector<std::pair<Branch, std::uint64_t>> histories;
  histories.reserve(end_positions.size());
  for (const auto& [epoch, position] : end_positions) histories.emplace_back(epoch_tree_.get_branch(epoch), position);
  std::erase_if(other_versions_, [&](const KeptVersion& version) {
    const bool is_needed = std::ranges::any_of(histories, [&](const auto& history) {
      return version.version <= history.second && history.first.get_epoch(version.version) == version.task_epoch;
    });
    if (!is_needed && !version.content_name.empty()) unlink(get_content_path(version).c_str());
    return !is_needed;
  });
}

void VersionJournal::release_contents(std::span<const CheckpointKey> kept_checkpoints) {
  if (claimed_epoch_ == 0 || (expiring_versions_.empty() && other_versions_.empty())) return;
  read_new_entries({});
  if (writer_epoch_ != claimed_epoch_) return;
  release_other_branches(kept_checkpoints);
  std::map<CheckpointKey, Branch> other_branches;
  for (const CheckpointKey kept : kept_checkpoints) {
    if (!epoch_tree_.is_ancestor(kept, kept_checkpoints.front()))
      other_branches[kept] = epoch_tree_.get_branch(kept.epoch);
  }
  for (const auto& [path, position] : std::set(expiring_versions_)) {
    if (!versions_[path].contains(position)) continue;
    KeptVersion version = versions_[path][position];
    // A resume before the call that has requested a checkpoint also precedes the program's last changes.
    const std::uint64_t expiry_position = version.expiry_position + (version.is_changed_by_program ? 1 : 0);
    // The expiry position does not hold for another branch that shares the version.
    const auto needs_content = [&](CheckpointKey kept) {
      const auto other = other_branches.find(kept);
      return kept.position >= version.version &&
             (other == other_branches.end() ? kept.position <= expiry_position
                                            : other->second.get_epoch(version.version) == version.task_epoch);
    };
    if (kept_checkpoints.front().position <= expiry_position || std::ranges::any_of(kept_checkpoints, needs_content))
      continue;
    const std::string content_path = get_content_path(version);
    version.content_name.clear();
    add_version(version);
    unlink(content_path.c_str());
  }
}

std::function<void()> VersionJournal::prepare_sync() {
  return [paths = std::exchange(unsynced_paths_, {})] {
    for (const Path& path : paths) sync_path(path);
  };
}

bool link_journals(const Path& parent_directory, const Path& working_directory) {
  std::error_code error;
  bool has_created_link = false;
  for (const Path& home_directory : list_paths(parent_directory)) {
    if (!exists(home_directory / entries_name, error)) continue;
    has_created_link |= !exists(get_link_path(home_directory, working_directory), error);
    create_link(home_directory, working_directory);
  }
  return has_created_link;
}

void remove_journals(const Path& parent_directory, const Path& kept_home_directory) {
  std::error_code error;
  for (const Path& home_directory : list_paths(parent_directory)) {
    if (home_directory == kept_home_directory) continue;
    const Location location = read_location(home_directory);
    // Without a recorded home, only the working directory shows that a case is a copy.
    const bool may_be_copy = location.home_directory.empty() && !equivalent(location.working_directory, ".", error);
    if (!may_be_copy && !is_location_of_original(location, home_directory)) {
      remove_markers(home_directory);
      const Path link = get_link_path(home_directory, location.working_directory);
      const bool is_of_other_home =
          is_symlink(link, error) && exists(link, error) && !equivalent(link, home_directory, error);
      // A copy of this run directory would otherwise take the run's results for the files that it has found.
      if (!is_symlink(link, error) && is_symlink(link / "notes" / usage_note_name, error)) {
        const Descriptor list =
            open_path(get_deletion_list_path(link), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, 0600);
        check_system_call(dprintf(list.get(), "%s\n", link.filename().c_str()), "cannot record the deletion of", link);
      }
      if (!location.working_directory.empty() && !is_of_other_home) remove_all(link, error);
    }
    remove_all(home_directory, error);
  }
}

void unlink_journals(const Path& parent_directory, const Path& working_directory) {
  std::error_code error;
  for (const Path& home_directory : list_paths(parent_directory)) {
    if (is_location_of_original(read_location(home_directory), home_directory)) continue;
    remove_markers(home_directory);
    const Path link = get_link_path(home_directory, working_directory);
    if (is_symlink(link, error) ? equivalent(link, home_directory, error)
                                : !is_symlink(link / "notes" / usage_note_name, error)) {
      remove_all(link, error);
    }
  }
}

}  // namespace reprise::files
