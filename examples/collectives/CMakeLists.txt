add_executable(example_all_reduce all_reduce.cpp)
target_link_libraries(example_all_reduce PRIVATE taketurns_group)
taketurns_program_test(example_all_reduce example_all_reduce
                       PROPERTIES PASS_REGULAR_EXPRESSION "^the average is 2\n$")
