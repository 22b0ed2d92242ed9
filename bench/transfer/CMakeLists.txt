add_executable(congestion_bench congestion_bench.cc)
target_link_libraries(congestion_bench PRIVATE roamlink_transfer_testbed Threads::Threads)
set_target_properties(congestion_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${CMAKE_CURRENT_BINARY_DIR})
