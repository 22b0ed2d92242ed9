# The interface of a call core. `roamlink_call_core_<name>` defines Channel and LocalLinks.
set(ROAMLINK_CALL_CORE v1 CACHE STRING "The call core to link: src/call_core_<name>")
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/call_core_${ROAMLINK_CALL_CORE})
  message(FATAL_ERROR "ROAMLINK_CALL_CORE: src/call_core_${ROAMLINK_CALL_CORE} does not exist")
endif()

roamlink_add_module(call_core roamlink_call roamlink_directory)

# A program's CALL_CORE property overrides the option.
set(program_core $<TARGET_PROPERTY:CALL_CORE>)
add_library(roamlink_selected_call_core INTERFACE)
target_link_libraries(roamlink_selected_call_core INTERFACE
    roamlink_call_core_$<IF:$<BOOL:${program_core}>,${program_core},${ROAMLINK_CALL_CORE}>)
