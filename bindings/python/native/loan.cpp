#include "loan.h"

#include <fmt/core.h>

#include <mutex>

#include "base/per_process.h"

namespace py = pybind11;

namespace taketurns::python {
namespace {

struct Dropped {
  std::mutex mutex;
  std::list<Loan::View> views;
};

Dropped& dropped() { return per_process<Dropped>(); }

/// Without the mark of this machine's byte order.
std::string_view format_of(const Py_buffer& view) {
  const std::string_view format = view.format != nullptr ? view.format : "B";
  return format.substr(format.find_first_of("@=<") == 0 ? 1 : 0);
}

/// Untyped memory has the format "B" too, and so has a memoryview that was cast to bytes.
bool is_array_of_uint8(const Py_buffer& view) {
  auto owner = py::reinterpret_borrow<py::object>(view.obj);
  if (owner && PyMemoryView_Check(owner.ptr())) owner = owner.attr("obj");
  const bool has_type = owner && (py::hasattr(owner, "dtype") || py::hasattr(owner, "typecode"));
  return has_type && py::memoryview(owner).attr("format").cast<std::string>() == "B";
}

/// Bytes, characters, and strings or padding of any length.
bool is_plain_bytes(const Py_buffer& view) {
  const std::string_view format = format_of(view);
  if (format == "B") return !is_array_of_uint8(view);
  return format.find_first_not_of("0123456789") + 1 == format.size() &&
         format.find_first_of("csx") != std::string_view::npos;
}

// The names of a structure's fields stand between colons.
bool holds_objects(std::string_view format) {
  bool in_name = false;
  for (const char code : format) {
    in_name ^= code == ':';
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

std::optional<DataType> known_type_of(const Py_buffer& view) {
  constexpr std::pair<std::string_view, DataType> kCodes[] = {
      {"?", DataType::boolean}, {"b", DataType::int8},    {"B", DataType::uint8},   {"h", DataType::int16},
      {"H", DataType::uint16},  {"il", DataType::int32},  {"IL", DataType::uint32}, {"lq", DataType::int64},
      {"LQ", DataType::uint64}, {"e", DataType::float16}, {"f", DataType::float32}, {"d", DataType::float64}};
  const std::string_view format = format_of(view);
  for (const auto& [codes, type] : kCodes) {
    const bool named = format.size() == 1 && codes.find(format) != std::string_view::npos;
    if (named && size_of(type) == static_cast<size_t>(view.itemsize)) return type;
  }
  return std::nullopt;
}

DataType type_of(const Py_buffer& view) {
  if (const std::optional<DataType> type = known_type_of(view)) return *type;
  throw Error(ErrorCode::invalid_argument, fmt::format("cannot reduce elements of format '{}'", format_of(view)));
}

ElementType stated_type_of(const Py_buffer& view) {
  constexpr size_t kMaxShownFormat = 15;  // A type's name has 24 bytes.
  const std::string_view format = format_of(view);
  if (is_plain_bytes(view)) return {};
  if (const std::optional<DataType> type = known_type_of(view)) return *type;
  if (format.size() <= kMaxShownFormat) return ElementType(fmt::format("format '{}'", format));
  return ElementType(fmt::format("format #{:016x}", std::hash<std::string_view>()(format)));
}

/// NumPy has no bfloat16, so programs keep it in 16-bit integers. A complex number is two real ones.
bool is_readable_as(const Py_buffer& view, DataType type) {
  const std::string_view format = format_of(view);
  const std::optional<DataType> own = known_type_of(view);
  return own == type || is_plain_bytes(view) ||
         (type == DataType::bfloat16 && (own == DataType::uint16 || own == DataType::int16)) ||
         (type == DataType::float32 && format == "Zf") || (type == DataType::float64 && format == "Zd");
}

}  // namespace

void Loan::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

Loan::~Loan() {
  if (views_.empty()) return;
  const std::scoped_lock lock(dropped().mutex);
  dropped().views.splice(dropped().views.end(), views_);
}

Output Loan::borrow(py::handle buffer, bool writable) {
  dropped();  // The destructor must not be the one to allocate it.
  View view(new Py_buffer{});
  if (PyObject_GetBuffer(buffer.ptr(), view.get(), PyBUF_FULL_RO) != 0) {
    if (PyErr_ExceptionMatches(PyExc_ValueError) == 0) throw py::error_already_set();
    throw Error(ErrorCode::invalid_argument, py::str(py::error_already_set().value()));
  }
  const auto refuse = [](const char* cause) { throw Error(ErrorCode::invalid_argument, cause); };
  if (PyBuffer_IsContiguous(view.get(), 'C') == 0) refuse("the buffer is not contiguous in C order");
  if (writable && view->readonly != 0) refuse("the buffer is read-only");
  if (holds_objects(format_of(*view))) refuse("the buffer holds Python objects, which mean nothing to another process");
  const Output bytes(static_cast<std::byte*>(view->buf), view->len);
  views_.push_back(std::move(view));
  return bytes;
}

DataType Loan::element_type() const {
  const DataType type = type_of(*views_.front());
  for (const View& view : views_) {
    if (type_of(*view) != type) throw Error(ErrorCode::invalid_argument, "the buffers' element types differ");
  }
  return type;
}

void Loan::check_reducible_as(DataType type, Reduction reduction) const {
  for (const View& view : views_) {
    if (format_of(*view).starts_with('Z') && reduction != Reduction::sum && reduction != Reduction::average) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("complex numbers cannot be reduced by {}", to_string(reduction)));
    }
    if (is_readable_as(*view, type)) continue;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("dtype is {}, but the buffer holds {}", to_string(type), stated_type_of(*view).name()));
  }
}

size_t Loan::elements_of_last() const {
  const Py_buffer& view = *views_.back();
  return is_plain_bytes(view) || view.itemsize == 0 ? view.len : view.len / view.itemsize;
}

ElementType Loan::stated_type() const {
  ElementType stated;
  for (const View& view : views_) {
    const ElementType type = stated_type_of(*view);
    if (type == ElementType()) continue;
    if (stated != ElementType() && stated != type)
      throw Error(ErrorCode::invalid_argument, "the buffers' element types differ");
    stated = type;
  }
  return stated;
}

ElementType Loan::stated_type_of_last() const {
  const ElementType of_all = stated_type();
  return is_plain_bytes(*views_.back()) ? ElementType() : of_all;
}

// Releasing a buffer can run any Python code, so these two first take the views out of its reach.
void Loan::give_back() { const std::list<View> views = std::exchange(views_, {}); }

void return_dropped_loans() {
  std::list<Loan::View> views;
  const std::scoped_lock lock(dropped().mutex);
  views.swap(dropped().views);
}

}  // namespace taketurns::python
