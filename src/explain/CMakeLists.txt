file(GLOB explain_sources CONFIGURE_DEPENDS *.cpp)
add_library(reprise_explain STATIC ${explain_sources})
target_link_libraries(reprise_explain PUBLIC reprise_internal absl::strings)
