taketurns_test(capi taketurns::taketurns)
