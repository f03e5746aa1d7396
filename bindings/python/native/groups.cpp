// Group and Operation.
#include "base/arguments.h"
#include "base/despite_exceptions.h"
#include "bindings.h"
#include "loan.h"
#include "taketurns_python/other_threads.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

using TypeName = std::optional<std::string>;

/// Fails the group, and returns once that shows and the operation has let go of its buffers. It blocks.
void abort_and_wait(const std::weak_ptr<Group>& group, const Operation& operation, std::string_view reason) {
  if (const std::shared_ptr<Group> open = group.lock()) {
    open->abort(reason);
    open->barrier().wait_for(kForever);
  }
  operation.wait_for(kForever);
}

/// Ends a wait at a Ctrl-C, or at the second if the program has a handler of its own. That runs after the wait.
class CtrlC {
 public:
  CtrlC() = default;
  CtrlC(const CtrlC&) = delete;
  CtrlC& operator=(const CtrlC&) = delete;
  // Asking for the signal takes it, so it is put back. An event loop has been told already.
  ~CtrlC() {
    if (!first_) return;
    despite_exceptions([] {
      const py::object set_wakeup_fd = py::module_::import("_signal").attr("set_wakeup_fd");
      const py::object descriptor = set_wakeup_fd(-1);
      PyErr_SetInterrupt();
      set_wakeup_fd(descriptor);
    });
  }

  void raise_if_due() {
    if (!take_ctrl_c() && !take_a_second()) return;
    PyErr_SetNone(PyExc_KeyboardInterrupt);
    throw py::error_already_set();
  }

 private:
  bool take_a_second() {
    if (has_default_ctrl_c() || PyOS_InterruptOccurred() == 0) return false;
    const Time now = std::chrono::steady_clock::now();
    first_ = first_.value_or(now);
    return now - *first_ >= kMinCtrlCGap;
  }

  std::optional<Time> first_;
};

/// Tells the group if nothing else can happen in this process during a wait.
class SoleWait {
 public:
  explicit SoleWait(const Operation& operation) : operation_(operation) {}
  SoleWait(const SoleWait&) = delete;
  SoleWait& operator=(const SoleWait&) = delete;
  ~SoleWait() { operation_.set_blocks_process(false); }

  void after_slice() {
    if (++slices_ % (kThreadCheck / kSlice) == 0) operation_.set_blocks_process(other_threads() == OtherThreads::none);
  }

 private:
  const Operation& operation_;
  int64_t slices_ = 0;
};

/// An operation, with the buffers that it uses.
class Pending {
 public:
  enum class Kind : uint8_t { collective, send, receive };

  Pending(Operation operation, Kind kind, std::shared_ptr<Loan> loan, std::weak_ptr<Group> group)
      : operation_(std::move(operation)), kind_(kind), loan_(std::move(loan)), group_(std::move(group)) {}
  Pending(const Pending&) = delete;
  Pending& operator=(const Pending&) = delete;
  ~Pending() {
    if (kind_ == Kind::receive && is_overdue_) despite_exceptions([this] { without_gil([this] { give_up(); }); });
  }

  /// Returns once the operation is done, even if it has failed.
  void wait(const Deadline& deadline) {
    is_overdue_ = true;
    const auto ends_within = [&](Duration limit) { return operation_.wait_for(limit); };
    {
      CtrlC ctrl_c;
      SoleWait sole(operation_);
      deadline.poll("the operation was under way", ends_within, [&] {
        ctrl_c.raise_if_due();
        if (kind_ != Kind::collective && deadline.is_endless()) sole.after_slice();
      });
    }
    loan_->give_back();
    if (!operation_.error()) run_signal_handlers();  // If one raises, the program has not seen the outcome.
    is_overdue_ = false;
  }

  /// The exception gets a handle of its own, which holds no buffer.
  void raise_failure() const {
    const std::optional<Error> error = operation_.error();
    if (!error) return;
    const py::object exception = to_python(*error);
    exception.attr("operation") = Borrower<Pending>(new Pending(operation_, kind_, std::make_shared<Loan>(), group_));
    set_exception(exception);
    throw py::error_already_set();
  }

