find_library(GMP_LIBRARY gmp REQUIRED)
find_library(GCRYPT_LIBRARY gcrypt REQUIRED)
taketurns_module(crypto taketurns_os ${GMP_LIBRARY} ${GCRYPT_LIBRARY})
