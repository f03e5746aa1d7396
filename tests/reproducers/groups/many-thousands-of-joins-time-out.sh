#!/bin/bash
# Four processes make 12,000 groups at once, with a timeout of 45 s. The work of a join grows with the number of groups that are joining,
# so on four cores they time out. CONTROL=1 makes 250 groups.
COUNT=12000 exec "$(dirname "$0")/surveys-swamp-many-joining-groups.sh"
