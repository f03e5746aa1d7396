# Exiting with an endpoint open

A C program that returned from `main` with its endpoint dialling died of `SIGSEGV`, ten times in ten if its own exit
handler took a second. OpenSSL's exit handler had freed the tables that the network thread's next HMAC looked up.

| option | verdict |
| --- | --- |
| `OPENSSL_INIT_NO_ATEXIT` | It works only if we are the first to use OpenSSL, and it decides for the whole program. |
| An exit handler of ours that stops the network threads | The program's other threads serve the socket too, and would have to be stopped in mid-call. A later handler could not flush a stream. |
| **No OpenSSL** | Chosen. Libgcrypt was there already and has no exit handler. It took over HMAC, and GCM away from x86-64. Random numbers come from the kernel. |

The library has no static object with a destructor, and must not gain one that a network thread uses. OpenSSL remains the
tests' reference for both ciphers.
