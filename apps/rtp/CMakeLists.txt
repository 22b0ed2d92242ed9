roamlink_add_module(rtp roamlink_audio)
target_include_directories(roamlink_rtp PUBLIC ${PROJECT_SOURCE_DIR}/apps)
