pkg_check_modules(sound_libraries REQUIRED IMPORTED_TARGET GLOBAL alsa sndfile)

roamlink_add_module(audio_io roamlink_audio absl::strings PkgConfig::sound_libraries Threads::Threads)
target_include_directories(roamlink_audio_io PUBLIC ${PROJECT_SOURCE_DIR}/apps)
