reprise_add_test(porting_test SOURCES porting_test.cpp PROCESSORS 3
                 DEPENDS reprise_cli advection advection-mpi poisson poisson-mpi)
