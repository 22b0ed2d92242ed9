find_package(GTest REQUIRED)
include(GoogleTest)
roamlink_add_precompiled_header(roamlink_test_headers HEADERS <gmock/gmock.h> LIBRARIES GTest::gmock)
roamlink_add_subdirectories()
