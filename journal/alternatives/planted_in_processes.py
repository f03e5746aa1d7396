"""Plants one fault at a time in the product, and runs the independent check that should notice. Run it as root, from
the root of a built scratch clone. The arguments choose faults by their numbers. TORCH_PYTHON must have the wheel."""
import subprocess, sys
from pathlib import Path

TARGETS = "taketurns_program taketurns_python taketurns_shared nccl_net_taketurns nccl_net_taketurns-classes nccl_net_tcp"
FAULTS = [
    ("any side is a quorum", "generations", "src/membership/agreement.cpp", "2 * ranks.count()", "200 * ranks.count()"),
    ("no failed call took effect", "generations", "src/group/operation.cpp", "state_->id_) > 0", "state_->id_) > 1"),
    ("every failed call took effect", "generations", "src/group/operation.cpp", "state_->id_) > 0", "state_->id_) >= 0"),
    ("the count is one too low", "generations", "src/membership/charter.cpp", "collectives, 1) - 1", "collectives, 2) - 2"),
    ("a death shows late", "generations", "src/peers/peer_monitor.h", "milliseconds(800)", "milliseconds(2400)"),
    ("only the first NIC is used", "generations", "src/sockets/host_nics.cpp", 'variable("TAKETURNS_INTERFACE");', 'variable("TAKETURNS_INTERFACE").substr(0, 4);'),
    ("the example drops a step in doubt", "elastic", "examples/ddp/elastic.py", "elastic.generation().last_call_took_effect", "False"),
    ("a newcomer gets no optimizer state", "elastic", "examples/ddp/elastic.py", "self.optimizer.load_state_dict(", "bool("),
    ("heads are three times too long", "two-classes", "bindings/nccl_classes/burst_policy.cpp", "* kHeadPart", "* (3 * kHeadPart)"),
    ("no heads", "two-classes", "bindings/nccl_classes/connection.cpp", "stream.policy->choose(block)", "0"),
    ("a grouped receive mixes its tags", "two-classes", "bindings/nccl_classes/connection.cpp", "    return count++;", "    std::swap(data[0], data[count]);\n    return count++;"),
    ("the plugin ignores a death", "nccl", "bindings/nccl/peer_watch.cpp", "fate_->state == PeerState::ended", "false"),
    ("the plugin ignores a silence", "nccl", "bindings/nccl/peer_watch.cpp", "if (fate_->is_unreachable)", "if (false)"),
    ("resume_from is ignored", "saved-cursor", "src/stream/stream_end.cpp", "role, options.resume_from,", "role, std::nullopt,"),
    ("recv writes to the wrong place", "files", "src/transfer/file.cpp", "pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, offset", "pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, 1 + offset"),
    ("no turns", "neighbours", "src/control/bid.cpp", "setup.policy == Policy::fair", "true"),
]
for number in map(int, sys.argv[1:]) if sys.argv[1:] else range(len(FAULTS)):
    name, check, file, right, wrong = FAULTS[number]
    text = Path(file).read_text()
    assert right in text, name
    Path(file).write_text(text.replace(right, wrong, 1))
    try:
        subprocess.run(f"nice -n 15 ninja -C build -j8 {TARGETS}", shell=True, check=True, stdout=subprocess.DEVNULL)
        command = f"/usr/bin/python3 -B tests/system/independent/check.py --only {check} --seed 1 --seconds "
        command += "150" if check in ("generations", "elastic") else "20"
        lines = subprocess.run(command, shell=True, capture_output=True, text=True).stdout.splitlines()
    finally:
        Path(file).write_text(text)
    print(number, name, "|", lines[2][:200], "|", next((line[:130] for line in lines if "FAULT" in line), "MISSED"), flush=True)
