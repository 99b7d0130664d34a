reprise_add_test(balancer_test SOURCES balancer_test.cpp LABEL sanitize)
