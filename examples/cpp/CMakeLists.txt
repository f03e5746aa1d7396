foreach(example bursts event_loop running_total)
  add_executable(example_${example} ${example}.cpp)
  target_link_libraries(example_${example} PRIVATE taketurns_endpoint)
endforeach()

add_test(NAME example_bursts COMMAND example_bursts)
add_test(NAME example_event_loop COMMAND example_event_loop)
set_tests_properties(example_bursts PROPERTIES PASS_REGULAR_EXPRESSION "received 3 bursts.*taketurns_flow_sent_bytes")
set_tests_properties(example_event_loop PROPERTIES PASS_REGULAR_EXPRESSION "^one\ntwo\nthree\nfinished\n$")
