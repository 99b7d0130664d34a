# Preloaded into the program and all its descendants, so it needs nothing but libc, and no sanitizer's runtime. The C
# library declares paths as non-null, but some callers pass null. dlopen() needs the tail call of -O2.
file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cpp ../supervision/preload/*.cpp)
add_library(reprise-files MODULE ${preload_sources})
target_include_directories(reprise-files PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(reprise-files PRIVATE -O2 -fno-exceptions -fno-sanitize=all -fno-delete-null-pointer-checks
                       -U_FORTIFY_SOURCE -U_FILE_OFFSET_BITS -U_GLIBCXX_ASSERTIONS)
target_link_options(reprise-files PRIVATE -fno-sanitize=all LINKER:--as-needed LINKER:-Bsymbolic-functions
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)
add_dependencies(reprise reprise-files)

# Runs in the agent.
file(GLOB server_sources CONFIGURE_DEPENDS server/*.cpp)
add_library(reprise_file_server STATIC ${server_sources})
target_link_libraries(reprise_file_server PUBLIC reprise_internal absl::strings)
add_dependencies(reprise_file_server reprise-files)
