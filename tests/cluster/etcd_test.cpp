// The metadata store against a real etcd.
#include "cluster/system/etcd.hpp"

#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"
#include "cluster/system/certificates.hpp"

namespace reprise::testing {
namespace {

using cluster::MetadataStore;

class Etcd : public ::testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    const std::string host = get_private_loopback_prefix() + "1";
    config.nodes = {{host, 7400}};
    config.listen_host = host;
    config.directory = directory.get_path();
    url = get_etcd_url(config, 0, cluster::Service::store_client);
    tls = cluster::write_certificates("the secret", host, directory / "tls");
    const cluster::StoreMember member{0, 1, "founder", true, true};
    process = start_etcd(config, member, {member}, tls);
    store = connect_etcd(config, "run", {url}, tls);
    ASSERT_TRUE(wait_until([&] {
      try {
        return store->claim_epoch({1, "first"}).claim.token == "first";
      } catch (const cluster::StoreError&) {
        return false;
      }
    }));
    config.failure_timeout = std::chrono::minutes(4);
    store = connect_etcd(config, "run", {url}, tls);
  }

  TemporaryDirectory directory;
  cluster::AgentConfig config;
  std::string url;
  cluster::TlsFiles tls;
  std::unique_ptr<cluster::StoreProcess> process;
  std::unique_ptr<MetadataStore> store;
};

TEST_F(Etcd, ADelayedCommitDoesNotReplaceALaterRecord) {
  const MetadataStore::Claim claim{1, "first"};
  EXPECT_TRUE(store->commit_record({claim, ""}, "one"));
  EXPECT_TRUE(store->commit_record({claim, "one"}, "two"));
  EXPECT_TRUE(store->commit_record({claim, "two"}, "three"));
  EXPECT_FALSE(store->commit_record({claim, ""}, "one"));
  EXPECT_FALSE(store->commit_record({claim, "one"}, "two"));
  EXPECT_EQ(store->claim_epoch(claim).record, "three");
}

TEST_F(Etcd, AHigherEpochFencesTheCommitsOfALowerOne) {
  const std::string record("binary\0\xff", 8);
  const MetadataStore::Claim first{1, "first"};
  const MetadataStore::Claim rival{1, "a rival"};
  EXPECT_TRUE(store->commit_record({first, ""}, record));
  EXPECT_EQ(store->claim_epoch({1, "a rival"}).claim.token, "first");
  EXPECT_FALSE(store->commit_record({rival, record}, "rejected"));

  const MetadataStore::Contents contents = store->claim_epoch({10, "second"});
  EXPECT_EQ(contents.claim.token, "second");
  EXPECT_EQ(contents.record, record);
  EXPECT_FALSE(store->commit_record({first, record}, "rejected"));
  EXPECT_EQ(store->claim_epoch({9, "late"}).claim.epoch, 10);
  EXPECT_EQ(store->claim_epoch({10, "second"}).record, record);
  EXPECT_EQ(connect_etcd(config, "another run", {url}, tls)->claim_epoch({1, "other"}).record, "");
}

TEST_F(Etcd, RefusesClientsWithoutTheSecret) {
  cluster::TlsFiles other = cluster::write_certificates("another secret", config.listen_host, directory / "other");
  other.authority = tls.authority;
  EXPECT_THROW(connect_etcd(config, "run", {url}, other)->claim_epoch({2, "x"}), cluster::StoreError);
  EXPECT_THROW(connect_etcd(config, "run", {url}, {tls.authority, "", ""})->claim_epoch({2, "x"}), cluster::StoreError);
  EXPECT_EQ(store->claim_epoch({1, "first"}).claim.epoch, 1);
}

TEST_F(Etcd, ServesAsTheEndpointOfASite) {
  const TemporaryDirectory run_directory;
  BackgroundRun run({"--nodes", "2", "--workers", "1", "--run-directory", run_directory.get_path(),
                     "--checkpoint-interval", "0.1", "--etcd-endpoints", url, "--etcd-ca-file", tls.authority,
                     "--etcd-cert-file", tls.certificate, "--etcd-key-file", tls.key},
                    {step_program, "1000"});
  const auto status = wait_for_status(run_directory.get_path(), has_checkpoint);
  EXPECT_TRUE(status["etcd_nodes"].empty());
  kill(status["nodes"][1]["pid"], SIGKILL);
  const RunResult result = run.wait();
  EXPECT_EQ(result.standard_output, run_command({step_program, "1000"}).standard_output) << result;
  EXPECT_GE(result.report["recoveries"].at(0)["resumed_position"], status["last_acknowledged_position"]);
}

}  // namespace
}  // namespace reprise::testing
