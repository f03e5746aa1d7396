add_executable(example_all_reduce all_reduce.cpp)
target_link_libraries(example_all_reduce PRIVATE taketurns_group)
add_test(NAME example_all_reduce COMMAND example_all_reduce)
set_tests_properties(example_all_reduce PROPERTIES PASS_REGULAR_EXPRESSION "^the average is 2\n$")
