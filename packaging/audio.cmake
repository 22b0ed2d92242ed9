# The optional audio library. Its files are in packages of their own.
add_library(roamlink_audio_shared SHARED $<TARGET_OBJECTS:roamlink_audio_api>)
target_link_libraries(roamlink_audio_shared PUBLIC roamlink_shared
                      PRIVATE roamlink_audio Threads::Threads)
target_link_options(roamlink_audio_shared PRIVATE LINKER:--no-undefined LINKER:--as-needed
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/audio_exports.map)
set_target_properties(roamlink_audio_shared PROPERTIES
                      OUTPUT_NAME roamlink_audio EXPORT_NAME audio LINKER_LANGUAGE CXX
                      VERSION ${PROJECT_VERSION} SOVERSION ${abi_version}
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
# A program's own RUNPATH does not apply to the dependencies of its libraries.
set_target_properties(roamlink_audio_shared roamlink_audio_c PROPERTIES INSTALL_RPATH $ORIGIN)
configure_file(roamlink-audio.pc.in roamlink-audio.pc @ONLY)

install(TARGETS roamlink_audio_shared roamlink_audio_c EXPORT roamlinkAudioTargets
        LIBRARY COMPONENT audio NAMELINK_COMPONENT audio_development)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/roamlink TYPE INCLUDE COMPONENT audio_development
        FILES_MATCHING REGEX audio[^/]*$)
install(FILES ${PROJECT_SOURCE_DIR}/bindings/python/roamlink/audio.py
        DESTINATION lib/python3/dist-packages/roamlink COMPONENT audio_development)
install(EXPORT roamlinkAudioTargets NAMESPACE roamlink:: DESTINATION ${package_directory}
        COMPONENT audio_development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/roamlink-audio.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT audio_development)
