pkg_check_modules(audio_libraries REQUIRED IMPORTED_TARGET GLOBAL alsa opus samplerate sndfile)

roamlink_add_module(audio roamlink_base absl::strings PkgConfig::audio_libraries Threads::Threads)
target_include_directories(roamlink_audio PUBLIC ${PROJECT_SOURCE_DIR}/apps)
