#include "directory/lookup_queue.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

/// Gives 1,600 lookups per second at an RTT of 80 ms.
constexpr std::size_t kMaxActiveLookupCount = 128;
/// After this time, an answer from a minority is final: every home server has had its chance.
constexpr Duration kQuorumTimeout = 1s;
/// Allows a handshake and a few retries over a geostationary link.
constexpr Duration kLookupTimeout = 4s;

}  // namespace

void LookupQueue::start_lookup(DeviceId peer, TimePoint now) {
  waiting_lookups_.push_back({.peer = peer, .start_time = now, .retry = {.is_lookup = true}});
  activate_lookups();
}

void LookupQueue::handle_reply(Lookup& lookup, const RegistryReply& reply, TimePoint send_time) {
  using enum RegistryReplyStatus;
  const bool has_record = (reply.status == kRecord || reply.status == kStaleRecord) &&
                          accept_certificate(lookup.peer, reply);
  DirectoryRecord record{.version = reply.version,
                         .is_stale = reply.status == kStaleRecord,
                         .content = Bytes(reply.content.begin(), reply.content.end())};
  if (reply.status == kRecord && has_record) {
    finish_lookup(lookup, std::move(record));
  } else if (reply.status == kRecord || reply.status == kNotFound) {
    finish_lookup(lookup, make_error(ErrorCode::kNotFound,
                                     "the peer has never registered, or it was revoked"));
  } else if (reply.status == kStaleRecord || reply.status == kUnavailable) {
    lookup.was_refused = true;
    if (has_record && (!lookup.stale_record || lookup.stale_record->version < record.version)) {
      lookup.stale_record = std::move(record);
      lookup.stale_origin_time = send_time - reply.age;
    }
  }
}

bool LookupQueue::accept_certificate(DeviceId peer, const RegistryReply& reply) {
  std::optional<Certificate> certificate = decode_certificate(reply.certificate);
  if (!certificate || compute_device_id(certificate->name) != peer ||
      !is_trusted_certificate(*certificate, CertificateRole::kDevice,
                              channel_.identity.authority_key, *channel_.pool_map)) {
    return false;
  }
  channel_.events.emplace_back(directory_event::CertificateFound{*std::move(certificate)});
  return true;
}

void LookupQueue::fail_lookups(const Error& error) {
  while (!active_lookups_.empty()) finish_lookup(active_lookups_.front(), tl::unexpected(error));
}

void LookupQueue::advance(TimePoint now) {
  for (std::size_t index = 0; index < active_lookups_.size();) {
    Lookup& lookup = active_lookups_[index];
    if (now >= get_deadline(lookup)) {
      expire_lookup(lookup, now);
      continue;
    }
    if (channel_.keys && now >= lookup.retry.timeout) {
      channel_.send_request(lookup.retry, channel_.get_home_servers(lookup.peer),
                            {.kind = RegistryRequestKind::kLookup, .peer = lookup.peer},
                            /*is_urgent=*/false, now);
    }
    ++index;
  }
}

TimePoint LookupQueue::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Lookup& lookup : active_lookups_) {
    timeout =
        std::min({timeout, get_deadline(lookup), channel_.keys ? lookup.retry.timeout : kNever});
  }
  return timeout;
}

TimePoint LookupQueue::get_deadline(const Lookup& lookup) {
  return lookup.start_time + (lookup.was_refused ? kQuorumTimeout : kLookupTimeout);
}

void LookupQueue::expire_lookup(Lookup& lookup, TimePoint now) {
  if (lookup.stale_record) {
    lookup.stale_record->age = now - lookup.stale_origin_time;
    return finish_lookup(lookup, *std::move(lookup.stale_record));
  }
  finish_lookup(lookup, make_error(ErrorCode::kUnavailable,
                                   lookup.was_refused
                                       ? "the peer's home servers have no quorum"
                                       : "none of the peer's home servers answered the lookup"));
}

void LookupQueue::finish_lookup(Lookup& lookup, Result<DirectoryRecord> record) {
  channel_.events.emplace_back(directory_event::LookupCompleted{lookup.peer, std::move(record)});
  active_lookups_.erase(active_lookups_.begin() + (&lookup - active_lookups_.data()));
  activate_lookups();
}

void LookupQueue::activate_lookups() {
  for (auto waiting = waiting_lookups_.begin();
       waiting != waiting_lookups_.end() && active_lookups_.size() < kMaxActiveLookupCount;) {
    if (std::ranges::find(active_lookups_, waiting->peer, &Lookup::peer) != active_lookups_.end()) {
      ++waiting;
      continue;
    }
    active_lookups_.push_back(std::move(*waiting));
    waiting = waiting_lookups_.erase(waiting);
  }
}

}  // namespace roamlink
