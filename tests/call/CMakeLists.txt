roamlink_add_test(call roamlink_call)
