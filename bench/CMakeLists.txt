find_package(benchmark REQUIRED)
roamlink_add_subdirectories()
