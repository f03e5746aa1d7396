find_library(MBEDCRYPTO_LIBRARY mbedcrypto REQUIRED)
taketurns_module(base ${MBEDCRYPTO_LIBRARY})
