// Runs under a site's openssl.cnf.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

TEST(TlsPolicy, RunWithoutTls13FailsWithTheReasonOfOpenSsl) {
  for (const std::string policy : {"MaxProtocol = TLSv1.2", "Protocol = -TLSv1.3"}) {
    const TemporaryDirectory directory;
    write_file(
        directory / "openssl.cnf",
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n[policy]\n" + policy + '\n');
    const CommandResult result =
        run_command({"env", "OPENSSL_CONF=" + (directory / "openssl.cnf").string(), get_program_path("reprise"), "run",
                     "--local", "--nodes", "2", "--workers", "1", "--", step_program, "10"},
                    default_timeout, directory.get_path());
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_error,
                ::testing::ContainsRegex("TLS 1.3 .*OpenSSL configuration.*no protocols available"));
  }
}

}  // namespace
}  // namespace reprise::testing
