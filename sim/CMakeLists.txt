find_package(tomlplusplus REQUIRED)
roamlink_add_subdirectories()
