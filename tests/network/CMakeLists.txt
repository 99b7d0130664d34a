reprise_add_test(network_test SOURCES endpoint_test.cpp shared_memory_test.cpp transport_test.cpp LABEL sanitize)

add_executable(transport_benchmark transport_benchmark.cpp)
set_target_properties(transport_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(transport_benchmark PRIVATE reprise reprise_internal)

add_library(bit_flip_preload MODULE bit_flip_preload.cpp)
reprise_add_test(corruption_test SOURCES corruption_test.cpp DEPENDS bit_flip_preload reprise_cli step_program
                 GROUP network_command_tests)
reprise_add_test(tls_policy_test SOURCES tls_policy_test.cpp DEPENDS reprise_cli step_program
                 GROUP network_command_tests)
