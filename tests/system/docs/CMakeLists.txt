taketurns_pytest(docs)
