#include "files/server/path_history.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>

namespace reprise::files {
namespace {

/// With these, the text stays below the 1,023 bytes of a symbolic link on XFS. That of a single publication is usually
/// below the 60 bytes that ext4 stores in the inode.
constexpr std::size_t max_publication_count = 16;
constexpr int number_base = 36;

constexpr std::size_t header_number_count = 4;
constexpr std::size_t publication_number_count = 5;
constexpr std::uint64_t creation_flag = 1;
constexpr std::uint64_t local_creation_flag = 2;
constexpr std::uint64_t hash_flag = 4;

}  // namespace

const Publication* PathHistory::find_publication(std::int64_t modification_time, bool is_output) const {
  const auto publication = std::ranges::find_if(publications, [&](const Publication& other) {
    return other.kind == PublicationKind::program ? !is_output
                                                  : other.modification_time != Publication::unknown_time &&
                                                        matches_time(modification_time, other.modification_time);
  });
  return publication != publications.end() ? &*publication : nullptr;
}

const Publication* PathHistory::find_hashed_publication() const {
  const auto publication = std::ranges::find_if(
      publications, [](const Publication& other) { return other.kind <= PublicationKind::delivered; });
  return hashed_positions && publication != publications.end() ? &*publication : nullptr;
}

void PathHistory::add_publication(const Publication& publication, std::optional<std::int64_t> replaced_time) {
  const std::uint64_t position = publication.position;
  const Publication* replaced = replaced_time && creation_position ? find_publication(*replaced_time) : nullptr;
  if (!replaced_time) creation_position = position;
  if (replaced_time) creation_position = replaced != nullptr ? std::min(creation_position, {position}) : std::nullopt;

  const Publication* hashed = find_hashed_publication();
  const PositionRange range =
      hashed != nullptr && hashed->hash == publication.hash ? *hashed_positions : PositionRange{position, position};
  hashed_positions = {std::min(range.first, position), std::max(range.last, position)};
  if (publication.kind > PublicationKind::delivered) hashed_positions.reset();

  std::vector<Publication> kept{publication};
  for (Publication& earlier : publications) {
    if (&earlier != replaced) earlier.modification_time = Publication::unknown_time;
    if (&earlier == replaced || earlier.is_confirmed_local()) kept.push_back(earlier);
  }
  publications = std::move(kept);
}

void PathHistory::confirm_publication(Publication publication) {
  if (!publications.empty() && publications.front().kind == PublicationKind::local &&
      publications.front().position == publication.position && publications.front().epoch == publication.epoch) {
    publication.modification_time = publications.front().modification_time;
    publications.erase(publications.begin());
  }
  // An earlier publication of this epoch stays only for its time.
  for (Publication& earlier : publications) {
    if (earlier.kind == PublicationKind::local && earlier.epoch == publication.epoch) earlier.hash = 0;
  }
  std::erase_if(publications, [](const Publication& earlier) {
    return earlier.hash == 0 && earlier.kind == PublicationKind::local &&
           earlier.modification_time == Publication::unknown_time;
  });
  publications.insert(publications.begin(), publication);
}

std::string encode_history(const PathHistory& history) {
  const auto [first_position, last_position] = history.hashed_positions.value_or(PositionRange{});
  std::vector<std::uint64_t> numbers{(history.creation_position ? creation_flag : 0) |
                                         (history.is_local_creation ? local_creation_flag : 0) |
                                         (history.hashed_positions ? hash_flag : 0),
                                     history.creation_position.value_or(0), first_position, last_position};
  for (std::size_t index = 0; index < std::min(history.publications.size(), max_publication_count); ++index) {
    const auto& [kind, position, hash, epoch, time] = history.publications[index];
    numbers.insert(numbers.end(),
                   {static_cast<std::uint64_t>(kind), position, hash, epoch, static_cast<std::uint64_t>(time)});
  }
  std::string text;
  for (const std::uint64_t number : numbers) {
    std::array<char, 16> digits{};
    text.append(digits.data(), std::to_chars(digits.data(), &digits.back(), number, number_base).ptr).push_back(' ');
  }
  return text;
}

PathHistory decode_history(std::string_view text) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(std::string(text), ' ', absl::SkipEmpty())))
    numbers.push_back(std::strtoull(word.c_str(), nullptr, number_base));
  PathHistory history;
  if (numbers.size() % publication_number_count != header_number_count) return history;
  if ((numbers[0] & creation_flag) != 0) history.creation_position = numbers[1];
  history.is_local_creation = (numbers[0] & local_creation_flag) != 0;
  if ((numbers[0] & hash_flag) != 0) history.hashed_positions = {numbers[2], numbers[3]};
  for (std::size_t index = header_number_count; index < numbers.size(); index += publication_number_count) {
    if (numbers[index] > static_cast<std::uint64_t>(PublicationKind::program)) return {};
    history.publications.push_back({static_cast<PublicationKind>(numbers[index]), numbers[index + 1],
                                    numbers[index + 2], numbers[index + 3],
                                    static_cast<std::int64_t>(numbers[index + 4])});
  }
  return history;
}

}  // namespace reprise::files
