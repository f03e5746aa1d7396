#!/bin/bash
# A Key can be pickled. With protocols 0 and 1, which give text that programs keep in settings or pass on a command line,
# it should come back the same, or raise. The control uses protocols 2 and 5.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
ulimit -c 0
crashes=0
for protocol in $([ "$CONTROL" ] && echo 2 5 || echo 0 1); do
  { "$PY" - "$protocol"; } 2> errors <<'J'
import pickle, sys, taketurns
key = taketurns.Key.generate()
try: copy = pickle.loads(pickle.dumps(key, int(sys.argv[1])))
except (TypeError, pickle.PickleError, taketurns.Error): sys.exit(0)
if copy.to_text() != key.to_text(): sys.exit(129)
J
  status=$?
  [ $status = 1 ] && exit 2
  [ $status = 0 ] || { crashes=$((crashes + 1)); head -2 errors; }
done
echo "$([ $crashes = 0 ] && echo good || echo bad) pickling a key ended the process with $crashes of 2 protocols" > verdicts
conclude
