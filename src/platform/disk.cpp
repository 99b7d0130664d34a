#include "platform/disk.hpp"

namespace reprise {
namespace {

Path get_parent_directory(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

}  // namespace

std::string read_file(Disk& disk, const Path& path) {
  const auto file = disk.open_file(path, OpenMode::read);
  return file->read(0, file->get_size());
}

void create_directories(Disk& disk, const Path& path) {
  Path directory = path.root_path();
  for (const Path& component : path.relative_path()) {
    if (component.empty()) continue;
    directory /= component;
    if (disk.exists(directory)) continue;
    disk.create_directory(directory);
    disk.sync_directory(get_parent_directory(directory));
  }
}

void write_file_atomically(Disk& disk, const Path& path, std::string_view bytes, OpenMode mode) {
  const Path temporary_path = path.string() + ".tmp";
  const auto file = disk.open_file(temporary_path, mode);
  file->write(0, bytes);
  file->sync();
  disk.rename(temporary_path, path);
  disk.sync_directory(get_parent_directory(path));
}

}  // namespace reprise
