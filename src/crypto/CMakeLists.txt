roamlink_add_module(crypto roamlink_wire PkgConfig::sodium OpenSSL::Crypto)
