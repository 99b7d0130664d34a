#include "files/server/epoch_tree.hpp"

#include <gtest/gtest.h>

namespace reprise::files {
namespace {

TEST(EpochTree, SeparatesTheBranchesOfOneCheckpoint) {
  EpochTree tree;
  tree.add_epoch(1, 0, 0);
  tree.add_epoch(2, 100, 1);
  tree.add_epoch(3, 200, 1);
  EXPECT_EQ(tree.get_branch(2).get_epoch(100), 1);
  EXPECT_EQ(tree.get_branch(2).get_epoch(101), 2);
  EXPECT_EQ(tree.get_branch(3).get_epoch(150), 1);
  EXPECT_TRUE(tree.is_ancestor({100, 1}, {300, 2}));
  EXPECT_FALSE(tree.is_ancestor({200, 1}, {300, 2}));
  EXPECT_TRUE(tree.is_ancestor({200, 1}, {300, 3}));
  EXPECT_FALSE(tree.is_ancestor({150, 2}, {300, 3}));
}

TEST(EpochTree, ContinuesTheLastKnownEpochAfterAWriterOnAnotherDisk) {
  EpochTree tree;
  tree.add_epoch(1, 0, 0);
  tree.add_epoch(3, 300, 2);
  EXPECT_EQ(tree.get_branch(3).get_epoch(50), 1);
  EXPECT_TRUE(tree.is_ancestor({300, 2}, {400, 3}));
}

TEST(EpochTree, AssignsTheCheckpointsOfVersion04ToItsLastWriter) {
  EpochTree tree;
  tree.add_epoch(1, 0, std::nullopt);
  tree.add_epoch(2, 100, std::nullopt);
  tree.add_epoch(3, 150, 0);
  EXPECT_EQ(tree.get_branch(0).get_epoch(200), 2);
  EXPECT_TRUE(tree.is_ancestor({150, 0}, {300, 3}));
  EXPECT_FALSE(tree.is_ancestor({200, 0}, {300, 3}));
}

}  // namespace
}  // namespace reprise::files
