add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE reprise::reprise)
