#include "simulation/simulator/disk.hpp"

#include <algorithm>
#include <system_error>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration max_sync_time = 50ms;

[[noreturn]] void throw_error(std::errc error, const Path& path) {
  throw std::system_error(std::make_error_code(error), path.string());
}

Path normalize_path(const Path& path) {
  const Path normal_path = ("/" / path).lexically_normal();
  return normal_path.has_filename() ? normal_path : normal_path.parent_path();
}

}  // namespace

struct SimulatedDisk::Inode {
  bool is_directory = false;
  std::string content{};
  std::string durable_content{};
  std::map<std::string, std::shared_ptr<Inode>> entries{};
  std::map<std::string, std::shared_ptr<Inode>> durable_entries{};
  std::map<std::string, std::uint64_t> durable_sequences{};
};

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, Path path, std::shared_ptr<Inode> inode, OpenMode mode)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  std::string_view read_into(std::uint64_t offset, std::span<char> buffer) override {
    disk_.wait_for_device();
    if (inode_->is_directory) throw_error(std::errc::is_a_directory, path_);
    return {buffer.data(), inode_->content.copy(buffer.data(), buffer.size(), std::min(offset, get_size()))};
  }

  void write(std::uint64_t offset, std::string_view bytes) override {
    prepare_change();
    const bool is_short = disk_.is_full_ && offset + bytes.size() > get_size();
    if (is_short) bytes = bytes.substr(0, disk_.scheduler_.draw_integer(bytes.size() + 1) / 2);
    inode_->content.resize(std::max(get_size(), offset + bytes.size()));
    inode_->content.replace(offset, bytes.size(), bytes);
    if (is_short) throw_error(std::errc::no_space_on_device, path_);
  }

  void truncate(std::uint64_t size) override {
    prepare_change();
    inode_->content.resize(size);
  }

  void sync() override {
    disk_.wait_for_sync();
    inode_->durable_content = inode_->content;
  }

  std::uint64_t get_size() override { return inode_->content.size(); }
  void close() override {}

 private:
  void prepare_change() {
    disk_.wait_for_device();
    if (mode_ == OpenMode::read) throw_error(std::errc::bad_file_descriptor, path_);
  }

  SimulatedDisk& disk_;
  Path path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
};

SimulatedDisk::SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) { restore_snapshot({}); }

std::unique_ptr<File> SimulatedDisk::open_file(const Path& path, OpenMode mode) {
  wait_for_device();
  auto inode = find_inode(path);
  if (!inode) {
    if (mode == OpenMode::read) throw_error(std::errc::no_such_file_or_directory, path);
    check_free_space(path);
    inode = std::make_shared<Inode>();
    apply_links({create_link(path, inode)});
  }
  if (inode->is_directory && mode != OpenMode::read) throw_error(std::errc::is_a_directory, path);
  if (mode == OpenMode::replace || mode == OpenMode::replace_private) inode->content.clear();
  return std::make_unique<OpenFile>(*this, path, inode, mode);
}

bool SimulatedDisk::exists(const Path& path) {
  wait_for_device();
  return find_inode(path) != nullptr;
}

void SimulatedDisk::create_directory(const Path& path) {
  wait_for_device();
  if (const auto inode = find_inode(path)) {
    if (!inode->is_directory) throw_error(std::errc::file_exists, path);
    return;
  }
  check_free_space(path);
  apply_links({create_link(path, std::make_shared<Inode>(Inode{.is_directory = true}))});
}

std::vector<std::string> SimulatedDisk::list_directory(const Path& path) {
  wait_for_device();
  std::vector<std::string> names;
  for (const auto& entry : get_directory(path)->entries) names.push_back(entry.first);
  return names;
}

void SimulatedDisk::sync_directory(const Path& path) {
  wait_for_sync();
  const auto directory = get_directory(path);
  persist_operations([&](const std::vector<Link>& links) { return links.back().directory == directory; });
}

void SimulatedDisk::rename(const Path& source, const Path& target) {
  wait_for_device();
  const auto inode = find_inode(source);
  if (!inode) throw_error(std::errc::no_such_file_or_directory, source);
  if (const auto replaced = find_inode(target); replaced && replaced != inode) {
    if (replaced->is_directory != inode->is_directory) throw_error(std::errc::is_a_directory, target);
    if (!replaced->entries.empty()) throw_error(std::errc::directory_not_empty, target);
  }
  apply_links({create_link(source, nullptr), create_link(target, inode)});
  if (rename_observer_) rename_observer_(target);
}

bool SimulatedDisk::exchange(const Path& source, const Path& target) {
  wait_for_device();
  const auto source_inode = find_inode(source);
  const auto target_inode = find_inode(target);
  if (!source_inode || !target_inode) throw_error(std::errc::no_such_file_or_directory, source_inode ? target : source);
  apply_links({create_link(source, target_inode), create_link(target, source_inode)});
  if (rename_observer_) rename_observer_(target);
  return true;
}

void SimulatedDisk::remove_empty_directory(const Path& path) {
  wait_for_device();
  const auto inode = find_inode(path);
  if (inode && inode->is_directory && inode->entries.empty()) apply_links({create_link(path, nullptr)});
}

