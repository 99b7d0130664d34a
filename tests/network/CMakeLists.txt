reprise_add_test(network_test SOURCES endpoint_test.cpp transport_test.cpp LABEL sanitize)
