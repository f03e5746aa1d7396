taketurns_test(base taketurns_base)
