roamlink_add_test(lab roamlink_lab)

add_library(send_fault MODULE send_fault_library.c)
target_compile_options(send_fault PRIVATE -fno-sanitize=all)
target_link_options(send_fault PRIVATE -fno-sanitize=all)
set_target_properties(send_fault PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
