#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "platform/platform.hpp"

namespace reprise::testing {

struct DiskCounters {
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t open_count = 0;
};

/// A Platform whose disk counts traffic, calls a hook before every change, and has a shared file system at /shared.
class InstrumentedPlatform final : public Platform, private Disk {
 public:
  InstrumentedPlatform(Platform& platform, Disk& shared_disk, DiskCounters& counters, std::function<void()> hook)
      : platform_(platform), shared_disk_(shared_disk), counters_(counters), hook_(std::move(hook)) {}

  Clock& get_clock() override { return platform_.get_clock(); }
  Network& get_network() override { return platform_.get_network(); }
  Disk& get_disk() override { return *this; }
  std::unique_ptr<Thread> start_thread(std::function<void()> body) override {
    return platform_.start_thread(std::move(body));
  }
  std::unique_ptr<Monitor> create_monitor() override { return platform_.create_monitor(); }
  std::string generate_random_bytes(std::size_t size) override { return platform_.generate_random_bytes(size); }

 private:
  class InstrumentedFile final : public File {
   public:
    InstrumentedFile(InstrumentedPlatform& owner, std::unique_ptr<File> file) : owner_(owner), file_(std::move(file)) {}
    std::string_view read_into(std::uint64_t offset, std::span<char> buffer) override {
      const std::string_view bytes = file_->read_into(offset, buffer);
      owner_.counters_.read_bytes += bytes.size();
      return bytes;
    }
    void write(std::uint64_t offset, std::string_view bytes) override {
      owner_.hook_();
      file_->write(offset, bytes);
      owner_.counters_.written_bytes += bytes.size();
    }
    void truncate(std::uint64_t size) override { file_->truncate(size); }
    void sync() override {
      owner_.hook_();
      file_->sync();
      ++owner_.counters_.sync_count;
    }
    std::uint64_t get_size() override { return file_->get_size(); }
    void close() override {
      owner_.hook_();
      file_->close();
    }

   private:
    InstrumentedPlatform& owner_;
    std::unique_ptr<File> file_;
  };

  Disk& select_disk(const Path& path) {
    return path.string().starts_with("/shared") ? shared_disk_ : platform_.get_disk();
  }
  Disk& begin_change(const Path& path) {
    hook_();
    return select_disk(path);
  }

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    Disk& disk = mode == OpenMode::read ? select_disk(path) : begin_change(path);
    ++counters_.open_count;
    return std::make_unique<InstrumentedFile>(*this, disk.open_file(path, mode));
  }
  bool exists(const Path& path) override { return select_disk(path).exists(path); }
  std::uint64_t get_free_bytes(const Path& path) override { return select_disk(path).get_free_bytes(path); }
  void create_directory(const Path& path) override { begin_change(path).create_directory(path); }
  std::vector<std::string> list_directory(const Path& path) override { return select_disk(path).list_directory(path); }
  void sync_directory(const Path& path) override {
    begin_change(path).sync_directory(path);
    ++counters_.sync_count;
  }
  void rename(const Path& source, const Path& target) override { begin_change(source).rename(source, target); }
  bool exchange(const Path& source, const Path& target) override {
    return begin_change(source).exchange(source, target);
  }
  void remove_empty_directory(const Path& path) override { begin_change(path).remove_empty_directory(path); }
  FileStatus get_status(const Path& path) override { return select_disk(path).get_status(path); }
  void remove(const Path& path) override { begin_change(path).remove(path); }

  Platform& platform_;
  Disk& shared_disk_;
  DiskCounters& counters_;
  std::function<void()> hook_;
};

}  // namespace reprise::testing
