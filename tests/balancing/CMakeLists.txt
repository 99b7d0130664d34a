reprise_add_test(balancer_test SOURCES balancer_test.cpp LABEL sanitize)
reprise_add_test(placement_command_test SOURCES placement_command_test.cpp DEPENDS reprise_cli reprise-bench)
reprise_add_test(automatic_placement_test SOURCES automatic_placement_test.cpp LIBRARIES runtime_test_harness
                 LABEL sanitize PROCESSORS 2)
