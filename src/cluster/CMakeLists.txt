# The agent's logic, which depends only on Platform and Host and so also runs in the simulator.
file(GLOB cluster_sources CONFIGURE_DEPENDS *.cpp)
add_library(reprise_cluster STATIC ${cluster_sources})
target_link_libraries(reprise_cluster PUBLIC reprise_internal absl::strings)

# The Host of a real machine: child processes, signals and etcd.
pkg_check_modules(cpp_httplib IMPORTED_TARGET cpp-httplib)
if(cpp_httplib_FOUND)
  set(httplib_target PkgConfig::cpp_httplib)
else()
  find_package(httplib REQUIRED)
  set(httplib_target httplib::httplib)
endif()
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
file(GLOB cluster_system_sources CONFIGURE_DEPENDS system/*.cpp)
add_library(reprise_cluster_system STATIC ${cluster_system_sources})
target_link_libraries(reprise_cluster_system PUBLIC reprise_cluster PRIVATE reprise_file_server ${httplib_target}
                      PkgConfig::nghttp2)
# With select(), cpp-httplib up to 0.19 refuses descriptors from 1,024 on.
target_compile_definitions(reprise_cluster_system PRIVATE CPPHTTPLIB_OPENSSL_SUPPORT CPPHTTPLIB_USE_POLL
                           REPRISE_RELATIVE_LIBRARY_DIRECTORY="${reprise_bin_to_lib}")
