// The structures that describe output files in checkpoints and messages. docs/checkpoint-format.md specifies them.
#pragma once

#include <string>
#include <vector>

#include "checkpoint/format.hpp"

namespace reprise::storage {

/// One file of an output directory.
struct MemberEntry {
  std::string name;
  Blob content;
  static auto get_fields(auto& self) { return std::tie(self.name, self.content); }
};

/// A durable point in the history of the coordinator's disk. See DeliveryLog.
struct DeliveryMark {
  std::string disk_token;  ///< Empty if the file is not known to be delivered.
  std::uint64_t sequence = 0;
  static auto get_fields(auto& self) { return std::tie(self.disk_token, self.sequence); }
};

/// A path that code outside tasks has given to an output file, or to a file of an output directory.
struct OutputLink {
  std::string path;
  std::string member_name;  ///< Empty for an output file.
  static auto get_fields(auto& self) { return std::tie(self.path, self.member_name); }
};

/// The mode that code outside tasks has given to an output file, or to a file of an output directory.
struct ProgramMode {
  std::string member_name;  ///< Empty for an output file.
  std::uint32_t mode = 0;
  static auto get_fields(auto& self) { return std::tie(self.member_name, self.mode); }
};

/// Code outside tasks has removed the history at a path, or has given one that path.
struct HistoryChange {
  std::uint64_t position = 0;         ///< 0 in any other entry.
  std::string source_path{};          ///< That of its appends, or empty for a removal.
  std::uint64_t source_position = 0;  ///< The history has the last generation of the records before it.
  static auto get_fields(auto& self) { return std::tie(self.position, self.source_path, self.source_position); }
};

/// One version of an output file or directory.
struct OutputRecord {
  std::string path;
  std::uint64_t position = 0;
  std::uint64_t size = 0;
  std::uint32_t mode = 0;         ///< Of a file. 0 stands for the default.
  std::uint64_t point_count = 0;  ///< The tasks that write a directory, or 0 for a file.
  Blob content{};                 ///< Of a file.
  std::vector<Blob> parts{};      ///< Of a directory. Each is an encoded std::vector<MemberEntry>.
  std::vector<Pack> packs{};      ///< Every pack that a block of this version is in.
  DeliveryMark delivery{};
  std::uint64_t end_position = 0;               ///< Where the version has lost `path`, or 0.
  std::vector<std::string> replaced_members{};  ///< The program has removed or changed them. Sorted.
  std::vector<OutputLink> links{};
  /// It has no content: the program has changed `path`, and the launch at `position` has not replaced that file.
  bool is_program_file = false;
  std::uint64_t file_system_id = 0;  ///< Of its delivery, from DeliveryLog. 0 in a record of version 0.4.0.
  std::vector<ProgramMode> program_modes{};
  bool is_mode_explicit = false;  ///< The task has set `mode`, so it holds even if it is the default one.
  /// It has no content. Unless `is_shared`, a successful invocation has released the copies, so only the disk of
  /// `delivery` has the file.
  bool is_released = false;
  std::uint64_t modification_time = 0;  ///< In nanoseconds: that of its launch, or the one that its task has set, or 0.
  /// Set for a record of the history at `path`, and with `is_released` for a mark. See HistoryPublisher.
  std::string history_stamp{};
  /// With `is_released`: it has had no copies since its publication, on a file system that all machines of its epoch
  /// saw.
  bool is_shared = false;
  /// Set for the base of a history: a copy of its store up to the record with this stamp. See OutputReplicator.
  std::string base_stamp{};
  HistoryChange history_change{};  ///< Set, with `history_stamp` and `is_released`, for a change of a history's name.

  static constexpr std::size_t required_field_count = 9;

  [[nodiscard]] bool is_directory() const { return point_count != 0; }
  static auto get_fields(auto& self) {
    return std::tie(self.path, self.position, self.size, self.mode, self.point_count, self.content, self.parts,
                    self.packs, self.delivery, self.end_position, self.replaced_members, self.links,
                    self.is_program_file, self.file_system_id, self.program_modes, self.is_mode_explicit,
                    self.is_released, self.modification_time, self.history_stamp, self.is_shared, self.base_stamp,
                    self.history_change);
  }
};

/// What a node tells node 0 about a file, or about its part of a directory, once that is durable.
struct OutputReport {
  OutputRecord record;
  bool is_staged = false;      ///< It is in the epoch's temporary directory, on a shared file system.
  bool is_replicated = false;  ///< `record` has its content.
  std::uint64_t written_point_count = 0;
  std::uint64_t member_count = 0;
  std::uint64_t hash = 0;  ///< With `is_staged`: its share of files::hash_output(). For a history: of the stamp's hash.
  static auto get_fields(auto& self) {
    return std::tie(self.record, self.is_staged, self.is_replicated, self.written_point_count, self.member_count,
                    self.hash);
  }
};

}  // namespace reprise::storage
