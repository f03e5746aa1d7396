// Message, Sender and Receiver.
#include "base/fresh_memory.h"
#include "bindings.h"
#include "digests.h"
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

void check_no_seek_since(const SharedSender& sender, uint64_t seeks) { raise_unless_done(sender.seeks == seeks); }

/// Returns whether there was room. It keeps the GIL, so that no seek comes between the check and the queueing.
bool queue(SharedSender& sender, const Payload& payload, uint64_t seeks) {
  run_signal_handlers();
  check_no_seek_since(sender, seeks);
  const SendResult result = sender.try_send(payload);
  raise_unless_done(result != SendResult::seek_requested);
  return result == SendResult::queued;
}

void send(SharedSender& sender, py::handle data, bool copy, Timeout timeout, const Cancel* cancel) {
  const Deadline deadline(timeout, cancel);
  const uint64_t seeks = sender.seeks;
  const auto loan = std::make_shared<Loan>();
  const Input bytes = loan->input(data);
  const auto wait_for_room = [&](const Wait& slice) { sender.wait_for_room(Bytes(bytes.size()), slice); };
  lend_or_copy(loan, bytes, copy && !never_changes(data), [&](const Payload& payload) {
    do {
      deadline.retry(wait_for_room, [&] {
        run_signal_handlers();
        check_no_seek_since(sender, seeks);
      });
    } while (!queue(sender, payload, seeks));
    return true;
  });
}

bool try_send(SharedSender& sender, py::handle data, bool copy, uint64_t seeks) {
  check_no_seek_since(sender, seeks);
  const auto loan = std::make_shared<Loan>();
  const Input bytes = loan->input(data);
  if (!without_gil([&] { return sender.has_room_for(Bytes(bytes.size())); })) {
    loan->give_back();
    return false;
  }
  return lend_or_copy(loan, bytes, copy && !never_changes(data),
                      [&](const Payload& payload) { return queue(sender, payload, seeks); });
}

/// It keeps the GIL, as queue() does.
Cursor start_finish(SharedSender& sender, uint64_t seeks) {
  check_no_seek_since(sender, seeks);
  const std::optional<Cursor> end = sender.start_finish();
  raise_unless_done(end.has_value());
  return *end;
}

void seek(SharedSender& sender, const Cursor& place) {
  const bool is_requested = sender.seek_request().has_value();
  sender.seek(place);
  if (is_requested) ++sender.seeks;
}

uint64_t show_source(SharedSender& sender, uint64_t digest, py::handle data) {
  return digest_in_pieces(digest, data, std::bind_front(&Sender::show_source, &sender));
}

template <typename Handle>
bool is_acknowledged(Handle& stream, const Cursor& place) {
  if (without_gil([&] { return stream.is_acknowledged(place); })) return true;
  if constexpr (std::is_same_v<Handle, SharedSender>)
    raise_unless_done(!without_gil([&] { return stream.seek_request(); }));
  return false;
}

void flush(SharedSender& sender, std::optional<Cursor> place, Timeout timeout, const Cancel* cancel) {
  const uint64_t seeks = sender.seeks;
  const auto wait = [&](const Wait& slice) {
    if (!place) place = sender.queued();
    return sender.wait_acknowledged(*place, slice);
  };
  raise_unless_done(Deadline(timeout, cancel).retry(wait, [&] {
    run_signal_handlers();
    check_no_seek_since(sender, seeks);
  }));
  check_no_seek_since(sender, seeks);
}

void finish(SharedSender& sender, Timeout timeout, const Cancel* cancel) {
  std::ignore = Deadline(timeout, cancel);  // A wrong timeout must be refused before the end is queued.
  flush(sender, start_finish(sender, sender.seeks), timeout, cancel);
}

/// Takes nothing while it waits, so that a signal's exception finds the message still there.
Borrower<Message> await_message(SharedReceiver& receiver, const Deadline& deadline, SharedReceiver::Caller caller) {
  while (true) {
    deadline.retry([&](const Wait& slice) { receiver.wait_for_message(slice); });
    run_signal_handlers();
    if (Borrower<Message> message = receiver.take(caller)) return message;
    if (caller == nullptr) receiver.wait_until_unclaimed(deadline);
  }
}

py::object receive(SharedReceiver& receiver, Timeout timeout, const Cancel* cancel) {
  return py::cast(await_message(receiver, Deadline(timeout, cancel), nullptr));
}

