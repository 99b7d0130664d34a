// A quick, seeded run of every fuzz target, without libFuzzer.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "encoding/document.hpp"
#include "fuzz/targets.hpp"

namespace reprise::fuzzing {
namespace {

std::string mutate_input(std::string input, std::mt19937_64& random) {
  for (std::uint64_t count = 1 + random() % 3; count > 0 && !input.empty(); --count) {
    const std::size_t offset = random() % input.size();
    const std::size_t size = 1 + random() % 8;
    switch (random() % 6) {
      case 0:
        input[offset] = static_cast<char>(input[offset] ^ (1 << random() % 8));
        break;
      case 1:
        input[offset] = input[random() % input.size()];
        break;
      case 2:
        input.replace(offset, size, size, random() % 2 == 0 ? '\0' : '\xff');
        break;
      case 3:
        input.erase(offset, size);
        break;
      case 4:
        input.insert(offset, input.substr(random() % input.size(), size));
        break;
      default:
        input.resize(offset);
    }
  }
  return input;
}

void check_input(const Target& target, const std::string& input) {
  const auto describe_input = [&] {
    return target.name + ", input \"" + absl::CHexEscape(input.substr(0, 1000)) + '"';
  };
  try {
    target.parse_input(input);
  } catch (const PropertyViolation& violation) {
    FAIL() << "violated property: " << violation.property << "; " << describe_input();
  } catch (const std::exception& error) {
    FAIL() << "undocumented exception: " << error.what() << "; " << describe_input();
  }
}

TEST(Fuzz, MutatedSeeds) {
  for (const Target& target : list_targets()) {
    std::mt19937_64 random(1);
    for (const std::string& seed : target.seeds) check_input(target, seed);
    for (std::size_t index = 0; index < 4000 && !HasFailure(); ++index) {
      check_input(target, mutate_input(target.seeds[index % target.seeds.size()], random));
    }
  }
}

// Each pattern opens an array, a map or a chunked string of MessagePack, CBOR or JSON. Recursion would exhaust the
// stack, as would std::regex on a long word.
TEST(Fuzz, DeepNesting) {
  for (const Target& target : list_targets()) {
    for (const std::string_view pattern : {"\x91", "\x81\xa1k", "\x81", "\x9f", "\x7f", "[", "{\"k\":"}) {
      std::string input;
      while (input.size() < (std::size_t{1} << 20)) input += pattern;
      check_input(target, input);
    }
    const std::string array = std::string(500'000, '[') + std::string(500'000, ']');
    check_input(target, array);
    for (const char* prefix : {"", "k="}) check_input(target, prefix + std::string(500'000, 'a'));
    check_input(target, R"({"checksum":"","epoch":)" + array + '}');
  }
}

// GCC's UndefinedBehaviorSanitizer does not report the conversion of such a number to an integer.
TEST(Fuzz, NumbersThatAreNotIntegersAreRefused) {
  for (const char* text : {"[1e38]", "[1.5]", R"({"size":18446744073709551616})"}) {
    EXPECT_THROW(decode_json(text), nlohmann::json::exception) << text;
    EXPECT_THROW(decode_message_pack(encode_message_pack(nlohmann::json::parse(text))), nlohmann::json::exception)
        << text;
  }
  EXPECT_EQ(decode_json("[18446744073709551615,-1]"), nlohmann::json({UINT64_MAX, -1}));
}

}  // namespace
}  // namespace reprise::fuzzing