FileStatus SimulatedDisk::get_status(const Path& path) {
  wait_for_device();
  const auto inode = find_inode(path);
  if (!inode) throw_error(std::errc::no_such_file_or_directory, path);
  return {inode->is_directory, 0, reinterpret_cast<std::uintptr_t>(this)};
}

void SimulatedDisk::remove(const Path& path) {
  wait_for_device();
  if (find_inode(path)) apply_links({create_link(path, nullptr)});
}

DiskSnapshot SimulatedDisk::get_visible_snapshot() const {
  return collect_snapshot(false, [](const Inode& inode) { return inode.content; });
}

DiskSnapshot SimulatedDisk::get_durable_snapshot() const {
  return collect_snapshot(true, [](const Inode& inode) { return inode.durable_content; });
}

void SimulatedDisk::restore_snapshot(const DiskSnapshot& snapshot) {
  root_ = std::make_shared<Inode>(Inode{.is_directory = true});
  unsynced_operations_.clear();
  for (const auto& [path, content] : snapshot) {
    apply_links(
        {create_link(path, std::make_shared<Inode>(Inode{!content, content.value_or(""), content.value_or("")}))});
  }
  persist_operations([](const std::vector<Link>&) { return true; });
}

void SimulatedDisk::lose_unsynced_writes() {
  const double survival_probability = scheduler_.draw_chance(0.5) ? 0.0 : 0.6;
  persist_operations([&](const std::vector<Link>&) { return scheduler_.draw_chance(survival_probability); });
  restore_snapshot(collect_snapshot(true, [&](const Inode& inode) {
    if (inode.content == inode.durable_content || !scheduler_.draw_chance(survival_probability)) {
      return inode.durable_content;
    }
    if (scheduler_.draw_chance(0.3)) return inode.content;
    // A prefix of the new content was written. The new size may or may not have been.
    std::string content = inode.durable_content;
    const std::size_t written_bytes = scheduler_.draw_integer(inode.content.size() + 1);
    content.replace(0, written_bytes, inode.content, 0, written_bytes);
    if (scheduler_.draw_chance(0.5)) content.resize(inode.content.size());
    return content;
  }));
}

void SimulatedDisk::wait_for_sync() {
  wait_for_device(max_sync_time);
  if (sync_delay_ != Duration::zero()) scheduler_.sleep_for(sync_delay_);
}

void SimulatedDisk::wait_for_device(Duration maximum) {
  scheduler_.sleep_for(scheduler_.draw_duration(maximum / 100, maximum));
}

void SimulatedDisk::check_free_space(const Path& path) const {
  if (is_full_) throw_error(std::errc::no_space_on_device, path);
}

std::shared_ptr<SimulatedDisk::Inode> SimulatedDisk::find_inode(const Path& path) const {
  auto inode = root_;
  for (const Path& name : normalize_path(path).relative_path()) {
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

std::shared_ptr<SimulatedDisk::Inode> SimulatedDisk::get_directory(const Path& path) const {
  auto inode = find_inode(path);
  if (!inode) throw_error(std::errc::no_such_file_or_directory, path);
  if (!inode->is_directory) throw_error(std::errc::not_a_directory, path);
  return inode;
}

SimulatedDisk::Link SimulatedDisk::create_link(const Path& path, std::shared_ptr<Inode> inode) {
  const Path normal_path = normalize_path(path);
  return {get_directory(normal_path.parent_path()), normal_path.filename(), std::move(inode), ++last_sequence_};
}

void SimulatedDisk::apply_links(const std::vector<Link>& links) {
  for (const Link& link : links) {
    link.directory->entries[link.name] = link.inode;
    if (!link.inode) link.directory->entries.erase(link.name);
  }
  unsynced_operations_.push_back(links);
}

void SimulatedDisk::persist_operations(const std::function<bool(const std::vector<Link>&)>& is_selected) {
  std::erase_if(unsynced_operations_, [&](const std::vector<Link>& links) {
    if (!is_selected(links)) return false;
    for (const Link& link : links) {
      std::uint64_t& durable_sequence = link.directory->durable_sequences[link.name];
      if (link.sequence < durable_sequence) continue;
      durable_sequence = link.sequence;
      link.directory->durable_entries[link.name] = link.inode;
      if (!link.inode) link.directory->durable_entries.erase(link.name);
    }
    return true;
  });
}

DiskSnapshot SimulatedDisk::collect_snapshot(bool is_durable,
                                             const std::function<std::string(const Inode&)>& get_content) const {
  DiskSnapshot snapshot;
  std::vector<std::pair<Path, const Inode*>> directories{{"/", root_.get()}};
  while (!directories.empty()) {
    const auto [path, directory] = directories.back();
    directories.pop_back();
    for (const auto& [name, inode] : is_durable ? directory->durable_entries : directory->entries) {
      snapshot[path / name] = inode->is_directory ? std::nullopt : std::optional(get_content(*inode));
      if (inode->is_directory) directories.emplace_back(path / name, inode.get());
    }
  }
  return snapshot;
}

}  // namespace reprise::simulation