  /// The wait of a blocking call. Its caller cannot tell whether a call that raised took effect, so the group fails.
  void wait_or_abort() {
    const pid_t process = getpid();
    try {
      wait(Deadline());
    } catch (const py::error_already_set&) {
      if (getpid() != process) throw;  // A handler has forked, and the group is the parent's.
      without_gil([this] { abort_and_wait(group_, operation_, "interrupted"); });
      is_overdue_ = false;
      loan_->give_back();
      throw;
    }
    raise_failure();
  }

  bool done() {
    const bool is_done = operation_.done();
    is_overdue_ = is_overdue_ && !is_done;
    if (is_done) loan_->give_back();
    return is_done;
  }

  int source() const { return operation_.source(); }
  bool took_effect() const { return operation_.took_effect(); }

 private:
  /// Nobody will look at this receive again, so it must take no message, or else the loss must show.
  void give_up() {
    if (!operation_.withdraw() && !operation_.error())
      abort_and_wait(group_, operation_, "a receive that was given up has taken a message");
  }

  Operation operation_;
  Kind kind_;
  std::shared_ptr<Loan> loan_;
  std::weak_ptr<Group> group_;
  bool is_overdue_ = false;  // A wait has ended early, and the program has not seen the outcome since.
};

/// A Group that can be closed before Python lets go of it.
class ClosableGroup {
 public:
  explicit ClosableGroup(Group group) : group_(std::make_shared<Group>(std::move(group))) {}

  /// Calls `action` without the GIL.
  template <typename Action>
  auto use(const Action& action) const {
    std::shared_ptr<Group> kept = open();
    return without_gil([&] { return action(*std::exchange(kept, nullptr)); });
  }

  void close() {
    std::shared_ptr<Group> last = std::move(group_);
    without_gil([&] { last.reset(); });
  }

  int rank() const { return open()->rank(); }
  int size() const { return open()->size(); }

  /// `prepare` borrows the buffers, and returns what starts the operation.
  template <typename Prepare>
  py::object run(bool wait, const Prepare& prepare, Pending::Kind kind = Pending::Kind::collective) const {
    Borrower<Pending> pending = start(prepare, kind);
    if (wait) pending->wait_or_abort();
    return py::cast(std::move(pending));
  }

 private:
  const std::shared_ptr<Group>& open() const {
    if (!group_) throw Error(ErrorCode::cancelled, "the group is closed");
    return group_;
  }

  template <typename Prepare>
  Borrower<Pending> start(const Prepare& prepare, Pending::Kind kind) const {
    const auto loan = std::make_shared<Loan>();
    try {
      const auto begin = prepare(*loan);
      run_signal_handlers();
      const std::weak_ptr<Group> weak = open();
      Operation operation = use([&](Group& group) {
        Operation begun = begin(group);
        begun.notify([loan] {});
        return begun;
      });
      return Borrower<Pending>(new Pending(std::move(operation), kind, loan, weak));
    } catch (const std::exception&) {
      loan->give_back();
      throw;
    }
  }

  std::shared_ptr<Group> group_;
};

template <typename Enum>
Enum named(const std::string& name, Enum last) {
  std::string known;
  for (int value = 0; value <= static_cast<int>(last); ++value) {
    const std::string_view candidate = to_string(static_cast<Enum>(value));
    if (candidate == name) return static_cast<Enum>(value);
    known += fmt::format("{}{}", value == 0 ? "" : ", ", candidate);
  }
  throw Error(ErrorCode::invalid_argument, fmt::format("'{}' is not one of {}", name, known));
}

Reduction reduction_of(const std::string& name) { return named(name, Reduction::bit_xor); }

DataType type_of(const Loan& loan, const TypeName& name, const std::string& reduction) {
  if (!name) return loan.element_type();
  const DataType type = *name == "boolean" ? DataType::boolean : named(*name, DataType::float64);
  loan.check_reducible_as(type, reduction_of(reduction));
  return type;
}

