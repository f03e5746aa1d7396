taketurns_module(disk taketurns_os)
