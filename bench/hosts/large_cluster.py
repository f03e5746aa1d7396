#!/usr/bin/env python3
"""Prints a scenario of many larchmont-like rings, for `taketurns sim`.

Each ring begins a little further along a circle of racks, so no two racks hold the same jobs, and no part of the
cluster can settle by itself. Each rack's uplink is 4:1 oversubscribed, which its jobs fill 92% with payload.
"""

import argparse
import json


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=1000)
    parser.add_argument("--ring", type=int, default=100, help="workers in a job, each in another rack")
    parser.add_argument("--rack", type=int, default=50, help="workers in a rack, and so jobs on its uplink")
    parser.add_argument("--duration", default="5s")
    arguments = parser.parse_args()
    racks, left_over = divmod(arguments.jobs * arguments.ring, arguments.rack)
    if left_over or racks < arguments.ring:
        parser.error("the workers must fill whole racks, and at least as many as a ring has workers")

    print(f'duration = "{arguments.duration}"\nscale = 2000\n\n[fabric]\nnic = "200Gbit"')
    print(f'leaf_spine = {{ racks = {racks}, spines = 1, uplink = "{50 * arguments.rack}Gbit" }}')
    for job in range(arguments.jobs):
        first = job * racks // arguments.jobs
        workers = json.dumps([f"rack{(first + rank) % racks}" for rank in range(arguments.ring)])
        print(f'\n[[job]]\nname = "gpt{job}"\nworkers = {workers}\npattern = "ring"')
        print('compute = "200ms"\nburst = "1.5GB"\njitter = "2ms"\nskew = "1ms"')


if __name__ == "__main__":
    main()
