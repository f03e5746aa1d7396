foreach(example bursts event_loop running_total)
  add_executable(example_${example} ${example}.cpp)
  target_link_libraries(example_${example} PRIVATE taketurns_endpoint)
endforeach()

taketurns_program_test(example_bursts example_bursts
                       PROPERTIES PASS_REGULAR_EXPRESSION "received 3 bursts.*taketurns_flow_sent_bytes")
taketurns_program_test(example_event_loop example_event_loop
                       PROPERTIES PASS_REGULAR_EXPRESSION "^one\ntwo\nthree\nfinished\n$")
