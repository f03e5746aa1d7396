"""What the tests of `taketurns trial` share."""

from conftest import PATIENCE, PROGRAM, succeeds

SMALL_JOBS = ("--size", "100KB", "--compute", "40ms")
QUICK = (*SMALL_JOBS, "--rounds", "1", "--duration", "3s", "--connections", "1")
THREE = ("--hosts", "10.0.[1-3].2")
IMPATIENT = ("--timeout", "4s")
WITHOUT_ROOT = ("setpriv", "--bounding-set=-all")


def three_hosts(world):
    """Three, named gpu08 to gpu10, that each send 100 Mbit/s."""
    world.router, *made = world.routed(3)
    (world.folder / "hosts").write_text("".join(f"10.0.{n}.2 gpu{n + 7:02}\n" for n in (1, 2, 3)))
    for host in made:
        host.run("tc qdisc add dev eth0 root tbf rate 100mbit burst 20k limit 200k")
    return made


def trial(host, *options, key="key", under=()):
    return host.start(*under, *WITHOUT_ROOT, PROGRAM, "trial", "--key", key, *options)


def report_of(processes):
    (output,) = {succeeds(process) for process in processes}
    return output


def failure(process):
    """Its last line."""
    output, errors = process.communicate(timeout=PATIENCE)
    assert (process.returncode, output) == (1, ""), errors
    return errors.splitlines()[-1]


def await_line(process, start):
    assert any(line.startswith(start) for line in process.stderr)


def impatient_trials(hosts, *options):
    """The first starts once the others are waiting, so a busy machine makes none late for its short timeout."""
    others = [trial(host, *THREE, *IMPATIENT, *options) for host in hosts[1:]]
    for process in others:
        await_line(process, "Waiting")
    return [trial(hosts[0], *THREE, *IMPATIENT, *options), *others]
