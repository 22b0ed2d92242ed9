#include "sim/load/endpoints/shard_record.h"

#include <cereal/types/deque.hpp>
#include <cereal/types/optional.hpp>

#include "sim/load/shards/archive.h"

// Each function names the fields of its record in a structured binding, so that it no longer
// compiles when the record gains a field.

namespace cereal {

namespace sim = roamlink::sim;

template <typename Value, typename... Types>
concept IsOneOf = (std::is_same_v<Value, Types> || ...);

template <typename Archive,
          IsOneOf<roamlink::CandidateStatus, sim::ByteCountSample, sim::CallClosure,
                  sim::DeliveredFrame, sim::PathSighting, sim::Registration, sim::TrafficSample,
                  sim::VoiceDrop, sim::SlowArrival>
              Value>
void serialize(Archive& archive, Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  archive(binary_data(&value, sizeof(value)));
}

template <typename Archive>
void serialize(Archive& archive, roamlink::Result<roamlink::PeerRecord>& result) {
  bool has_value = result.has_value();
  archive(has_value);
  if (has_value) {
    auto& [version, is_stale, age, candidates] = *result;
    archive(version, is_stale, age, candidates);
    return;
  }
  if (result) result = tl::unexpected(roamlink::Error{});
  archive(result.error().code, result.error().message);
}

template <typename Archive>
void serialize(Archive& archive, sim::CallEndRecord& record) {
  auto& [first_open_time, connect_times, closures, submit_times, frame_sizes, refusal_times,
         deliveries] = record;
  archive(first_open_time, connect_times, closures, submit_times, frame_sizes, refusal_times,
          deliveries);
}

template <typename Archive>
void serialize(Archive& archive, sim::LookupRecord& record) {
  auto& [start_time, end_time, result] = record;
  archive(start_time, end_time, result);
}

template <typename Archive>
void serialize(Archive& archive, sim::PhoneRecord& record) {
  auto& [registrations, sightings, traffic, slow_arrivals, call_hold_count] = record;
  archive(registrations, sightings, traffic, slow_arrivals, call_hold_count);
}

template <typename Archive>
void serialize(Archive& archive, sim::Violation& violation) {
  auto& [check, time, first_phone, second_phone, detail] = violation;
  archive(check, time, first_phone, second_phone, detail);
}

template <typename Archive>
void serialize(Archive& archive, sim::ObserverRecord& record) {
  auto& [violations, sent_traffic, sent_count, received_count, relayed_count, arrived_count,
         drop_counts, voice_drops] = record;
  archive(violations, sent_traffic, sent_count, received_count, relayed_count, arrived_count,
          drop_counts, voice_drops);
}

}  // namespace cereal

namespace roamlink::load {
namespace {

/// The elements of a RunRecord that one shard writes, apart from its observers.
struct OwnedElements {
  const sim::World& world;
  const ShardAssignment& shard;
  sim::RunRecord& record;

  template <typename Archive>
  void serialize(Archive& archive) {
    for (const sim::Index phone : shard.phones) serialize_phone(archive, phone);
    for (std::size_t link = 0; link < world.shared_links.size(); ++link) {
      if (std::ranges::binary_search(shard.regions, world.shared_links[link].region)) {
        archive(record.shared_traffic[link]);
      }
    }
  }

  template <typename Archive>
  void serialize_phone(Archive& archive, sim::Index phone) {
    archive(record.phones[phone]);
    for (const sim::Index call : world.phones[phone].calls) {
      archive(record.call_ends[2 * call + (world.calls[call].source == phone ? 0 : 1)]);
    }
    for (const sim::Index transfer : world.phones[phone].transfers) {
      auto& [acknowledged, completion_time, failure_count, durable, receive_time] =
          record.transfers[transfer];
      if (world.transfers[transfer].source == phone) {
        archive(acknowledged, completion_time, failure_count);
      } else {
        archive(durable, receive_time);
      }
    }
    for (const sim::Index lookup : world.phones[phone].lookups) {
      if (world.lookups[lookup].source == phone) archive(record.lookups[lookup]);
    }
  }
};

}  // namespace

std::string encode_shard_record(const sim::World& world, const ShardAssignment& shard,
                                ShardRecord& record) {
  return encode_message(OwnedElements{world, shard, record.run}, record.run.observers,
                        record.generators);
}

void merge_shard_record(const sim::World& world, const ShardAssignment& shard, std::string encoded,
                        ShardRecord& record) {
  std::deque<sim::ObserverRecord> observers;
  std::vector<GeneratorRecord> generators;
  decode_message(std::move(encoded), OwnedElements{world, shard, record.run}, observers,
                 generators);
  std::ranges::move(observers, std::back_inserter(record.run.observers));
  std::ranges::move(generators, std::back_inserter(record.generators));
}

}  // namespace roamlink::load
