reprise_add_test(coastal_input_test SOURCES mesh_reader_test.cpp conformity_test.cpp geometry_test.cpp forcing_test.cpp
                 forcing_columns_test.cpp leak_suppressions.cpp
                 LIBRARIES coastal_model LABEL sanitize)
reprise_add_test(coastal_physics_test SOURCES physics_test.cpp structure_test.cpp LIBRARIES coastal_model
                 GROUP coastal_model_tests)
reprise_add_test(coastal_program_test SOURCES program_test.cpp LIBRARIES coastal_model PkgConfig::netcdf DEPENDS coastal
                 GROUP coastal_model_tests)
reprise_add_test(coastal_state_test SOURCES state_test.cpp LIBRARIES coastal_model PkgConfig::netcdf
                 DEPENDS coastal reprise_cli PROCESSORS 2)
reprise_add_test(coastal_cluster_test SOURCES cluster_test.cpp LIBRARIES coastal_model DEPENDS coastal reprise_cli
                 PROCESSORS 4 TIMEOUT 900)
