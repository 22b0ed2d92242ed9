roamlink_add_module(sim_engine roamlink_sim_workload roamlink_registry roamlink_relay
                    Threads::Threads)
