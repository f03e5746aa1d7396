find_library(GMP_LIBRARY gmp REQUIRED)
find_library(GCRYPT_LIBRARY gcrypt REQUIRED)
find_library(MBEDCRYPTO_LIBRARY mbedcrypto REQUIRED)
taketurns_module(crypto taketurns_os ${GMP_LIBRARY} ${GCRYPT_LIBRARY} ${MBEDCRYPTO_LIBRARY})
