taketurns_pytest(layout)
