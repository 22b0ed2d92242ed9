find_package(OpenSSL REQUIRED GLOBAL)
roamlink_add_module(platform_stream roamlink_platform_io roamlink_wire OpenSSL::SSL)
