find_package(OpenSSL REQUIRED)
taketurns_test(runtime taketurns_transfer taketurns_group OpenSSL::Crypto)
add_dependencies(runtime_test example_running_total)
target_compile_definitions(runtime_test PRIVATE RUNNING_TOTAL_EXAMPLE="$<TARGET_FILE:example_running_total>")
