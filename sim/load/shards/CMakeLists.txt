pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
roamlink_add_module(load_shards roamlink_load_common roamlink_directory PkgConfig::httplib cereal::cereal)
