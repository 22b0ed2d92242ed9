roamlink_add_test(daemon roamlink_daemon)

# Preloaded into roamlink by tests/cli/test_endpoint_sharing.py.
add_library(blocked_unlink MODULE tools/blocked_unlink.c)
target_compile_options(blocked_unlink PRIVATE -fno-sanitize=all)
target_link_options(blocked_unlink PRIVATE -fno-sanitize=all)
set_target_properties(blocked_unlink PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
