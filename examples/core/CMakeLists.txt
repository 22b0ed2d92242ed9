# Sees only the public headers, as an application does.
add_executable(example_own_event_loop own_event_loop.cc)
target_include_directories(example_own_event_loop PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(example_own_event_loop PRIVATE $<LINK_ONLY:roamlink::roamlink>)
set_target_properties(example_own_event_loop PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                        ${PROJECT_BINARY_DIR}/examples)
