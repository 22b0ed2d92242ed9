find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)

roamlink_add_module(app_common roamlink_platform_io CLI11::CLI11 nlohmann_json::nlohmann_json
                    spdlog::spdlog absl::strings)
target_include_directories(roamlink_app_common PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_compile_definitions(roamlink_app_common PRIVATE ROAMLINK_VERSION="${PROJECT_VERSION}")

set(timeline_path ${PROJECT_SOURCE_DIR}/lab/timeline.html)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${timeline_path})
file(READ ${timeline_path} timeline_template)
configure_file(timeline_template.h.in timeline_template.h @ONLY)
target_include_directories(roamlink_app_common PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
