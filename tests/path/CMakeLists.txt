roamlink_add_test(path roamlink_path)
