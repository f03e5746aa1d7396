taketurns_module(transfer taketurns_endpoint Threads::Threads)
