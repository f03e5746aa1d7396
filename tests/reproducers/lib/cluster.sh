#!/bin/bash
# For Python programs that use cluster.py.
. "$(dirname "${BASH_SOURCE[0]}")/../lib/fabric.sh"
