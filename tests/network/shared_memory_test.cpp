#include "network/shared_memory.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>
#include <sstream>
#include <thread>

namespace reprise {
namespace {

using namespace std::chrono_literals;

/// The memory that the kernel has allocated for the rings of `inbox`.
std::size_t get_resident_bytes(const SharedInbox& inbox) {
  std::string process;
  std::string name;
  int memory_descriptor = -1;
  std::istringstream(inbox.create_offer()) >> process >> name >> memory_descriptor;
  struct stat status {};
  check_system_call(::fstat(memory_descriptor, &status), "fstat failed");
  return static_cast<std::size_t>(status.st_blocks) * 512;
}

TEST(SharedMemoryTest, ResidentSizeFollowsBacklogInsteadOfTotalTraffic) {
  SharedInbox inbox(get_system_platform(), 1);
  RingReader reader = inbox.create_reader(0);
  const auto writer = RingWriter::attach(inbox.create_offer(), 0);
  std::string buffer(10'000, '\0');
  std::size_t early_bytes = 0;
  for (int round = 0; round < 1000; ++round) {
    const std::string frame(1000, static_cast<char>(round));
    for (int index = 0; index < 10; ++index) ASSERT_EQ(writer->write(frame, ""), frame.size());
    ASSERT_EQ(reader.read(buffer), buffer.size());
    ASSERT_EQ(buffer, std::string(buffer.size(), frame.front()));
    if (round == 0) early_bytes = get_resident_bytes(inbox);
  }
  EXPECT_GE(early_bytes, buffer.size());
  EXPECT_EQ(get_resident_bytes(inbox), early_bytes);
}

TEST(SharedMemoryTest, ConcurrentReaderReceivesExactBytesAcrossRewindsAndWraps) {
  std::mt19937 random(1);
  std::string sent(std::size_t{8} << 20, '\0');
  for (char& byte : sent) byte = static_cast<char>(random());
  SharedInbox inbox(get_system_platform(), 1);
  const std::jthread writer_thread([&] {
    const auto writer = RingWriter::attach(inbox.create_offer(), 0);
    for (std::string_view remaining = sent; !remaining.empty(); std::this_thread::yield()) {
      const std::size_t max_size = random() % 500 == 0 ? 1'000'000 : 3000;
      remaining.remove_prefix(writer->write(remaining.substr(0, random() % max_size), ""));
    }
  });
  RingReader reader = inbox.create_reader(0);
  std::string received(sent.size(), '\0');
  for (std::span<char> remaining = received; !remaining.empty(); std::this_thread::yield()) {
    remaining = remaining.subspan(reader.read(remaining.first(std::min<std::size_t>(remaining.size(), 5000))));
  }
  EXPECT_TRUE(received == sent);
}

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
