# Compiles every header as one file, so that two definitions of one name are an error. The linker
# would merge their inline members silently.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*.h
     ${PROJECT_SOURCE_DIR}/src/*.h ${PROJECT_SOURCE_DIR}/apps/*.h ${PROJECT_SOURCE_DIR}/sim/*.h)
list(TRANSFORM headers REPLACE "(.+)" "#include \"\\1\"\n")
list(JOIN headers "" content)
file(CONFIGURE OUTPUT all_headers.cc CONTENT "${content}")

add_library(all_headers OBJECT ${CMAKE_CURRENT_BINARY_DIR}/all_headers.cc)
set_target_properties(all_headers PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_compile_options(all_headers PRIVATE -O0)
target_include_directories(all_headers PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(all_headers PRIVATE roamlink_daemon)
