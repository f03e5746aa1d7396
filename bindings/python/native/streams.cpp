// Message, Sender and Receiver.
#include "base/fresh_memory.h"
#include "bindings.h"
#include "loan.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

using Timeout = std::optional<double>;

/// Defines a method whose last two arguments are `timeout` and `cancel`.
template <typename Class, typename Method, typename... Arguments>
void define_blocking(Class& type, const char* name, const char* help, Method method, const Arguments&... arguments) {
  type.def(name, method, arguments..., "timeout"_a = py::none(), "cancel"_a = py::none(), help);
}

void raise_unless_done(bool done) {
  if (!done) throw_seek_requested();
}

/// A read-only view is not enough, since the object beneath it may be writable.
bool never_changes(py::handle data) {
  if (PyMemoryView_Check(data.ptr())) return never_changes(data.attr("obj"));
  return PyBytes_Check(data.ptr());
}

Payload snapshot_of(Input bytes) {
  const std::shared_ptr<std::byte[]> copy = fresh_memory(bytes.size());
  std::copy(bytes.begin(), bytes.end(), copy.get());
  return {{copy.get(), bytes.size()}, copy};
}

/// Returns what `queue(Payload)` does: whether the message was queued. If not, the loan ends at once.
template <typename Queue>
bool lend_or_copy(const std::shared_ptr<Loan>& loan, Input bytes, bool copy, const Queue& queue) {
  Payload payload{bytes, loan};
  if (copy) {
    payload = without_gil([&] { return snapshot_of(bytes); });
    loan->give_back();
  }
  try {
    if (queue(payload)) return true;
  } catch (const std::exception&) {
    loan->give_back();
    throw;
  }
  loan->give_back();
  return false;
}

void send(Sender& sender, py::handle data, bool copy, Timeout timeout, const Cancel* cancel) {
  const Deadline deadline(timeout, cancel);
  const auto loan = std::make_shared<Loan>();
  const Input bytes = loan->input(data);
  raise_unless_done(lend_or_copy(loan, bytes, copy && !never_changes(data), [&](const Payload& payload) {
    return deadline.retry([&](const Wait& slice) { return sender.send(payload, slice); });
  }));
}

bool try_send(Sender& sender, py::handle data, bool copy) {
  const auto loan = std::make_shared<Loan>();
  const Input bytes = loan->input(data);
  copy = copy && !never_changes(data);
  if (copy && !without_gil([&] { return sender.has_room_for(Bytes(bytes.size())); })) {
    loan->give_back();
    return false;
  }
  return lend_or_copy(loan, bytes, copy, [&](const Payload& payload) {
    const SendResult result = without_gil([&] { return sender.try_send(payload); });
    raise_unless_done(result != SendResult::seek_requested);
    return result == SendResult::queued;
  });
}

Cursor start_finish(Sender& sender) {
  const std::optional<Cursor> end = without_gil([&] { return sender.start_finish(); });
  raise_unless_done(end.has_value());
  return *end;
}

template <typename Handle>
bool is_acknowledged(Handle& stream, const Cursor& place) {
  if (without_gil([&] { return stream.is_acknowledged(place); })) return true;
  if constexpr (std::is_same_v<Handle, Sender>) raise_unless_done(!without_gil([&] { return stream.seek_request(); }));
  return false;
}

void flush(Sender& sender, std::optional<Cursor> place, Timeout timeout, const Cancel* cancel) {
  raise_unless_done(Deadline(timeout, cancel).retry([&](const Wait& slice) {
    if (!place) place = sender.queued();
    return sender.wait_acknowledged(*place, slice);
  }));
}

void finish(Sender& sender, Timeout timeout, const Cancel* cancel) {
  raise_unless_done(Deadline(timeout, cancel).retry([&](const Wait& slice) { return sender.finish(slice); }));
}

