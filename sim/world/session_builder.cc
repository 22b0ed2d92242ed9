#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "sim/world/build_steps.h"

namespace roamlink::sim {
namespace {

using PhonePair = std::pair<Index, Index>;

/// After this many consecutive unusable pairs, a group counts as having no pair left.
constexpr std::size_t kMaxRejectedPairCount = 100'000;

/// Yields candidate pairs of phones for one group, without end.
class PairSource {
 public:
  PairSource(const World& world, const SessionGroup& group, Sampler& sampler)
      : pairing_(group.pairing),
        sampler_(sampler),
        first_source_(get_first_phone(world.scenario, group.from_population)),
        first_target_(get_first_phone(world.scenario, group.to_population)),
        target_count_(world.scenario.populations[group.to_population].count),
        sources_(world.scenario.populations[group.from_population].count) {
    std::iota(sources_.begin(), sources_.end(), first_source_);
    if (pairing_ != Pairing::kInOrder) sampler_.shuffle(sources_);
    if (pairing_ == Pairing::kCrew) list_crew_pairs(world);
    if (pairing_ == Pairing::kZipf) {
      std::vector<double> weights;
      for (std::size_t rank = 1; rank <= target_count_; ++rank) {
        weights.push_back(std::pow(static_cast<double>(rank), -group.zipf_exponent));
      }
      zipf_ = {weights.begin(), weights.end()};
    }
  }

  PhonePair draw_pair() {
    const std::size_t ordinal = drawn_count_++;
    const Index source = sources_[ordinal % sources_.size()];
    switch (pairing_) {
      case Pairing::kCrew:
        return crew_pairs_.empty() ? PhonePair{} : crew_pairs_[ordinal % crew_pairs_.size()];
      case Pairing::kUniform:
        return {source, first_target_ + sampler_.draw_index(target_count_)};
      case Pairing::kZipf:
        return {source, first_target_ + zipf_(sampler_.get_generator())};
      case Pairing::kDisjoint:
        return {sources_[2 * ordinal % sources_.size()],
                sources_[(2 * ordinal + 1) % sources_.size()]};
      case Pairing::kInOrder:
        break;
    }
    const std::size_t shift = ordinal / sources_.size() + (first_source_ == first_target_ ? 1 : 0);
    return {source, first_target_ + (source - first_source_ + shift) % target_count_};
  }

 private:
  void list_crew_pairs(const World& world) {
    for (const Index phone : sources_) {
      for (Index member = world.phones[phone].crew; member < phone; ++member) {
        crew_pairs_.push_back(sampler_.draw_bool(0.5) ? PhonePair{phone, member}
                                                      : PhonePair{member, phone});
      }
    }
    sampler_.shuffle(crew_pairs_);
  }

  Pairing pairing_;
  Sampler& sampler_;
  Index first_source_;
  Index first_target_;
  std::size_t target_count_;
  std::vector<Index> sources_;
  std::vector<PhonePair> crew_pairs_;
  std::discrete_distribution<Index> zipf_;
  std::size_t drawn_count_ = 0;
};

class SessionBuilder {
 public:
  explicit SessionBuilder(World& world)
      : world_(world), sampler_(derive_seed(world.seed, SeedPurpose::kSessions)) {}

  Result<void> add_all() {
    const Scenario& scenario = world_.scenario;
    add_groups(scenario.call_groups, world_.calls, &Phone::calls);
    if (const Result<void> added = add_channels(); !added) return added;
    for (const Call& call : world_.calls)
      world_.phones[call.source].allows_emergency |= call.is_emergency;
    add_groups(scenario.transfer_groups, world_.transfers, &Phone::transfers);
    add_groups(scenario.lookup_groups, world_.lookups, &Phone::lookups);
    if (exhausted_group_ != nullptr) {
      return make_error(
          ErrorCode::kInvalidArgument,
          fmt::format("group \"{}\" has count = {}, but fewer unused pairs of phones exist; lower "
                      "the count, or raise the population's count or the scale",
                      exhausted_group_->name, exhausted_group_->count));
    }
    return {};
  }

