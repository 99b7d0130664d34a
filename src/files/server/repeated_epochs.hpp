#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Tells the earlier writers whose unfinished work this process repeats from those of another branch, of another
/// command or of a run that has ended. The files of the latter are results.
class RepeatedEpochs {
 public:
  explicit RepeatedEpochs(FileView& view) : view_(view) {}

  /// Has an effect once in each epoch of a writer that has claimed the journal.
  void record_command();
  /// The latest first.
  std::vector<std::uint64_t> list_epochs();

 private:
  FileView& view_;
  const ViewOptions& options_ = view_.get_options();
  VersionJournal& journal_ = view_.get_journal();
  std::uint64_t recorded_epoch_ = 0;
};

}  // namespace reprise::files
