if(NOT ROAMLINK_BUILD_AUDIO)
  return()
endif()

add_executable(push_to_talk push_to_talk.cc)
target_link_libraries(push_to_talk PRIVATE roamlink::audio)

add_executable(announce announce.c)
target_compile_options(announce PRIVATE -std=c99 -pedantic-errors)
target_link_libraries(announce PRIVATE roamlink::audio_c)

set_target_properties(push_to_talk announce PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
