add_executable(first_call_cpp first_call.cc)
target_link_libraries(first_call_cpp PRIVATE roamlink::roamlink)

add_executable(first_call_c first_call.c)
target_compile_options(first_call_c PRIVATE -std=c99 -pedantic-errors)
target_link_libraries(first_call_c PRIVATE roamlink::c)

set_target_properties(first_call_cpp first_call_c PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
roamlink_add_subdirectories()
