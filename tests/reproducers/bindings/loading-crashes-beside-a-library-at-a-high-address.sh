#!/bin/bash
# O6: a program that loads Taketurns dies of SIGSEGV before main(), if some loaded object lies below the address that it
# was linked for. Its load offset then wraps. gVisor's vDSO is linked at the address used here. The control links the
# library at zero.
. "$(dirname "$0")/../lib/processes.sh"
base=0xffffffffff700000
[ "${CONTROL:-0}" = 0 ] || base=0
cc -shared -fPIC -x c - -o libother.so "-Wl,-Ttext-segment=$base" <<<'int other(void) { return 0; }' || exit 2
link() { cc -x c - -o program -L. "-Wl,-rpath,$PWD" -lother "$@" <<<'int other(void); int main(void) { return other(); }'; }
link && ./program || exit 2
link "-Wl,--no-as-needed" -L"$BUILD" "-Wl,-rpath,$BUILD" -ltaketurns || exit 2
./program
status=$?
echo "with Taketurns linked, the program exited with $status"
[ $status = 0 ]
