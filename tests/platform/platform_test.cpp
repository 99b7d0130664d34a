#include "platform/platform.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <mutex>
#include <random>
#include <thread>

#include "platform/cpu_quota.hpp"
#include "support/temporary_directory.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(CpuQuotaTest, IsTheStrictestAmongAncestorsAndVersions) {
  const testing::TemporaryDirectory root;
  const auto write = [&](const std::string& path, const std::string& content) {
    create_directories((root / path).parent_path());
    testing::write_file(root / path, content);
  };
  write("proc/self/cgroup", "4:cpuset:/other\n3:cpu,cpuacct:/docker/a:b\n0::/slurm/job/step\n");
  write("sys/fs/cgroup/slurm/job/step/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write("sys/fs/cgroup/cpu.max", "1600000 100000\n");
  write("sys/fs/cgroup/slurm/job/cpu.max", "650000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 6);
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "10000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 1);
}

TEST(DiskTest, ResolvesAPathThatIsBeingMoved) {
  const testing::TemporaryDirectory directory;
  const Path path = canonical(directory.get_path()) / "store";
  create_directory(path);
  const std::jthread mover([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      rename(path, directory / "archive");
      rename(directory / "archive", path);
    }
  });
  for (int count = 0; count < 20000; ++count) ASSERT_EQ(get_system_disk().resolve_path(path), path);
}

TEST(DiskTest, ReadsWhatWasWrittenAtOffsets) {
  const testing::TemporaryDirectory directory;
  const auto file = get_system_disk().open_file(directory / "file", OpenMode::update);
  file->write(2, "bytes");
  EXPECT_EQ(file->read(0, std::size_t{1} << 60), std::string("\0\0bytes", 7));
  EXPECT_EQ(file->read(100, 1), "");
  file->truncate(4);
  EXPECT_EQ(get_system_disk().open_file(directory / "file", OpenMode::update)->read(2, 10), "by");
  EXPECT_EQ(get_system_disk().open_file(directory / "file", OpenMode::replace)->get_size(), 0);
}

TEST(DiskTest, WritesUncachedPiecesOfAnySize) {
  const testing::TemporaryDirectory directory;
  const auto file = get_system_disk().open_file(directory / "file", OpenMode::replace);
  std::string expected = "header";
  UncachedWriter writer(*file, expected);
  std::minstd_rand generator(1);
  for (const std::size_t size : {1, 65'529, 0, 65'535, 1, 70'000, 4'095, 2'500'000, 1 << 20, 3}) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generator());
    writer.append_bytes(bytes);
    expected += bytes;
  }
  writer.flush_remainder();
  file->close();
  EXPECT_TRUE(read_file(get_system_disk(), directory / "file") == expected);
}

TEST(DiskTest, CreatesListsAndRemovesTrees) {
  const testing::TemporaryDirectory directory;
  Disk& disk = get_system_disk();
  create_directories(disk, directory / "a/b/");
  for (const char* name : {"z", "y", "z"}) write_file_atomically(disk, directory / "a/b" / name, name);
  EXPECT_THAT(disk.list_directory(directory / "a/b"), ElementsAre("y", "z"));
  EXPECT_EQ(read_file(disk, directory / "a/b/y"), "y");
  disk.remove(directory / "a");
  disk.remove(directory / "a");
  EXPECT_FALSE(disk.exists(directory / "a"));
}

TEST(DiskTest, RestrictsPermissionsOfExistingPrivateFile) {
  const testing::TemporaryDirectory directory;
  get_system_disk().open_file(directory / "secret", OpenMode::replace);
  get_system_disk().open_file(directory / "secret", OpenMode::replace_private);
  EXPECT_EQ(std::filesystem::status(directory / "secret").permissions(), std::filesystem::perms{0600});
}

TEST(DiskTest, NamesPathAndCauseInErrors) {
  const testing::TemporaryDirectory directory;
  EXPECT_THAT([&] { read_file(get_system_disk(), directory / "missing"); },
              ThrowsMessage<std::system_error>(HasSubstr("missing: No such file or directory")));
}

TEST(AddressTest, ParsesWhatItFormats) {
  for (const Address& address : {Address{"host", 0}, Address{"127.0.0.1", 65535}, Address{"::1", 80}}) {
    EXPECT_EQ(parse_address(format_address(address)), address);
  }
}

TEST(AddressTest, RefusesMalformedText) {
  for (const char* text : {"", "host", "80", ":80", "host:", "host:65536", "host:-1", "host:80x"}) {
    EXPECT_THROW(parse_address(text), std::invalid_argument) << text;
  }
}

TEST(NetworkTest, NamesAddressThatIsInUse) {
  const auto listener = get_system_network().listen({"127.0.0.1", 0});
  const Address address{"127.0.0.1", listener->get_port()};
  EXPECT_THAT([&] { get_system_network().listen(address); },
              ThrowsMessage<std::system_error>(HasSubstr(format_address(address))));
}

TEST(NetworkTest, PeerThatDoesNotReadIsNotUnresponsive) {
  const auto listener = get_system_network().listen({"127.0.0.1", 0});
  const auto socket = get_system_network().connect({"127.0.0.1", listener->get_port()});
  const std::string bytes(std::size_t{16} << 20, 'x');
  for (int round = 0; round < 50; ++round) {
    get_system_clock().sleep_for(20ms);
    ASSERT_FALSE(socket->write(bytes).error);
    EXPECT_FALSE(socket->is_unresponsive());
  }
  EXPECT_GT(socket->get_unacknowledged_bytes(), 0);
}

TEST(MonitorTest, WaitEndsOnNotificationOrTimeout) {
  const auto monitor = get_system_platform().create_monitor();
  bool is_set = false;
  std::unique_ptr<Thread> thread;
  const std::scoped_lock lock(*monitor);
  EXPECT_FALSE(monitor->wait_for(1ms, [&] { return is_set; }));
  thread = get_system_platform().start_thread([&] {
    const std::scoped_lock thread_lock(*monitor);
    is_set = true;
    monitor->notify_all();
  });
  EXPECT_TRUE(monitor->wait_for(no_timeout, [&] { return is_set; }));
}

}  // namespace
}  // namespace reprise