/// `given` is one buffer to cut evenly, or one for each rank.
template <typename Block>
std::vector<Block> blocks(Loan& loan, Block (Loan::*borrow)(py::handle), py::handle given, int ranks) {
  if (PyObject_CheckBuffer(given.ptr()) != 0) {
    const Block whole = (loan.*borrow)(given);
    if (const size_t count = loan.elements_of_last(); count % ranks != 0)
      throw Error(ErrorCode::invalid_argument, fmt::format("{} elements do not divide among {} ranks", count, ranks));
    return split_evenly(whole, ranks);
  }
  std::vector<Block> result;
  for (const py::handle buffer : given) result.push_back((loan.*borrow)(buffer));
  return result;
}

py::object barrier(const ClosableGroup& self, bool wait) {
  return self.run(wait, [](Loan&) { return [](Group& group) { return group.barrier(); }; });
}

py::object broadcast(const ClosableGroup& self, py::handle data, int root, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    return [&, bytes = loan.output(data), type = loan.stated_type()](Group& group) {
      return group.broadcast(bytes, root, type);
    };
  });
}

py::object all_reduce(const ClosableGroup& self, py::handle data, const std::string& reduction, const TypeName& dtype,
                      bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const Output bytes = loan.output(data);
    return [&, bytes, type = type_of(loan, dtype, reduction)](Group& group) {
      return group.all_reduce(bytes, type, reduction_of(reduction));
    };
  });
}

py::object reduce(const ClosableGroup& self, py::handle data, int root, const std::string& reduction,
                  const TypeName& dtype, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const Output bytes = loan.output(data);
    return [&, bytes, type = type_of(loan, dtype, reduction)](Group& group) {
      return group.reduce(bytes, type, reduction_of(reduction), root);
    };
  });
}

py::object reduce_scatter(const ClosableGroup& self, py::handle inputs, py::handle output, const std::string& reduction,
                          const TypeName& dtype, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const auto from = blocks(loan, &Loan::input, inputs, self.size());
    const Output to = loan.output(output);
    return [&, from, to, type = type_of(loan, dtype, reduction)](Group& group) {
      return group.reduce_scatter(from, to, type, reduction_of(reduction));
    };
  });
}

py::object all_gather(const ClosableGroup& self, py::handle input, py::handle outputs, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    return [from = loan.input(input), to = blocks(loan, &Loan::output, outputs, self.size()),
            type = loan.stated_type()](Group& group) { return group.all_gather(from, to, type); };
  });
}

py::object gather(const ClosableGroup& self, py::handle input, py::handle outputs, int root, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const auto to = self.rank() == root ? blocks(loan, &Loan::output, outputs, self.size()) : std::vector<Output>();
    return [&, to, from = loan.input(input), type = loan.stated_type_of_last()](Group& group) {
      return group.gather(from, to, root, type);
    };
  });
}

py::object scatter(const ClosableGroup& self, py::handle inputs, py::handle output, int root, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const auto from = self.rank() == root ? blocks(loan, &Loan::input, inputs, self.size()) : std::vector<Input>();
    return [&, from, to = loan.output(output), type = loan.stated_type_of_last()](Group& group) {
      return group.scatter(from, to, root, type);
    };
  });
}

py::object all_to_all(const ClosableGroup& self, py::handle inputs, py::handle outputs, bool wait) {
  return self.run(wait, [&](Loan& loan) {
    const auto from = blocks(loan, &Loan::input, inputs, self.size());
    const auto to = blocks(loan, &Loan::output, outputs, self.size());
    return [from, to, type = loan.stated_type()](Group& group) { return group.all_to_all(from, to, type); };
  });
}

py::object send_in_group(const ClosableGroup& self, py::handle data, int destination, int tag, bool wait) {
  return self.run(
      wait,
      [&](Loan& loan) {
        return [&, bytes = loan.input(data), type = loan.stated_type()](Group& group) {
          return group.send(bytes, destination, tag, type);
        };
      },
      Pending::Kind::send);
}

py::object receive_in_group(const ClosableGroup& self, py::handle data, std::optional<int> source, int tag, bool wait) {
  if (source == Group::kAnySource)
    throw Error(ErrorCode::invalid_argument, "the source is -1, which is no rank; pass None for any source");
  return self.run(
      wait,
      [&](Loan& loan) {
        return [&, bytes = loan.output(data), type = loan.stated_type()](Group& group) {
          return group.receive(bytes, source.value_or(Group::kAnySource), tag, type);
        };
      },
      Pending::Kind::receive);
}

