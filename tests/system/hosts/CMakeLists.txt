add_executable(sharded_rank sharded_rank.cpp)
target_link_libraries(sharded_rank PRIVATE taketurns_group)
taketurns_pytest(hosts)

taketurns_reproducer(hosts network/interface-waits-for-the-name-server.py SKIP_RETURN_CODE 2)
taketurns_reproducer(hosts status/hung-status-folder-holds-children-and-sockets.py SKIP_RETURN_CODE 2)
