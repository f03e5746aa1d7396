#include "plan/grid_steps.h"

#include "plan/chunk_pool.h"

namespace taketurns::collective {
namespace {

/// Blocks that may lie apart in memory must be copied to share a message. From this size on, that does not pay.
constexpr size_t kLeastLoneBlock = 32'000;

/// A part of every block.
struct Segment {
  Pieces latest;   // By block: where this rank's latest value of it is. Its size is always right.
  Pieces results;  // Where its final value belongs, if this rank has a place for it.
};

/// Blocks of one bundle and segment that travel as one message.
struct Parcel {
  Pieces pick(const Pieces& all) const {
    Pieces pieces(blocks.size());
    std::ranges::transform(blocks, pieces.begin(), [&](int block) { return all[block]; });
    return pieces;
  }
  Pieces latest() const { return pick(segment.latest); }
  Pieces results() const { return pick(segment.results); }
  void update(const Pieces& pieces) const {
    for (size_t index = 0; index < blocks.size(); ++index) segment.latest[blocks[index]] = pieces[index];
  }

  Segment& segment;
  const Grid::Bundle& bundle;
  std::span<const int> blocks;
};

class GridWriter {
 public:
  GridWriter(Plan& plan, const Topology& topology, const GridRoute& route, const Grid& grid)
      : plan_(plan), bulk_(plan.bulk_for(plan.call.size)), topology_(topology), route_(route), grid_(grid) {}

  void write_batch(size_t first, size_t end) {
    std::vector<Segment> segments;
    for (size_t index = first; index < end; ++index) segments.push_back(make_segment(index));
    const auto for_each_window = [&](auto action) {
      for (std::span rest(segments); !rest.empty(); rest = rest.subspan(window_.size())) {
        window_ = rest.first(std::min(route_.window, rest.size()));
        action();
      }
    };
    const size_t lowest = route_.shape.feeds_ring ? 1 : 0;
    for_each_window([&] {
      for (size_t level = lowest; level < grid_.levels().size() && plan_.kernel != nullptr; ++level) reduce(level, 0);
      if (route_.shape.has_gateways && route_.shape.has_owners) link_owners_and_gateways();
    });
    if (plan_.call.kind == CallKind::reduce_scatter) return;
    for_each_window([&] {
      for (size_t level = grid_.levels().size(); level-- > lowest;) gather(level, 0);
    });
  }

 private:
  /// Stands for a part that this rank's row is too short to have. Its rounds must be counted all the same.
  static constexpr int kAbsent = -1;

  Segment make_segment(size_t index) const {
    const size_t element_size = size_of(plan_.call.type);
    const auto whole = [&](Input buffer) {
      return part_of(buffer, element_size, index / route_.slices, route_.segments);
    };
    const auto slice = [&](Input block) { return part_of(block, element_size, index % route_.slices, route_.slices); };
    const auto part = [&](Input buffer) { return slice(whole(buffer)); };
    const std::vector<int>& owners = grid_.owners();
    Segment segment{Pieces(owners.size()), Pieces(owners.size())};
    for (size_t block = 0; block < owners.size(); ++block) {
      const int owner = owners[block];
      Piece& latest = segment.latest[block];
      Piece& result = segment.results[block];
      if (plan_.call.kind == CallKind::all_reduce) {
        latest = result = Piece::of(slice(part_of(whole(plan_.inputs[0]), element_size, block, owners.size())));
      } else if (plan_.call.kind == CallKind::reduce_scatter) {
        latest = Piece::of(part(plan_.inputs[owner]));
        if (owner == topology_.rank()) result = Piece::of(part(plan_.outputs[0]));
      } else {
        result = Piece::of(part(plan_.outputs[owner]));
        latest = owner == topology_.rank() ? Piece::of(part(plan_.inputs[0])) : result;
      }
    }
    return segment;
  }

  /// Both ends must cut alike, and only in an all-reduce do they know which blocks are adjacent in the other's memory.
  size_t blocks_in_next_parcel(const Segment& segment, std::span<const int> blocks) const {
    size_t count = 1;
    for (size_t total = segment.latest[blocks[0]].size, run = total; count < blocks.size(); ++count) {
      const size_t next = segment.latest[blocks[count]].size;
      const bool is_adjacent =
          plan_.call.kind == CallKind::all_reduce && route_.slices == 1 && blocks[count] == blocks[count - 1] + 1;
      total += next;
      if (total > kChunkSize || (!is_adjacent && std::max(run, next) >= kLeastLoneBlock)) break;
      run = is_adjacent ? run + next : next;
    }
    return count;
  }

