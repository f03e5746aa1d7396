import pickle

import torch


class PGTransport:
    def __init__(self, group, timeout, _device):
        self._group, self._timeout = group, timeout

    def send(self, ranks, state):
        for rank in ranks:
            data = torch.frombuffer(bytearray(pickle.dumps(state)), dtype=torch.uint8)
            for work in [self._group.send([each], rank, tag) for tag, each in enumerate([torch.tensor(len(data)), data])]:
                work.wait(self._timeout)

    def receive(self, rank):
        self._group.recv([size := torch.tensor(0)], rank, 0).wait(self._timeout)
        self._group.recv([data := torch.empty(size.item(), dtype=torch.uint8)], rank, 1).wait(self._timeout)
        return pickle.loads(data.numpy().tobytes())
