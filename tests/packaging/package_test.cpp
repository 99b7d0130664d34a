#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

std::string get_mixed_output() { return run_reprise({"--sequential"}, {get_program_path("mixed")}).standard_output; }

const std::string configure_consumer =
    R"(cmake -G Ninja -S "$source/tests/packaging/consumer" -B consumer -DEXAMPLE_DIRECTORY="$source/examples/mixed")";

TEST_F(InstalledPackage, ProgramsUseTheInstalledLibrary) {
  for (const std::string program : {"reprise", "coastal", "reprise-bench"})
    EXPECT_THAT(run_script("ldd prefix/bin/" + program),
                AllOf(Not(HasSubstr(REPRISE_BINARY_DIRECTORY)), Not(HasSubstr("not found"))));
  int run_count = 0;
  const auto compute_checksum = [&](const std::string& options, const std::string& program) {
    const std::string run_directory = "run-" + std::to_string(run_count++);
    return parse_last_line(
               run_script("reprise run --run-directory " + run_directory + " " + options + " -- " + program))
        .at("checksum");
  };
  for (const std::string program : {"coastal --steps 20", "reprise-bench stencil --tiles 12 --steps 20 --task-us 0:0"})
    EXPECT_EQ(compute_checksum("--nodes 3", program), compute_checksum("--sequential", program));
}

TEST_F(InstalledPackage, LibraryExportsOnlyWhatTheHeadersDeclare) {
  EXPECT_THAT(run_script("nm -DC --defined-only prefix/lib/libreprise.so"), HasSubstr("reprise::Runtime::finish"));
  EXPECT_EQ(run_script(R"sh(
    nm -DCj --defined-only --without-symbol-versions prefix/lib/libreprise.so | grep -Ev '^(__)?reprise_' |
      sed -E 's/^([A-Za-z ]* for )?reprise::(detail::)?(\w+).*/\3/' | LC_ALL=C sort -u | while read -r name; do
        grep -rqwF -- "$name" prefix/include || echo "$name"
      done)sh"),
            // See bindings/fortran/standard_units.cpp and numbered_units.cpp.
            "GFORTRAN_8\nREPRISE\n_gfortran_execute_command_line_i4\n_gfortran_execute_command_line_i8\n"
            "_gfortran_fgetc\n_gfortran_fgetc_i1_sub\n_gfortran_fgetc_i2_sub\n_gfortran_fgetc_i4_sub\n"
            "_gfortran_fgetc_i8_sub\n_gfortran_flush_i4\n_gfortran_flush_i8\n_gfortran_fnum_i4\n_gfortran_fnum_i8\n"
            "_gfortran_fputc\n_gfortran_fputc_i1_sub\n_gfortran_fputc_i2_sub\n_gfortran_fputc_i4_sub\n"
            "_gfortran_fputc_i8_sub\n_gfortran_fseek_sub\n_gfortran_fstat_i4\n_gfortran_fstat_i4_sub\n"
            "_gfortran_fstat_i8\n_gfortran_fstat_i8_sub\n_gfortran_ftell\n_gfortran_ftell_i1_sub\n"
            "_gfortran_ftell_i2_sub\n_gfortran_ftell_i4_sub\n_gfortran_ftell_i8_sub\n_gfortran_isatty_l4\n"
            "_gfortran_isatty_l8\n_gfortran_st_backspace\n_gfortran_st_close\n"
            "_gfortran_st_endfile\n_gfortran_st_flush\n_gfortran_st_inquire\n_gfortran_st_open\n_gfortran_st_read\n"
            "_gfortran_st_rewind\n_gfortran_st_write\n_gfortran_st_write_done\n_gfortran_system\n"
            "_gfortran_system_sub\n_gfortran_ttynam\n_gfortran_ttynam_sub\ncreate_process_context\n");
}

TEST_F(InstalledPackage, DocumentationHasTheTargetsOfItsLinks) {
  EXPECT_TRUE(exists(directory / "prefix/share/doc/reprise/examples/mixed/plankton.f90"));
  EXPECT_EQ(run_script(R"sh(
    cd prefix/share/doc/reprise
    grep -roP --include='*.md' '\]\(\K[^)#:]+(?=[)#])' . | while IFS=: read -r page target; do
      path=$(dirname "$page")/$target
      [[ -e $path || ! -e $source/$path ]] || echo "$path"
    done)sh"),
            "");
}

TEST_F(InstalledPackage, FindPackageBuildsThreeLanguages) {
  run_script(configure_consumer + "; cmake --build consumer --parallel 4");
  EXPECT_EQ(run_script("reprise run --nodes 3 -- consumer/example/mixed"), get_mixed_output());
}

TEST_F(InstalledPackage, PkgConfigBuildsACProgram) {
  run_script(R"(gcc -std=c11 "$source/tests/bindings/c_program.c" -o program $(pkg-config --cflags --libs reprise))");
  EXPECT_THAT(run_script("reprise run --nodes 3 -- ./program run 'point-{}'"), HasSubstr("sums 4509000 375750"));
}