GroupOptions options_of(const std::vector<std::string>& members, const std::string& name, double timeout,
                        double silence, bool trust_closed_ports, std::optional<double> timeout_after_death) {
  GroupOptions options{.name = name,
                       .timeout = seconds_argument(timeout, "timeout"),
                       .silence = seconds_argument(silence, "silence"),
                       .trust_closed_ports = trust_closed_ports,
                       .member_names = members};
  if (timeout_after_death) options.timeout_after_death = seconds_argument(*timeout_after_death, "timeout_after_death");
  return options;
}

Holder<ClosableGroup> open_group(const GroupEndpoint& endpoint, int rank, const std::vector<std::string>& members,
                                 const std::string& name, double timeout, double silence, bool all_listening,
                                 bool trust_closed_ports, std::optional<uint64_t> generation,
                                 std::optional<double> timeout_after_death, std::optional<int> anchor) {
  GroupOptions options = options_of(members, name, timeout, silence, trust_closed_ports, timeout_after_death);
  options.rank = rank;
  options.all_listening = all_listening;
  options.generation = generation;
  options.anchor = anchor;
  return Holder<ClosableGroup>(without_gil([&] { return new ClosableGroup(Group(endpoint, std::move(options))); }));
}

/// If a signal's handler raises, this rank gives the change up.
Holder<ClosableGroup> await_generation(NextGroup begun) {
  const Holder<NextGroup> next(new NextGroup(std::move(begun)));
  Deadline().poll("the group was changing", [&](Duration limit) { return next->operation().wait_for(limit); });
  return Holder<ClosableGroup>(without_gil([&] { return new ClosableGroup(next->get()); }));
}

Holder<ClosableGroup> change(const ClosableGroup& self, const ChangeOptions& options) {
  return await_generation(self.use([&](Group& group) { return group.begin_change(options); }));
}

Holder<ClosableGroup> join_group(const GroupEndpoint& endpoint,
                                 const std::variant<std::string, std::vector<std::string>>& members,
                                 const std::string& name, double timeout, double silence, bool trust_closed_ports,
                                 std::optional<double> timeout_after_death,
                                 const std::optional<std::string>& public_host) {
  GroupOptions options = options_of(members.index() == 0 ? std::vector{std::get<0>(members)} : std::get<1>(members),
                                    name, timeout, silence, trust_closed_ports, timeout_after_death);
  if (public_host) options.public_host = Address::of_host(*public_host);
  return await_generation(without_gil([&] { return Group::begin_join(endpoint, options); }));
}

void bind_changes(py::class_<ClosableGroup, Holder<ClosableGroup>>& type) {
  const GroupOptions usual;
  const auto property = [&](const char* name, auto get, const char* help) {
    type.def_property_readonly(
        name, [get](const ClosableGroup& self) { return self.use(get); }, help);
  };
  property("generation", std::mem_fn(&Group::generation), "It grows by one with each change.");
  property("newcomers_waiting", std::mem_fn(&Group::newcomers_waiting),
           "How many processes are asking this rank to let them join.");
  property(
      "previous_collectives", [](const Group& group) { return group.change().collectives; },
      "How many of the last generation's collectives took effect.");
  property(
      "previous_ranks",
      [](const Group& group) {
        std::vector<std::optional<int>> ranks;
        for (const int rank : group.change().previous_ranks)
          ranks.push_back(rank != GroupChange::kNewcomer ? std::optional(rank) : std::nullopt);
        return ranks;
      },
      "For each rank, its rank in the last generation, or None for a newcomer.");
  type.def(
          "shrink",
          [](const ClosableGroup& self, const std::vector<int>& excluded) {
            return change(self, {.excluded = excluded});
          },
          "excluded"_a = py::tuple(),
          "Returns the next generation, without the ranks that have failed or are excluded.")
      .def(
          "grow",
          [](const ClosableGroup& self, int newcomers, std::optional<double> patience) {
            return change(self, {{}, newcomers, patience ? seconds_argument(*patience, "patience") : kForever});
          },
          "newcomers"_a = 1, py::kw_only(), "patience"_a = py::none(),
          "As shrink(), and takes in processes that wait in join(). After `patience` it goes ahead with fewer.")
      .def_static("join", &join_group, "endpoint"_a, "members"_a, py::kw_only(), "name"_a = usual.name,
                  "timeout"_a = to_seconds(usual.timeout), "silence"_a = to_seconds(usual.silence),
                  "trust_closed_ports"_a = usual.trust_closed_ports, "timeout_after_death"_a = py::none(),
                  "public_host"_a = py::none(),
                  "Waits until the group that has any of these members grows, and returns that generation.");
}

