if(ROAMLINK_BUILD_AUDIO)
  roamlink_add_benchmark(audio roamlink_audio_api)
endif()
