# Bytes that are not checked

Four places were suspected of giving wrong data in silence. They were settled by reading the code, and none was changed.

| Place | Outcome |
| --- | --- |
| Shared memory has no checksum. | The bytes go from one process's memory to another's by two copies on one host. Only a fault of that memory or a stray write could change them, and either could as well change the application's buffer before a checksum was taken. |
| In C and C++, a call that only moves bytes may state no type, and then goes with any. | Its sizes must still agree, and it delivers exactly the bytes that were sent. The library has no type to compare. [It now goes only with another such call](bugs/untyped-calls-went-with-any-type.md). |
| A packet is decrypted into a posted buffer before its tag is checked. | `Reassembly::place_for` offers only a vacant range of a message that an authentic packet has begun. The range counts only once its tag is right, so the genuine packet overwrites it before the receive can succeed. Only an unfinished or failed receive can hold such bytes, and its contents are undefined. The tester of the clients sent damaged packets to streams, groups and the NCCL plugin, and got no wrong byte. |
| The GPU reads NCCL's buffers while they fill. | [The plugin's rules](../docs/internals/nccl.md#receiving-in-place) held for 35 million lines against a thread that played the GPU. This is **not settled**: the present plugin has not run under real NCCL, and its barrier has never run on Arm. |
