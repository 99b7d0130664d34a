# The agent's logic, which depends only on Platform and Host and so also runs in the simulator.
file(GLOB cluster_sources CONFIGURE_DEPENDS *.cpp)
add_library(reprise_cluster STATIC ${cluster_sources})
target_link_libraries(reprise_cluster PUBLIC reprise reprise_internal absl::strings)

# The Host of a real machine: child processes, signals and etcd.
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
file(GLOB cluster_system_sources CONFIGURE_DEPENDS system/*.cpp)
add_library(reprise_cluster_system STATIC ${cluster_system_sources})
target_link_libraries(reprise_cluster_system PUBLIC reprise_cluster PRIVATE PkgConfig::httplib OpenSSL::SSL)
