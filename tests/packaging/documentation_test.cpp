// Builds and runs the code in README.md and docs/, in the order of each page, against the installed package.
//
//   ```LANGUAGE file=NAME    is saved as NAME
//   ```cpp, ```c, ```fortran is compiled, and also run on 2 nodes if it is a whole program
//   ```sh                    is run, on a page that has saved a file
//   ```text output           lists lines that the preceding commands must print
//
// Any other word after the language, such as "fragment" or "manual", leaves the block out.
#include <map>
#include <regex>

#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

struct CodeBlock {
  std::string info;
  std::string code;
};

std::vector<CodeBlock> read_code_blocks(const std::string& page) {
  std::istringstream lines(read_file(REPRISE_SOURCE_DIRECTORY "/" + page));
  std::vector<CodeBlock> blocks;
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("```")) continue;
    CodeBlock& block = blocks.emplace_back(CodeBlock{line.substr(3), ""});
    while (std::getline(lines, line) && line != "```") block.code += line + '\n';
  }
  return blocks;
}

/// The compiler command of each language.
const std::map<std::string, std::string> compilers{
    {"cpp", "g++ -std=c++20 -Wall -Werror $(pkg-config --cflags reprise) -x c++"},
    {"c", "gcc -std=c11 -Wall -Werror $(pkg-config --cflags reprise) -x c"},
    {"fortran", "gfortran -ffree-form -Wall -Werror $(pkg-config --cflags reprise-fortran) -x f95"}};

std::vector<std::string> list_pages_with_code(const std::vector<std::string>& directories) {
  std::vector<std::string> pages;
  for (const std::string& directory : directories)
    for (const auto& entry : std::filesystem::directory_iterator(REPRISE_SOURCE_DIRECTORY "/" + directory))
      if (entry.path().extension() == ".md") pages.push_back(directory + entry.path().filename().string());
  std::erase_if(pages, [](const std::string& page) {
    return std::ranges::none_of(read_code_blocks(page), [](const CodeBlock& block) {
      return compilers.contains(block.info) || block.info.find(" file=") != std::string::npos;
    });
  });
  std::ranges::sort(pages);
  return pages;
}

class Documentation : public InstalledPackage, public ::testing::WithParamInterface<std::string> {
 protected:
  std::string build_and_run(const CodeBlock& block) {
    write_file(directory / "block", block.code);
    const std::string command = compilers.at(block.info) + " block";
    if (!std::regex_search(block.code, std::regex("int main\\(|end program"))) return run_script(command + " -c");
    return run_script(command + " -o program $(pkg-config --libs reprise)\n" +
                      "rm -rf run; reprise run --nodes 2 --run-directory run -- ./program");
  }
};

TEST_P(Documentation, CodeBuildsAndPrintsWhatThePageShows) {
  bool has_saved_file = false;
  std::string output;
  for (const CodeBlock& block : read_code_blocks(GetParam())) {
    SCOPED_TRACE(block.code);
    if (const std::size_t offset = block.info.find(" file="); offset != std::string::npos) {
      write_file(directory / block.info.substr(offset + std::strlen(" file=")), block.code);
      has_saved_file = true;
    } else if (compilers.contains(block.info)) {
      output = build_and_run(block);
    } else if (block.info == "sh" && has_saved_file) {
      output = run_script(block.code);
    } else if (block.info == "text output") {
      std::istringstream lines(block.code);
      for (std::string line; std::getline(lines, line);) EXPECT_THAT(output, ::testing::HasSubstr(line + '\n'));
    }
  }
}

std::string format_page_name(const ::testing::TestParamInfo<std::string>& page) {
  return std::regex_replace(std::filesystem::path(page.param).stem().string(), std::regex("\\W"), "_");
}

INSTANTIATE_TEST_SUITE_P(, Documentation, ::testing::ValuesIn(list_pages_with_code({"", "docs/"})), format_page_name);
INSTANTIATE_TEST_SUITE_P(Version02, Documentation,
                         ::testing::ValuesIn(list_pages_with_code({"tests/compatibility/0.2.0/"})), format_page_name);
INSTANTIATE_TEST_SUITE_P(Version03, Documentation,
                         ::testing::ValuesIn(list_pages_with_code({"tests/compatibility/0.3.0/"})), format_page_name);

}  // namespace
}  // namespace reprise::testing
