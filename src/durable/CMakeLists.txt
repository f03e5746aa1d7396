find_library(LZMA_LIBRARY lzma REQUIRED)
taketurns_module(durable taketurns_wire ${LZMA_LIBRARY})
