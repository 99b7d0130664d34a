#include "network/shared_memory.hpp"

#include <gtest/gtest.h>

namespace reprise {
namespace {

using namespace std::chrono_literals;

TEST(SharedMemoryTest, WriterWakesOnlySleepingReaderAndOnlyOnce) {
  SharedInbox inbox(get_system_platform(), 1000);
  const auto poller = get_system_network().create_poller();
  poller->add(inbox, 1);
  const auto writer = RingWriter::attach(inbox.create_offer(), 999);
  ASSERT_NE(writer, nullptr);
  writer->write("a", "b");
  EXPECT_TRUE(poller->wait(0s).empty());
  inbox.set_sleeping(true);
  writer->write("c", "");
  EXPECT_EQ(poller->wait(0s).size(), 1);
  inbox.clear_wakeups();
  writer->write("", "d");
  EXPECT_TRUE(poller->wait(0s).empty());

  std::string bytes(10, '\0');
  bytes.resize(inbox.create_reader(999).read(bytes));
  EXPECT_EQ(bytes, "abcd");
  EXPECT_FALSE(inbox.create_reader(998).has_bytes());
}

TEST(SharedMemoryTest, FullRingRequestsSpaceOnce) {
  SharedInbox inbox(get_system_platform(), 1);
  RingReader reader = inbox.create_reader(0);
  std::string bytes(std::size_t{1} << 20, 'x');
  const std::size_t written_bytes = RingWriter::attach(inbox.create_offer(), 0)->write(bytes, "");
  EXPECT_LT(written_bytes, bytes.size());
  EXPECT_EQ(reader.read(bytes), written_bytes);
  EXPECT_TRUE(reader.take_space_request());
  EXPECT_FALSE(reader.take_space_request());
}

TEST(SharedMemoryTest, RefusesOfferWhoseDescriptorsBelongToAnotherInbox) {
  const std::string offer = SharedInbox(get_system_platform(), 1).create_offer();
  EXPECT_EQ(RingWriter::attach(offer, 0), nullptr);
  const SharedInbox other_inbox(get_system_platform(), 1);
  EXPECT_EQ(RingWriter::attach(offer, 0), nullptr);
}

TEST(SharedMemoryTest, WriterOutlivesReader) {
  auto inbox = std::make_unique<SharedInbox>(get_system_platform(), 1);
  const auto writer = RingWriter::attach(inbox->create_offer(), 0);
  inbox->set_sleeping(true);
  inbox.reset();
  EXPECT_EQ(writer->write("no", "SIGPIPE"), 9);
}

}  // namespace
}  // namespace reprise
