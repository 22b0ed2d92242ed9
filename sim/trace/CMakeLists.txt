# The lab's emulator links this too, so it depends on no module of the product.
roamlink_add_module(sim_trace fmt::fmt)
target_include_directories(roamlink_sim_trace PUBLIC ${PROJECT_SOURCE_DIR})
