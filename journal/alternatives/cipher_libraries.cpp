// Nanoseconds to seal 64, 1,439, 8,939 and 65,474 bytes, from the cache and then from memory, in each library.
// c++ -O2 cipher_libraries.cpp -lIPSec_MB -lgcrypt
#include <gcrypt.h>
#include <intel-ipsec-mb.h>

#include <chrono>
#include <cstdio>
#include <vector>
using B = unsigned char;
std::vector<B> in(1 << 29, 1), out(1 << 25, 1);
B iv[12], aad[29], key[16];
template <class F>
void T(const char* n, F f) {
  printf("%-10s", n);
  for (size_t span : {1 << 18, 1 << 29})
    for (size_t s : {64, 1439, 8939, 65474}) {
      auto t = std::chrono::steady_clock::now();
      size_t c = 2e8 / (s + 500), a = 0, b = 0;
      for (size_t i = 0; i < c; i++) {
        if (a + s > span) a = 0;
        if (b + s + 33 > std::min(span, out.size())) b = 0;
        iv[11]++;
        f(&in[a], &out[b], s);
        a += s;
        b += s + 33;
      }
      printf(" %7.0f", std::chrono::duration<double>(std::chrono::steady_clock::now() - t).count() * 1e9 / c);
    }
  puts("");
}
int main() {
  alignas(64) gcm_key_data k;
  gcm_context_data x;
  IMB_MGR* m = alloc_mb_mgr(0);
  for (int w : {0, 1}) {
    w ? init_mb_mgr_avx2(m) : init_mb_mgr_auto(m, 0);
    m->gcm128_pre(key, &k);
    T(w ? "mb avx2" : "mb auto", [&](B* p, B* o, size_t s) { m->gcm128_enc(&k, &x, o, p, s, iv, aad, 29, o + s, 16); });
    T("+prefetch", [&](B* p, B* o, size_t s) {
      if (s < 2000)
        for (size_t i = 0; i < s; i += 64) __builtin_prefetch(p + i + 2 * s), __builtin_prefetch(o + i + 2 * s, 1);
      m->gcm128_enc(&k, &x, o, p, s, iv, aad, 29, o + s, 16);
    });
  }
  gcry_check_version(0);
  for (int d : {GCRY_CIPHER_MODE_OCB, GCRY_CIPHER_MODE_GCM}) {
    gcry_cipher_hd_t h;
    gcry_cipher_open(&h, GCRY_CIPHER_AES128, d, 0);
    gcry_cipher_setkey(h, key, 16);
    T(d == 9 ? "gcrypt gcm" : "gcrypt ocb", [&](B* p, B* o, size_t s) {
      gcry_cipher_setiv(h, iv, 12);
      gcry_cipher_authenticate(h, aad, 29);
      gcry_cipher_final(h);
      gcry_cipher_encrypt(h, o, s, p, s);
      gcry_cipher_gettag(h, o + s, 16);
    });
  }
}
