#include "files/path_declarations.hpp"

#include <algorithm>

namespace reprise::files {
namespace {

/// Of an encoded declaration, apart from its path.
constexpr std::size_t declaration_overhead_bytes = 24;

}  // namespace

void LoopDeclarations::insert_position(Positions& positions, const Key& key, std::uint64_t position) {
  const auto [entry, is_new] = positions.try_emplace(key, position);
  if (is_new) byte_count_ += declaration_overhead_bytes + std::get<std::string>(key).size();
  const bool is_input = std::get<PathDeclaration::Kind>(key) == PathDeclaration::Kind::input_file;
  entry->second = is_input ? std::min(entry->second, position) : std::max(entry->second, position);
}

void LoopDeclarations::move_positions(Positions& source, Positions& destination) {
  for (const auto& [key, position] : source) {
    byte_count_ -= declaration_overhead_bytes + std::get<std::string>(key).size();
    insert_position(destination, key, position);
  }
  source.clear();
}

void LoopDeclarations::add_declaration(const PathDeclaration& declaration) {
  insert_position(after_last_mark_, {declaration.kind, declaration.path, declaration.point_count},
                  declaration.position);
}

void LoopDeclarations::add_mark() {
  move_positions(before_last_mark_, before_previous_mark_);
  before_last_mark_.swap(after_last_mark_);
}

void LoopDeclarations::adopt_mark(const SkippedDeclarations& declarations) {
  // This process may be beyond that mark, and then the next ones need what it has seen since.
  move_positions(before_previous_mark_, after_last_mark_);
  move_positions(before_last_mark_, after_last_mark_);
  is_complete_ = declarations.has_value();
  if (!declarations) return;
  for (const auto& [kind, path, point_count, position] : *declarations)
    insert_position(before_previous_mark_, {kind, path, point_count}, position);
}

SkippedDeclarations LoopDeclarations::list_skipped_declarations() const {
  if (!is_complete_) return std::nullopt;
  std::vector<PathDeclaration> declarations;
  declarations.reserve(before_previous_mark_.size());
  for (const auto& [key, position] : before_previous_mark_) {
    const auto& [kind, path, point_count] = key;
    declarations.push_back({kind, path, point_count, position});
  }
  // An input has the position of the launch that follows it.
  std::ranges::stable_sort(declarations, {}, [](const PathDeclaration& declaration) {
    return std::pair(declaration.position, declaration.kind != PathDeclaration::Kind::input_file);
  });
  return declarations;
}

}  // namespace reprise::files
