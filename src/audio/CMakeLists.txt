if(NOT ROAMLINK_BUILD_AUDIO)
  return()
endif()

pkg_check_modules(audio_libraries REQUIRED IMPORTED_TARGET GLOBAL opus samplerate)
roamlink_add_module(audio roamlink_base PkgConfig::audio_libraries)
