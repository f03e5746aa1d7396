find_library(GCRYPT_LIBRARY gcrypt REQUIRED)
taketurns_module(crypto taketurns_os ${GCRYPT_LIBRARY})
