if(NOT ROAMLINK_BUILD_AUDIO)
  return()
endif()

roamlink_add_module(audio_api roamlink_audio roamlink_c_api)
add_library(roamlink::audio ALIAS roamlink_audio_api)

# libroamlink_audio_c.so uses and exports only the C ABI, so its SONAME is stable.
add_library(roamlink_audio_c SHARED audio_functions.cc call_audio.cc session_playout.cc)
add_library(roamlink::audio_c ALIAS roamlink_audio_c)
set(export_map ${PROJECT_SOURCE_DIR}/src/c_api/exports.map)
set_target_properties(roamlink_audio_c PROPERTIES
                      EXPORT_NAME audio_c VERSION ${PROJECT_VERSION} SOVERSION 0
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${export_map})
target_link_libraries(roamlink_audio_c PUBLIC roamlink_c PRIVATE roamlink_audio Threads::Threads)
target_link_options(roamlink_audio_c PRIVATE LINKER:--version-script=${export_map}
                    LINKER:--no-undefined LINKER:--as-needed)
