find_library(CSV_LIBRARY csv REQUIRED)
roamlink_add_module(roster roamlink_fleet ${CSV_LIBRARY})
target_include_directories(roamlink_roster PUBLIC ${PROJECT_SOURCE_DIR}/apps)
