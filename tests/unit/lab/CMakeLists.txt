taketurns_test(lab taketurns_kernel)
