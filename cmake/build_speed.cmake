# Shortens builds with ccache and precompiled headers. Neither changes the generated code.

find_program(ROAMLINK_CCACHE ccache)
if(ROAMLINK_CCACHE AND PROJECT_IS_TOP_LEVEL AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  # base_dir makes paths relative, so that all checkouts share results. ccache caches a compilation
  # that uses a precompiled header only with this sloppiness.
  set(CMAKE_CXX_COMPILER_LAUNCHER ${ROAMLINK_CCACHE})
  list(PREPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
       CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_mtime,include_file_ctime)
endif()

# Defines <name>, whose only output is a precompiled header of the listed library headers.
# No project header is precompiled, so an edit never invalidates it. `make lint` compiles without
# precompiled headers, which detects a missing #include.
function(roamlink_add_precompiled_header name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "HEADERS;LIBRARIES")
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE tl::expected fmt::fmt ${argument_LIBRARIES})
  target_precompile_headers(${name} PRIVATE
      <algorithm> <array> <chrono> <deque> <filesystem> <functional> <map> <memory> <optional> <set>
      <span> <string> <variant> <vector> <absl/container/btree_map.h>
      <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
      <absl/container/inlined_vector.h> <fmt/format.h> <tl/expected.hpp> ${argument_HEADERS})
endfunction()
