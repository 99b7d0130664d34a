#include "cluster/printed_lines.hpp"

#include <xxhash.h>

#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_hash_count = 256;

std::uint64_t hash_line(std::string_view line) { return XXH3_64bits(line.data(), line.size()); }

}  // namespace

PrintedLines::PrintedLines(std::uint64_t line_count, LineHashes failed_run_lines) {
  raise_line_count(line_count);
  if (failed_run_lines.first_index + failed_run_lines.hashes.size() != line_count) return;
  last_lines_ = std::move(failed_run_lines);
  next_index_ = last_lines_.first_index;
}

bool PrintedLines::is_repeat(std::uint64_t index, std::string_view line) const {
  return index < next_index_ ||
         (index < line_count_ && last_lines_.hashes[index - last_lines_.first_index] == hash_line(line));
}

void PrintedLines::add_line(std::uint64_t index, std::string_view line) {
  if (index < next_index_) return;
  raise_line_count(index);
  next_index_ = index + 1;
  if (index < line_count_) {
    last_lines_.hashes[index - last_lines_.first_index] = hash_line(line);
    return;
  }
  ++line_count_;
  last_lines_.hashes.push_back(hash_line(line));
  if (last_lines_.hashes.size() <= max_hash_count) return;
  last_lines_.hashes.pop_front();
  ++last_lines_.first_index;
}

void PrintedLines::raise_line_count(std::uint64_t line_count) {
  if (line_count <= line_count_) return;
  next_index_ = line_count_ = line_count;
  last_lines_ = {line_count, {}};
}

}  // namespace reprise::cluster
