find_library(ISAL_LIBRARY isal REQUIRED)
taketurns_module(durable taketurns_wire ${ISAL_LIBRARY})
