if(TARGET roamlink_jni)
  add_library(frame_cost_probe MODULE frame_cost_probe.cc)
  target_link_libraries(frame_cost_probe PRIVATE roamlink_jni_conversion roamlink::c)
  target_include_directories(frame_cost_probe PRIVATE ${PROJECT_SOURCE_DIR}/bindings/jvm/jni)
  set_target_properties(frame_cost_probe PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/jni)
endif()
