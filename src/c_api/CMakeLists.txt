roamlink_add_module(c_api roamlink::roamlink)
target_compile_definitions(roamlink_c_api PRIVATE ROAMLINK_VERSION="${PROJECT_VERSION}")

# libroamlink_c.so contains the whole library and exports only the C ABI, so its SONAME is stable.
add_library(roamlink_c SHARED $<TARGET_OBJECTS:roamlink_c_api>)
add_library(roamlink::c ALIAS roamlink_c)
set(export_map ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(roamlink_c PROPERTIES
                      EXPORT_NAME c VERSION ${PROJECT_VERSION} SOVERSION 0 LINKER_LANGUAGE CXX
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${export_map})
target_include_directories(roamlink_c INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(roamlink_c PRIVATE roamlink::roamlink)
target_link_options(roamlink_c PRIVATE LINKER:--version-script=${export_map} LINKER:--no-undefined
                    LINKER:--as-needed)
