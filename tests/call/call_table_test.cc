#include "call/call_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

constexpr TimePoint kNow{1000s};

/// One end of a call, with every list and acknowledgement that it has sent.
struct CallEnd {
  explicit CallEnd(bool opens_even_numbers)
      : table(1, peer_name, opens_even_numbers, events, random, input_clock) {}

  [[nodiscard]] CallState& get_call() const { return table.get_calls().front(); }

  void poll_list() {
    if (std::optional<CallList> list = table.poll_changed_list()) lists.push_back(std::move(*list));
  }

  void set_deadline(Duration deadline) {
    table.set_deadline(get_call(), deadline);
    poll_list();
    last_deadline = deadline;
    change_version = lists.back().version;
    seen_version = table.get_peer_version();
  }

  void receive_list(const CallList& list) {
    table.handle_peer_list(list, kNow);
    poll_list();
    acknowledgements.push_back(table.get_peer_version());
  }

  std::string peer_name = "peer";
  EventQueue events;
  SeededRandom random{1};
  InputClock input_clock;
  CallTable table;
  std::vector<CallList> lists;
  std::vector<std::uint32_t> acknowledgements;
  Duration last_deadline = CallOptions{}.deadline;
  std::uint32_t change_version = 0;  ///< Of the first list with `last_deadline`.
  std::uint32_t seen_version = 0;    ///< Of the peer's list when `last_deadline` was set.
};

/// Exchanges the newest lists without loss. Returns whether they have stopped changing.
bool synchronize_lists(CallEnd& first, CallEnd& second) {
  for (int round = 0; round < 5; ++round) {
    const std::size_t list_count = first.lists.size() + second.lists.size();
    second.receive_list(first.lists.back());
    first.table.handle_acknowledgement(second.acknowledgements.back());
    first.receive_list(second.lists.back());
    second.table.handle_acknowledgement(first.acknowledgements.back());
    if (first.lists.size() + second.lists.size() == list_count) return true;
  }
  return false;
}

void connect_call(CallEnd& caller, CallEnd& callee) {
  ASSERT_TRUE(caller.table.open_call({}, kNow));
  caller.poll_list();
  ASSERT_TRUE(synchronize_lists(caller, callee));
}

/// Returns the later of the ends' last deadlines, or the shorter one if they were concurrent.
Duration get_expected_deadline(const CallEnd& first, const CallEnd& second) {
  if (first.seen_version >= second.change_version) return first.last_deadline;
  if (second.seen_version >= first.change_version) return second.last_deadline;
  return std::min(first.last_deadline, second.last_deadline);
}

/// Makes `end` change its deadline, send a list for another reason, or receive a recent message.
void run_random_step(CallEnd& end, const CallEnd& peer, SeededRandom& random) {
  const auto pick_recent = [&](const auto& messages) {
    return messages[messages.size() - 1 - random() % std::min<std::size_t>(messages.size(), 3)];
  };
  const auto action = random() % 10;
  if (action < 3) {
    end.set_deadline(static_cast<int>(1 + random() % 5) * 50ms);
  } else if (action < 7) {
    end.receive_list(pick_recent(peer.lists));
  } else if (action < 9) {
    end.table.handle_acknowledgement(pick_recent(peer.acknowledgements));
  } else {
    end.table.close_call(end.table.open_call({}, kNow).value(), CloseReason::kLocalClose);
    end.poll_list();
  }
}

TEST(CallTableTest, DeadlineChangesConvergeUnderLossDuplicationAndReordering) {
  for (std::uint64_t seed = 0; seed < 10'000; ++seed) {
    SeededRandom random(seed);
    std::array<CallEnd, 2> ends{CallEnd(seed % 2 == 0), CallEnd(seed % 2 != 0)};
    connect_call(ends[0], ends[1]);
    for (int phase = 0; phase < 3; ++phase) {
      for (auto step_count = random() % 30; step_count > 0; --step_count) {
        const std::size_t index = random() % 2;
        run_random_step(ends.at(index), ends.at(1 - index), random);
      }
      ASSERT_TRUE(synchronize_lists(ends[0], ends[1])) << "seed " << seed;
      for (const CallEnd& end : ends) {
        ASSERT_EQ(end.get_call().entry.options.deadline, get_expected_deadline(ends[0], ends[1]))
            << "seed " << seed << ", phase " << phase;
      }
    }
  }
}

TEST(CallTableTest, PeerWithConsecutiveRevisionsGetsEachMergeUnderAHigherRevision) {
  for (const bool opens_even_numbers : {false, true}) {
    CallEnd end(opens_even_numbers);
    CallEnd peer(!opens_even_numbers);
    connect_call(end, peer);
    end.set_deadline(400ms);
    CallList list = peer.lists.back();
    for (const Duration deadline : {40ms, 300ms, 50ms}) {
      const std::uint32_t previous_revision = end.lists.back().calls.at(0).revision;
      ++list.version;
      ++list.calls.at(0).revision;
      list.calls.at(0).options.deadline = deadline;
      end.receive_list(list);
      EXPECT_GT(end.lists.back().calls.at(0).revision, previous_revision);
      EXPECT_EQ(end.lists.back().calls.at(0).options.deadline, deadline);
    }
  }
}

}  // namespace
}  // namespace roamlink
