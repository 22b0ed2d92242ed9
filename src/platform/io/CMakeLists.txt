pkg_check_modules(uv REQUIRED IMPORTED_TARGET GLOBAL libuv)
roamlink_add_module(platform_io roamlink_base PkgConfig::uv Threads::Threads)
