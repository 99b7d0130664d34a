#include "network/shared_memory_channels.hpp"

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

/// Node 999 sends to node 0.
class SharedMemoryTest : public ::testing::Test {
 protected:
  SharedMemoryTest() {
    EXPECT_TRUE(sender.attach_writer(0, receiver->get_inbox().create_offer(), 999));
    receiver->attach_reader(998);
    receiver->attach_reader(999);
  }

  void send_frame(std::string_view frame) { sender.send_parts(0, {&frame, 1}); }

  std::vector<std::string> receive_frames() {
    std::vector<std::string> frames;
    receiver->poll([&](std::uint32_t source, std::string_view frame) {
      EXPECT_EQ(source, 999);
      frames.emplace_back(frame);
    });
    return frames;
  }

  int space_wakeup_count = 0;
  std::optional<SharedMemoryChannels> receiver{std::in_place, get_system_platform(), 1000,
                                               [this](std::uint32_t) { ++space_wakeup_count; }};
  SharedMemoryChannels sender{get_system_platform(), 1000, {}};
};

TEST_F(SharedMemoryTest, ResidentSizeFollowsBacklogInsteadOfTotalTraffic) {
  std::size_t early_bytes = 0;
  for (int round = 0; round < 1000; ++round) {
    const std::vector frames(10, std::string(1000, static_cast<char>(round)));
    for (const std::string& frame : frames) send_frame(frame);
    ASSERT_EQ(receive_frames(), frames);
    if (round == 20) early_bytes = get_resident_bytes(receiver->get_inbox());
  }
  EXPECT_GE(early_bytes, 10'000);
  EXPECT_LE(early_bytes, 100'000);
  EXPECT_EQ(get_resident_bytes(receiver->get_inbox()), early_bytes);
}

TEST_F(SharedMemoryTest, ConcurrentReaderReceivesExactFramesOfEverySizeAndCall) {
  std::mt19937 random(1);
  std::vector<std::string> sent(4000);
  for (std::string& frame : sent) {
    frame.resize(random() % (random() % 500 == 0 ? 1'000'000 : std::size_t{1} << random() % 15));
    for (char& byte : frame) byte = static_cast<char>(random());
  }
  const std::jthread writer_thread([&] {
    for (const std::string_view frame : sent) {
      const bool is_reserved = random() % 2 == 0 && frame.size() < max_reserved_bytes;
      const std::size_t size =
          frame.size() + 1 + random() % (random() % 20 == 0 ? max_reserved_bytes - frame.size() : 1);
      if (const std::span<char> space = is_reserved ? sender.reserve(0, size) : std::span<char>(); !space.empty()) {
        std::ranges::fill(space, '\x01');
        sender.commit(0, frame.copy(space.data(), frame.size()));
      } else {
        const std::size_t split_offset = random() % (frame.size() + 1);
        sender.send_parts(0, std::array{frame.substr(0, split_offset), std::string_view(), frame.substr(split_offset)});
      }
      sender.poll({});
    }
    for (; sender.get_queued_bytes() > 0; std::this_thread::yield()) sender.poll({});
  });
  std::vector<std::string> received;
  for (; received.size() < sent.size(); std::this_thread::yield()) {
    std::ranges::move(receive_frames(), std::back_inserter(received));
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(SharedMemoryTest, WriterWakesOnlySleepingReaderAndOnlyOnce) {
  const auto poller = get_system_network().create_poller();
  poller->add(receiver->get_inbox(), 1);
  send_frame("a");
  EXPECT_FALSE(receiver->begin_sleep());
  EXPECT_EQ(receive_frames().size(), 1);
  EXPECT_TRUE(receiver->begin_sleep());
  sender.poll({});
  EXPECT_TRUE(poller->wait(0s).empty());
  send_frame("b");
  EXPECT_EQ(poller->wait(0s).size(), 1);
  receiver->get_inbox().clear_wakeups();
  send_frame("");
  EXPECT_TRUE(poller->wait(0s).empty());
  EXPECT_EQ(receive_frames(), (std::vector<std::string>{"b", ""}));
}

TEST_F(SharedMemoryTest, NextPollWakesReaderThatMissedAFrameAsItFellAsleep) {
  const auto poller = get_system_network().create_poller();
  poller->add(receiver->get_inbox(), 1);
  send_frame("a");
  receiver->begin_sleep();
  sender.poll({});
  EXPECT_EQ(poller->wait(0s).size(), 1);
}

TEST_F(SharedMemoryTest, OnlySleepingWriterIsWokenForSpace) {
  for (const bool is_sleeping : {false, true, false}) {
    while (!sender.reserve(0, max_reserved_bytes).empty()) sender.commit(0, max_reserved_bytes);
    EXPECT_FALSE(sender.poll({}));
    EXPECT_TRUE(!is_sleeping || sender.begin_sleep());
    receive_frames();
    EXPECT_EQ(std::exchange(space_wakeup_count, 0), is_sleeping ? 1 : 0);
    EXPECT_TRUE(sender.poll({}));
  }
}

TEST_F(SharedMemoryTest, RefusesOfferWhoseDescriptorsBelongToAnotherInbox) {
  const std::string offer = SharedInbox(get_system_platform(), 1).create_offer();
  EXPECT_FALSE(RemoteInbox::attach(offer, 0));
  const SharedInbox other_inbox(get_system_platform(), 1);
  EXPECT_FALSE(RemoteInbox::attach(offer, 0));
}

TEST_F(SharedMemoryTest, WriterOutlivesReader) {
  receiver->begin_sleep();
  receiver.reset();
  send_frame("no SIGPIPE");
  EXPECT_EQ(sender.get_queued_bytes(), 0);
}

}  // namespace
}  // namespace reprise
