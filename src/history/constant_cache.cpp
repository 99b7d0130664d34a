#include "history/constant_cache.hpp"

#include <fmt/format.h>

#include "history/record_stamp.hpp"

namespace reprise::history {

void ConstantCache::add_chunks(const Path& target, const Path& staging_path, const nlohmann::json& staged_documents) {
  for (const std::string& name : list_constant_names(staged_documents)) {
    if (!disk_.exists(staging_path / name)) continue;
    for (const std::string& chunk_name : list_constant_chunks(staged_documents, name)) {
      if (!disk_.exists(staging_path / chunk_name)) continue;
      const std::string bytes = read_file(disk_, staging_path / chunk_name);
      const Path copy = directory_ / fmt::format("{:016x}-{}", hash_member("", bytes), bytes.size());
      if (!disk_.exists(copy)) {
        if (!disk_.exists(directory_)) create_directories(disk_, directory_);
        write_file(disk_, directory_ / "new", bytes);
        disk_.rename(directory_ / "new", copy);
      }
      copies_[target / chunk_name] = copy;
    }
  }
}

void ConstantCache::stage_chunks(const Path& target, const Path& staging_path, const nlohmann::json& staged_documents,
                                 const std::string& name) {
  for (const std::string& chunk_name : list_constant_chunks(staged_documents, name)) {
    const auto copy = copies_.find(target / chunk_name);
    if (copy == copies_.end() || disk_.exists(staging_path / chunk_name)) continue;
    disk_.create_directory(staging_path / name);
    write_file_atomically(disk_, staging_path / chunk_name, read_file(disk_, copy->second));
  }
}

}  // namespace reprise::history
