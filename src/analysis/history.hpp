// Dependence state of one block of memory: the operations that a later access may have to wait for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "analysis/range_index.hpp"
#include "analysis/region.hpp"

namespace reprise {

/// Accesses to one tile, in operation order. Operations before `first_pending` have finished: their entries are dropped
/// lazily, and their regions, which may have been freed, are never dereferenced.
class UseList {
 public:
  using Use = RegionUse;
  /// A list holds only reads or only writes. A write replaces the earlier ones of its region.
  enum class Kind : bool { reads, writes };

  /// Calls `visit(Use)`, in any order, for the uses from `first_operation` on that overlap `elements`, until that
  /// returns true. `first_operation` must not be below `first_pending`. A use may come twice, and a write may be left
  /// out if later ones have overwritten its part of `elements`. So may a use of all elements before
  /// `first_whole_operation`.
  template <class Visitor>
  bool find_use(Kind kind, const Region* elements, std::uint64_t first_operation, std::uint64_t first_pending,
                const Visitor& visit, std::uint64_t first_whole_operation = 0) const {
    if (elements != nullptr && uses_.size() > max_scanned_region_count &&
        uses_[uses_.size() - max_scanned_region_count - 1].operation >= first_operation &&
        look_up_uses(kind, *elements, first_operation, first_pending, first_whole_operation)) [[unlikely]] {
      return std::ranges::any_of(lookup_->found, visit);
    }
    for (auto use = uses_.rbegin(); use != uses_.rend() && use->operation >= first_operation; ++use) {
      if (overlaps(use->elements, elements) && visit(*use)) return true;
    }
    return false;
  }

  void add_use(Kind kind, Use use, std::uint64_t first_pending) {
    if (kind == Kind::writes && !lookup_ && uses_.size() <= max_scanned_region_count) {
      std::erase_if(uses_, [&](const Use& old) { return old.elements == use.elements; });
    }
    if (uses_.size() == uses_.capacity()) [[unlikely]] {
      remove_obsolete_uses(kind, first_pending);
    }
    uses_.push_back(use);
  }
  void clear() {
    uses_.clear();
    lookup_.reset();
  }
  [[nodiscard]] bool is_empty() const { return uses_.empty(); }
  /// Includes finished uses.
  [[nodiscard]] std::span<const Use> get_uses() const { return uses_; }
  /// For a list of writes: returns the last one of each element, or null if some are not found by their runs.
  IntervalMap* find_last_writes(std::uint64_t first_pending) const;
  /// The index in get_uses() of the first use from `operation` on.
  [[nodiscard]] std::uint32_t find_index(std::uint64_t operation) const {
    return std::ranges::lower_bound(uses_, operation, {}, &Use::operation) - uses_.begin();
  }

 private:
  /// Covers a prefix of `uses_`. Those of ranges and of short-lived regions are found by their runs, so that a finished
  /// one costs nothing. The others are found through the OverlapIndex, which caches the overlaps of each region.
  struct Lookup {
    IntervalMap last_writes;
    IntervalTree reads;
    std::uint64_t run_operation_end = 0;  ///< 1 + the last operation that has added runs to one of those two.
    // These chain the uses of each region. An index is 1 + that in `uses_`, or 0 for none.
    absl::flat_hash_map<const Region*, std::uint32_t> last_indices;
    std::vector<std::uint32_t> previous_indices;
    bool has_indexed_region = false;
    std::vector<Use> found;
  };

  Lookup& update_lookup(Kind kind, std::uint64_t first_pending) const;
  /// Appends to Lookup::found the uses that are found by their runs.
  void look_up_runs(Kind kind, const Region& elements, std::uint64_t first_operation,
                    std::uint64_t first_pending) const;
  /// Fills Lookup::found, or returns false if a scan is cheaper.
  bool look_up_uses(Kind kind, const Region& elements, std::uint64_t first_operation, std::uint64_t first_pending,
                    std::uint64_t first_whole_operation) const;
  /// Also makes room for at least one more.
  void remove_obsolete_uses(Kind kind, std::uint64_t first_pending);

  std::vector<Use> uses_;
  mutable std::unique_ptr<Lookup> lookup_;
};

/// The last write of all elements, and the accesses after it. Overlap is tested per element, and a new subset refines
/// nothing. Dependences are exact, except that one on an old reader may replace those on many writes before it.
class History {
 public:
  using Use = UseList::Use;