 private:
  /// Turns the calls of each crew into a group call, and adds the pairs that were not drawn. Only
  /// the drawn ones have a `talk_share`, so shared links have the capacity that pairs would give.
  Result<void> add_channels() {
    std::map<Index, Index> crew_channels;
    std::set<PhonePair> pairs;
    for (Index index = 0; index < world_.calls.size(); ++index) {
      Call& call = world_.calls[index];
      const CallGroup& group = world_.scenario.call_groups[call.group];
      if (!group.channel_talk_share) continue;
      if (group.pairing != Pairing::kCrew || group.duration || group.is_new_call) {
        return make_error(ErrorCode::kInvalidArgument,
                          fmt::format("calls.{} has channel_talk_share, which needs pairing = "
                                      "\"crew\" and excludes duration_s and is_new_call",
                                      group.name));
      }
      call.channel = crew_channels.emplace(world_.phones[call.source].crew, index).first->second;
      call.start = world_.calls[call.channel].start;
      call.is_emergency = world_.calls[call.channel].is_emergency;
      pairs.insert(std::minmax(call.source, call.target));
    }
    for (Index phone = 0; phone < world_.phones.size(); ++phone) {
      const auto channel = crew_channels.find(world_.phones[phone].crew);
      if (channel == crew_channels.end()) continue;
      for (Index member = channel->first; member < phone; ++member) {
        if (pairs.contains({member, phone})) continue;
        Call call = world_.calls[channel->second];
        std::tie(call.source, call.target, call.talk_share) = std::tuple(member, phone, 0.0);
        for (const Index end : {member, phone})
          world_.phones[end].calls.push_back(static_cast<Index>(world_.calls.size()));
        world_.calls.push_back(call);
      }
    }
    return {};
  }

  template <typename Group, typename Item>
  void add_groups(const std::vector<Group>& groups, std::vector<Item>& items,
                  std::vector<Index> Phone::*phone_items) {
    for (Index group_index = 0; group_index < groups.size(); ++group_index) {
      const Group& group = groups[group_index];
      PairSource source(world_, group, sampler_);
      for (std::size_t ordinal = 0; ordinal < group.count; ++ordinal) {
        const std::optional<PhonePair> pair = draw_usable_pair(source, needs_unused_pair(group));
        if (!pair) {
          exhausted_group_ = &group;
          return;
        }
        const Session session{pair->first, pair->second, sampler_.draw(group.start), group_index};
        for (const Index phone : {session.source, session.target}) {
          (world_.phones[phone].*phone_items).push_back(static_cast<Index>(items.size()));
        }
        items.push_back(make_item(session, group));
      }
    }
  }

  /// Two phones have at most one call without an end.
  static bool needs_unused_pair(const CallGroup& group) {
    return group.has_own_peer || !group.duration;
  }
  static bool needs_unused_pair(const SessionGroup& group) { return group.has_own_peer; }

  std::optional<PhonePair> draw_usable_pair(PairSource& source, bool must_be_unused) {
    for (std::size_t attempt = 0; attempt < kMaxRejectedPairCount; ++attempt) {
      const PhonePair pair = source.draw_pair();
      if (pair.first == pair.second) continue;
      if (!must_be_unused || used_pairs_.emplace(std::minmax(pair.first, pair.second)).second) {
        return pair;
      }
    }
    return std::nullopt;
  }

  Call make_item(const Session& session, const CallGroup& group) {
    // A draw from `sampler_` would make the other sessions depend on `emergency_share`.
    const double emergency_draw =
        to_unit_interval(derive_seed(world_.seed, SeedPurpose::kSessions, 1 + world_.calls.size()));
    return {session, group.duration ? session.start + sampler_.draw(*group.duration) : kEndOfTime,
            group.talk_share.value_or(world_.scenario.voice.talk_share), group.is_new_call,
            emergency_draw < group.emergency_share};
  }
  Transfer make_item(const Session& session, const TransferGroup& group) {
    return {session, static_cast<std::uint64_t>(sampler_.draw(group.size_mb) * 1e6)};
  }
  static Session make_item(const Session& session, const SessionGroup& /*group*/) {
    return session;
  }

  World& world_;
  Sampler sampler_;
  absl::flat_hash_set<PhonePair> used_pairs_;
  const SessionGroup* exhausted_group_ = nullptr;
};

}  // namespace

Result<void> add_sessions(World& world) { return SessionBuilder(world).add_all(); }

}  // namespace roamlink::sim
