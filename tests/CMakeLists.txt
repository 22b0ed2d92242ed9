find_package(GTest REQUIRED)
include(GoogleTest)
roamlink_add_subdirectories()