std::unique_lock<std::timed_mutex> lock_receiver(SharedReceiver& receiver, const Deadline& deadline) {
  std::unique_lock lock(receiver.mutex, std::try_to_lock);
  if (!lock) deadline.poll("another thread is receiving", [&](Duration limit) { return lock.try_lock_for(limit); });
  return lock;
}

// These three need the receiver's mutex.

void post(SharedReceiver& receiver, py::handle buffer) {
  if (receiver.posted) throw Error(ErrorCode::invalid_argument, "a task is already receiving into a buffer");
  auto loan = std::make_shared<Loan>();
  const Output bytes = loan->output(buffer);
  try {
    without_gil([&] { receiver.post(bytes); });
  } catch (const std::exception&) {
    loan->give_back();
    throw;
  }
  receiver.posted = std::move(loan);
}

void withdraw(SharedReceiver& receiver) {
  if (!receiver.posted) return;
  without_gil([&] { receiver.withdraw(); });
  std::exchange(receiver.posted, nullptr)->give_back();
}

/// A message that lies in the posted buffer keeps that alive.
Borrower<Message> hand_over(SharedReceiver& receiver, Message message) {
  if (message.end.ended) withdraw(receiver);
  std::shared_ptr<Loan> loan = std::exchange(receiver.posted, nullptr);
  if (!message.payload.owner) message.payload.owner = std::move(loan);
  return Borrower<Message>(new Message(std::move(message)));
}

Borrower<Message> receive(SharedReceiver& receiver, Timeout timeout, const Cancel* cancel) {
  const Deadline deadline(timeout, cancel);
  const auto lock = lock_receiver(receiver, deadline);
  return hand_over(receiver, deadline.retry([&](const Wait& slice) { return receiver.receive(slice); }));
}

std::optional<Borrower<Message>> try_receive(SharedReceiver& receiver) {
  const std::unique_lock lock(receiver.mutex, std::try_to_lock);
  std::optional<Message> message = lock ? without_gil([&] { return receiver.try_receive(); }) : std::nullopt;
  return message ? std::optional(hand_over(receiver, std::move(*message))) : std::nullopt;
}

// The buffer stays posted from one slice of the wait to the next. Taking it back would copy all that has arrived.
Borrower<Message> receive_into(SharedReceiver& receiver, py::handle buffer, Timeout timeout, const Cancel* cancel) {
  const Deadline deadline(timeout, cancel);
  const auto lock = lock_receiver(receiver, deadline);
  post(receiver, buffer);
  try {
    return hand_over(receiver, deadline.retry([&](const Wait& slice) { return receiver.receive(slice); }));
  } catch (const std::exception&) {
    withdraw(receiver);
    throw;
  }
}

void commit(SharedReceiver& receiver, const Cursor& end, Timeout timeout, const Cancel* cancel) {
  Deadline(timeout, cancel).retry([&](const Wait& slice) { receiver.commit(end, slice); });
}

template <typename Handle>
py::class_<Handle, Holder<Handle>> stream_class(py::module_& module, const char* name, const char* help) {
  py::class_<Handle, Holder<Handle>> type(module, name, help);
  type.def_property_readonly(
          "status", [](Handle& self) { return to_python(without_gil([&] { return to_record(self.status()); })); })
      .def_property_readonly(
          "acknowledged", [](Handle& self) { return without_gil([&] { return self.acknowledged(); }); },
          "What both ends have saved as delivered.")
      .def("is_acknowledged", &is_acknowledged<Handle>, "place"_a,
           "Whether `place` is acknowledged. It does not block, but raises if `place` never will be.")
      .def(
          "abort", [](Handle& self, const std::string& reason) { without_gil([&] { self.abort(reason); }); },
          "reason"_a, "Fails the stream at both ends with AbortedError.");
  define_close(
      type, [](Handle& self) { without_gil([&] { self.close(); }); },
      "An unfinished ephemeral stream is aborted. A durable one can be opened again.");
  return type;
}

