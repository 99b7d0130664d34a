reprise_add_test(balancer_test SOURCES balancer_test.cpp load_window_test.cpp step_response_test.cpp node_selector_test.cpp
                 placement_planner_test.cpp slowdown_detector_test.cpp LABEL sanitize)
reprise_add_test(placement_command_test SOURCES placement_command_test.cpp DEPENDS reprise_cli reprise-bench)
cmake_path(REPLACE_FILENAME SCOTCH_LIBRARY scotch-int64 OUTPUT_VARIABLE scotch_int64_directory)
target_compile_definitions(placement_command_test PRIVATE SCOTCH_INT64_DIRECTORY="${scotch_int64_directory}")
reprise_add_test(automatic_placement_test SOURCES automatic_placement_test.cpp LIBRARIES runtime_test_harness
                 LABEL sanitize PROCESSORS 2)
