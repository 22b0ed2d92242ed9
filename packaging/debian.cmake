set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Roamlink project")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME roamlink)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The roamlink command, for devices and for operators.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_RECOMMENDS roamlink-server) # For `pool up`.

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME roamlink-server)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The rendezvous server and its systemd unit.")
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/server_scripts/postinst
                                              ${CMAKE_CURRENT_LIST_DIR}/server_scripts/prerm)

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libroamlink${abi_version})
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The shared library.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
# Each has libroamlink_c.so.0. An earlier package stays installed for its C++ library.
set(CPACK_DEBIAN_LIBRARY_PACKAGE_REPLACES "libroamlink0.1, libroamlink0.3")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libroamlink-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The headers, build files and Python binding.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SUGGESTS python3)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
    "${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME} (= ${PROJECT_VERSION}), libexpected-dev")

set(CPACK_COMPONENTS_ALL client server library development)
include(CPack)
