#pragma once

#include <gmock/gmock.h>

#include "cluster/host.hpp"

namespace reprise::cluster {

class MockProgram : public Program {
 public:
  MOCK_METHOD(void, send_command, (const ProgramCommand&), (override));
  MOCK_METHOD(void, send_config, (const ProgramConfig&), (override));
  MOCK_METHOD(std::optional<ProgramEvent>, take_event, (), (override));
  MOCK_METHOD(int, get_pid, (), (override));
  MOCK_METHOD(bool, is_suspended, (), (override));
};

class MockHost : public Host {
 public:
  MOCK_METHOD(void, set_wake_function, (std::function<void()>), (override));
  MOCK_METHOD(std::unique_ptr<Program>, start_program, (const ProgramConfig&), (override));
  MOCK_METHOD(std::unique_ptr<MetadataStoreProcess>, start_metadata_store_member,
              (const MetadataStoreMember&, const std::vector<MetadataStoreMember>&), (override));
  MOCK_METHOD(std::unique_ptr<MetadataStore>, connect_metadata_store, (const std::string&, const std::vector<NodeId>&),
              (override));
  MOCK_METHOD(void, emit_event, (Event), (override));
  MOCK_METHOD(std::size_t, get_pending_event_count, (), (override));
  MOCK_METHOD(bool, has_pending_lines, (), (override));
  MOCK_METHOD(bool, is_termination_requested, (), (override));
};

}  // namespace reprise::cluster
