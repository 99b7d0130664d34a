set(programs reprise_cli coastal reprise-bench mixed)
if(TARGET reprise_python)
  list(APPEND programs reprise_python)
endif()
# A build of Reprise takes about 30 minutes of CPU.
reprise_add_test(package_test SOURCES package_test.cpp DEPENDS ${programs} PROCESSORS 4 TIMEOUT 2700 COST 200)
reprise_add_test(documentation_test SOURCES documentation_test.cpp DEPENDS ${programs} PROCESSORS 2)
