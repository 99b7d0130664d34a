reprise_add_test(package_test SOURCES package_test.cpp PROCESSORS 4 TIMEOUT 900)
reprise_add_test(documentation_test SOURCES documentation_test.cpp PROCESSORS 2)
