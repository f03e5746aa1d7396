find_package(OpenSSL REQUIRED)
taketurns_test(runtime taketurns_runtime OpenSSL::Crypto)
add_dependencies(runtime_test example_running_total)
target_compile_definitions(runtime_test PRIVATE RUNNING_TOTAL_EXAMPLE="$<TARGET_FILE:example_running_total>")

# It is a program of its own, since linking gcry_control() changes how the library starts.
add_executable(fips_by_a_call programs/fips_by_a_call.cpp)
target_link_libraries(fips_by_a_call PRIVATE taketurns_runtime)
add_dependencies(runtime_test fips_by_a_call)
add_test(NAME Fips.CanBeForcedByACall COMMAND fips_by_a_call)
set_tests_properties(Fips.CanBeForcedByACall PROPERTIES LABELS gtest-runtime)
