"""Runs the code in the guides, with only its addresses changed. That for PyTorch is run in ../torch/test_guides.py."""

import os
import re
import socket
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("TAKETURNS_BUILD", ROOT / "build"))
PATIENCE = 200


def snippet(page, mark):
    (text,) = [
        text for text in re.findall(r"```\w+\n(.*?)```", (ROOT / "docs" / page).read_text(), re.S) if mark in text
    ]
    return text


def free_addresses(count):
    probes = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
    for probe in probes:
        probe.bind(("", 0))
    addresses = [f"127.0.0.1:{probe.getsockname()[1]}" for probe in probes]
    for probe in probes:
        probe.close()
    return addresses


def python(*parts):
    return [sys.executable, "-c", "\n".join(parts)]


@pytest.fixture
def run(tmp_path):
    """Runs commands side by side, and returns their outputs. The last `doomed` of them need not succeed."""
    variables = os.environ | {"XDG_CONFIG_HOME": str(tmp_path), "PATH": f"{BUILD}:{os.environ['PATH']}"}

    def run(*commands, doomed=0):
        options = {"cwd": tmp_path, "env": variables, "stdout": subprocess.PIPE, "text": True}
        processes = [subprocess.Popen(command, **options) for command in commands]
        try:
            awaited = processes[: len(processes) - doomed]
            outputs = [process.communicate(timeout=PATIENCE)[0] for process in awaited]
            assert not any(process.returncode for process in awaited)
            return outputs
        finally:
            for process in processes:
                process.kill()
                process.wait()

    return run


