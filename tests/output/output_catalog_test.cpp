#include "output/output_catalog.hpp"

#include <gtest/gtest.h>

namespace reprise::output {
namespace {

/// The catalog has one encoded version, of /case/out/a.txt at position 5.
class EncodedVersionTest : public testing::Test {
 protected:
  EncodedVersionTest() {
    std::vector versions{catalog_.add_version(
        "/case/out/a.txt", {.path = "out/a.txt", .position = 5, .size = 7, .is_released = true, .is_shared = true},
        false)};
    catalog_.mark_placed(*versions[0]);
    catalog_.begin_publication(*versions[0]);
    catalog_.add_segment({}, std::move(versions));
  }

  std::size_t count_decoded_versions() { return catalog_.list_released_versions(100, true).size(); }

  StorageClientOptions options_;
  OutputCatalog catalog_{get_system_platform(), options_};
};

TEST_F(EncodedVersionTest, IsSampledOnceAndListedAfterDecoding) {
  const std::vector<std::pair<Path, std::string>> expected_samples{{"/case/out/a.txt", "out/a.txt"}};
  EXPECT_EQ(count_decoded_versions(), 0U);
  EXPECT_EQ(catalog_.sample_encoded_versions(false), expected_samples);
  EXPECT_TRUE(catalog_.sample_encoded_versions(false).empty());
  EXPECT_EQ(catalog_.sample_encoded_versions(true), expected_samples);
  catalog_.decode_all_versions();
  EXPECT_EQ(count_decoded_versions(), 1U);
}

TEST_F(EncodedVersionTest, IsFoundByItsPath) {
  EXPECT_EQ(catalog_.find_last_version("/case/out/b.txt"), nullptr);
  EXPECT_EQ(count_decoded_versions(), 0U);
  const auto version = catalog_.find_last_version("/case/out/a.txt");
  ASSERT_NE(version, nullptr);
  EXPECT_EQ(catalog_.get_record(*version).size, 7U);
  EXPECT_TRUE(catalog_.is_published(*version));
}

TEST_F(EncodedVersionTest, IsFoundByItsDirectory) {
  EXPECT_TRUE(catalog_.list_last_versions("/case/ou").empty());
  EXPECT_EQ(count_decoded_versions(), 0U);
  EXPECT_EQ(catalog_.list_last_versions("/case").size(), 1U);
}

TEST_F(EncodedVersionTest, PrecedesANewVersionOfItsPath) {
  catalog_.add_version("/case/out/a.txt", {.path = "out/a.txt", .position = 9}, true);
  const auto versions = catalog_.list_released_versions(100, true);
  ASSERT_EQ(versions.size(), 1U);
  EXPECT_TRUE(catalog_.has_later_version(*versions[0].first));
}

TEST_F(EncodedVersionTest, FollowsARename) {
  const std::vector<files::OutputChange> changes{{"/case/b.txt", 9, "/case/out/a.txt", 9, "b.txt"},
                                                 {"/case/out/a.txt", 9}};
  catalog_.apply_changes(changes);
  const auto versions = catalog_.list_released_versions(100, true);
  ASSERT_EQ(versions.size(), 1U);
  EXPECT_EQ(catalog_.find_sources(*versions[0].first), (OutputCatalog::Sources{false, {}, {{"", "/case/b.txt"}}}));
}

}  // namespace
}  // namespace reprise::output
