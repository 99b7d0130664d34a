#include "files/server/repeated_epochs.hpp"

#include <fmt/format.h>

namespace reprise::files {
namespace {

std::string get_invocation_note_name(std::uint64_t epoch) { return fmt::format("invocation-{}", epoch); }
std::string get_command_note_name(std::uint64_t epoch) { return fmt::format("command-{}", epoch); }

}  // namespace

void RepeatedEpochs::record_command() {
  const ViewRole& role = view_.get_role();
  if (!role.is_writer() || journal_.get_writer_epoch() != role.epoch ||
      std::exchange(recorded_epoch_, role.epoch) == role.epoch)
    return;
  journal_.write_note(get_command_note_name(role.epoch), options_.command_hash);
  journal_.write_note(get_invocation_note_name(role.epoch), options_.invocation_id);
}

std::vector<std::uint64_t> RepeatedEpochs::list_epochs() {
  std::vector<std::uint64_t> epochs;
  VersionJournal& journal = journal_;
  std::uint64_t invocation_id = options_.invocation_id;
  for (std::uint64_t epoch = view_.get_role().epoch; epoch-- > 1 && !journal.has_succeeded(epoch);) {
    const std::optional<std::uint64_t> id = journal.read_note(get_invocation_note_name(epoch));
    if (!id) continue;
    if (std::exchange(invocation_id, *id) != *id &&
        (options_.may_start_branch || epoch < view_.get_role().start_epoch ||
         journal.read_note(get_command_note_name(epoch)) != options_.command_hash))
      break;
    epochs.push_back(epoch);
  }
  return epochs;
}

}  // namespace reprise::files
