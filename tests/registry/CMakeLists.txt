find_package(SQLite3 REQUIRED)
roamlink_add_test(registry roamlink_registry_service roamlink_directory roamlink_pool_history SQLite::SQLite3)

# Preloaded into roamlink-server by tests/lab/test_pool_faults.py.
add_library(faulty_disk MODULE tools/faulty_disk.cc)
set_target_properties(faulty_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