  /// Calls `depend_on(operation)` for uses that conflict with the access, such that it follows all of them. Returns
  /// whether a write covers the access, in which case no use older than this history can matter.
  template <class Callback>
  bool find_conflicts(const Region* elements, bool is_write, std::uint64_t first_pending,
                      const Callback& depend_on) const {
    if (partial_writers_.is_empty() && (!is_write || readers_.is_empty())) [[likely]] {
      if (whole_write_end_ > first_pending) depend_on(whole_write_end_ - 1);
      return whole_write_end_ != 0;
    }
    // A write that covers the access already follows every earlier use that overlaps it.
    const auto [covering_end, follows_writer] = partial_writers_.is_empty()
                                                    ? PartialWriters{whole_write_end_}
                                                    : find_partial_writers(elements, first_pending, depend_on);
    bool follows_reader = false;
    if (is_write) {
      FirstReaders first{std::max(covering_end, first_pending)};
      if (partial_writers_.get_uses().size() > max_scanned_region_count &&
          readers_.get_uses().size() > max_scanned_region_count) [[unlikely]]
        skip_followed_readers(elements, first_pending, follows_writer, first);
      const auto add_reader = [&](Use reader) {
        depend_on(reader.operation);
        follows_reader = true;
        return false;
      };
      readers_.find_use(UseList::Kind::reads, elements, first.operation, first_pending, add_reader,
                        first.whole_operation);
    }
    if (!follows_reader && covering_end > first_pending) depend_on(covering_end - 1);
    return covering_end != 0;
  }

  void add_use(Use use, bool is_write, std::uint64_t first_pending) {
    if (!is_write) {
      readers_.add_use(UseList::Kind::reads, use, first_pending);
    } else if (use.elements != nullptr) {
      partial_writers_.add_use(UseList::Kind::writes, use, first_pending);
    } else {
      clear();
      whole_write_end_ = use.operation + 1;
    }
  }

  /// Whether a later write of all elements has replaced the uses of `operation`.
  [[nodiscard]] bool is_replaced(std::uint64_t operation) const { return operation + 1 < whole_write_end_; }
  void clear() {
    whole_write_end_ = 0;
    readers_.clear();
    if (!partial_writers_.is_empty()) partial_writers_.clear();
  }

 private:
  /// The first readers that a write must follow directly.
  struct FirstReaders {
    std::uint64_t operation = 0;
    std::uint64_t whole_operation = 0;  ///< Among the reads of all elements.
  };

  struct PartialWriters {
    std::uint64_t covering_end = 0;  ///< 1 + the last write that covers the access, or 0.
    bool has_overlap = false;        ///< A pending partial write overlaps the access.
  };

  /// Advances `first` past the readers that a write of `elements` follows through several partial writes.
  void skip_followed_readers(const Region* elements, std::uint64_t first_pending, bool follows_writer,
                             FirstReaders& first) const;
  /// Calls `depend_on` for the overlapping writes after the last one that covers `elements`.
  PartialWriters find_partial_writers(const Region* elements, std::uint64_t first_pending,
                                      absl::FunctionRef<void(std::uint64_t)> depend_on) const;

  /// If `elements` is a range of which each has a pending partial write, returns the oldest of their last writes, and
  /// otherwise 0. Those writes together follow all earlier readers.
  [[nodiscard]] std::uint64_t find_oldest_last_write(const Region* elements, std::uint64_t first_pending) const;
  /// A read of a growing prefix conflicts with every pending append. If an old reader follows many of the writes of
  /// `elements`, calls `depend_on` for it and `visit` for the other writes, and returns true.
  bool find_writers_through_reader(const Region* elements, std::uint64_t first_pending,
                                   absl::FunctionRef<void(std::uint64_t)> depend_on,
                                   absl::FunctionRef<bool(Use)> visit) const;

  std::uint64_t whole_write_end_ = 0;  ///< 1 + the operation, or 0.
  UseList readers_;
  UseList partial_writers_;
};

/// A local tile, or a local copy of remote elements.
struct Resource {
  /// Where each DependenceGraphBuilder last put this resource; it verifies the entry.
  std::array<std::uint32_t, 2> builder_indices{};
  History history;
};

}  // namespace reprise
