// Times Libgcrypt's OCB from and to cold memory, with several ways of prefetching. g++ -O2 -std=c++20 -lgcrypt
#include <gcrypt.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <vector>
double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}
struct Way {
  const char* name;
  size_t chunk, ahead, step;
  bool hot = false;
};
int main() {
  gcry_check_version(0);
  gcry_cipher_hd_t h;
  gcry_cipher_open(&h, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
  char key[32] = {1};
  gcry_cipher_setkey(h, key, 16);
  const size_t N = 512 << 20, T = 64 << 20;
  char* m = (char*)mmap(0, N + (1 << 20), 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  memset(m, 1, N + (1 << 20));
  alignas(64) static char batch[80000];
  Way ways[] = {{"hot", 0, 0, 0, true},
                {"none", 0, 0, 0},
                {"next packet", 0, 1, 64},
                {"pages 64K ahead", 0, 65536, 4096},
                {"each 1K, 16K ahead", 0, 16384, 1024},
                {"each 256, next", 0, 1, 256},
                {"each 128, next", 0, 1, 128},
                {"chunk 4K", 4096, 4096, 64},
                {"chunk 2K", 2048, 4096, 64},
                {"chunk 1K", 1024, 4096, 64},
                {"hot chunk 2K", 2048, 0, 0, true}};
  size_t base = 0;
  for (size_t n : {1438, 4034, 8938})
    for (int dec : {0, 1}) {
      std::vector<std::vector<double>> r(std::size(ways));
      for (int k = 0; k < 9; k++)
        for (size_t w = 0; w < r.size(); w++) {
          Way y = ways[w];
          if (y.ahead == 1) y.ahead = n < 4000 ? 3 * n : n;
          base = (base + T) % N;
          double t = now();
          size_t o = 0;
          for (size_t at = 0; at < T; at += n) {
            char* p = y.hot ? m + at % 65536 : m + base + at;
            if (o + n > 65000) o = 0;
            char* b = batch + o + 18;
            o += n + 34;
            memcpy(key, &at, 8);
            auto pre = [&](size_t f, size_t l) {
              if (y.step)
                for (size_t i = 0; i < l; i += y.step) {
                  __builtin_prefetch(p + f + y.ahead + i, 0, 2);
                  asm volatile("");
                }
            };
            size_t c = y.chunk ? y.chunk : n;
            pre(0, std::min(c, n));
            gcry_cipher_setiv(h, key, 12);
            gcry_cipher_authenticate(h, key, 30);
            for (size_t f = 0; f < n; f += c) {
              size_t l = std::min(c, n - f);
              if (f) pre(f, l);
              if (f + l == n) gcry_cipher_final(h);
              dec ? gcry_cipher_decrypt(h, p + f, l, b + f, l) : gcry_cipher_encrypt(h, b + f, l, p + f, l);
            }
            gcry_cipher_gettag(h, b + n, 16);
          }
          r[w].push_back((now() - t) / T * 1e9);
        }
      printf("%zu %s:", n, dec ? "open" : "seal");
      for (size_t w = 0; w < r.size(); w++) {
        std::sort(r[w].begin(), r[w].end());
        printf(" %s %.3f |", ways[w].name, r[w][4]);
      }
      puts("");
    }
}