  /// For the window's blocks whose target is `places` before this rank.
  template <class Action>
  void for_each_parcel(const Grid::Level& level, int part, int places, Action action) {
    for (Segment& segment : window_) {
      for (const Grid::Bundle& bundle : level.parts[part][places]) {
        for (std::span rest(bundle.blocks); !rest.empty();) {
          const size_t count = blocks_in_next_parcel(segment, rest);
          action(Parcel{segment, bundle, rest.first(count)});
          rest = rest.subspan(count);
        }
      }
    }
  }

  /// Adds the value of the member that is `places` after the target, to the sum of those between.
  Pieces add(const Grid::Level& level, const Parcel& parcel, int places, const Pieces& sum, const Pieces& value) {
    const int before = level.ranks_in(parcel.bundle.target + 1, places - 1);
    const int own = level.ranks_in(parcel.bundle.target + places, 1);
    const bool completes = before + own == topology_.size();
    const bool is_home = !(route_.shape.has_gateways && route_.shape.has_owners);
    return bulk_.reduce(sum, value, {before, own, completes}, completes && is_home ? parcel.results() : Pieces());
  }

  void reduce(size_t level, int part) {
    route_.is_ring[level] ? reduce_round_ring(level, part) : reduce_directly(grid_.levels()[level], part);
    if (level == 0 && route_.shape.has_gateways) hand_to_gateways(part);
  }

  void gather(size_t level, int part) {
    if (level == 0 && route_.shape.has_gateways) take_from_gateways(part);
    route_.is_ring[level] ? gather_round_ring(level, part) : gather_directly(grid_.levels()[level], part);
  }

  /// For the parcels of the hosts' level whose target is not its own gateway.
  template <class Action>
  void for_each_handover(int part, Action action) {
    ++bulk_.round;
    const Grid::Level& level = grid_.levels()[0];
    for (int places = 0; places < level.length() && part != kAbsent; ++places) {
      for_each_parcel(level, part, places, [&](const Parcel& parcel) {
        const int target = parcel.bundle.holder(0);
        if (topology_.gateway_of(target) != target) action(parcel, target, topology_.gateway_of(target));
      });
    }
  }

  void hand_to_gateways(int part) {
    for_each_handover(part, [this](const Parcel& parcel, int target, int gateway) {
      if (topology_.rank() == target) bulk_.send(gateway, parcel.latest());
      if (topology_.rank() == gateway) parcel.update(bulk_.receive_like(target, parcel.latest()));
    });
  }

  void take_from_gateways(int part) {
    for_each_handover(part, [this](const Parcel& whole, int target, int gateway) {
      std::vector<int> lacking(whole.blocks.begin(), whole.blocks.end());
      if (route_.shape.has_owners) std::erase_if(lacking, [&](int block) { return grid_.owners()[block] == target; });
      const Parcel parcel{whole.segment, whole.bundle, lacking};
      if (topology_.rank() == gateway) bulk_.send(target, parcel.latest());
      if (topology_.rank() == target) parcel.update(bulk_.receive(gateway, parcel.results()));
    });
  }

  /// A reduce-scatter ends by moving each block from the gateway to its owner, and a gather begins the other way round.
  void link_owners_and_gateways() {
    ++bulk_.round;
    for (Segment& segment : window_) {
      for (size_t block = 0; block < grid_.owners().size(); ++block) {
        int from = grid_.owners()[block];
        int to = topology_.gateway_of(from);
        if (topology_.rank() != from && topology_.rank() != to) continue;
        if (plan_.kernel != nullptr) std::swap(from, to);
        Piece& latest = segment.latest[block];
        if (from == to) {
          if (plan_.kernel != nullptr) bulk_.copy({latest}, {segment.results[block]});
        } else if (topology_.rank() == from) {
          bulk_.send(to, {latest});
        } else {
          latest = bulk_.receive(from, {segment.results[block]})[0];
        }
      }
    }
  }

  void reduce_round_ring(size_t index, int part) {
    const Grid::Level& level = grid_.levels()[index];
    const int length = part == kAbsent ? 0 : level.length();
    const auto reduce_in_host = [&](int places) {
      if (index == 1 && route_.shape.feeds_ring) reduce(0, places <= length ? places % length : kAbsent);
    };
    reduce_in_host(1);
    for (int hop = 1; hop < level.longest; ++hop) {
      reduce_in_host(hop + 1);
      ++bulk_.round;
      if (hop >= length) continue;
      for_each_parcel(level, part, hop,
                      [&](const Parcel& parcel) { bulk_.send(parcel.bundle.holder(hop + 1), parcel.latest()); });
      for_each_parcel(level, part, (hop + 1) % length, [&](const Parcel& parcel) {
        const Pieces own = parcel.latest();
        parcel.update(add(level, parcel, hop + 1, bulk_.receive_like(parcel.bundle.holder(hop), own), own));
      });
    }
  }

