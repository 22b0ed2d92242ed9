set(ROAMLINK_SANITIZERS "" CACHE STRING "The value of -fsanitize=, or empty for none")

if(ROAMLINK_SANITIZERS)
  add_compile_options($<$<NOT:$<CONFIG:Debug>>:-O1> -g1 -fno-omit-frame-pointer -fsanitize=${ROAMLINK_SANITIZERS}
                      -fno-sanitize-recover=all)
  # GCC reports false positives in the standard library when sanitizers are on.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${ROAMLINK_SANITIZERS})
endif()
