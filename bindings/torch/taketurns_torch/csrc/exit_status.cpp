#include "exit_status.h"

#include "interpreter.h"

namespace taketurns::pytorch {
namespace {

namespace py = pybind11;

/// A monitor of unwinding frames, which copies the code of a SystemExit that leaves the main thread's outermost one to
/// `exit`. It is native, so that it runs no signal handler and costs other exceptions little.
py::cpp_function exit_recorder(const py::object& exit) {
  return py::cpp_function([exit](py::handle /*code*/, py::handle /*offset*/, py::handle exception) {
    if (PyErr_GivenExceptionMatches(exception.ptr(), PyExc_SystemExit) == 0 || !can_run_handlers()) return;
    const py::handle frame(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
    if (frame && frame.attr("f_back").is_none()) exit.attr("code") = exception.attr("code");
  });
}

/// Before Python 3.12, sys.exit() makes no SystemExit unless something catches it. This changes the function itself,
/// since sys.exit(main()) has looked it up already.
void make_exits_instances() {
  const py::object function = py::module_::import("sys").attr("exit");
  if (!PyCFunction_Check(function.ptr()) || PyCFunction_GetFlags(function.ptr()) != METH_FASTCALL) return;
  using Body = PyObject* (*)(PyObject*, PyObject* const*, Py_ssize_t);
  PyMethodDef*& definition = reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml;
  static const auto kOriginal = reinterpret_cast<Body>(definition->ml_meth);
  const Body body = [](PyObject* self, PyObject* const* arguments, Py_ssize_t count) {
    PyObject* const result = kOriginal(self, arguments, count);
    py::error_scope raised;
    PyErr_NormalizeException(&raised.type, &raised.value, &raised.trace);
    return result;
  };
  static PyMethodDef changed = *definition;
  changed.ml_meth = reinterpret_cast<PyCFunction>(body);
  definition = &changed;
}

void read_attributes_by(getattrofunc function, py::handle type) {
  getattrofunc& slot = reinterpret_cast<PyTypeObject*>(type.ptr())->tp_getattro;
  if (slot == PyObject_GenericGetAttr) slot = function;
  for (const py::handle subclass : type.attr("__subclasses__")()) read_attributes_by(function, subclass);
}

/// Records the code by watching the class. Python reads a SystemExit's code outside all frames only in order to exit.
void record_exit_without_a_monitor(py::object exit) {
  static PyObject* const kRecord = exit.release().ptr();
  if (PY_MINOR_VERSION < 12) make_exits_instances();
  const getattrofunc watching = [](PyObject* self, PyObject* name) {
    PyObject* const value = PyObject_GenericGetAttr(self, name);
    if (value != nullptr && PyEval_GetFrame() == nullptr && PyUnicode_CompareWithASCIIString(name, "code") == 0)
      PyObject_SetAttr(kRecord, name, value);
    return value;
  };
  read_attributes_by(watching, PyExc_SystemExit);
  // Later subclasses take their slot from the dictionary, which Python shows only through a proxy.
  auto* const type = reinterpret_cast<PyTypeObject*>(PyExc_SystemExit);
  const py::object usual = py::getattr(reinterpret_cast<PyObject*>(&PyBaseObject_Type), "__getattribute__");
  wrapperbase* const slot = reinterpret_cast<PyWrapperDescrObject*>(usual.ptr())->d_base;
  const auto method =
      py::reinterpret_steal<py::object>(PyDescr_NewWrapper(type, slot, reinterpret_cast<void*>(watching)));
  const py::list hidden = py::module_::import("gc").attr("get_referents")(py::getattr(PyExc_SystemExit, "__dict__"));
  hidden[0]["__getattribute__"] = method;
  PyType_Modified(type);
}

/// Calls a function when it is freed. The collector does not list it, so no list of all objects can keep it alive.
class CallWhenFreed {
 public:
  explicit CallWhenFreed(py::object function) : function_(std::move(function)) {}
  CallWhenFreed(const CallWhenFreed&) = delete;
  CallWhenFreed& operator=(const CallWhenFreed&) = delete;
  ~CallWhenFreed() {
    if (!py::reinterpret_steal<py::object>(PyObject_CallNoArgs(function_.ptr())))
      PyErr_WriteUnraisable(function_.ptr());
  }

 private:
  py::object function_;
};

}  // namespace

void bind_exit_status(py::module_& module) {
  py::class_<CallWhenFreed>(module, "CallWhenFreed", py::module_local())
      .def(py::init<py::object>())
      .def("__call__", [](const CallWhenFreed&) {});
  module.def("exit_recorder", exit_recorder);
  module.def("record_exit_without_a_monitor", record_exit_without_a_monitor);
}

}  // namespace taketurns::pytorch
