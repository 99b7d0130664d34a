#include "output/output_fence.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "output/output_files.hpp"

namespace reprise::output {
namespace {

constexpr std::size_t max_exclusive_directory_count = 1024;

}  // namespace

void remove_older_directories(OutputContext& context, storage::ReplicatedStore& store, const Path& directory) {
  create_directories(context.disk, directory);  // Its creator may have crashed before the fsync.
  for (const Path& path : context.directories.list_older_directories(directory)) {
    store.retry_until_success(fmt::format("the removal of {}", path.string()), [&] {
      return storage::Reply{remove_temporary_directory(context.disk, path), "another process writes to it"};
    });
  }
}

void retry_while_full(storage::ReplicatedStore& store, const std::string& path,
                      const std::function<void()>& operation) {
  store.retry_until_success(fmt::format("output file '{}'", path), [&] {
    std::optional<std::system_error> failure;
    try {
      operation();
      return storage::Reply{true, {}};
    } catch (const std::system_error& error) {
      failure = error;
    }
    if (storage::is_out_of_space(*failure)) return storage::Reply{false, failure->what()};
    store.check_epoch();  // A fenced publisher must not fail the run.
    throw_publication_error(path, *failure);
  });
}

void OutputFence::exclude_older_epochs(storage::ReplicatedStore& store, const Path& directory) {
  if (exclusive_directories_.contains(directory)) return;
  if (!is_epoch_confirmed_) store.check_epoch();
  is_epoch_confirmed_ = true;
  remove_older_directories(context_, store, directory);
  if (exclusive_directories_.size() == max_exclusive_directory_count) exclusive_directories_.clear();
  exclusive_directories_.insert(directory);
}

void OutputFence::confirm_directory(storage::ReplicatedStore& store, const Path& directory) {
  const Path marker = context_.directories.get_path(directory) / "confirmed";
  if (std::ranges::count(markers_, marker) == 0 || !context_.disk.exists(marker)) {
    std::erase(markers_, marker);
    context_.directories.create_entry(marker);
    store.check_epoch();  // It returns or ends the thread, so an unconfirmed directory is never used.
    is_epoch_confirmed_ = true;
    markers_.push_back(marker);
  }
  exclude_older_epochs(store, directory);
}

void OutputFence::remove_markers(std::size_t kept_count) {
  for (; markers_.size() > kept_count; markers_.pop_front()) context_.directories.remove_entry(markers_.front());
}

}  // namespace reprise::output
