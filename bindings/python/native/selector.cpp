// The selector, with numbers for tokens. selector.py and aio.py build on it.
#include "taketurns/selector.h"

#include "base/arguments.h"
#include "bindings.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

using Token = Selector::Token;

std::vector<Token> wait(Selector& selector, std::optional<double> timeout, const Cancel* cancel) {
  std::vector<Token> ready;
  Deadline(timeout, cancel).until([&](const Wait& slice) { return !(ready = selector.wait(slice)).empty(); });
  return ready;
}

void watch_receive(Selector& selector, const SharedReceiver& receiver, Token token) {
  without_gil([&] { selector.watch_receive(receiver, token); });
}

void watch_send(Selector& selector, const SharedSender& sender, uint64_t size, Token token) {
  without_gil([&] { selector.watch_send(sender, bytes_argument(size), token); });
}

void watch_acknowledged(Selector& selector, py::handle stream, const Cursor& place, Token token) {
  const bool is_sender = py::isinstance<SharedSender>(stream);
  if (!is_sender && !py::isinstance<SharedReceiver>(stream))
    throw py::type_error("stream must be a Sender or a Receiver");
  const StreamHandle* handle =
      is_sender ? static_cast<StreamHandle*>(stream.cast<SharedSender*>()) : stream.cast<SharedReceiver*>();
  without_gil([&] { selector.watch_acknowledged(*handle, place, token); });
}

}  // namespace

void bind_selector(py::module_& module) {
  py::class_<Selector, Holder<Selector>>(module, "Selector")
      .def(py::init())
      .def("watch_receive", &watch_receive, "receiver"_a, "token"_a)
      .def("watch_send", &watch_send, "sender"_a, "size"_a, "token"_a)
      .def("watch_acknowledged", &watch_acknowledged, "stream"_a, "place"_a, "token"_a)
      .def(
          "unwatch", [](Selector& self, Token token) { without_gil([&] { self.unwatch(token); }); }, "token"_a)
      .def("wait", &wait, "timeout"_a, "cancel"_a = py::none())
      .def("fileno", [](Selector& self) { return self.descriptor(); });
}

}  // namespace taketurns::python
