find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED)
add_executable(shards_bench main.cpp bare_udp.cpp ../datapath/harness.cpp ../datapath/side.cpp ../datapath/tcp_pair.cpp)
target_include_directories(shards_bench PRIVATE ../datapath)
target_link_libraries(shards_bench PRIVATE taketurns_group OpenSSL::SSL CLI11::CLI11)

taketurns_program_test(shards_bench shards_bench --size 20MB --rounds 1 --shards 1,2 --ranks 2)