@pytest.fixture
def compiled(tmp_path):
    def compiled(name, *parts):
        (source := tmp_path / name).write_text("\n".join(parts))
        compiler = ["cc", "-std=c11"] if source.suffix == ".c" else ["c++", "-std=c++20"]
        library = [f"-I{ROOT / 'include'}", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-ltaketurns"]
        subprocess.run([*compiler, source, *library, "-o", source.with_suffix("")], check=True)
        return [source.with_suffix("")]

    return compiled


def test_every_snippet_in_a_programming_language_has_a_test():
    counts = {page.stem: len(re.findall(r"```(python|c|cpp)\n", page.read_text())) for page in ROOT.glob("docs/*.md")}
    tested = {
        "c": 2,
        "collectives": 1,
        "cpp": 2,
        "how-it-works": 1,
        "metrics": 1,
        "nccl": 1,
        "promises": 1,
        "python": 4,
        "pytorch": 2,
        "shrinking": 3,
        "sites": 1,
    }
    assert {page: count for page, count in counts.items() if count} == tested


def receiver_at(address):
    return python(snippet("python.md", "# receive.py").replace("0.0.0.0:7000", address))


def test_a_stream_in_python(run):
    (address,) = free_addresses(1)
    sender = python(snippet("python.md", "# send.py").replace("localhost:7000", address))
    assert run(receiver_at(address), sender)[0] == "b'hello'\n"


OPEN_STREAM = """
import asyncio, taketurns
endpoint, other = (taketurns.Endpoint(taketurns.Key.of_user(), "127.0.0.1:0") for _ in range(2))
receivers = [receiver := endpoint.open_receiver("stream")]
(sender := other.open_sender(endpoint.address, "stream")).send(b"hello")
"""


def test_asyncio(run):
    body = textwrap.indent(snippet("python.md", "aio.receive"), " ")
    run(python(OPEN_STREAM, "async def main():", body, "asyncio.run(main())", "sender.flush()"))


def test_a_selector_in_python(run):
    body = textwrap.indent(snippet("python.md", "Selector"), " ")
    run(python(OPEN_STREAM, "message = None", "while message is None:", body, "assert message.data == b'hello'"))


def test_metrics(run):
    assert 'job="bert"' in run(python(OPEN_STREAM, snippet("metrics.md", "endpoint.prometheus")))[0]


def test_an_average_in_python(run):
    text = re.sub(r"members = .*", f"members = {free_addresses(2)}", snippet("collectives.md", "all_reduce"))
    assert run([*python(text), "0"], [*python(text), "1"]) == [re.search(r"print.*# (.*\n)", text)[1]] * 2


OPEN_GROUP = """
import os, sys, time, numpy, taketurns
rank, *members = int(sys.argv[1]), *sys.argv[2:]
endpoint = taketurns.GroupEndpoint(taketurns.Key.of_user(), members[rank])
group = taketurns.Group(endpoint, rank, members, timeout=20)
"""


def test_saying_when_a_job_computes(run):
    step = textwrap.indent(snippet("how-it-works.md", "set_computing"), " ")
    text = f"""
def backward_pass():
 for bucket in buckets:
  time.sleep(0.02)
  yield bucket
for _ in range(2):
 buckets, sums = numpy.ones((3, 100_000), numpy.float32), []
{step}
 assert (buckets == 2).all()
print(endpoint.statistics().bursts.expected_bytes)
"""
    over_udp = OPEN_GROUP.replace("members[rank])", "members[rank], shared_memory=False)")
    command, members = python(over_udp, text), free_addresses(2)
    for size in run([*command, "0", *members], [*command, "1", *members]):
        assert int(size) == pytest.approx(1_200_000, rel=0.02)


ENDINGS = {
    "is killed": "os.kill(os.getpid(), 9)",
    "is killed in the sum": "group.all_reduce(numpy.ones(4), 'average', wait=False); time.sleep(0.2); os._exit(1)",
    "raises": "group.close(); sys.exit(1)",
    "aborts": "group.abort('on purpose'); sys.exit(1)",
    "hangs": "time.sleep(1000)",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_the_survivors_apply_each_step_once_if_a_rank(run, ending):
    setup = f"""
step, steps, weights = 0, 6, numpy.zeros(4)
def compute(weights):
    if step == 3 and rank == 2: {ENDINGS[ending]}
    if step == 3 and rank == 1 and group.size == 3: time.sleep(2)
    return numpy.ones(4)
"""
    program = python(OPEN_GROUP, setup, snippet("shrinking.md", "compute("), "print(*weights)")
    members = free_addresses(3)
    assert run(*([*program, rank, *members] for rank in "012"), doomed=1) == ["-6.0 -6.0 -6.0 -6.0\n"] * 2


def test_a_newcomer_gets_the_weights(run):
    members = free_addresses(2)
    join, grow, share = snippet("shrinking.md", "Group.join").replace("worker-3:7000", members[1]).splitlines()
    member = python(OPEN_GROUP, "weights = bytearray(b'old')", grow, share)
    opening = "import taketurns; endpoint = taketurns.GroupEndpoint(taketurns.Key.of_user(), '127.0.0.1:0')"
    newcomer = python(opening, "weights = bytearray(3)", join, share, "print(weights.decode())")
    assert run(newcomer, [*member, "0", *members], [*member, "1", *members])[0] == "old\n"


C_MAIN = "#include <stdio.h>\n#include <taketurns/taketurns.h>\nint main(void) {"


def test_a_sender_in_c(run, compiled):
    (address,) = free_addresses(1)
    text = snippet("c.md", "taketurns_sender_open").replace("peer:7000", address)
    data = 'const char* bytes = "hello"; size_t size = 5;'
    sender = compiled("send.c", C_MAIN, data, text, "taketurns_endpoint_free(endpoint); }")
    assert run(receiver_at(address), sender)[0] == "b'hello'\n"


def test_a_sum_in_c(run, compiled):
    members, programs = free_addresses(4), []
    for rank in range(4):
        text = snippet("c.md", "taketurns_all_reduce").replace(".rank = 3", f".rank = {rank}")
        text = text.replace('.listen = "worker3', f'.listen = "worker{rank}')
        text = re.sub(r"worker(\d):7000", lambda found: members[int(found[1])], text)
        ending = 'printf("%g", values[0]); taketurns_group_free(group); }'
        programs.append(compiled(f"{rank}.c", C_MAIN, "taketurns_key key; taketurns_key_of_user(&key);", text, ending))
    assert run(*programs) == ["4"] * 4


def test_a_stream_in_cpp(run, compiled):
    assert run(compiled("stream.cpp", snippet("cpp.md", "int main"))) == ["4000 bytes\n"]


CPP_MAIN = """
#include <taketurns/endpoint.h>
#include <taketurns/selector.h>
#include <thread>
using namespace std::chrono_literals;
using namespace taketurns;
namespace tt = taketurns;
int main() {
  const Address any = Address::resolve("127.0.0.1:0");
  Endpoint endpoint({.listen = any, .key = find_user_key().key, .state_folder = "receiver"});
  Endpoint other({.listen = any, .key = find_user_key().key, .state_folder = "sender"});
  const std::byte data[5]{};
"""


def test_a_selector_in_cpp(run, compiled):
    setup = """
    std::vector<Receiver> receivers;
    receivers.push_back(endpoint.open_receiver("stream"));
    Sender sender = other.open_sender(endpoint.address(), "stream");
    sender.send(std::span(data), 60s);
    bool serving = true;
    const auto use = [&](const Message&) { serving = false; };
    """
    run(compiled("select.cpp", CPP_MAIN, setup, snippet("cpp.md", "tt::Selector"), "}"))


def test_counting_each_message_once(run, compiled):
    setup = """
    struct Saved { Cursor cursor; size_t total = 0; } folder;
    const auto load = [](const Saved& from) { return from; };
    const auto save = [](Saved& to, const Saved& saved) { to = saved; };
    const auto sum = [](auto bytes) { return bytes.size(); };
    std::thread sending([&] {
      Sender sender = other.open_sender(endpoint.address(), "numbers", {{.durable = true, .no_rivals = true}});
      sender.send(std::span(data), 60s);
      sender.finish(60s);
    });
    """
    ending = "sending.join(); return folder.total != 5; }"
    run(compiled("total.cpp", CPP_MAIN, setup, snippet("promises.md", "Saved saved"), ending))


@pytest.mark.parametrize(
    ("mark", "copies"),
    [("copy.bin", {"data.bin": "copy.bin"}), ("for f in", {"a.pt": "a.pt", "b.pt": "b.pt"})],
    ids=["one", "several"],
)
def test_sending_files(run, tmp_path, mark, copies):
    text = re.sub(r"\S+:9000", free_addresses(1)[0], snippet("transfer.md", mark))
    (tmp_path / "there").mkdir()
    for name in copies:
        (tmp_path / name).write_text(name)
    receiving, sending = text.splitlines()
    run(["sh", "-c", f"cd there; {receiving}"], ["sh", "-c", sending])
    assert all((tmp_path / "there" / copy).read_text() == name for name, copy in copies.items())
