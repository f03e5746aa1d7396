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

template <typename Stream>
void watch_acknowledged(Selector& selector, const Stream& stream, const Cursor& place, Token token) {
  without_gil([&] { selector.watch_acknowledged(stream, place, token); });
}

}  // namespace

void bind_selector(py::module_& module) {
  py::class_<Selector, Holder<Selector>>(module, "Selector")
      .def(py::init())
      .def("watch_receive", [](Selector& self, const SharedReceiver& receiver,
                               Token token) { without_gil([&] { self.watch_receive(receiver, token); }); })
      .def("watch_send",
           [](Selector& self, const Sender& sender, uint64_t size, Token token) {
             without_gil([&] { self.watch_send(sender, bytes_argument(size), token); });
           })
      .def("watch_acknowledged", &watch_acknowledged<Sender>)
      .def("watch_acknowledged", &watch_acknowledged<SharedReceiver>)
      .def("unwatch", [](Selector& self, Token token) { without_gil([&] { self.unwatch(token); }); })
      .def("wait", &wait, "timeout"_a, "cancel"_a = py::none())
      .def("fileno", &Selector::descriptor);
}

}  // namespace taketurns::python
