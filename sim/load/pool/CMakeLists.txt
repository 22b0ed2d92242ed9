add_subdirectory(history)
roamlink_add_module(load_pool roamlink_load_common roamlink_pool_history roamlink_directory
                    roamlink_sim_network)
