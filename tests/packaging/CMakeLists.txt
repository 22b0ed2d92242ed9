# Shows at build time that the shared library exports the C++ API.
add_executable(send_frames send_frames.cc)
set_target_properties(send_frames PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(send_frames PRIVATE roamlink_shared)
