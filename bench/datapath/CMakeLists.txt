find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(datapath_bench ${sources})
target_include_directories(datapath_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(datapath_bench PRIVATE taketurns_endpoint OpenSSL::SSL CLI11::CLI11)

# These check that the benchmarks run and get the right bytes. Only the memory figure is steady enough to assert.
taketurns_program_test(datapath_throughput datapath_bench throughput --size 20MB --rounds 1)
taketurns_program_test(datapath_small_messages datapath_bench throughput --size 20MB --message 1KB --rounds 1 --only stream)
taketurns_program_test(datapath_latency datapath_bench latency --trips 100 --rounds 1)
taketurns_program_test(datapath_large_pings datapath_bench latency --ping 100KB --mtu 1500 --trips 10 --rounds 1)
taketurns_program_test(datapath_peers datapath_bench peers --size 100MB --peers 200 --mtu 1500 --rounds 1)
taketurns_program_test(datapath_memory datapath_bench memory --size 200MB)
