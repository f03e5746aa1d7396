#!/bin/bash
# As fabric.sh, with the helpers of this folder too.
. "$(dirname "${BASH_SOURCE[0]}")/../lib/fabric.sh"
