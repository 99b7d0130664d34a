// The metadata store against a real etcd.
#include "cluster/system/etcd.hpp"

#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"
#include "cluster/system/certificates.hpp"
#include "cluster/system/child_process.hpp"

namespace reprise::testing {
namespace {

using cluster::MetadataStore;
using ::testing::HasSubstr;

class Etcd : public ::testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    const std::string host = get_private_loopback_prefix() + "1";
    config.nodes = {{host, 7400}};
    config.listen_host = host;
    config.directory = directory.get_path();
    url = get_etcd_url(config, 0, cluster::Service::metadata_store_client);
    tls = cluster::write_certificates("the secret", host, directory / "tls");
    const cluster::MetadataStoreMember member{0, 1, "founder", true, true};
    process = start_etcd(config, member, {member}, tls);
    store = connect_etcd(config, "run", {url}, tls);
    ASSERT_TRUE(wait_until([&] {
      try {
        return store->claim_epoch({1, "first"}).claim.token == "first";
      } catch (const cluster::MetadataStoreError&) {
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
  std::unique_ptr<cluster::MetadataStoreProcess> process;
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
  EXPECT_THROW(connect_etcd(config, "run", {url}, other)->claim_epoch({2, "x"}), cluster::MetadataStoreError);
  EXPECT_THROW(connect_etcd(config, "run", {url}, {tls.authority, "", ""})->claim_epoch({2, "x"}),
               cluster::MetadataStoreError);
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

/// A run of step_program on 3 nodes whose etcd is a shell script, in which $REAL_ETCD is the installed one.
class WrappedEtcd : public ::testing::Test {
 protected:
  BackgroundCommand& start_run(const std::string& script, const std::string& step_count) {
    std::ofstream(directory / "etcd") << "#!/bin/sh\n" << script << '\n';
    permissions(directory / "etcd", std::filesystem::perms::owner_all);
    return run.emplace(Arguments{"env", "REAL_ETCD=" + cluster::find_executable("etcd").value(),
                                 "PATH=" + directory.get_path().string() + ':' + std::getenv("PATH"),
                                 get_program_path("reprise"), "run", "--nodes", "3", "--workers", "1",
                                 "--run-directory", directory / "run", "--checkpoint-interval", "0.1", "--",
                                 step_program, step_count});
  }

  TemporaryDirectory directory;
  std::optional<BackgroundCommand> run;
};

constexpr const char* unlimited_step_count = "100000000";

TEST_F(WrappedEtcd, RunFailsWithTheErrorOfAnEtcdThatCannotStart) {
  const CommandResult result = start_run(R"(exec "$REAL_ETCD" --removed-flag "$@")", unlimited_step_count).wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error,
              HasSubstr("cannot use etcd: it ended with status 2: flag provided but not defined: -removed-flag"));
}

TEST_F(WrappedEtcd, SigtermStopsARunWhoseEtcdNeverAnswers) {
  start_run(R"([ "$1" = --version ] || exec sleep 1000)", unlimited_step_count);
  wait_until([&] { return !run->read_standard_output().empty(); });
  kill(run->get_pid(), SIGTERM);
  const CommandResult result = run->wait();
  EXPECT_EQ(result.exit_status, 143);
  EXPECT_THAT(result.standard_error, HasSubstr("stopped without a checkpoint"));
}

TEST_F(WrappedEtcd, NewerVersionGetsNoExperimentalSetting) {
  start_run(R"([ "$1" = --version ] && exec echo "etcd Version: 3.7.0"
               (env | grep ^ETCD_; echo "$@") | grep -i experimental && exit 2
               export ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION="${ETCD_PEER_SKIP_CLIENT_SAN_VERIFICATION:?}"
               exec "$REAL_ETCD" "$@")",
            unlimited_step_count);
  EXPECT_NO_THROW(wait_for_status(directory / "run", has_checkpoint));
}

TEST_F(WrappedEtcd, SlowFsyncDoesNotPreventCheckpoints) {
  start_run(R"(exec strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync,fsync \
               -e inject=fdatasync,fsync:delay_enter=1200000 setpriv --pdeathsig KILL "$REAL_ETCD" "$@")",
            unlimited_step_count);
  EXPECT_NO_THROW(wait_for_status(directory / "run", has_checkpoint));
}

/// A run with the site's etcd, which has `flag` and has received `requests`: paths and their JSON bodies.
RunResult run_with_site_etcd(const std::string& flag, const std::string& step_count, const Arguments& requests = {}) {
  const TemporaryDirectory directory;
  const std::string host = get_private_loopback_prefix() + "1";
  const std::string url = "http://" + host + ":7410";
  const BackgroundCommand etcd({"etcd", flag, "--data-dir", directory / "data", "--listen-client-urls", url,
                                "--advertise-client-urls", url, "--listen-peer-urls", "http://" + host + ":7411"});
  wait_until([&] { return etcd.read_standard_error().find("ready to serve") != std::string::npos; });
  for (std::size_t index = 0; index < requests.size(); index += 2) {
    const Arguments command{
        "python3", "-c",
        "import sys, urllib.request as r; r.build_opener(r.ProxyHandler({})).open(sys.argv[1], sys.argv[2].encode())",
        url + requests[index], requests[index + 1]};
    EXPECT_TRUE(wait_until([&] { return run_command(command).exit_status == 0; }));
  }
  return run_reprise({"--nodes", "2", "--workers", "1", "--etcd-endpoints", url + "/", "--checkpoint-interval", "0.1"},
                     {step_program, step_count});
}

TEST(SiteEtcd, AcceptsAnEndpointWithATrailingSlash) {
  const RunResult result = run_with_site_etcd("--enable-grpc-gateway=true", "10");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST(SiteEtcd, LogsInAsTheUserOfEtcdctl) {
  const Arguments requests{"/v3/auth/user/add",   R"({"name": "root", "password": "a:b"})",
                           "/v3/auth/user/grant", R"({"user": "root", "role": "root"})",
                           "/v3/auth/enable",     "{}"};
  EXPECT_THAT(run_with_site_etcd("--bcrypt-cost=4", "10", requests).standard_error, HasSubstr("user name is empty"));
  setenv("ETCDCTL_USER", "root:a:b", 1);
  const RunResult result = run_with_site_etcd("--bcrypt-cost=4", "10", requests);
  unsetenv("ETCDCTL_USER");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST(SiteEtcd, RunFailsWithTheErrorOfEtcd) {
  for (const auto& [flag, expected_error] : {std::pair("--quota-backend-bytes=1", "database space exceeded"),
                                             std::pair("--enable-grpc-gateway=false", "no JSON gateway")}) {
    const RunResult result = run_with_site_etcd(flag, unlimited_step_count);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace reprise::testing
