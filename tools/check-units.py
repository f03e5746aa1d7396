#!/usr/bin/python3
"""usage: tools/check-units.py CLANG-QUERY BUILD-FOLDER UNIT

A unit holds all the sources of a folder, so a name that is private to one of them can hide, or overload, the name that
a later one means. The compiler says nothing of that. This fails if a source refers to another one's private name.
"""

import re
import subprocess
import sys

IN_A_SOURCE = 'isExpansionInFileMatching("[.]cpp$")'
PRIVATE = f'namedDecl(isInAnonymousNamespace(), {IN_A_SOURCE}).bind("meant")'
QUERIES = [
    "set traversal IgnoreUnlessSpelledInSource",
    f"match declRefExpr({IN_A_SOURCE}, to({PRIVATE}))",
    f"match typeLoc({IN_A_SOURCE}, loc(qualType(hasDeclaration({PRIVATE}))))",
]
PLACE = r"^(.+?)(:\d+):\d+: note: "
MATCH = re.compile(f'{PLACE}"meant" binds here$(?s:.*?){PLACE}"root" binds here$', re.MULTILINE)


def main(query: str, build: str, unit: str) -> bool:
    command = [query, "-p", build, "--extra-arg=-w", "--extra-arg=-fno-caret-diagnostics", unit]
    output = subprocess.check_output([*command, *(f"-c={each}" for each in QUERIES)], text=True)
    leaks = {
        f"{user}{use}: this refers to a name that is private to {owner}{declaration}. Rename that one."
        for owner, declaration, user, use in MATCH.findall(output)
        if user != owner
    }
    for leak in sorted(leaks):
        print(leak)
    return bool(leaks)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
