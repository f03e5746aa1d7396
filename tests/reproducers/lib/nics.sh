#!/bin/bash
# For Python programs that use nics.py.
. "$(dirname "${BASH_SOURCE[0]}")/../lib/fabric.sh"
