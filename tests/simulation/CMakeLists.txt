find_package(Boost REQUIRED COMPONENTS context)

# The simulated Platform. Tests of other directories link it too.
file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cpp)
add_library(reprise_simulator STATIC ${simulator_sources})
target_include_directories(reprise_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(reprise_simulator PUBLIC reprise reprise_internal PRIVATE Boost::context)

reprise_add_test(simulator_test SOURCES simulator_test.cpp transport_simulation_test.cpp
                 LIBRARIES reprise_simulator LABEL sanitize)

find_package(CLI11 REQUIRED)
file(GLOB cluster_simulation_sources CONFIGURE_DEPENDS cluster/*.cpp)
add_executable(simulate_cluster ${cluster_simulation_sources})
set_target_properties(simulate_cluster PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
set_target_properties(reprise_simulator simulate_cluster PROPERTIES UNITY_BUILD ${REPRISE_UNITY_TESTS}
                      UNITY_BUILD_BATCH_SIZE 12)
# In an included source, GCC warns of its members whose types are in an unnamed namespace.
set_source_files_properties(cluster/simulated_cluster.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(simulate_cluster PRIVATE reprise_simulator reprise_cluster CLI11::CLI11)

reprise_add_test(cluster_simulation_test SOURCES cluster_simulation_test.cpp DEPENDS simulate_cluster COST 30)

# A few seeds also run under the sanitizers, which make them many times slower.
reprise_add_command_test(ClusterSimulation.KeepsEveryPromiseForAFewSeeds $<TARGET_FILE:simulate_cluster> --jobs 1 --seed 0 --count 4)
set_tests_properties(ClusterSimulation.KeepsEveryPromiseForAFewSeeds PROPERTIES LABELS sanitize TIMEOUT 600 COST 100)
add_dependencies(sanitize_tests simulate_cluster)