py::object try_receive(SharedReceiver& receiver, SharedReceiver::Caller caller) {
  without_gil([] {});  // A loop of these must let other threads run.
  run_signal_handlers();
  Borrower<Message> message = receiver.take(caller);
  return message ? py::cast(std::move(message)) : py::none();
}

// The buffer stays posted from one slice of the wait to the next. Taking it back would copy all that has arrived.
py::object receive_into(SharedReceiver& receiver, py::handle buffer, Timeout timeout, const Cancel* cancel) {
  const Deadline deadline(timeout, cancel);
  const SharedReceiver::Caller caller = &deadline;
  receiver.wait_until_unclaimed(deadline);
  receiver.claim(caller, buffer);
  try {
    return py::cast(await_message(receiver, deadline, caller));
  } catch (const std::exception&) {
    receiver.give_up(caller);
    throw;
  }
}

/// Leaves the buffer posted if it returns None or raises.
py::object try_receive_into(SharedReceiver& receiver, py::handle buffer, py::handle caller) {
  if (receiver.claimant() == nullptr) receiver.claim(caller.ptr(), buffer);
  return receiver.claimant() == caller.ptr() ? try_receive(receiver, caller.ptr()) : py::none();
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
  auto type = stream_class<SharedSender>(module, "Sender", "The sending end of a stream.");
  define_blocking(type, "send",
                  "Queues a message, and blocks only for room in the queue. `bytes` and views of them are never "
                  "copied. With copy=False "
                  "nor is any other buffer, which must then stay unchanged until it is acknowledged.",
                  &send, "data"_a, py::kw_only(), "copy"_a = true);
  define_blocking(type, "flush", "Blocks until `place`, or all that is queued now, is acknowledged.", &flush,
                  "place"_a = py::none(), py::kw_only());
  define_blocking(type, "finish", "Queues the stream's end, and blocks until it is acknowledged.", &finish,
                  py::kw_only());
  type.def(
      "try_send", [](SharedSender& self, py::handle data, bool copy) { return try_send(self, data, copy, self.seeks); },
      "data"_a, py::kw_only(), "copy"_a = true, "Like send(), but returns False instead of blocking.");
  type.def(
      "start_finish", [](SharedSender& self) { return start_finish(self, self.seeks); },
      "Queues the stream's end without blocking, and returns the place after it.");
  // These are for aio.py, whose calls pass the count of seeks that they began with.
  type.def_readonly("_seeks", &SharedSender::seeks)
      .def("_check_no_seek_since", &check_no_seek_since, "seeks"_a)
      .def("_try_send", &try_send, "data"_a, "copy"_a, "seeks"_a)
      .def("_start_finish", &start_finish, "seeks"_a);
  type.def_property_readonly(
          "queued", [](SharedSender& self) { return without_gil([&] { return self.queued(); }); },
          "The place after the last message that was queued.")
      .def_property_readonly(
          "seek_request", [](SharedSender& self) { return without_gil([&] { return self.seek_request(); }); },
          "After SeekRequestedError: where the receiver stands.")
      .def("seek", &seek, "place"_a, "Answers the request with the same place as the source has it now.")
      .def("show_source", &show_source, "digest"_a, "data"_a,
           "Shows the sender the bytes before `queued` or `seek_request`, in order. `digest` is zero for the first "
           "piece, and then what the last call returned: the cursor's digest so far.");
}

void bind_receiver(py::module_& module) {
  auto type = stream_class<SharedReceiver>(module, "Receiver", "The receiving end of a stream.");
  define_blocking(type, "receive", "The next message.", &receive, py::kw_only());
  define_blocking(type, "receive_into", "The next message, in `buffer`. One that does not fit fails the stream.",
                  &receive_into, "buffer"_a, py::kw_only());
  define_blocking(type, "commit", "Declares all up to `end` delivered, and blocks until both ends have saved that.",
                  &commit, "end"_a, py::kw_only());
  type.def(
      "try_receive", [](SharedReceiver& self) { return try_receive(self, nullptr); },
      "Like receive(), but returns None instead of blocking.");
  // These are the parts of receive_into(), for aio.py. Any object serves as `caller`.
  type.def("_try_receive_into", &try_receive_into, "buffer"_a, "caller"_a)
      .def(
          "_has_claim", [](SharedReceiver& self, py::handle caller) { return self.claimant() == caller.ptr(); },
          "caller"_a)
      .def(
          "_give_up", [](SharedReceiver& self, py::handle caller) { self.give_up(caller.ptr()); }, "caller"_a);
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