  void gather_round_ring(size_t index, int part) {
    const Grid::Level& level = grid_.levels()[index];
    const int length = part == kAbsent ? 0 : level.length();
    const auto gather_in_host = [&](int places) {
      if (index == 1 && route_.shape.feeds_ring) gather(0, places < length ? places : kAbsent);
    };
    gather_in_host(0);
    for (int hop = 1; hop < level.longest; ++hop) {
      ++bulk_.round;
      if (hop < length) {
        for_each_parcel(level, part, hop - 1,
                        [&](const Parcel& parcel) { bulk_.send(parcel.bundle.holder(hop), parcel.latest()); });
        for_each_parcel(level, part, hop, [&](const Parcel& parcel) {
          parcel.update(bulk_.receive(parcel.bundle.holder(hop - 1), parcel.results()));
        });
      }
      gather_in_host(hop);
    }
  }

  void reduce_directly(const Grid::Level& level, int part) {
    ++bulk_.round;
    if (part == kAbsent || level.length() == 1) return;
    for (int places = level.length() - 1; places > 0; --places) {
      for_each_parcel(level, part, places,
                      [&](const Parcel& parcel) { bulk_.send(parcel.bundle.holder(0), parcel.latest()); });
    }
    for_each_parcel(level, part, 0, [&](const Parcel& parcel) {
      const Pieces own = parcel.latest();
      Pieces sum = bulk_.receive_like(parcel.bundle.holder(1), own);
      for (int places = 2; places < level.length(); ++places)
        sum = add(level, parcel, places, sum, bulk_.receive_like(parcel.bundle.holder(places), own));
      parcel.update(add(level, parcel, level.length(), sum, own));
    });
  }

  void gather_directly(const Grid::Level& level, int part) {
    ++bulk_.round;
    if (part == kAbsent) return;
    const auto lacks = [this](const Parcel& parcel, int rank) {
      return !route_.shape.has_gateways || rank != topology_.gateway_of(parcel.bundle.holder(0));
    };
    for_each_parcel(level, part, 0, [&](const Parcel& parcel) {
      Pieces pieces = parcel.latest();
      for (int places = 1; places < level.length(); ++places) {
        if (!lacks(parcel, parcel.bundle.holder(places))) continue;
        pieces = bulk_.packed(pieces);
        bulk_.send(parcel.bundle.holder(places), pieces);
      }
    });
    for (int places = 1; places < level.length(); ++places) {
      for_each_parcel(level, part, places, [&](const Parcel& parcel) {
        if (lacks(parcel, topology_.rank())) parcel.update(bulk_.receive(parcel.bundle.holder(0), parcel.results()));
      });
    }
  }

  const Plan& plan_;
  BulkPlan& bulk_;
  const Topology& topology_;
  const GridRoute& route_;
  const Grid& grid_;
  std::span<Segment> window_;
};

}  // namespace

void add_grid_steps(Plan& plan, const Topology& topology, const GridRoute& route, const Grid& grid) {
  GridWriter writer(plan, topology, route, grid);
  const size_t slices = route.segments * route.slices;
  for (size_t first = 0; first < slices; first += route.batch)
    writer.write_batch(first, std::min(first + route.batch, slices));
  BulkPlan& bulk = plan.bulk_for(plan.call.size);
  if (plan.call.kind == CallKind::all_gather) bulk.copy_block(plan.inputs[0], plan.outputs[topology.rank()]);
  const auto leaves_host = [&](int rank) { return !route.shape.has_gateways || topology.gateway_of(rank) == rank; };
  const double on_nic = route.shape.has_gateways ? 1 : topology.ranks_on_nic();
  bulk.split = {1 / on_nic, on_nic / static_cast<double>(std::ranges::count_if(topology.own_host(), leaves_host))};
  if (topology.has_sites()) bulk.crossing_part = 1.0 / static_cast<double>(topology.own_site().size());
  // In racks, the later levels of a whole row meet on one uplink. Hosts that are far apart stand in no such order.
  bulk.has_bid_for_each_level = !topology.has_sites() && topology.path().is_long();
}

}  // namespace taketurns::collective
