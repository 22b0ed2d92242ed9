# The JVM binding: roamlink.jar and its JNI libraries. See docs/jvm.md.
include(GNUInstallDirs)
find_package(Java 11 QUIET COMPONENTS Development)
if(Java_FOUND)
  # FindJNI does not derive the JDK's directory from its compiler.
  file(REAL_PATH ${Java_JAVAC_EXECUTABLE} compiler_path)
  cmake_path(SET JAVA_HOME NORMALIZE ${compiler_path}/../..)
  find_package(JNI QUIET OPTIONAL_COMPONENTS JVM)
  find_file(ROAMLINK_ANNOTATIONS_JAR org.jetbrains.annotations-java8.jar PATHS /usr/share/java
            DOC "The jar with org.jetbrains.annotations.NotNull" NO_CMAKE_FIND_ROOT_PATH)
endif()
if(NOT JNI_FOUND OR NOT ROAMLINK_ANNOTATIONS_JAR)
  message(STATUS "Skipping the JVM binding, which needs a JDK and ROAMLINK_ANNOTATIONS_JAR")
  return()
endif()

include(UseJava)
# Android 11 has the classes of Java 8 that the binding uses. Newer JDKs call that release obsolete.
set(CMAKE_JAVA_COMPILE_FLAGS --release 8 -encoding UTF-8 -parameters -Xlint:all,-options -Werror)
file(GLOB java_sources CONFIGURE_DEPENDS roamlink/*.java)
add_jar(roamlink_jar SOURCES ${java_sources}
        RESOURCES NAMESPACE META-INF/proguard META-INF/proguard/roamlink.pro
        INCLUDE_JARS ${ROAMLINK_ANNOTATIONS_JAR}
        OUTPUT_NAME roamlink OUTPUT_DIR ${PROJECT_BINARY_DIR}/java)
install_jar(roamlink_jar DESTINATION ${CMAKE_INSTALL_DATADIR}/java COMPONENT java)

add_library(roamlink_jni_conversion OBJECT jni/conversion.cc)
target_link_libraries(roamlink_jni_conversion PUBLIC JNI::JNI roamlink::c)
set_target_properties(roamlink_jni_conversion PROPERTIES CXX_VISIBILITY_PRESET hidden)

# Defines the JNI library `name`, over the C API in `library`. The remaining arguments are sources.
function(roamlink_add_jni_library name library)
  add_library(${name} MODULE ${ARGN})
  target_link_libraries(${name} PRIVATE roamlink_jni_conversion ${library})
  target_link_options(${name} PRIVATE LINKER:--no-undefined)
  set_target_properties(${name} PROPERTIES CXX_VISIBILITY_PRESET hidden INSTALL_RPATH $ORIGIN/..
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/jni)
  install(TARGETS ${name} DESTINATION ${CMAKE_INSTALL_LIBDIR}/jni COMPONENT java)
endfunction()

roamlink_add_jni_library(roamlink_jni roamlink::c jni/call_methods.cc jni/callbacks.cc
                         jni/endpoint_methods.cc jni/event_methods.cc jni/transfer_methods.cc)
if(ROAMLINK_BUILD_AUDIO)
  roamlink_add_jni_library(roamlink_audio_jni roamlink::audio_c jni/audio_methods.cc)
endif()

if(ROAMLINK_BUILD_TESTS)
  file(GLOB program_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/jvm/*.java
       ${PROJECT_SOURCE_DIR}/examples/jvm/*.java ${PROJECT_SOURCE_DIR}/tests/jvm/*.java)
  add_jar(roamlink_jvm_programs SOURCES ${program_sources}
          INCLUDE_JARS roamlink_jar ${ROAMLINK_ANNOTATIONS_JAR}
          OUTPUT_NAME programs OUTPUT_DIR ${PROJECT_BINARY_DIR}/java)
endif()
