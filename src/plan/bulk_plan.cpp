#include "plan/bulk_plan.h"

#include <algorithm>
#include <cassert>

namespace taketurns::collective {
namespace {

size_t size_of(const Pieces& pieces) {
  size_t size = 0;
  for (const Piece& piece : pieces) size += piece.size;
  return size;
}

bool follows(const Piece& first, const Piece& second) {
  if (!first.is_scratch()) return first.memory + first.size == second.memory;
  return second.is_scratch() && first.maker == second.maker && first.offset + first.size == second.offset;
}

/// The same bytes in the fewest pieces.
Pieces joined(const Pieces& pieces) {
  Pieces runs;
  for (const Piece& piece : pieces) {
    if (piece.size == 0) continue;
    !runs.empty() && follows(runs.back(), piece) ? void(runs.back().size += piece.size) : runs.push_back(piece);
  }
  return runs;
}

}  // namespace

void BulkPlan::send(int peer, const Pieces& from) {
  add({.kind = BulkStep::Kind::send, .peer = peer, .from = packed(from)}, from);
}

Pieces BulkPlan::receive(int peer, const Pieces& to) {
  if (joined(to).size() <= 1) return add({.kind = BulkStep::Kind::receive, .peer = peer, .to = to}, to);
  Pieces packed = receive_like(peer, to);
  copy(packed, to);
  return packed;
}

Pieces BulkPlan::receive_like(int peer, const Pieces& model) {
  return add({.kind = BulkStep::Kind::receive, .peer = peer}, model);
}

Pieces BulkPlan::reduce(const Pieces& left, const Pieces& right, Operands operands, const Pieces& to) {
  assert(left.front().is_scratch() && size_of(left) == size_of(right));
  return add({.kind = BulkStep::Kind::reduce, .from = right, .to = to, .left = left[0].maker, .operands = operands},
             right);
}

Pieces BulkPlan::copy(const Pieces& from, const Pieces& to) {
  return add({.kind = BulkStep::Kind::copy, .from = from, .to = to}, from);
}

Pieces BulkPlan::packed(const Pieces& from) { return joined(from).size() > 1 ? copy(from) : from; }

void BulkPlan::copy_block(Input from, Output to) {
  if (from.data() == to.data()) return;
  for (size_t offset = 0; offset < from.size(); offset += kChunkSize)
    copy(chunk_at(from, offset), chunk_at(to, offset));
}

Pieces BulkPlan::add(BulkStep step, Pieces result) {
  step.size = size_of(result);
  assert(step.size <= kChunkSize && (step.to.empty() || step.to.size() == result.size()));
  const int number = step.size > 0 ? static_cast<int>(steps.size()) : kNoStep;
  for (size_t index = 0, offset = 0; index < result.size(); offset += result[index++].size)
    result[index] = {result[index].size, step.to.empty() ? nullptr : step.to[index].memory, number, offset};
  if (number == kNoStep) return result;

  if (step.left != kNoStep) step.needs.push_back(step.left);
  for (const Piece& piece : step.from) {
    if (piece.size > 0 && piece.maker != kNoStep) step.needs.push_back(piece.maker);
  }
  std::ranges::sort(step.needs);
  step.needs.erase(std::unique(step.needs.begin(), step.needs.end()), step.needs.end());
  step.from = joined(step.from);
  step.to = joined(step.to);
  step.round = round;
  steps.push_back(std::move(step));
  return result;
}

}  // namespace taketurns::collective
