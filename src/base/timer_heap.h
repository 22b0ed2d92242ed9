#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "roamlink/types.h"

namespace roamlink {

/// Orders timers that are named by small indices. Moving a timer does not allocate, and takes time
/// logarithmic in the number of timers that it passes. Equal timeouts expire in order of index.
class TimerHeap {
 public:
  [[nodiscard]] TimePoint get_next_timeout() const {
    return nodes_.empty() ? kNever : nodes_.front().first;
  }

  /// Starts or moves the timer `index`. `kNever` stops it.
  void set_timeout(std::uint32_t index, TimePoint timeout) {
    if (index >= positions_.size()) {
      // Stopped timers stay in the heap, so each index has a position.
      for (auto added = static_cast<std::uint32_t>(positions_.size()); added <= index; ++added) {
        positions_.push_back(added);
        nodes_.emplace_back(kNever, added);
      }
    }
    const Node node{timeout, index};
    const std::size_t position = positions_[index];
    if (node == nodes_[position]) return;
    store_node(node, node < nodes_[position] ? sift_up(node, position) : sift_down(node, position));
  }

  /// Moves the timer `index` to `timeout` if that is earlier. Precondition: it was set before.
  void shorten_timeout(std::uint32_t index, TimePoint timeout) {
    set_timeout(index, std::min(timeout, nodes_[positions_[index]].first));
  }

  /// Stops the earliest timer and returns its index, if it is due at `now`.
  [[nodiscard]] std::optional<std::uint32_t> pop_due_timer(TimePoint now) {
    if (get_next_timeout() > now) return std::nullopt;
    const std::uint32_t index = nodes_.front().second;
    set_timeout(index, kNever);
    return index;
  }

 private:
  using Node = std::pair<TimePoint, std::uint32_t>;

  /// The children of a node share a cache line.
  static constexpr std::size_t kChildCount = 4;

  void store_node(const Node& node, std::size_t position) {
    nodes_[position] = node;
    positions_[node.second] = static_cast<std::uint32_t>(position);
  }

  /// These move other nodes into the vacant `position`, and return where `node` belongs.
  std::size_t sift_up(const Node& node, std::size_t position) {
    while (position > 0) {
      const std::size_t parent = (position - 1) / kChildCount;
      if (nodes_[parent] < node) break;
      store_node(nodes_[parent], std::exchange(position, parent));
    }
    return position;
  }

  std::size_t sift_down(const Node& node, std::size_t position) {
    while (position * kChildCount + 1 < nodes_.size()) {
      const Node* first = &nodes_[position * kChildCount + 1];
      const Node* child = std::min_element(
          first, std::as_const(nodes_).data() +
                     std::min(position * kChildCount + 1 + kChildCount, nodes_.size()));
      if (node < *child) break;
      store_node(*child, std::exchange(position, child - nodes_.data()));
    }
    return position;
  }

  std::vector<Node> nodes_;
  std::vector<std::uint32_t> positions_;  ///< In `nodes_`, by index.
};

}  // namespace roamlink
