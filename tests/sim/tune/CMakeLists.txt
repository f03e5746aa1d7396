taketurns_pytest(tune)
