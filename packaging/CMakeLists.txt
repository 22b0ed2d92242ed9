# The shared library, the installation rules and the Debian packages. Each component is a package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# These modules define the declarations of include/roamlink. The linker adds what they refer to.
set(public_modules roamlink_c_api roamlink_base roamlink_endpoint roamlink_driver)
# Before 1.0, each minor version may change the C++ ABI.
set(abi_version ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

add_library(roamlink_shared SHARED)
foreach(module ${public_modules})
  target_sources(roamlink_shared PRIVATE $<TARGET_OBJECTS:${module}>)
endforeach()
target_link_libraries(roamlink_shared PRIVATE ${public_modules} INTERFACE tl::expected)
target_link_options(roamlink_shared PRIVATE LINKER:--no-undefined LINKER:--as-needed
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(roamlink_shared INTERFACE cxx_std_20)
target_include_directories(roamlink_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(roamlink_shared PROPERTIES
                      OUTPUT_NAME roamlink EXPORT_NAME roamlink LINKER_LANGUAGE CXX
                      VERSION ${PROJECT_VERSION} SOVERSION ${abi_version}
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/roamlink)
write_basic_package_version_file(roamlinkConfigVersion.cmake COMPATIBILITY SameMajorVersion)
file(RELATIVE_PATH include_from_library ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(roamlink.pc.in roamlink.pc @ONLY)

install(TARGETS roamlink_shared roamlink_c EXPORT roamlinkTargets
        LIBRARY COMPONENT library NAMELINK_COMPONENT development
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/roamlink TYPE INCLUDE COMPONENT development
        REGEX audio[^/]*$ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/python/roamlink
        DESTINATION lib/python3/dist-packages COMPONENT development
        PATTERN __pycache__ EXCLUDE PATTERN audio.py EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples TYPE DOC COMPONENT development
        PATTERN CMakeLists.txt EXCLUDE PATTERN __pycache__ EXCLUDE)
install(EXPORT roamlinkTargets NAMESPACE roamlink:: DESTINATION ${package_directory}
        COMPONENT development)
install(FILES roamlinkConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/roamlinkConfigVersion.cmake
        DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/roamlink.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig
        COMPONENT development)

if(ROAMLINK_BUILD_AUDIO)
  include(audio.cmake)
endif()

# Installs `target`, whose file is `name`, with the man page and completion script that it prints.
function(roamlink_install_program target name component)
  install(TARGETS ${target} COMPONENT ${component})
  if(CMAKE_CROSSCOMPILING)
    return()
  endif()
  add_custom_command(OUTPUT ${name}.1 ${name}.bash
                     COMMAND ${target} --generate man > ${name}.1
                     COMMAND ${target} --generate bash > ${name}.bash
                     DEPENDS ${target})
  add_custom_target(${name}_reference ALL DEPENDS ${name}.1 ${name}.bash)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1
          COMPONENT ${component})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.bash RENAME ${name}
          DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions COMPONENT ${component})
endfunction()

if(TARGET roamlink_cli)
  roamlink_install_program(roamlink_cli roamlink client)
  roamlink_install_program(roamlink-server roamlink-server server)
  install(FILES roamlink-server@.service DESTINATION lib/systemd/system COMPONENT server)
  install(FILES prometheus-alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/roamlink COMPONENT server)
  install(FILES roamlink.lua DESTINATION ${CMAKE_INSTALL_DATADIR}/roamlink COMPONENT client)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT client)
  if(PROJECT_IS_TOP_LEVEL)
    include(debian.cmake)
  endif()
endif()
