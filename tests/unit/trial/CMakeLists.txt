taketurns_test(trial taketurns_trial)
