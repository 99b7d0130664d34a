// Dependence state of one block of memory: the operations that a later access may have to wait for.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "data/index_set.hpp"

namespace reprise {

// In this directory, a null IndexSet pointer stands for all elements of a tile or a copy.

inline bool overlaps(const IndexSet* left, const IndexSet* right) {
  return left == nullptr || right == nullptr || left == right || left->find_common_index(*right).has_value();
}
inline bool covers(const IndexSet* outer, const IndexSet* inner) {
  return outer == nullptr || outer == inner || (inner != nullptr && outer->contains_all(*inner));
}

/// The reads and writes that no later write covers, each in operation order. Overlap is tested per element, so
/// dependences are exact, and a new subset refines nothing. Operations before `first_pending` have finished: their
/// entries are dropped lazily and never dereferenced.
class History {
 public:
  struct Use {
    const IndexSet* elements;
    std::uint64_t operation;
  };

  /// Calls `depend_on(operation)` for each use that conflicts with the access. Returns whether a write covers the
  /// access, in which case no use older than this history can matter.
  template <class Callback>
  bool find_conflicts(const IndexSet* elements, bool is_write, std::uint64_t first_pending,
                      const Callback& depend_on) const {
    bool follows_reader = false;
    if (is_write) {
      for (const Use& reader : readers_) {
        if (reader.operation < first_pending || !overlaps(reader.elements, elements)) continue;
        depend_on(reader.operation);
        follows_reader = true;
      }
    }
    if (writers_.size() == 1 && writers_[0].elements == nullptr) {
      // Every reader already follows this writer.
      if (!follows_reader && writers_[0].operation >= first_pending) depend_on(writers_[0].operation);
      return true;
    }
    bool is_covered = false;
    for (const Use& writer : writers_) {
      if (writer.operation < first_pending || !overlaps(writer.elements, elements)) continue;
      depend_on(writer.operation);
      is_covered = is_covered || covers(writer.elements, elements);
    }
    return is_covered;
  }

  void add_use(Use use, bool is_write, std::uint64_t first_pending) {
    if (!is_write) {
      if (readers_.size() == readers_.capacity()) {
        erase_uses(readers_, [&](const Use& reader) { return reader.operation < first_pending; });
        // Most lists are short, and there is one for each tile of each field.
        readers_.reserve(readers_.size() < 8 ? readers_.size() + 1 : 2 * readers_.size());
      }
      readers_.push_back(use);
    } else if (use.elements == nullptr) {
      readers_.clear();
      writers_.resize(1);
      writers_[0] = use;
    } else {
      const auto is_obsolete = [&](const Use& old) {
        return old.operation < first_pending || covers(use.elements, old.elements);
      };
      erase_uses(readers_, is_obsolete);
      erase_uses(writers_, is_obsolete);
      writers_.push_back(use);
    }
  }

  [[nodiscard]] std::span<const Use> get_writers() const { return writers_; }
  [[nodiscard]] std::span<const Use> get_readers() const { return readers_; }
  void clear() {
    writers_.clear();
    readers_.clear();
  }

 private:
  template <class Uses, class Predicate>
  static void erase_uses(Uses& uses, const Predicate& predicate) {
    uses.erase(std::remove_if(uses.begin(), uses.end(), predicate), uses.end());
  }

  absl::InlinedVector<Use, 1> writers_;
  std::vector<Use> readers_;
};

/// A local tile, or a local copy of remote elements.
struct Resource {
  History history;
  std::uint32_t builder_index = 0;  ///< Where DependenceGraphBuilder last put this resource; it verifies the entry.
};

}  // namespace reprise
