// The metadata store against a real etcd.
#include "cluster/system/etcd.hpp"

#include <gmock/gmock.h>

#include <random>

#include "cluster/run_observer.hpp"
#include "cluster/system/certificates.hpp"
#include "cluster/system/child_process.hpp"
#include "encoding/serialization.hpp"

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

  /// A request to the JSON gateway, as another client makes it.
  [[nodiscard]] nlohmann::json post_request(const std::string& path, const nlohmann::json& body) const {
    const CommandResult result =
        run_command({"curl", "--noproxy", "*", "--silent", "--show-error", "--cacert", tls.authority, "--cert",
                     tls.certificate, "--key", tls.key, "--data", body.dump(), url + "/v3/" + path});
    return nlohmann::json::parse(result.standard_output);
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

TEST_F(Etcd, ContinuesFromTheUncompressedRecordOfVersion060) {
  const MetadataStore::Claim claim{1, "first"};
  const std::string record = R"({"record":"old"})";
  ASSERT_TRUE(
      post_request("kv/put", {{"key", encode_base64("reprise/run/checkpoint")}, {"value", encode_base64(record)}})
          .contains("header"));
  EXPECT_EQ(store->claim_epoch(claim).record, record);
  EXPECT_TRUE(store->commit_record({claim, record}, "new"));
  EXPECT_FALSE(store->commit_record({claim, record}, "delayed"));
  EXPECT_EQ(connect_etcd(config, "run", {url}, tls)->claim_epoch(claim).record, "new");
}

TEST_F(Etcd, ACommitStoresOnlyWhatHasChanged) {
  const MetadataStore::Claim claim{1, "first"};
  std::mt19937_64 generator(47);
  std::string record;
  while (record.size() < 60'000) record += std::to_string(generator());
  std::string previous;
  for (int commit = 0; commit < 300; ++commit) {
    record = std::to_string(generator()) + record.substr(0, 60'000);  // The list of checkpoints moves on.
    ASSERT_TRUE(store->commit_record({claim, std::exchange(previous, record)}, record));
    if (commit % 50 != 0) continue;
    EXPECT_EQ(connect_etcd(config, "run", {url}, tls)->claim_epoch(claim).record, record);
  }
  ASSERT_TRUE(post_request("maintenance/defragment", nlohmann::json::object()).is_object());  // It writes its batch.
  EXPECT_LT(std::stoul(post_request("maintenance/status", nlohmann::json::object()).at("dbSize").get<std::string>()),
            300 * 60'000 / 10);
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

TEST(SiteEtcd, AcceptsAClientCertificateWithACommonName) {
  const TemporaryDirectory directory;
  const std::string host = get_private_loopback_prefix() + "1";
  const std::string url = "https://" + host + ":7410";
  const auto run_script = [&](const std::string& script) {
    return run_command({"bash", "-ec", script, "bash", host}, default_timeout, directory.get_path()).exit_status;
  };
  ASSERT_EQ(
      run_script(
          R"(create() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout $1.key -out $1.pem -subj "${@:2}"; }
    create authority /CN=authority
    signed=(-CA authority.pem -CAkey authority.key -addext subjectAltName=IP:$1 -addext basicConstraints=CA:FALSE)
    create server /O=site "${signed[@]}"; create client /CN=root "${signed[@]}")"),
      0);
  const BackgroundCommand etcd(
      {"etcd", "--bcrypt-cost=4", "--data-dir=data", "--listen-client-urls", url, "--advertise-client-urls", url,
       "--listen-peer-urls", "http://" + host + ":7411", "--client-cert-auth", "--trusted-ca-file=authority.pem",
       "--cert-file=server.pem", "--key-file=server.key"},
      directory.get_path());
  wait_until([&] { return etcd.read_standard_error().find("ready to serve") != std::string::npos; });
  ASSERT_EQ(run_script(R"(host=$1
    post() { curl --noproxy '*' --fail --retry 20 --retry-all-errors --cacert authority.pem --cert server.pem --key server.key --data "$2" https://$host:7410/v3/auth/$1; }
    post user/add '{"name": "root", "password": "example"}'; post user/grant '{"user": "root", "role": "root"}'; post enable '{}')"),
            0);
  const auto run_with_login = [&](const std::string& login, const std::string& start_option) {
    return run_command({"env", login, get_program_path("reprise"), "run", "--workers=1", "--run-directory=run",
                        start_option, "--etcd-endpoints", url, "--etcd-ca-file=authority.pem",
                        "--etcd-cert-file=client.pem", "--etcd-key-file=client.key", "--", step_program, "10"},
                       default_timeout, directory.get_path());
  };
  for (const auto& [login, start_option] :
       {std::pair("-uETCDCTL_USER", "--overwrite"), std::pair("ETCDCTL_USER=root:example", "--resume")}) {
    const CommandResult result = run_with_login(login, start_option);
    EXPECT_EQ(result.exit_status, 0) << result;
  }
  EXPECT_THAT(run_with_login("ETCDCTL_USER=root:wrong", "--overwrite").standard_error,
              HasSubstr("authentication failed"));
}

TEST(SiteEtcd, NeitherAnOverloadNorOneRefusalAfterAnOutageEndsTheRun) {
  const TemporaryDirectory directory;
  const std::string host = get_private_loopback_prefix() + "1";
  const std::string url = "http://" + host + ":7410";
  const BackgroundCommand etcd({"etcd", "--data-dir", directory / "data", "--listen-client-urls", url,
                                "--advertise-client-urls", url, "--listen-peer-urls", "http://" + host + ":7411"});
  // The third and later requests meet 3 s of overload, and then one expired token.
  const BackgroundCommand proxy({"python3", "-c", R"(
import http.client, http.server, sys, time
class Handler(http.server.BaseHTTPRequestHandler):
    request_count, outage_end, has_refused = 0, None, False
    def do_POST(self):
        request = self.rfile.read(int(self.headers["Content-Length"]))
        Handler.request_count += 1
        if Handler.request_count == 3:
            Handler.outage_end = time.monotonic() + 3
        if Handler.outage_end and time.monotonic() < Handler.outage_end:
            status, body = 429, b'{"code": 8, "message": "etcdserver: too many requests"}'
        elif Handler.outage_end and not Handler.has_refused:
            status, body, Handler.has_refused = 401, b'{"code": 16, "message": "etcdserver: invalid auth token"}', True
            print("refused", flush=True)
        else:
            connection = http.client.HTTPConnection(sys.argv[1], 7410)
            connection.request("POST", self.path, request)
            response = connection.getresponse()
            status, body = response.status, response.read()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
server = http.server.HTTPServer((sys.argv[1], 7412), Handler)
print("listening", flush=True)
server.serve_forever())",
                                 host});
  wait_until([&] {
    return etcd.read_standard_error().find("ready to serve") != std::string::npos &&
           !proxy.read_standard_output().empty();
  });
  const RunResult result = run_reprise({"--workers", "1", "--failure-timeout", "2", "--etcd-endpoints",
                                        "http://" + host + ":7412", "--checkpoint-interval", "0.1"},
                                       {step_program, "200"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(proxy.read_standard_output(), HasSubstr("refused"));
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
