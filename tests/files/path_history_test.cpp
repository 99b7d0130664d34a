#include "files/server/path_history.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <random>
#include <utility>

#include "cluster/run_observer.hpp"
#include "files/server/legacy_histories.hpp"

namespace reprise::files {
namespace {

constexpr std::int64_t first_time = 1'800'000'000'123'456'789;

Publication create_staged_publication(std::uint64_t position, std::uint64_t hash, std::int64_t time) {
  return {PublicationKind::staged, position, hash, 1, time};
}

TEST(PathHistory, KnowsBothFilesOfAnInterruptedRename) {
  PathHistory history;
  history.add_publication(create_staged_publication(10, 1, first_time), std::nullopt);
  history.add_publication(create_staged_publication(20, 2, first_time + 1), first_time);
  history.add_publication(create_staged_publication(30, 3, first_time + 2), first_time);  // Task 20 has not renamed.
  EXPECT_EQ(history.creation_position, 10U);
  EXPECT_EQ(history.find_publication(first_time)->position, 10U);
  EXPECT_EQ(history.find_publication(first_time + 1), nullptr);
  EXPECT_EQ(history.find_publication(first_time + 2)->position, 30U);
}

TEST(PathHistory, AFileOfTheUserIsAnOriginal) {
  PathHistory history;
  history.add_publication(create_staged_publication(10, 1, first_time), std::nullopt);
  history.add_publication(create_staged_publication(20, 2, first_time + 2), first_time + 1);
  history.add_publication(create_staged_publication(30, 3, first_time + 3), first_time + 2);
  EXPECT_EQ(history.creation_position, std::nullopt);
  history.add_publication(create_staged_publication(40, 4, first_time + 4), std::nullopt);
  EXPECT_EQ(history.creation_position, 40U);
}

TEST(PathHistory, EqualContentsShareTheirPositions) {
  PathHistory history;
  for (const std::uint64_t position : {20, 30, 10})
    history.add_publication(create_staged_publication(position, 7, first_time), first_time);
  EXPECT_EQ(history.hashed_positions, (PositionRange{10, 30}));
  history.add_publication(create_staged_publication(40, 8, first_time), first_time);
  EXPECT_EQ(history.hashed_positions, (PositionRange{40, 40}));
  history.add_publication({PublicationKind::restored, 19, 0, 2, first_time}, first_time);
  EXPECT_EQ(history.find_hashed_publication(), nullptr);
}

TEST(PathHistory, KeepsTheLastConfirmedPublicationOfEachEpoch) {
  PathHistory history;
  std::optional<std::int64_t> real_time;
  for (std::uint64_t position = 1; position <= 9; ++position) {
    Publication publication{PublicationKind::local, position, 0, (position + 2) / 3,
                            first_time + std::int64_t(position)};
    history.add_publication(publication, std::exchange(real_time, publication.modification_time));
    if (position != 9) history.confirm_publication({PublicationKind::local, position, position, publication.epoch});
  }
  std::vector<std::uint64_t> positions;
  for (const Publication& publication : history.publications) {
    if (publication.is_confirmed_local()) positions.push_back(publication.position);
  }
  EXPECT_EQ(positions, (std::vector<std::uint64_t>{8, 6, 3}));
  EXPECT_EQ(history.find_publication(first_time + 8)->position, 8U);
}

TEST(PathHistory, ItsTextFitsInASymbolicLinkAndDecodes) {
  std::mt19937_64 random(1);
  PathHistory history;
  history.add_publication(create_staged_publication(1'000'000, random(), first_time), std::nullopt);
  EXPECT_LT(encode_history(history).size(), 60U);
  for (std::uint64_t epoch = 1; epoch <= 100; ++epoch) {
    const Publication publication{PublicationKind::local, max_position, 0, epoch, -first_time};
    history.add_publication(publication, -first_time);
    history.confirm_publication({PublicationKind::local, max_position, random(), epoch});
    const std::string text = encode_history(history);
    ASSERT_LE(text.size(), 1023U);
    history.publications.resize(std::min<std::size_t>(history.publications.size(), 16));
    ASSERT_EQ(decode_history(text), history);
  }
  for (const char* text : {"", "1 2", "1 2 3 4 5", "1 2 3 4 9 1 1 1 1"}) EXPECT_EQ(decode_history(text), PathHistory{});
}

TEST(LegacyHistories, ConvertsTheFourRecords) {
  const testing::TemporaryDirectory journal;
  const Path outputs = journal / "outputs";
  const auto write_link = [&](const std::string& directory, const std::string& text) {
    create_directories(outputs / directory);
    create_symlink(text, outputs / directory / fmt::format("path-{:016x}", XXH3_64bits("out/a", 5)));
  };
  write_link("published", "4 9 77 0");
  write_link(fmt::format("local-{:016x}", XXH3_64bits("out/.", 5)), "9 2 88 4 1 99 ");
  write_link("local-creations", fmt::format("3 {} {}", first_time + 2, first_time + 3));
  const std::uint64_t path_hash = XXH3_64bits("out/a", 5);
  const std::array<std::uint64_t, 8> pair{path_hash, first_time + 1, 10, 2, path_hash, first_time, 5, 1};
  testing::write_file(journal / "created-outputs",
                      std::string(reinterpret_cast<const char*>(pair.data()), sizeof pair));

  const LegacyHistories histories(outputs);
  const PathHistory history = histories.read_history("out/a", "out/.");
  EXPECT_EQ(history.hashed_positions, (PositionRange{4, 9}));
  EXPECT_EQ(history.find_hashed_publication()->hash, 77U);
  EXPECT_EQ(std::ranges::count_if(history.publications, &Publication::is_confirmed_local), 2);
  EXPECT_EQ(*history.find_publication(first_time), (Publication{PublicationKind::restored, 4, 0, 1, first_time}));
  EXPECT_EQ(history.find_publication(first_time + 3)->kind, PublicationKind::local);
  EXPECT_EQ(history.creation_position, 3U);
  EXPECT_TRUE(history.is_local_creation && histories.is_local_directory("out/."));
  EXPECT_EQ(histories.read_history("out/b", "out/."), PathHistory{});
}

}  // namespace
}  // namespace reprise::files
