# Shows at build time that the shared library exports the C++ API.
add_executable(send_frames send_frames.cc)
set_target_properties(send_frames PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(send_frames PRIVATE roamlink_shared)

if(ROAMLINK_BUILD_AUDIO)
  add_executable(send_audio send_audio.cc)
  set_target_properties(send_audio PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(send_audio PRIVATE roamlink_audio_shared)
endif()
