add_subdirectory(testbed)
roamlink_add_test(transfer roamlink_transfer_testbed roamlink_transfer_storage)

# Preloaded into roamlink by tests/cli/test_send.py.
add_library(slow_sync MODULE tools/slow_sync.c)
target_compile_options(slow_sync PRIVATE -fno-sanitize=all)
target_link_options(slow_sync PRIVATE -fno-sanitize=all)
set_target_properties(slow_sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
