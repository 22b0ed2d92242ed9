roamlink_add_test(lab roamlink_lab)

foreach(library send_fault shifted_clock)
  add_library(${library} MODULE ${library}_library.c)
  target_compile_options(${library} PRIVATE -fno-sanitize=all)
  target_link_options(${library} PRIVATE -fno-sanitize=all)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
