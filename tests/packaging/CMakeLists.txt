set(programs reprise_cli coastal reprise-bench mixed)
reprise_add_test(package_test SOURCES package_test.cpp DEPENDS ${programs} PROCESSORS 4 TIMEOUT 900)
reprise_add_test(documentation_test SOURCES documentation_test.cpp DEPENDS ${programs} PROCESSORS 2)