void bind_operation(py::module_& module) {
  py::class_<Pending, Borrower<Pending>>(module, "Operation", "Its buffers belong to the group until it is done.")
      .def(
          "wait",
          [](Pending& self, std::optional<double> timeout, const Cancel* cancel) {
            self.wait(Deadline(timeout, cancel));
            self.raise_failure();
          },
          py::kw_only(), "timeout"_a = py::none(), "cancel"_a = py::none(),
          "Returns once it has succeeded, and raises its error once it has failed. It outlives a wait that ends "
          "sooner.")
      .def_property_readonly(
          "done", [](Pending& self) { return self.done(); }, "Whether it has succeeded or failed.")
      .def_property_readonly(
          "source", [](const Pending& self) { return self.source(); },
          "The rank whose message a successful receive() took.")
      .def_property_readonly(
          "took_effect", [](const Pending& self) { return self.took_effect(); },
          "Whether a collective counts. For one that has failed, ask once the group has shrunk or grown.");
}

}  // namespace

void bind_groups(py::module_& module) {
  bind_operation(module);

  const GroupOptions usual;
  const py::kw_only by_name;
  const auto sum = "reduction"_a = to_string(Reduction::sum);
  const auto dtype = "dtype"_a = py::none();
  const auto wait = "wait"_a = true;
  py::class_<ClosableGroup, Holder<ClosableGroup>> type(
      module, "Group", "Collective operations, which all ranks must call in the same order. They work in place.");
  type.def(py::init(&open_group), "endpoint"_a, "rank"_a, "members"_a, by_name, "name"_a = usual.name,
           "timeout"_a = to_seconds(usual.timeout), "silence"_a = to_seconds(usual.silence),
           "all_listening"_a = usual.all_listening, "trust_closed_ports"_a = usual.trust_closed_ports,
           "generation"_a = py::none(), "timeout_after_death"_a = py::none(), "anchor"_a = py::none())
      .def_property_readonly("rank", [](const ClosableGroup& self) { return self.rank(); })
      .def_property_readonly("size", [](const ClosableGroup& self) { return self.size(); })
      .def_property_readonly(
          "error",
          [](const ClosableGroup& self) { return to_python(self.use([](Group& group) { return group.error(); })); },
          "Why the group failed, if it has.")
      .def(
          "abort",
          [](const ClosableGroup& self, const std::string& reason) {
            self.use([&](Group& group) { group.abort(reason); });
          },
          "reason"_a, "Fails the group on every rank with AbortedError.")
      .def("barrier", &barrier, by_name, wait)
      .def("broadcast", &broadcast, "data"_a, "root"_a, by_name, wait)
      .def("all_reduce", &all_reduce, "data"_a, sum, by_name, dtype, wait)
      .def("reduce", &reduce, "data"_a, "root"_a, sum, by_name, dtype, wait)
      .def("reduce_scatter", &reduce_scatter, "inputs"_a, "output"_a, sum, by_name, dtype, wait)
      .def("all_gather", &all_gather, "input"_a, "outputs"_a, by_name, wait)
      .def("gather", &gather, "input"_a, "outputs"_a, "root"_a, by_name, wait)
      .def("scatter", &scatter, "inputs"_a, "output"_a, "root"_a, by_name, wait)
      .def("all_to_all", &all_to_all, "inputs"_a, "outputs"_a, by_name, wait)
      .def("send", &send_in_group, "data"_a, "destination"_a, "tag"_a = 0, by_name, wait)
      .def("receive", &receive_in_group, "data"_a, "source"_a = py::none(), "tag"_a = 0, by_name, wait);
  bind_changes(type);
  define_close(
      type, [](ClosableGroup& self) { self.close(); }, "Cancels what is not done, and takes leave of the other ranks.");
}

}  // namespace taketurns::python