// Without -frecursive, tasks on different threads would share their large local arrays.
TEST_F(InstalledPackage, FortranModuleIsFoundOnlyTogetherWithItsOptions) {
  const std::string compile = "printf 'use reprise\\nend\\n' > main.f90; gfortran -fsyntax-only main.f90 ";
  run_script(compile + "$(pkg-config --cflags reprise-fortran)");
  EXPECT_THAT(run_script("pkg-config --cflags reprise-fortran"), HasSubstr("-frecursive"));
  EXPECT_THAT(run_script(compile + "$(pkg-config --cflags reprise) 2>&1 || true"), HasSubstr("reprise.mod"));
}

TEST_F(InstalledPackage, DebianPackageDisablesOnlyTheEtcdServiceThatItBroughtIn) {
  const auto run_maintainer_scripts = [&](const std::string& etcd_status) {
    return run_script("status=" + etcd_status + R"(
      mkdir -p stubs root/run
      echo "echo $status" > stubs/dpkg-query
      echo 'echo "${0##*/} $*"' | tee stubs/invoke-rc.d > stubs/update-rc.d
      chmod +x stubs/*
      export PATH=$PWD/stubs:$PATH DPKG_ROOT=$PWD/root
      "$source/cmake/debian/preinst" install
      "$source/cmake/debian/postinst" configure)");
  };
  EXPECT_EQ(run_maintainer_scripts("unpacked"), "invoke-rc.d etcd stop\nupdate-rc.d etcd disable\n");
  EXPECT_EQ(run_maintainer_scripts("installed"), "");
  EXPECT_EQ(run_maintainer_scripts("unpacked3.4.23-4"), "");
}

TEST_F(InstalledPackage, FetchContentBuildsThreeLanguages) {
  run_script(R"(
    rm -r prefix
    git init --quiet --initial-branch=main repository
    cp -r "$source"/{CMakeLists.txt,bindings,cmake,docs,include,src} repository
    git -C repository add .
    git -C repository -c user.name=test -c user.email=test@localhost commit --quiet --message=snapshot)");
  run_script(configure_consumer + R"( -DREPRISE_GIT_URL="file://$PWD/repository")");
  EXPECT_THAT(run_script("ninja -C consumer -t commands | grep -e '-c .*/scheduler.cpp'"),
              AllOf(HasSubstr(" -O3 "), HasSubstr(" -DNDEBUG ")));
  EXPECT_THAT(run_script("ninja -C consumer -t commands | grep -e '-c .*/biomass.cpp'"), Not(HasSubstr(" -O")));
  run_script("cmake consumer -DREPRISE_ALWAYS_OPTIMIZE=OFF -DREPRISE_UNITY_BUILD=ON");  // Faster to build.
  run_script("cmake --build consumer --parallel 4");
  EXPECT_EQ(run_script("consumer/_deps/reprise-build/bin/reprise run --nodes 3 -- consumer/example/mixed"),
            get_mixed_output());
}

TEST_F(InstalledPackage, FetchContentNeedsNoCxxInTheEnclosingProject) {
  run_script(R"sh(
cat > CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.25)
project(model ${LANGUAGE})
include(FetchContent)
FetchContent_Declare(reprise SOURCE_DIR $ENV{source})
FetchContent_MakeAvailable(reprise)
add_executable(model $ENV{source}/tests/explain/${FILE})
target_link_libraries(model PRIVATE reprise::reprise)
END
cmake -G Ninja -B fortran -DLANGUAGE=Fortran -DFILE=overrun.f90
cmake -G Ninja -B c -DLANGUAGE=C -DFILE=overrun.c)sh");
  EXPECT_THAT(run_script("ninja -C fortran -t commands model | tail -n 1"), HasSubstr("libreprise.so"));
}

TEST_F(InstalledPackage, OneMessageNamesAllMissingPackages) {
  EXPECT_THAT(
      run_script(R"(mkdir modules; cp $(pkg-config --path zlib libzstd libxxhash) modules
    PKG_CONFIG_LIBDIR=$PWD/modules cmake -G Ninja -S "$source" -B build -DCMAKE_DISABLE_FIND_PACKAGE_fmt=ON 2>&1 && exit 1
    true)"),
      AllOf(HasSubstr(
                "apt-get install libfmt-dev libcpp-httplib-dev libblosc-dev libdw-dev libnghttp2-dev libnetcdf-dev\n"),
            HasSubstr("conda-forge fmt cpp-httplib blosc elfutils libnghttp2 libnetcdf\n")));
}

TEST_F(InstalledPackage, FindsAnEtcdBesideTheCommand) {
  EXPECT_THAT(
      run_script(
          R"sh(ln -s "$(command -v etcd)" prefix/bin; PATH=$PWD/none prefix/bin/reprise run --nodes 2 -- prefix/bin/coastal --steps 20)sh"),
      HasSubstr("checksum"));
}

TEST_F(InstalledPackage, DebianPackageDeclaresItsDependenciesAndRuns) {
  run_script(R"(rm -r prefix; cpack --config "$build/CPackConfig.cmake" -B .; dpkg-deb --extract reprise_*.deb root)");
  EXPECT_THAT(run_script("dpkg-deb --field reprise_*.deb Depends"),
              AllOf(HasSubstr("etcd-server"), HasSubstr("libnetcdf"), HasSubstr("libssl"), HasSubstr("libgfortran")));
  EXPECT_THAT(run_script("root/usr/bin/reprise run --nodes 2 -- root/usr/bin/coastal --steps 20"),
              HasSubstr("checksum"));
}

}  // namespace
}  // namespace reprise::testing
