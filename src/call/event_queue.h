#pragma once

#include <deque>

#include "roamlink/events.h"

namespace roamlink {

/// The events of one Endpoint that the application has not polled yet.
using EventQueue = std::deque<Event>;

}  // namespace roamlink