void bind_message(py::module_& module) {
  py::class_<Message, Borrower<Message>>(module, "Message", py::buffer_protocol(), "A received message.")
      .def_buffer([](const Message& self) {
        static const uint8_t nothing = 0;
        const Input bytes = self.payload.bytes;
        return py::buffer_info(bytes.empty() ? &nothing : reinterpret_cast<const uint8_t*>(bytes.data()),
                               static_cast<py::ssize_t>(bytes.size()));
      })
      .def_property_readonly(
          "data", [](const Message& self) { return py::memoryview(py::cast(&self)); }, "Its bytes, with no copy.")
      .def_property_readonly("size", [](const Message& self) { return self.payload.bytes.size(); })
      .def_readonly("end", &Message::end, "The place just after it, for Receiver.commit().")
      .def_property_readonly(
          "ended", [](const Message& self) { return self.end.ended; },
          "Whether this is the stream's end, which holds no bytes and is committed like any message.");
}

void bind_sender(py::module_& module) {
  auto type = stream_class<Sender>(module, "Sender", "The sending end of a stream.");
  define_blocking(type, "send",
                  "Queues a message, and blocks only for room in the queue. `bytes` and views of them are never "
                  "copied. With copy=False "
                  "nor is any other buffer, which must then stay unchanged until it is acknowledged.",
                  &send, "data"_a, py::kw_only(), "copy"_a = true);
  define_blocking(type, "flush", "Blocks until `place`, or all that is queued now, is acknowledged.", &flush,
                  "place"_a = py::none(), py::kw_only());
  define_blocking(type, "finish", "Queues the stream's end, and blocks until it is acknowledged.", &finish,
                  py::kw_only());
  type.def("try_send", &try_send, "data"_a, py::kw_only(), "copy"_a = true,
           "Like send(), but returns False instead of blocking.");
  type.def("start_finish", &start_finish, "Queues the stream's end without blocking, and returns the place after it.");
  type.def_property_readonly(
          "queued", [](Sender& self) { return without_gil([&] { return self.queued(); }); },
          "The place after the last message that was queued.")
      .def_property_readonly(
          "seek_request", [](Sender& self) { return without_gil([&] { return self.seek_request(); }); },
          "After SeekRequestedError: where the receiver stands.")
      .def(
          "seek", [](Sender& self, const Cursor& place) { without_gil([&] { self.seek(place); }); }, "place"_a,
          "Answers the request with the same place as the source has it now.");
}

void bind_receiver(py::module_& module) {
  auto type = stream_class<SharedReceiver>(module, "Receiver", "The receiving end of a stream.");
  define_blocking(type, "receive", "The next message.", &receive, py::kw_only());
  define_blocking(type, "receive_into", "The next message, in `buffer`. One that does not fit fails the stream.",
                  &receive_into, "buffer"_a, py::kw_only());
  define_blocking(type, "commit", "Declares all up to `end` delivered, and blocks until both ends have saved that.",
                  &commit, "end"_a, py::kw_only());
  type.def("try_receive", &try_receive, "Like receive(), but returns None instead of blocking.");
  // These two are the halves of receive_into(), for aio.py.
  type.def(
      "_post_next",
      [](SharedReceiver& self, py::handle buffer) {
        const auto lock = lock_receiver(self, Deadline());
        post(self, buffer);
      },
      "buffer"_a);
  type.def("_withdraw", [](SharedReceiver& self) {
    const auto lock = lock_receiver(self, Deadline());
    withdraw(self);
  });
  type.def(
          "start_commit", [](SharedReceiver& self, const Cursor& end) { without_gil([&] { self.start_commit(end); }); },
          "end"_a, "Like commit(), but does not block.")
      .def_property_readonly(
          "committed", [](SharedReceiver& self) { return without_gil([&] { return self.committed(); }); },
          "The last commit that is safe on this end's disk. On opening, the place where the stream resumes.");
}

}  // namespace

void bind_streams(py::module_& module) {
  bind_message(module);
  bind_sender(module);
  bind_receiver(module);
}

}  // namespace taketurns::python
