// One rank of one group, as a state machine. No call here blocks.
#pragma once

#include <array>
#include <deque>

#include "collective/mailbox.h"
#include "collective/membership.h"
#include "collective/stripes.h"

namespace taketurns::collective {

/// Runs collectives one after another, beside sends and receives. It lives on the first lane's thread, and must not be
/// destroyed before close() has reported. Tickets and callbacks must not call back into it.
class Communicator {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;
    std::function<void(int rank, const Error&)> on_death;
    std::function<void(int rank)> on_departure = [](int) {};
  };

  Communicator(const std::vector<Lane>& lanes, const GroupOptions& options, Callbacks callbacks);

  void submit(Plan plan, Ticket ticket);
  void send(Input data, int destination, int tag, ElementType type, Ticket ticket);
  void receive(Output data, int source, int tag, ElementType type, Ticket ticket);
  void set_timeout(Duration timeout) { membership_.set_timeout(timeout); }
  void abort(std::string_view reason);
  /// Fails the group on every rank, for a cause that lies in this process.
  void fail_locally(const Error& error);
  void close(std::function<void()> on_closed);

 private:
  /// What the ranks tell each other on joining.
  struct Card {
    uint32_t least_stripe = 0;
    uint16_t lanes = 0;
    std::array<uint16_t, kMostLanes> ports{};
  };

  struct Job {
    Plan plan;
    Ticket ticket;
  };

  struct Departure {
    int rank;
    uint64_t collectives;
  };

  void join(const std::vector<Lane>& lanes);
  void connect_lanes();
  void start_next();
  void on_verified();
  void on_mismatch(const Step& step, Input got);
  void on_part_done();
  void on_departure(int rank, uint64_t collectives);
  void on_death(int rank, const Error& error);
  void on_last_chance();
  void check_departure();
  void check_abandoned_receives();
  void check_deadline();
  void stop(const Error& error);
  void continue_closing();

  Lane home_;
  Transport& transport_;
  GroupOptions options_;
  int size_;
  Callbacks callbacks_;
  Membership membership_;
  Mailbox mailbox_;
  StepRunner quick_;
  Stripes bulk_;
  Alarm alarm_;
  std::vector<Card> cards_;

  std::deque<Job> jobs_;  // The first is under way, if parts_left_ is not zero.
  uint64_t called_ = 0;
  uint64_t completed_ = 0;
  int parts_left_ = 0;
  bool starting_ = false;
  bool verified_ = false;
  bool bulk_started_ = false;
  Time deadline_ = kNever;
  std::optional<Departure> first_departure_;

  std::optional<Error> stopped_;
  bool buffers_free_ = false;
  std::function<void()> on_closed_;
  Time closing_since_{};
  bool said_goodbye_ = false;
};

}  // namespace taketurns::collective
