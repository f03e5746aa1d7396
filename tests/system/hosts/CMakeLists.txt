taketurns_pytest(hosts)

taketurns_reproducer(hosts network/interface-waits-for-the-name-server.py SKIP_RETURN_CODE 2)
