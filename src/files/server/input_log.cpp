#include "files/server/input_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>

namespace reprise::files {

namespace fs = std::filesystem;

void InputLog::append_entry(const std::string& path, const std::optional<Fingerprint>& fingerprint) {
  if (std::exchange(file_epoch_, role_.epoch) != role_.epoch && !options_.directory.empty()) {
    std::error_code ignored;
    fs::create_directories(options_.directory, ignored);
    file_ = Descriptor(open(fmt::format("{}/{}", options_.directory, role_.epoch).c_str(),
                            O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  }
  const Fingerprint value = fingerprint.value_or(Fingerprint{});
  const std::string entry = fmt::format("{:d} {} {} {} {} {}{}", fingerprint.has_value(), value.size, value.hash,
                                        value.modification_time, value.token, path, '\0');
  if (write(file_.get(), entry.data(), entry.size()) != std::ssize(entry)) file_ = Descriptor();
}

void InputLog::load_entries(const std::string& log_path) {
  std::ifstream stream(log_path);
  bool is_read = false;
  Fingerprint value;
  std::string path;
  while (stream >> is_read >> value.size >> value.hash >> value.modification_time >> value.token &&
         std::getline(stream.ignore(), path, '\0').good()) {
    if (is_read) {
      earlier_reads_.try_emplace(path, value);
    } else {
      earlier_absences_.insert(path);
    }
  }
}

void InputLog::load_earlier_epochs() {
  if (std::exchange(end_epoch_, role_.epoch) != role_.epoch) {
    for (const std::string& directory : options_.readable_directories) {
      std::error_code error;
      for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        if (std::strtoull(entry->path().filename().c_str(), nullptr, 10) < end_epoch_) load_entries(entry->path());
      }
    }
  }
}

std::vector<std::string> InputLog::list_read_paths() {
  load_earlier_epochs();
  std::vector<std::string> paths;
  paths.reserve(earlier_reads_.size());
  for (const auto& [path, fingerprint] : earlier_reads_) paths.push_back(path);
  return paths;
}

std::optional<Fingerprint> InputLog::find_read(const std::string& path) {
  load_earlier_epochs();
  const auto entry = earlier_reads_.find(path);
  return entry == earlier_reads_.end() ? std::nullopt : std::optional(entry->second);
}

bool InputLog::has_absence(const std::string& path) {
  return !find_read(path) && earlier_absences_.contains(path) &&
         (!has_mark(Mark::polled, path) || has_mark(Mark::passed, path));
}

void InputLog::add_absence(const std::string& path) {
  pending_absences_.insert(path);
  has_pending_absences_ = true;
}

void InputLog::write_pending_absences() {
  for (const std::string& path : std::exchange(pending_absences_, {})) append_entry(path, std::nullopt);
  has_pending_absences_ = false;
}

std::string InputLog::get_note_name(Mark mark, const std::string& path) const {
  const std::string name = shorten_path(path, working_directory_);
  return fmt::format("mark-{}-{:016x}-{:016x}", static_cast<int>(mark), options_.invocation_id,
                     XXH3_64bits(name.data(), name.size()));
}

void InputLog::add_mark(Mark mark, const std::string& path) {
  if (!options_.directory.empty()) journal_.write_note(get_note_name(mark, path), 1);
}

bool InputLog::is_excluded(const std::string& path) {
  return !path.empty() && (has_mark(Mark::excluded, path) || is_excluded(get_parent_path(path)));
}

}  // namespace reprise::files
