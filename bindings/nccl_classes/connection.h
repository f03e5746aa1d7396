// One end of a connection, which is an inner connection in each class.
//
// NCCL matches sends to receives in order for each tag. So each tag is a stream, whose slices both ends number alike.
// A slice's class is a function of that number, which the sender announces at numbers that both ends know beforehand.
// An announcement is an ordinary message of its stream, just ahead of a slice, and that slice's request covers both.
// So nothing is answered. Only a head waits: both ends refuse its first slice until the sender has confirmed it.
#pragma once

#include <deque>
#include <exception>
#include <map>
#include <span>
#include <vector>

#include "nccl_classes/inner.h"
#include "nccl_classes/own_pages.h"
#include "nccl_classes/policy.h"

namespace taketurns::nccl::classes {

/// The most buffers in one receive, as in NCCL's own transport.
inline constexpr int kMaxGroup = 8;

template <class Value>
using ByBuffer = std::array<Value, kMaxGroup>;
using Region = ByClass<InnerRegion>;

struct Buffer {
  void* data;
  size_t size;
  int tag;
  const Region* region;  ///< It may be null if the inner plugin allows that.
  void* profile;
};

class Connection {
 public:
  enum class End : uint8_t { sender, receiver };
  struct Request;

  /// If `max_group` is 1, messages match in order whatever their tags.
  Connection(const NetV11& inner, End end, ByClass<InnerComm> comms, int max_group);
  Connection(const Connection&) = delete;
  ~Connection();

  /// Calls `add(comm, &region)` for each class.
  std::unique_ptr<Region> register_memory(const auto& add) const {
    auto region = std::make_unique<Region>();
    for (const Class each : kClasses) (*region)[each] = register_in(each, add);
    return region;
  }

  /// Returns null if the caller must try again. `hint` is what NCCL left in place of the request.
  Request* start(std::span<const Buffer> buffers, void* hint);
  /// Returns null if there is nothing to wait for.
  Request* flush(std::span<const Buffer> buffers);
  /// Returns whether the request is done, and is then finished with it. `sizes` may be null.
  static bool test(Request& request, int* sizes);

 private:
  struct Announcement {
    uint64_t mark;   // It depends on the block's number.
    uint64_t value;  // A block's classes, or the length of a head.
  };
  /// There is room for as many as the inner connection can have under way.
  using Announcements = std::array<Announcement, kMaxRequests * kMaxGroup>;
  struct Stream;
  struct Part;

  InnerRegion register_in(Class each, const auto& add) const {
    void* region = nullptr;
    check(add(comms_[each].get(), &region));
    return {region, {&inner_, comms_[each].get()}};
  }
  auto unless_failed(const auto& action);
  Stream& stream_of(int tag);
  Request& new_request();
  Request* try_start(std::span<const Buffer> buffers, const ByBuffer<Stream*>& streams, void* hint);
  bool post(Class each, Part& part, void* hint);
  bool post_parts(Request& request);
  bool finish(Class each, Part& part);
  bool start_announcement(Stream& stream, int tag);
  bool finish_announcement(Stream& stream);
  bool confirm_head(Stream& stream, const Buffer& first);
  bool post_message(Stream& stream, int tag);
  bool finish_message(Stream& stream, uint64_t mark);
  bool finish_slices(Request& request, int* sizes);
  bool finish_flush(Request& request);

  const NetV11& inner_;
  const End end_;
  const int max_group_;
  // An abort may leave the inner connection writing here until it is closed.
  const OwnPages<Announcements> announcements_ = make_in_own_pages<Announcements>();
  const ByClass<InnerComm> comms_;
  const InnerRegion announcements_region_;
  std::vector<Announcement*> free_announcements_;
  std::map<int, std::unique_ptr<Stream>> streams_;
  std::vector<std::unique_ptr<Request>> requests_;
  std::vector<Request*> free_requests_;
  ByClass<size_t> posted_{};        // Inner sends or receives that have not finished.
  Request* half_posted_ = nullptr;  // A receive in both classes, of which the inner plugin has refused the second.
  std::deque<const void*> filled_in_low_;  // The latest buffers whose flush belongs to the low class.
  ByClass<uint64_t> slices_{};
  std::exception_ptr failure_;
};

}  // namespace taketurns::nccl::classes
