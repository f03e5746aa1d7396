taketurns_module(os taketurns_durable Threads::Threads)
